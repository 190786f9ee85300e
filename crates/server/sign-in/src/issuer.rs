//! One issuer of identity tokens: requests to it, and a current copy of what it publishes.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use http_body_util::{BodyExt, Limited};
use jsonwebtoken::DecodingKey;
use jsonwebtoken::jwk::{Jwk, PublicKeyUse};
use oauth2::url::Url;
use oauth2::{HttpRequest, HttpResponse};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tokio::sync::{Notify, Semaphore, watch};
use tokio::time::{Instant, sleep, timeout};
use trunkline_protocol::{Error, Result};

/// A key that the issuer has withdrawn is trusted for this long at most, while the issuer answers.
const REFRESH_INTERVAL: Duration = Duration::from_secs(30);
/// However many forged tokens arrive, the issuer is asked no more often than this.
const REFRESH_PAUSE: Duration = Duration::from_secs(1);
/// While the issuer does not answer, its keys are trusted for this long. It may have withdrawn one.
const KEY_AGE_MAX: Duration = Duration::from_secs(3600);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
/// A code or a refresh token may work only once, so giving up on the answer can end a sign-in.
const POST_TIMEOUT: Duration = Duration::from_secs(20);
/// Anybody can make a request wait for the issuer. The other exchanges must still find room.
const WAITERS_MAX: usize = 128;
const RESPONSE_BYTES_MAX: usize = 1 << 20;

pub(crate) struct Issuer {
    pub(crate) url: String,
    http: reqwest::Client,
    is_on_loopback: bool,
    newest: watch::Sender<Fetched>,
    refresh_wanted: Notify,
    waiters: Semaphore,
}

#[derive(Default)]
struct Fetched {
    /// It stays while the issuer is down.
    published: Option<Arc<Published>>,
    /// When the last attempt began, and how it ended.
    attempt: Option<(Instant, Result<Arc<Published>>)>,
}

pub(crate) struct Published {
    pub(crate) discovery: Discovery,
    /// Each key for signatures, with its id.
    pub(crate) keys: Vec<(Option<String>, DecodingKey)>,
    fetched_at: Instant,
}

/// The issuers of workloads publish only the first two fields.
#[derive(Deserialize)]
pub(crate) struct Discovery {
    issuer: String,
    jwks_uri: String,
    pub(crate) authorization_endpoint: Option<String>,
    pub(crate) token_endpoint: Option<String>,
    pub(crate) userinfo_endpoint: Option<String>,
    pub(crate) revocation_endpoint: Option<String>,
    pub(crate) scopes_supported: Option<Vec<String>>,
}

#[derive(Deserialize)]
struct KeySet {
    /// One key of an unknown kind must not hide the others.
    keys: Vec<serde_json::Value>,
}

/// Accepts HTTPS, and plain HTTP on loopback if that is allowed.
pub(crate) fn parse_url(text: &str, allows_loopback: bool) -> Result<Url, String> {
    let is_safe = |url: &Url| {
        url.scheme() == "https" || url.scheme() == "http" && allows_loopback && is_loopback(url)
    };
    let problem = || format!("the URL {text:?} must begin with https://, unless it is on loopback");
    Url::parse(text).ok().filter(is_safe).ok_or_else(problem)
}

fn is_loopback(url: &Url) -> bool {
    let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
    host == "localhost" || host.parse().is_ok_and(|address: IpAddr| address.is_loopback())
}

impl Issuer {
    pub(crate) fn new(url: &str) -> Result<Self> {
        // This fails only if the process has chosen its provider already.
        #[allow(deprecated, reason = "ring is the provider of the whole project")]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let is_on_loopback = is_loopback(&parse_url(url, true).map_err(Error::invalid)?);
        let http = reqwest::Client::builder()
            .redirect(reqwest::redirect::Policy::none())
            .user_agent("trunkline")
            .connect_timeout(REQUEST_TIMEOUT)
            .timeout(REQUEST_TIMEOUT);
        let http = if is_on_loopback { http.no_proxy() } else { http }.build();
        Ok(Issuer {
            url: url.to_owned(),
            http: http.map_err(|cause| {
                Error::invalid(format!("cannot call {url}: {}", describe(&cause)))
            })?,
            is_on_loopback,
            newest: watch::Sender::default(),
            refresh_wanted: Notify::new(),
            waiters: Semaphore::new(WAITERS_MAX),
        })
    }

    pub(crate) async fn keep_current(&self) {
        loop {
            let (began, outcome) = (Instant::now(), self.fetch().await.map(Arc::new));
            self.newest.send_modify(|newest| {
                match &outcome {
                    Ok(published) => newest.published = Some(published.clone()),
                    Err(_) if matches!(newest.attempt, Some((_, Err(_)))) => {}
                    Err(error) => tracing::warn!(%error, "cannot fetch an issuer's keys; retrying"),
                }
                newest.attempt = Some((began, outcome));
            });
            sleep(REFRESH_PAUSE).await;
            timeout(REFRESH_INTERVAL, self.refresh_wanted.notified()).await.ok();
        }
    }

    /// Whether the last attempt to fetch the keys has failed.
    pub(crate) fn seems_down(&self) -> bool {
        matches!(self.newest.borrow().attempt, Some((_, Err(_))))
    }

