//! Who is asking, and whether a route lets that caller in.

use std::sync::Arc;

use http::header::AUTHORIZATION;
use http::{HeaderMap, HeaderName};
use trunkline_auth::VerifiedToken;
use trunkline_protocol::wire::{TRUNK_HEADER, VERSION_HEADER};
use trunkline_protocol::{Error, ErrorCode, Result, VersionRange};

use crate::app::App;
use crate::connection_state::ConnectionState;
use crate::route_policy::RoutePolicy;

static VERSION: HeaderName = HeaderName::from_static(VERSION_HEADER);
static TRUNK: HeaderName = HeaderName::from_static(TRUNK_HEADER);

/// Whether the request comes from Trunkline's own client library.
pub(crate) fn is_own_client(headers: &HeaderMap) -> bool {
    headers.contains_key(&VERSION)
}

fn text<'a>(headers: &'a HeaderMap, name: &HeaderName) -> Option<&'a str> {
    headers.get(name).map(|value| value.to_str().unwrap_or("?"))
}

fn bearer_token(headers: &HeaderMap) -> Result<&str> {
    text(headers, &AUTHORIZATION)
        .and_then(|value| value.split_once(' '))
        .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"))
        .map(|(_, token)| token.trim())
        .ok_or_else(|| Error::unauthenticated("send a token: `Authorization: Bearer TOKEN`"))
}

impl App {
    /// The request's token, if it is genuine, has not expired and is not known to be revoked.
    ///
    /// A request has no `connection` if [`Self::authenticate_at_once`] has accepted its token.
    pub(crate) async fn authenticate(
        &self,
        headers: &HeaderMap,
        connection: Option<&Arc<ConnectionState>>,
    ) -> Result<Arc<VerifiedToken>> {
        let text = bearer_token(headers)?;
        let check = || self.verifier.verify(text);
        let token = match (self.verifier.verify_cheaply(text), connection) {
            (Some(outcome), _) => outcome,
            // Boxed, so that the future of an ordinary request needs no space for the wait.
            (None, Some(connection)) => Box::pin(connection.signatures.check(text, check)).await,
            (None, None) => check(),
        }?;
        crate::access_log::note_caller(&token.caller);
        self.check_not_revoked(&token).map(|()| token)
    }

    /// Like [`Self::authenticate`], but also gives `None` if the token's check would have to wait.
    pub(crate) fn authenticate_at_once(
        &self,
        headers: &HeaderMap,
        connection: &ConnectionState,
    ) -> Option<Arc<VerifiedToken>> {
        let text = bearer_token(headers).ok()?;
        let check = || connection.signatures.try_check(text, || self.verifier.verify(text));
        let token = self.verifier.verify_cheaply(text).or_else(check)?.ok()?;
        self.check_not_revoked(&token).is_ok().then_some(token)
    }

    pub(crate) fn check_not_revoked(&self, token: &VerifiedToken) -> Result<()> {
        self.service.revocations().map_or(Ok(()), |revoked| token.check_revocation(&revoked))
    }

    /// Checks the caller's version, trunk and role. `token` is the outcome of [`Self::authenticate`].
    /// Its error is reported after the version and the trunk, which would explain it.
    pub(crate) fn authorize(
        &self,
        headers: &HeaderMap,
        token: Result<Arc<VerifiedToken>>,
        policy: &RoutePolicy,
    ) -> Result<Arc<VerifiedToken>> {
        if let Some(versions) = text(headers, &VERSION) {
            VersionRange::SUPPORTED.check_caller(versions)?;
        }
        if text(headers, &TRUNK).is_some_and(|theirs| theirs.parse() != Ok(self.trunk)) {
            let message = "the working copy, cache or token is from another trunk, or from before a \
                           restore or a loss of data; get a token for this cluster, and run \
                           `trunkline pull --reattach` in each working copy";
            return Err(Error::new(ErrorCode::WrongTrunk, message));
        }
        let token = token?;
        if !policy.while_recovering {
            token.check_revocation(&*self.service.revocations_for(&token)?)?;
        }
        if token.caller.grant.role < policy.role {
            let needed = format!("{:?}", policy.role).to_lowercase();
            return Err(Error::forbidden(format!("this needs a token with the role `{needed}`")));
        }
        Ok(token)
    }
}
