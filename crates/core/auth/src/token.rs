//! Making and checking tokens. A token reads `tl1.CLAIMS.SIGNATURE`, in URL-safe base64, and the
//! signature covers all the text before it.
//!
//! `CLAIMS` is a fixed header with the trunk id, followed by numbered fields. A client reads only the
//! header, so a client of any version can use a token of any version.

use std::sync::Arc;
use std::time::SystemTime;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD as BASE64, Engine};
use minicbor::{Decode, Encode};
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use trunkline_model::{Actor, Timestamp, TrunkId, codec};
use trunkline_protocol::{Caller, Error, Grant, Issuer, Result, Revocations, VersionRange};

use crate::{PublicKey, SigningKey};

const PREFIX: &str = "tl1.";
/// How every token begins: the prefix, and the first digit of the trunk id's length.
pub const TOKEN_START: &str = "tl1.E";
/// A token for each of 23,000 writers, with room to spare.
const REMEMBERED_USUAL: usize = 65_536;
/// A token takes under 1 KiB, or up to 300 KiB if it has thousands of paths.
const REMEMBERED_BYTES_MAX: u64 = 64 << 20;
/// What a path takes beside its bytes: its place in the list, and its allocation.
const PATH_OVERHEAD_BYTES: usize = 64;

/// The header is the length of the trunk id, the trunk id, and this padding. Clients from before
/// protocol version 4 read the padding as an empty grant. They then reach a server, which tells them
/// to upgrade.
const HEADER_PADDING: [u8; 5] = [0; 5];

#[derive(Encode, Decode)]
struct Claims {
    #[n(0)]
    grant: Grant,
    #[n(1)]
    serial: u64,
    #[n(2)]
    expires: Timestamp,
    /// The oldest protocol version that may honour the token. A token with a new kind of
    /// restriction sets this, because an older node would skip the restriction and allow too much.
    #[n(3)]
    version_min: Option<u32>,
    #[n(4)]
    issuer: Option<Issuer>,
    // 5 named the deployment of a cluster folder.
    #[n(6)]
    random_serial: Option<u64>,
    #[n(7)]
    is_offline: Option<bool>,
}

/// The first protocol version whose nodes can revoke a token by its random serial.
const RANDOM_SERIALS_VERSION: u32 = 6;

/// All that a token says.
#[derive(Debug, Clone)]
pub struct TokenTerms {
    /// What it may do.
    pub grant: Grant,
    /// See [`Caller::serial`].
    pub serial: u64,
    /// See [`Caller::random_serial`].
    pub random_serial: Option<u64>,
    /// The last second in which it is good.
    pub expires: Timestamp,
    /// See [`Caller::issuer`].
    pub issuer: Option<Issuer>,
    /// See [`Grant::check_offline`].
    pub is_offline: bool,
}

impl TokenTerms {
    /// A token that is good for `lifetime_s` from now, and for less than a second more.
    pub fn new(grant: Grant, serial: u64, lifetime_s: u64) -> Self {
        TokenTerms {
            grant,
            serial,
            random_serial: None,
            expires: Timestamp(now().0.saturating_add_unsigned(lifetime_s)),
            issuer: None,
            is_offline: false,
        }
    }

    /// Makes the token expire no later than its creator's own.
    ///
    /// If the creator is limited to paths, revoking the creator also revokes the new token. That does
    /// not hold for a full administrator, who could otherwise never hand over to a successor.
    #[must_use]
    pub fn created_by(self, creator: &Caller) -> Self {
        let issuer = (!creator.grant.is_full_admin())
            .then(|| Issuer { name: creator.grant.name.clone(), serial: creator.serial });
        TokenTerms { issuer, expires: self.expires.min(creator.expires), ..self }
    }
}

/// This machine's clock, by which tokens expire.
pub fn now() -> Timestamp {
    let since_1970 = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    Timestamp(since_1970.as_secs().try_into().unwrap_or(i64::MAX))
}

impl SigningKey {
    /// A token with [the plainest terms](TokenTerms::new).
    pub fn sign(&self, grant: &Grant, serial: u64, lifetime_s: u64) -> String {
        self.sign_terms(TokenTerms::new(grant.clone(), serial, lifetime_s))
    }

    /// A token with these terms.
    pub fn sign_terms(&self, terms: TokenTerms) -> String {
        self.sign_fields(&Claims {
            grant: terms.grant,
            serial: terms.serial,
            expires: terms.expires,
            version_min: terms.random_serial.map(|_| RANDOM_SERIALS_VERSION),
            issuer: terms.issuer,
            random_serial: terms.random_serial,
            is_offline: terms.is_offline.then_some(true),
        })
    }

