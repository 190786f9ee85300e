//! Who may do what, and the requests that only administrators may make.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::{Bound, Range};

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use trunkline_model::{Actor, Page, RepoPath, RetryId, Timestamp, Tombstones};

/// What a token may do. Each role includes those before it.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode,
)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// Read everything.
    #[n(0)]
    Read,
    /// Also upload and land.
    #[n(1)]
    Land,
    /// Also import, manage tokens and change the cluster.
    #[n(2)]
    Admin,
}

/// The name and rights that a token grants.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Grant {
    /// Recorded with every land, and the handle by which the token is revoked.
    #[n(0)]
    pub name: String,
    /// What it may do.
    #[n(1)]
    pub role: Role,
    /// Where it may land. Empty means anywhere.
    #[n(2)]
    pub paths: Vec<RepoPath>,
    /// The person whose agent holds the token. In a review, the two count as one author.
    #[n(3)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub acts_for: Option<String>,
}

impl Grant {
    /// How the name of a regional cache's own token begins.
    pub const CACHE_PREFIX: &str = "cache:";
    /// How the name of a Git gateway's own token begins.
    pub const GIT_GATEWAY_PREFIX: &str = "git:";
    /// How the name of a search node's own token begins.
    pub const SEARCH_NODE_PREFIX: &str = "search:";

    /// Fails unless a token can have this name.
    pub fn check_name(name: &str) -> crate::Result<()> {
        if !(1..=256).contains(&name.len()) || name.contains(char::is_control) {
            return Err(crate::Error::invalid("a name must be one line of 1 to 256 bytes"));
        }
        Ok(())
    }

    /// Fails unless a token can have this grant.
    pub fn check_form(&self) -> crate::Result<()> {
        /// A token holds its paths, and travels in an HTTP header of limited size.
        const PATH_BYTES_MAX: usize = 8 << 10;
        Self::check_name(&self.name)?;
        self.acts_for.as_deref().map_or(Ok(()), Self::check_name)?;
        if self.role == Role::Read && !self.paths.is_empty() {
            return Err(crate::Error::invalid(
                "paths limit only where a token may land, and a read token can read everything; \
                 leave out the paths",
            ));
        }
        if self.paths.iter().any(RepoPath::is_root) {
            return Err(crate::Error::invalid(
                "an empty path would let the token land anywhere; name a file or folder, or leave \
                 out the paths",
            ));
        }
        let path_bytes: usize = self.paths.iter().map(|path| 1 + path.as_bytes().len()).sum();
        if path_bytes > PATH_BYTES_MAX {
            return Err(crate::Error::invalid(
                "a token's paths may have 8 KiB in all; name the folders that hold them instead",
            ));
        }
        Ok(())
    }

    /// Whether this token may do everything. An admin token with paths may only land in those
    /// paths, and create tokens that do no more.
    pub fn is_full_admin(&self) -> bool {
        self.role == Role::Admin && self.may_touch(&RepoPath::root())
    }

    /// Whether this is a regional cache's own token. Only an administrator can make one.
    pub fn is_regional_cache(&self) -> bool {
        self.name.starts_with(Self::CACHE_PREFIX)
    }

    /// Fails unless a token with this grant and lifetime may be *offline*. A cache that is cut off goes on
    /// serving such a token, so only its lifetime bounds how long a revocation can be missed.
    pub fn check_offline(&self, lifetime_s: u64) -> crate::Result<()> {
        if self.role == Role::Read && lifetime_s <= 24 * 3600 && !self.is_regional_cache() {
            return Ok(());
        }
        Err(crate::Error::invalid(
            "an offline token must have the role `read`, must last at most 24 hours, and cannot be a cache's own",
        ))
    }

    /// Whether a land by this token may touch `path`.
    pub fn may_touch(&self, path: &RepoPath) -> bool {
        // Release 0.2.0 made tokens with an empty path, as from a variable that was not set.
        let allows = |prefix: &RepoPath| !prefix.is_root() && prefix.covers(path);
        self.role >= Role::Land && (self.paths.is_empty() || self.paths.iter().any(allows))
    }

    /// The token's paths, for a message that says what it is limited to.
    pub fn describe_paths(&self) -> String {
        let mistake = match self.paths.iter().any(RepoPath::is_root) {
            true => " (an empty `--path` allows nothing, so ask for a new token)",
            false => "",
        };
        format!("{:?}{mistake}", self.paths)
    }
}

