//! Prepares a stack for the log: checks its form and cost, hashes it, and cuts it into entries.
//!
//! None of this depends on the order of lands, so it runs in parallel on whichever replica received
//! the request.

use std::collections::HashSet;
use std::io;

use bytes::Bytes;
use trunkline_model::{
    ChangeId, Changes, Extensions, Header, LandCost, LandTooLarge, RepoPath, Seq, codec,
};

use crate::limits::{ENTRY_BYTES, HEADER_BYTES_MAX, MESSAGE_BYTES_MAX};
use crate::rule::{self, Verdict};
use crate::{
    Command, InlineObject, LandEntries, PreparedLand, Refusal, StateInfo, Tables, Tip, TokenId,
    UploadNumber, history, staging,
};

/// A well-formed stack, ready for the log.
#[derive(Debug, Clone)]
pub struct Proposal {
    land: PreparedLand,
    cost: LandCost,
}

/// Why a stack cannot be proposed, whatever the trunk holds.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum InvalidProposal {
    /// The stack has no changeset.
    #[error("the stack is empty; send at least one change")]
    EmptyStack,
    /// Two changesets have this id.
    #[error("the change id {:?} is used twice in the stack; give each change its own", .0.as_str())]
    RepeatedChangeId(ChangeId),
    /// A message is too long.
    #[error(
        "a message may have at most {} MiB, and {} KiB with its author and other details; shorten it",
        MESSAGE_BYTES_MAX >> 20,
        HEADER_BYTES_MAX >> 10
    )]
    MessageTooLong,
    /// The stack costs more than a replica can take in one step.
    #[error(transparent)]
    TooLarge(#[from] LandTooLarge),
}

impl Proposal {
    /// Checks everything that does not depend on the trunk.
    pub fn new<'a>(
        token: TokenId,
        base: Seq,
        stack: impl IntoIterator<Item = (Header, &'a Changes)>,
    ) -> Result<Self, InvalidProposal> {
        let stack = Vec::from_iter(stack);
        let (mut ids, mut cost) = (HashSet::new(), LandCost::default());
        for (header, changes) in &stack {
            if !ids.insert(&header.change_id) {
                return Err(InvalidProposal::RepeatedChangeId(header.change_id.clone()));
            }
            if header.message.len() > MESSAGE_BYTES_MAX
                || header.variable_bytes() > HEADER_BYTES_MAX
            {
                return Err(InvalidProposal::MessageTooLong);
            }
            let git_commit = header.extensions.get(Extensions::GIT_COMMIT);
            cost = cost + LandCost::of(&header.message, changes).with_git_commit(git_commit);
            cost.list_bytes +=
                header.extensions.get(Extensions::POLICY_EDITS).map_or(0, <[u8]>::len) as u64;
        }
        if stack.is_empty() {
            return Err(InvalidProposal::EmptyStack);
        }
        cost.check()?;
        let stack = stack.into_iter().map(|(header, changes)| history::prepare(header, changes));
        let land = PreparedLand::new(token, base, stack.collect());
        Ok(Proposal { land, cost })
    }

    /// The one entry that lands a changeset from a backup on `head`.
    ///
    /// No limit applies. The changeset has landed before, perhaps under other limits, and the entry
    /// is applied directly and never enters the log.
    pub fn restore_entry(head: Seq, header: Header, changes: &Changes) -> Bytes {
        let token = TokenId::new(header.landed_by.clone(), 0);
        let land = PreparedLand::new(token, head, vec![history::prepare(header, changes)]);
        Command::Land { land, objects: Vec::new() }.encode()
    }

    /// Gives the time for the audit stream, which records changes and overrides of policies.
    #[must_use]
    pub fn proposed_at(mut self, time: trunkline_model::Timestamp) -> Self {
        let mut headers = self.land.stack.iter().map(|changeset| &changeset.header);
        self.land.audit_time = headers.any(crate::audit::concerns).then_some(time);
        self
    }