    fn sign_fields(&self, claims: &impl Encode<()>) -> String {
        let trunk = self.trunk().0;
        let mut bytes = [&[trunk.len() as u8][..], &trunk, &HEADER_PADDING].concat();
        codec::encode_into(claims, &mut bytes);
        let signed = format!("{PREFIX}{}", BASE64.encode(bytes));
        format!("{signed}.{}", BASE64.encode(self.signature(signed.as_bytes())))
    }
}

/// The trunk that a token says that it is for. Nothing is checked but its form.
pub fn claimed_trunk(token: &str) -> Result<TrunkId> {
    Parts::of(token).map(|parts| parts.trunk)
}

/// Whom a token says that it stands for. Nothing is checked but its form.
pub fn claimed_actor(token: &str) -> Result<Actor> {
    claimed_caller(token).map(|caller| caller.actor())
}

/// What a token says about its holder. Nothing is checked but its form.
pub fn claimed_caller(token: &str) -> Result<Caller> {
    Ok(Parts::of(token)?.claims()?.into_token(token).caller)
}

impl Claims {
    fn into_token(self, text: &str) -> VerifiedToken {
        let Claims { grant, serial, random_serial, expires, issuer, .. } = self;
        VerifiedToken {
            caller: Caller { grant, serial, random_serial, issuer, expires, token: text.into() },
            is_offline: self.is_offline == Some(true),
        }
    }
}

struct Parts<'a> {
    signed: &'a str,
    trunk: TrunkId,
    /// What follows the trunk id.
    body: Vec<u8>,
    signature: Vec<u8>,
}

impl<'a> Parts<'a> {
    fn of(token: &'a str) -> Result<Self> {
        let split = || {
            let (signed, signature) = token.rsplit_once('.')?;
            let bytes = BASE64.decode(signed.strip_prefix(PREFIX)?).ok()?;
            let (trunk, body) = bytes.get(1..)?.split_first_chunk()?;
            let signature = BASE64.decode(signature).ok()?;
            Some(Parts { signed, trunk: TrunkId(*trunk), body: body.to_vec(), signature })
        };
        split().ok_or_else(|| {
            Error::unauthenticated(
                "the token is malformed; copy all of it, or get one with `trunkline token create`",
            )
        })
    }

    /// Decodes the fields, which only a good signature vouches for.
    fn claims(&self) -> Result<Claims> {
        let fields = self.body.strip_prefix(&HEADER_PADDING).ok_or_else(|| {
            Error::unauthenticated(
                "the token is from an older version; get a new one with `trunkline token create`",
            )
        })?;
        let claims = codec::decode::<Claims>(fields).ok();
        claims.filter(|it| it.version_min <= Some(VersionRange::SUPPORTED.newest)).ok_or_else(
            || {
                Error::unsupported(
                    "the server is too old for this token; upgrade trunkline on the server",
                )
            },
        )
    }
}

/// A token whose signature is good.
#[derive(Debug)]
pub struct VerifiedToken {
    /// Who holds the token.
    pub caller: Caller,
    /// Whether a cache that is cut off goes on serving it.
    pub is_offline: bool,
}

impl From<Caller> for VerifiedToken {
    fn from(caller: Caller) -> Self {
        VerifiedToken { caller, is_offline: false }
    }
}

impl VerifiedToken {
    /// About how much memory it takes.
    pub fn memory_bytes(&self) -> usize {
        // The names and paths are in the token's text, and once more in decoded form.
        let Caller { grant, token, .. } = &self.caller;
        size_of::<Self>() + 2 * token.len() + PATH_OVERHEAD_BYTES * grant.paths.len()
    }

    /// Fails if the token has been revoked.
    pub fn check_revocation(&self, revocations: &Revocations) -> Result<()> {
        if revocations.voids_caller(&self.caller) {
            return Err(Error::unauthenticated("the token has been revoked; ask for a new one"));
        }
        if revocations.predates_old_loss(self.caller.serial) {
            return Err(Error::unauthenticated(
                "the token is from before a loss of data; get a new one, and read your files again",
            ));
        }
        Ok(())
    }

    /// Fails once the token has expired.
    pub fn check_expiry(&self, now: Timestamp) -> Result<()> {
        if now > self.caller.expires {
            let command =
                if self.caller.random_serial.is_some() { "login" } else { "token create" };
            let message =
                format!("the token has expired; get a new one with `trunkline {command}`");
            return Err(Error::unauthenticated(message));
        }
        Ok(())
    }
}