/// The holder of a token whose signature and expiry have been checked.
#[derive(Clone)]
pub struct Caller {
    /// What the token says.
    pub grant: Grant,
    /// The token's position in the order in which the log created tokens. A cluster's first tokens
    /// have 0.
    pub serial: u64,
    /// Of a token from a sign-in or an exchange, which takes no turn in the log. Many such tokens
    /// share one `serial`, so users know them by this number.
    pub random_serial: Option<u64>,
    /// The admin token with paths that created this token, if such a token did.
    pub issuer: Option<Issuer>,
    /// The last second in which the token is good.
    pub expires: Timestamp,
    /// The token itself, for a cache to forward a write in the caller's name.
    pub token: String,
}

impl Caller {
    /// The log never counts this far within a trunk, and JSON tools keep such numbers exact.
    pub const RANDOM_SERIALS: Range<u64> = 1 << 51..1 << 52;
    /// See [`Self::waiting_submit_expiry`].
    pub const WAITING_SUBMIT_GRACE_S: i64 = 7 * 24 * 3600;

    /// The serial number that users see, and that `token revoke --serial` takes.
    pub fn own_serial(&self) -> u64 {
        self.random_serial.unwrap_or(self.serial)
    }

    /// The last second in which a submit that the caller has left waiting may land.
    ///
    /// A token from a sign-in is short by design, and a review may take days. So the submit outlasts such
    /// a token by a week, in which it lands only if the provider still vouches for the person.
    pub fn waiting_submit_expiry(&self) -> Timestamp {
        let grace_s = if self.random_serial.is_some() { Self::WAITING_SUBMIT_GRACE_S } else { 0 };
        Timestamp(self.expires.0.saturating_add(grace_s))
    }

    /// The name that the caller's requests are charged to.
    ///
    /// An admin token with paths may create any number of tokens, under any names. They all share its
    /// allowance, so that it can neither multiply its own nor use up that of another name.
    pub fn account(&self) -> &str {
        self.issuer.as_ref().map_or(&self.grant.name, |issuer| &issuer.name)
    }

    /// Whether this is a Git gateway's own token, which only a full administrator can have made.
    pub fn is_git_gateway(&self) -> bool {
        self.issuer.is_none() && self.grant.name.starts_with(Grant::GIT_GATEWAY_PREFIX)
    }

    /// Who the caller is to a policy.
    ///
    /// An admin token with paths may create a token with an owner's name. So such a token is known
    /// as `ISSUER/NAME`, and counts as an agent of its issuer.
    pub fn actor(&self) -> Actor {
        self.grant.actor(self.issuer.as_ref())
    }
}

impl Grant {
    /// How policies and reviews know a token with this grant and this issuer.
    pub fn actor(&self, issuer: Option<&Issuer>) -> Actor {
        let Grant { name, acts_for, .. } = self;
        match issuer {
            None => Actor { name: name.clone(), acts_for: acts_for.clone() },
            Some(Issuer { name: issuer, .. }) => {
                Actor { name: format!("{issuer}/{name}"), acts_for: Some(issuer.clone()) }
            }
        }
    }
}

/// An admin token with paths. Revoking it also revokes the tokens that it created.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct Issuer {
    /// The name in its grant.
    #[n(0)]
    pub name: String,
    /// Its serial.
    #[n(1)]
    pub serial: u64,
}

impl fmt::Debug for Caller {
    /// Leaves out the token, so that it cannot reach a log.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Caller").field("grant", &self.grant).finish_non_exhaustive()
    }
}