    /// Names the uploads that hold contents of the land. They are kept if the land is accepted.
    #[must_use]
    pub fn with_uploads(mut self, uploads: Vec<UploadNumber>) -> Self {
        self.land.uploads = uploads;
        self
    }

    /// Makes the land `stale` if a land after its base has touched one of these paths.
    #[must_use]
    pub fn with_unchanged(mut self, paths: Vec<RepoPath>) -> Self {
        self.land.unchanged = Some(paths).filter(|paths| !paths.is_empty());
        self
    }

    /// Makes the land a submit, which is refused unless each changeset's draft has this revision.
    #[must_use]
    pub fn with_draft_revisions(mut self, revisions: Option<Vec<u64>>) -> Self {
        self.land.draft_revisions = revisions;
        self
    }

    /// Makes a land on a branch fail with this message, unless an earlier step of the rule refuses it.
    #[must_use]
    pub fn with_misfit_at_base(mut self, message: Option<String>) -> Self {
        self.land.misfit_at_base = message;
        self
    }

    /// Makes the land fail as retryable unless the state has exactly this many tombstones.
    #[must_use]
    pub fn with_tombstone_count(mut self, count: Option<u64>) -> Self {
        self.land.tombstone_count = count;
        self
    }

    /// What the land costs every replica.
    pub fn cost(&self) -> LandCost {
        self.cost
    }

    /// Runs the whole land rule and changes nothing. On success the result is the last number that
    /// the stack would get, or that it already has.
    ///
    /// Only the log's verdict is binding, because other lands may come first. A replica's tables also
    /// change while they are read, so a refusal may mix two heads. Do not report it as the verdict.
    pub fn dry_run(&self, tables: &dyn Tables) -> io::Result<Result<Seq, Refusal>> {
        let info = StateInfo::read(tables)?;
        Ok(match rule::judge(tables, &self.land, &info, None)? {
            Verdict::AlreadyLanded(seq) => Ok(seq),
            Verdict::Accepted(tip, ..) => Ok(Seq(tip.head.0 + self.land.stack.len() as u64)),
            Verdict::Refused(refusal) => Err(refusal),
        })
    }

    /// The verdict, if one of the stack's change ids has landed. A stack's number never changes, so
    /// a successful result is final even if `tables` lag behind the log.
    pub fn settled_by_ids(&self, tables: &dyn Tables) -> io::Result<Option<Result<Seq, Refusal>>> {
        rule::settled_by_ids(tables, &self.land)
    }

    /// Refuses a base that the state has not reached.
    pub fn check_base(
        &self,
        tables: &dyn Tables,
        info: &StateInfo,
    ) -> io::Result<Result<(), Refusal>> {
        Ok(Tip::above(tables, info, self.land.base)?.map(drop))
    }

    /// Whether the land needs several entries of this size.
    fn is_longer_than(&self, entry_bytes: usize) -> bool {
        codec::encoded_len(&self.land) > entry_bytes
    }

    /// Cuts the land into log entries. The verified contents that came with it all go in the last
    /// entry, so upload them instead if they are larger than [`ENTRY_BYTES`].
    pub fn into_entries(self, objects: Vec<InlineObject>) -> LandEntries {
        self.into_entries_of(objects, ENTRY_BYTES)
    }

    /// Like [`Self::into_entries`], for entries of another size.
    pub fn into_entries_of(self, objects: Vec<InlineObject>, entry_bytes: usize) -> LandEntries {
        let is_long = self.is_longer_than(entry_bytes);
        let Proposal { land, cost } = self;
        let (memory_bytes, level) = (cost.memory_bytes(), land.feature_level());
        if !is_long {
            let verdict = Command::Land { land, objects }.encode_entry(memory_bytes, level);
            return LandEntries { ahead: Vec::new(), verdict };
        }
        let (ahead, fragment) = staging::split(&land, entry_bytes);
        let verdict = Command::FinishLand { fragment, objects }.encode_entry(memory_bytes, level);
        LandEntries { ahead, verdict }
    }
}