/// Checks tokens, and remembers good ones so that a request costs no signature check.
pub struct TokenVerifier {
    key: PublicKey,
    remembered: Cache<String, Arc<VerifiedToken>, TokenWeight>,
}

#[derive(Clone)]
struct TokenWeight;

impl Weighter<String, Arc<VerifiedToken>> for TokenWeight {
    fn weight(&self, text: &String, token: &Arc<VerifiedToken>) -> u64 {
        (text.len() + token.memory_bytes()) as u64
    }
}

impl TokenVerifier {
    /// A verifier for the tokens that the matching signing key has signed.
    pub fn new(key: PublicKey) -> Self {
        let remembered = Cache::with_weighter(REMEMBERED_USUAL, REMEMBERED_BYTES_MAX, TokenWeight);
        TokenVerifier { key, remembered }
    }

    /// Checks the signature, the trunk and the expiry, but not whether the token was revoked.
    pub fn verify(&self, token: &str) -> Result<Arc<VerifiedToken>> {
        let verified =
            self.remembered.get(token).map_or_else(|| self.check_signature(token), Ok)?;
        verified.check_expiry(now()).map(|()| verified)
    }

    /// Like [`Self::verify`], but gives `None` for a token whose signature would have to be checked.
    pub fn verify_cheaply(&self, token: &str) -> Option<Result<Arc<VerifiedToken>>> {
        match self.remembered.get(token) {
            Some(verified) => Some(verified.check_expiry(now()).map(|()| verified)),
            None => self.parts_of(token).err().map(Err),
        }
    }

    fn parts_of<'a>(&self, token: &'a str) -> Result<Parts<'a>> {
        let parts = Parts::of(token)?;
        if parts.trunk != self.key.trunk() {
            return Err(Error::unauthenticated(
                "the token is for another trunk, or from before a restore or a loss of data; get one for this cluster",
            ));
        }
        Ok(parts)
    }

    fn check_signature(&self, token: &str) -> Result<Arc<VerifiedToken>> {
        let parts = self.parts_of(token)?;
        if !self.key.has_signed(parts.signed.as_bytes(), &parts.signature) {
            return Err(Error::unauthenticated("the token was not signed by this cluster"));
        }
        let verified = Arc::new(parts.claims()?.into_token(token));
        self.remembered.insert(token.to_owned(), verified.clone());
        Ok(verified)
    }
}

#[cfg(test)]
mod tests {
    use trunkline_protocol::{ErrorCode, Role};

    use super::*;

    #[test]
    fn tokens_with_many_paths_are_remembered_only_up_to_a_size() {
        const PATHS: usize = 4096;
        let key = SigningKey::generate(TrunkId([7; 16]));
        let paths = vec!["t".parse().unwrap(); PATHS];
        let grant = Grant { name: "ada".into(), role: Role::Land, paths, acts_for: None };
        let (verifier, fitting) = (
            TokenVerifier::new(key.public()),
            REMEMBERED_BYTES_MAX as usize / PATHS / PATH_OVERHEAD_BYTES,
        );
        for serial in 0..fitting as u64 + 10 {
            verifier.verify(&key.sign(&grant, serial, 3600)).unwrap();
        }
        assert!(verifier.remembered.len() <= fitting);
    }

    #[test]
    fn a_newer_token_is_honoured_unless_it_needs_a_newer_node() {
        let key = SigningKey::generate(TrunkId([7; 16]));
        let grant =
            Grant { name: "ada".into(), role: Role::Land, paths: Vec::new(), acts_for: None };
        let verify = |token: String| {
            assert_eq!(claimed_trunk(&token), Ok(key.trunk()));
            TokenVerifier::new(key.public()).verify(&token).map(drop).map_err(|error| error.code)
        };
        let issuer = None::<Issuer>;
        let needing = |version: u32| {
            key.sign_fields(&(
                &grant,
                1,
                i64::MAX,
                version,
                &issuer,
                None::<u8>,
                7,
                false,
                "new field",
            ))
        };
        let newest = VersionRange::SUPPORTED.newest;
        assert_eq!(verify(needing(newest)), Ok(()));
        assert_eq!(verify(needing(newest + 1)), Err(ErrorCode::Unsupported));
        let unknown_role = ("ada", (9, ()), ());
        assert_eq!(
            verify(key.sign_fields(&(unknown_role, 1, i64::MAX))),
            Err(ErrorCode::Unsupported)
        );
    }
}
