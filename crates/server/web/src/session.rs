//! Signing in, and the cookie.
//!
//! A browser sends a host's cookies to all its ports, so the cookie must not be the token. It is the
//! token encrypted by this node, and by itself it can only read pages. The server checks the token
//! inside as it does any other, so expiry and revocation apply.
//!
//! A request that writes must also carry the session's *write key* in a header. Signing in gives that
//! key to the script, which keeps it in storage that only pages of this host and port can read.
//! Another site can neither read the key nor set the header, so it cannot forge a vote. Whoever has
//! only the cookie cannot vote either.

use axum::Extension;
use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::{IntoResponse, Redirect, Response};
use http::header::{AUTHORIZATION, COOKIE, SET_COOKIE};
use http::{HeaderMap, HeaderValue, Method};
use trunkline_auth::TokenCipher;
use trunkline_http::ApiResult;
use trunkline_model::Timestamp;
use trunkline_protocol::Error;
use trunkline_repo::Repo;

use crate::Site;

pub(crate) const SIGN_IN: &str = "/sign-in";
/// A copy of a cookie outlives signing out, so the node itself ends each session after this time.
const COOKIE_LIFETIME_S: i64 = 12 * 3600;
/// Browsers drop a longer one without a word.
const COOKIE_BYTES_MAX: usize = 4000;

const WRITE_KEY_HEADER: &str = "trunkline-write-key";

#[derive(Clone, Copy, PartialEq)]
enum Access {
    Read,
    Write,
}

pub(crate) struct Sessions {
    cipher: TokenCipher,
    /// Names the cipher, so that nodes which share a host leave each other's cookies alone.
    cookie_name: String,
    is_secure: bool,
}

impl Sessions {
    pub(crate) fn new(cipher: TokenCipher, is_secure: bool) -> Self {
        Sessions { cookie_name: format!("trunkline-{}", cipher.id()), cipher, is_secure }
    }

    /// `Lax`, so that a link in a chat or on a CI page opens. No `GET` changes anything.
    fn cookie(&self, value: &str, lifetime_s: i64) -> String {
        let (name, secure) = (&self.cookie_name, if self.is_secure { "; Secure" } else { "" });
        format!("{name}={value}; Path=/; Max-Age={lifetime_s}; HttpOnly; SameSite=Lax{secure}")
    }

    /// The value of a cookie for a session that begins at `now`.
    fn seal(&self, token: &str, now: Timestamp) -> String {
        self.cipher.encrypt(&format!("{} {token}", now.0 + COOKIE_LIFETIME_S))
    }

    /// The token in a cookie's value, unless its session has ended.
    fn unseal(&self, value: &str, now: Timestamp) -> Option<String> {
        let text = self.cipher.decrypt(value)?;
        let (end, token) = text.split_once(' ')?;
        (now.0 < end.parse().ok()?).then(|| token.to_owned())
    }

    fn authorization(&self, headers: &HeaderMap, access: Access) -> Option<HeaderValue> {
        let lines =
            headers.get_all(COOKIE).iter().filter_map(|line| str::from_utf8(line.as_bytes()).ok());
        let mut cookies = lines.flat_map(|line| line.split(';'));
        let write_key = headers.get(WRITE_KEY_HEADER).and_then(|key| key.to_str().ok());
        let token = cookies.find_map(|cookie| {
            let value = cookie.trim().strip_prefix(&self.cookie_name)?.strip_prefix('=')?;
            let is_allowed = access == Access::Read || self.cipher.is_signed(value, write_key?);
            self.unseal(value, trunkline_auth::now()).filter(|_| is_allowed)
        })?;
        format!("Bearer {token}").try_into().ok()
    }
}

/// Shows the server the token in the cookie.
pub(crate) async fn show_token(State(web): Site, mut request: Request, next: Next) -> Response {
    let access = if request.method() == Method::GET { Access::Read } else { Access::Write };
    // Otherwise a session could renew itself for ever.
    if request.uri().path() != SIGN_IN
        && let Some(authorization) = web.sessions.authorization(request.headers(), access)
    {
        request.headers_mut().entry(AUTHORIZATION).or_insert(authorization);
    }
    next.run(request).await
}

/// The token comes in `Authorization`, which another site cannot make a browser send. The
/// answer is the write key.
pub(crate) async fn sign_in(State(web): Site, Extension(repo): Extension<Repo>) -> ApiResult {
    let encrypted = web.sessions.seal(&repo.context().caller().token, trunkline_auth::now());
    if encrypted.len() > COOKIE_BYTES_MAX {
        let message = "the token is too long for a browser to keep; use one with fewer paths";
        return Err(Error::too_large(message).into());
    }
    let cookie = web.sessions.cookie(&encrypted, COOKIE_LIFETIME_S);
    Ok(([(SET_COOKIE, cookie)], web.sessions.cipher.sign(&encrypted)).into_response())
}

pub(crate) async fn sign_out(State(web): Site) -> impl IntoResponse {
    ([(SET_COOKIE, web.sessions.cookie("", 0))], Redirect::to("/"))
}