/// For each revoked name, the highest serial that is revoked. A later token with that name is
/// valid, so revocation does not depend on any clock.
///
/// The tombstones come along, because every node must learn of a purge just as soon.
#[derive(Debug, Clone, Default, PartialEq, Eq, Encode, Decode)]
pub struct Revocations(#[n(0)] pub BTreeMap<String, u64>, #[n(14)] pub Tombstones);

impl Revocations {
    /// A node stops serving once its news of revocations is this old. That is far longer than an
    /// election or a restart takes.
    pub const LEASE: std::time::Duration = std::time::Duration::from_secs(60);

    /// The serial of the first tokens of a trunk that continues the state of this many earlier trunks.
    /// It is above all their serials, so the revocations in that state void no token of the new trunk.
    pub fn first_serial(earlier_trunk_count: usize) -> u64 {
        (earlier_trunk_count as u64) << 52
    }

    /// The lowest serial since the last loss of data that release 0.1.0 accepted, or else 0. That
    /// release kept the trunk id, and recorded each loss as a revocation of the name `"\t"` or `""`.
    pub fn first_serial_after_old_losses(&self) -> u64 {
        let through = |name| self.0.get(name).copied().unwrap_or(0);
        through("\t").max(through("") << 40)
    }

    /// Whether a token was created before such a loss, so that its holder may know trunk numbers that
    /// were used again. The tokens in the cluster's folder stay valid, because its nodes run on them.
    pub fn predates_old_loss(&self, serial: u64) -> bool {
        serial > 0 && serial < self.first_serial_after_old_losses()
    }

    /// These revocations together with those already known. A node that lags may report fewer, and
    /// must not undo any.
    #[must_use]
    pub fn merged_with(&self, known: Option<&Revocations>) -> Revocations {
        let mut all = known.cloned().unwrap_or_default();
        all.1 = all.1.union(&self.1);
        for (name, through) in &self.0 {
            let highest = all.0.entry(name.clone()).or_default();
            *highest = (*highest).max(*through);
        }
        all
    }

    /// Whether the token with this name and serial has been revoked.
    pub fn voids(&self, name: &str, serial: u64) -> bool {
        self.0.get(name).is_some_and(|through| serial <= *through)
    }

    /// The name under which one token is revoked. No token has such a name, so the revocation travels
    /// and is stored like any other. `holder` is the token's name, if the token is listed.
    pub fn name_of_serial(serial: u64, holder: &str) -> String {
        format!("\r{serial} {holder}")
    }

    /// The inverse of [`Self::name_of_serial`].
    pub fn serial_in(name: &str) -> Option<(u64, &str)> {
        let (serial, holder) = name.strip_prefix('\r')?.split_once(' ')?;
        Some((serial.parse().ok()?, holder))
    }

    fn voids_serial(&self, serial: u64) -> bool {
        let prefix = Self::name_of_serial(serial, "");
        let mut from = self.0.range::<str, _>((Bound::Included(&*prefix), Bound::Unbounded));
        from.next().is_some_and(|(name, _)| name.starts_with(&prefix))
    }

    /// Whether a token has been revoked: by its name, by its own serial, or through its issuer.
    pub fn voids_token(
        &self,
        name: &str,
        serial: u64,
        own_serial: u64,
        issuer: Option<&Issuer>,
    ) -> bool {
        self.voids(name, serial)
            || self.voids_serial(own_serial)
            || issuer.is_some_and(|issuer| {
                self.voids(&format!("{}/{name}", issuer.name), serial)
                    || self.voids_token(&issuer.name, issuer.serial, issuer.serial, None)
            })
    }

    /// Whether the caller's token has been revoked.
    pub fn voids_caller(&self, caller: &Caller) -> bool {
        let Caller { grant, serial, issuer, .. } = caller;
        self.voids_token(&grant.name, *serial, caller.own_serial(), issuer.as_ref())
    }
}

/// A request that needs [`Role::Admin`].
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub enum AdminRequest {
    /// Signs a new token.
    #[n(0)]
    CreateToken {
        /// What it may do.
        #[n(0)]
        grant: Grant,
        /// How long it lasts.
        #[n(1)]
        lifetime_s: u64,
        /// A later copy of the request gets the same token.
        #[n(2)]
        retry_id: Option<RetryId>,
    },
    /// Revokes every existing token with this name.
    #[n(1)]
    RevokeToken {
        /// The name in their grants.
        #[n(0)]
        name: String,
    },
    /// Lists the hooks.
    #[n(150)]
    ListHooks,
    /// Changes the hooks, and then lists them.
    #[n(151)]
    ChangeHooks(#[n(0)] crate::HookChange),
    /// Lists the members, as the answering replica sees them.
    #[n(2)]
    ListMembers,
    /// Adds a member, unless one has that name. The new replica votes once it has caught up.
    #[n(3)]
    AddReplica {
        /// The name in its configuration.
        #[n(0)]
        name: String,
        /// The `host:port` of its peer port.
        #[n(1)]
        address: String,
    },
    /// Removes a member. This is refused unless a majority of the other members is up.
    #[n(4)]
    RemoveReplica {
        /// The name in its configuration.
        #[n(0)]
        name: String,
    },
    // Variant 5 is retired.
    /// Asks how far the answering replica's disk is. This needs no majority.
    #[n(6)]
    DescribeDisk,
    /// Has the replica read its blob stores now. This needs no quorum.
    #[n(29)]
    CheckStores,
    /// Replaces a damaged or missing record of the log in the blob store. Every voter must answer.
    #[n(7)]
    RewriteRecord,
    /// Like [`Self::RewriteRecord`], with the operator's word that a sole voter's disk is current.
    #[n(185)]
    RewriteRecordOfCurrentDisk,
    /// Lists a page of the tokens that have not expired, those that expire soonest first.
    #[n(10)]
    ListTokens {
        /// The `next` of the page before.
        #[n(0)]
        after: Option<TokenCursor>,
    },
    /// Purges a content, or asks about purges.
    #[n(140)]
    Purge(#[n(0)] Box<crate::PurgeRequest>),
    /// Asks one replica which seal a folder must hold to be the blob store. This needs no leader.
    #[n(141)]
    GetStoreSeal,
    /// Asks for the size of the largest file that the answering replica lets land.
    #[n(20)]
    GetFileLimit,
    /// Like [`Self::RevokeToken`]. It then waits briefly for every node to confirm the revocation, and
    /// answers as [`Self::ListUninformedNodes`] does, because the caller's own token may be gone.
    #[n(30)]
    RevokeTokenAndWait {
        /// The name in the tokens' grants.
        #[n(0)]
        name: String,
        /// A later copy of the request spares the tokens that have been created since.
        #[n(1)]
        retry_id: Option<RetryId>,
    },
    /// Lists the replicas and regional caches that have not confirmed the revocations.
    #[n(31)]
    ListUninformedNodes {
        /// From an earlier [`AdminReply::UninformedNodes`].
        #[n(0)]
        version: u64,
    },
    /// Like [`Self::RevokeTokenAndWait`], for the one token with this [serial](Caller::own_serial).
    #[n(40)]
    RevokeSerial(#[n(0)] u64, #[n(1)] Option<RetryId>),
    /// Records a token that was signed before its cluster ran in the audit stream. Each name makes one event.
    #[n(47)]
    AuditFoundingToken {
        /// What it may do.
        #[n(0)]
        grant: Grant,
        /// The last second in which it is good.
        #[n(1)]
        expires: Timestamp,
    },
    /// Like [`Self::CreateToken`], for a read token that caches serve while they are cut off.
    #[n(41)]
    CreateOfflineToken {
        /// What it may do.
        #[n(0)]
        grant: Grant,
        /// How long it lasts.
        #[n(1)]
        lifetime_s: u64,
        /// A later copy of the request gets the same token.
        #[n(2)]
        retry_id: Option<RetryId>,
    },
    /// Reads a page of the audit stream, from this event on.
    #[n(42)]
    ReadAudit(#[n(0)] u64),
    /// Gives a name to the person with this subject at the cluster's provider, whoever had it before.
    #[n(43)]
    BindName {
        /// The name on the person's tokens.
        #[n(0)]
        name: String,
        /// The provider's id for the person.
        #[n(1)]
        subject: String,
        /// A later request with the same id changes nothing.
        #[n(2)]
        retry_id: Option<RetryId>,
    },
}

/// A token's expiry and serial, by which the list of tokens is sorted.
pub type TokenCursor = (Timestamp, u64);

/// What is known about a token that the replicas have created.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct TokenInfo {
    /// What it may do.
    #[n(0)]
    pub grant: Grant,
    /// The name on the token that created it.
    #[n(1)]
    pub created_by: String,
    /// The token that created it, if that was an admin token with paths.
    #[n(2)]
    pub issuer: Option<Issuer>,
    /// When it was created.
    #[n(3)]
    pub created: Timestamp,
    /// The last second in which it is good.
    #[n(4)]
    pub expires: Timestamp,
    /// Whether it has been revoked, by its own name or through its issuer.
    #[n(5)]
    pub is_revoked: bool,
    /// Its serial number.
    #[n(6)]
    pub serial: Option<u64>,
    /// Set if caches serve it while they are cut off.
    #[n(7)]
    pub is_offline: Option<bool>,
}

/// One member of the cluster. While a new disk replaces an old one, the name is listed twice.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct MemberInfo {
    /// The replica's name.
    #[n(0)]
    pub name: String,
    /// False until it has caught up for the first time.
    #[n(1)]
    pub is_voter: bool,
    /// Log entries that it lacks. Only the leader knows.
    #[n(2)]
    pub lag_entries: Option<u64>,
    /// Time since it last answered. Only the leader knows.
    #[n(3)]
    pub silent_ms: Option<u64>,
}

/// What a replica could continue from, if the other replicas were lost.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct DiskInfo {
    /// Whether the replica knows of a leader, so that nothing has to be given up.
    #[n(0)]
    pub has_leader: bool,
    /// The count of earlier trunks, the term and the index of the disk's last entry. The greatest is the
    /// most complete disk. It is `None` for a disk whose state is empty or damaged.
    #[n(1)]
    pub position: Option<(u64, u64, u64)>,
    /// Who the disk is, and what it knows of the other members.
    #[n(2)]
    pub details: Option<DiskDetails>,
}

/// What an operator's command must check before it gives up a disk.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct DiskDetails {
    /// The newest land in the replica's state. Its log may hold later ones.
    #[n(0)]
    pub head: trunkline_model::Seq,
    /// The members that the replica's log names.
    #[n(1)]
    pub members: Vec<MemberDisk>,
    /// The name and the peer address of each other replica that answers this one.
    #[n(2)]
    pub running_peers: Vec<(String, String)>,
    /// Why the replica's blob stores would not let it found a new trunk.
    #[n(3)]
    pub store_problem: Option<String>,
    /// Set if a write to the replica's log did not finish in time.
    #[n(4)]
    pub is_hanging: Option<bool>,
    /// The id of the replica's own disk, if that is open.
    #[n(5)]
    pub id: Option<u64>,
}

/// The disk on which a member of the cluster runs.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct MemberDisk {
    /// The replica's name.
    #[n(0)]
    pub name: String,
    /// The disk's id. A replica that starts on an empty disk takes a new one.
    #[n(1)]
    pub id: u64,
    /// False until the replica has caught up for the first time.
    #[n(2)]
    pub is_voter: bool,
}