    /// The last copy. This waits only if there is none yet, or if it is too old to be trusted.
    pub(crate) async fn published(&self) -> Result<Arc<Published>> {
        let known = self.newest.borrow().published.clone();
        match known.filter(|known| known.fetched_at.elapsed() < KEY_AGE_MAX) {
            Some(published) => Ok(published),
            None => self.refreshed().await,
        }
    }

    /// A copy that was requested after this call began.
    pub(crate) async fn refreshed(&self) -> Result<Arc<Published>> {
        let _place = self.waiters.try_acquire().map_err(|_| self.too_many_waiting())?;
        let (asked_at, mut newest) = (Instant::now(), self.newest.subscribe());
        self.refresh_wanted.notify_one();
        let is_new =
            |fetched: &Fetched| matches!(fetched.attempt, Some((began, _)) if began >= asked_at);
        let fetched = timeout(REQUEST_TIMEOUT, newest.wait_for(is_new)).await;
        let attempt = fetched.ok().and_then(|fetched| fetched.ok()?.attempt.clone());
        attempt.map_or_else(|| Err(self.failure("it does not answer")), |(_, outcome)| outcome)
    }

    async fn fetch(&self) -> Result<Published> {
        let address =
            format!("{}/.well-known/openid-configuration", self.url.trim_end_matches('/'));
        let discovery: Discovery = self.get_json(http::Request::get(address)).await?;
        if discovery.issuer != self.url {
            let name = &discovery.issuer;
            return Err(self
                .failure(format!("it calls itself {name:?}, and `issuer` must be exactly that")));
        }
        let set: KeySet = self.get_json(http::Request::get(&discovery.jwks_uri)).await?;
        let usable = |mut key: serde_json::Value| {
            // Against the standard, some issuers pad these numbers, or use the other alphabet of Base64.
            for field in ["n", "e", "x", "y"] {
                if let Some(serde_json::Value::String(text)) = key.get_mut(field) {
                    *text = text.trim_end_matches('=').replace('+', "-").replace('/', "_");
                }
            }
            let key: Jwk = serde_json::from_value(key).ok()?;
            let is_for_signatures = key.common.public_key_use != Some(PublicKeyUse::Encryption);
            let decoded = DecodingKey::from_jwk(&key).ok().filter(|_| is_for_signatures)?;
            Some((key.common.key_id, decoded))
        };
        Ok(Published {
            discovery,
            keys: set.keys.into_iter().filter_map(usable).collect(),
            fetched_at: Instant::now(),
        })
    }

    pub(crate) async fn get_json<T: DeserializeOwned>(
        &self,
        request: http::request::Builder,
    ) -> Result<T> {
        let request = request.body(Vec::new()).map_err(|cause| self.failure(cause))?;
        let path = request.uri().path().to_owned();
        let response = self.send(request).await?;
        if !response.status().is_success() {
            return Err(self.failure(format!("{path} answered {}", response.status())));
        }
        serde_json::from_slice(response.body())
            .map_err(|cause| self.failure(format!("{path} is malformed: {cause}")))
    }

    pub(crate) async fn send(&self, request: HttpRequest) -> Result<HttpResponse> {
        self.endpoint(&Some(request.uri().to_string()))?;
        let failed = |cause: reqwest::Error| self.failure(describe(&cause));
        let mut request = reqwest::Request::try_from(request).map_err(failed)?;
        let is_post = request.method() == http::Method::POST;
        *request.timeout_mut() = is_post.then_some(POST_TIMEOUT);
        let response = self.http.execute(request).await;
        if is_post && response.is_err() {
            self.refresh_wanted.notify_one();
        }
        let response = response.map_err(failed)?;
        let (head, body) = http::Response::from(response).into_parts();
        let body = Limited::new(body, RESPONSE_BYTES_MAX).collect().await;
        Ok(HttpResponse::from_parts(
            head,
            body.map_err(|cause| self.failure(cause))?.to_bytes().into(),
        ))
    }

    /// Checks an address from the issuer's discovery document.
    pub(crate) fn endpoint(&self, url: &Option<String>) -> Result<Url> {
        let url =
            url.as_ref().ok_or_else(|| self.failure("it lacks an endpoint that is needed"))?;
        parse_url(url, self.is_on_loopback).map_err(|problem| self.failure(problem))
    }

    pub(crate) fn failure(&self, cause: impl std::fmt::Display) -> Error {
        Error::unavailable(format!(
            "cannot use the identity provider {} ({cause}); try again later",
            self.url
        ))
    }

    pub(crate) fn too_many_waiting(&self) -> Error {
        Error::overloaded(format!("too many requests are waiting for {}; retry shortly", self.url))
    }
}

/// The innermost cause, such as a refused connection or a bad certificate.
fn describe(error: &dyn std::error::Error) -> String {
    error.source().map_or_else(|| error.to_string(), describe)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn keys_that_cannot_be_fetched_again_are_trusted_only_for_a_while() {
        let issuer = Issuer::new("http://127.0.0.1:1").unwrap();
        let discovery = serde_json::from_str(r#"{"issuer": "", "jwks_uri": ""}"#).unwrap();
        let published = Published { discovery, keys: Vec::new(), fetched_at: Instant::now() };
        issuer.newest.send_modify(|newest| newest.published = Some(Arc::new(published)));
        sleep(KEY_AGE_MAX / 2).await;
        assert!(issuer.published().await.is_ok());
        sleep(KEY_AGE_MAX / 2).await;
        assert!(issuer.published().await.is_err_and(|error| error.is_retryable()));
    }
}