/// The answer to an [`AdminRequest`].
#[derive(Clone, PartialEq, Eq, Encode, Decode)]
pub enum AdminReply {
    /// The request has been carried out.
    #[n(0)]
    Done,
    /// The new token.
    #[n(1)]
    Token(#[n(0)] String),
    /// The hooks.
    #[n(150)]
    Hooks(#[n(0)] crate::HookList),
    /// The members, sorted by name.
    #[n(2)]
    Members(#[n(0)] Vec<MemberInfo>),
    /// How far the replica's disk is.
    #[n(3)]
    Disk(#[n(0)] DiskInfo),
    /// Why the replica cannot read one of its blob stores, if it cannot.
    #[n(29)]
    StoreProblem(#[n(0)] Option<String>),
    /// A page of tokens.
    #[n(10)]
    Tokens(#[n(0)] Page<TokenInfo, TokenCursor>),
    /// The files that bear on a purge.
    #[n(140)]
    WrittenFiles(#[n(0)] crate::WrittenFiles),
    /// Every purge, oldest first.
    #[n(141)]
    Purges(#[n(0)] Vec<crate::PurgeStatus>),
    /// The places of the trunk's backups.
    #[n(145)]
    BackupPlaces(#[n(0)] Vec<crate::BackupPlace>),
    /// The newest seal that the replica knows.
    #[n(142)]
    StoreSeal(#[n(0)] Option<crate::Seal>),
    /// The size of the largest file that may land, in bytes.
    #[n(20)]
    FileLimit(#[n(0)] u64),
    /// The nodes that may serve a revoked token until [their lease](Revocations::LEASE) ends.
    #[n(30)]
    UninformedNodes {
        /// Stands for the revocations so far.
        #[n(0)]
        version: u64,
        /// Each name has the node's kind in front, as in `cache:eu-1`.
        #[n(1)]
        names: Vec<String>,
    },
    /// Consecutive events. The list is empty at the end of the stream.
    #[n(42)]
    Audit(#[n(0)] Vec<crate::AuditEvent>),
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_empty_path_in_an_old_token_allows_nothing() {
        let paths = vec![RepoPath::root(), "team".parse().unwrap()];
        let grant = Grant { name: "ada".into(), role: Role::Admin, paths, acts_for: None };
        let may_touch = |path: &str| grant.may_touch(&path.parse().unwrap());
        assert!(may_touch("team/a") && !may_touch("billing/a") && !grant.is_full_admin());
        assert!(grant.describe_paths().contains("ask for a new token"));
    }

    #[test]
    fn a_waiting_submit_outlasts_only_a_sign_in_and_only_by_a_week() {
        let expiry = |random_serial| {
            let grant =
                Grant { name: "ada".into(), role: Role::Land, paths: Vec::new(), acts_for: None };
            let (expires, token) = (Timestamp(1), String::new());
            Caller { grant, serial: 1, random_serial, issuer: None, expires, token }
                .waiting_submit_expiry()
        };
        assert_eq!([None, Some(7)].map(expiry), [1, 604_801].map(Timestamp));
    }
}
