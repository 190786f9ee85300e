//! Signs a message as Standard Webhooks specifies, and posts it.

use std::net::IpAddr;

use anyhow::ensure;
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use reqwest::{Client, Url, redirect};
use ring::hmac;
use tokio::time::timeout;
use trunkline_protocol::{Error, HookSettings, Result};

use crate::events::Message;
use crate::limits::{ANSWER_BODY_WAIT, POST_TIMEOUT, URL_BYTES_MAX};

/// Accepts only a URL whose events nobody on the network can read.
pub(crate) fn parse_url(text: &str) -> Result<Url> {
    if text.len() > URL_BYTES_MAX {
        return Err(Error::too_large(format!("a hook's URL may have {URL_BYTES_MAX} bytes")));
    }
    let url = Url::parse(text).map_err(|cause| {
        Error::invalid(format!(
            "the URL cannot be read ({cause}); write one such as https://ci.example.com/hook"
        ))
    })?;
    match url.scheme() {
        "https" => Ok(url),
        "http" if is_loopback(&url) => Ok(url),
        _ => Err(Error::invalid(
            "a hook's URL must begin with https://, or with http:// if its host is a loopback address",
        )),
    }
}

fn is_loopback(url: &Url) -> bool {
    let host = url.host_str().unwrap_or_default();
    host == "localhost"
        || host.trim_matches(['[', ']']).parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
}

/// The connection to one hook's URL.
pub(crate) struct Receiver {
    client: Client,
    url: Url,
    key: hmac::Key,
}

impl Receiver {
    /// For HTTPS, this reads the machine's certificate authorities.
    pub(crate) fn new(settings: &HookSettings) -> anyhow::Result<Self> {
        // This fails if a provider has been installed already.
        #[expect(deprecated, reason = "the whole program uses this provider")]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let url = parse_url(&settings.url)?;
        let mut client = Client::builder()
            .user_agent(concat!("trunkline/", env!("CARGO_PKG_VERSION")))
            .redirect(redirect::Policy::none())
            .timeout(POST_TIMEOUT);
        if is_loopback(&url) {
            client = client.no_proxy();
        }
        // Plain HTTP must also work on a machine that has no authorities.
        if url.scheme() == "http" {
            client = client.tls_certs_only([]);
        }
        Ok(Receiver {
            client: client.build()?,
            url,
            key: hmac::Key::new(hmac::HMAC_SHA256, &settings.secret),
        })
    }

    /// Succeeds if the receiver accepts the message. No error holds the URL, which may be secret.
    pub(crate) async fn post(&self, Message { id, body, .. }: &Message) -> anyhow::Result<()> {
        let now_s = trunkline_auth::now().0;
        let request = self
            .client
            .post(self.url.clone())
            .header("content-type", "application/json")
            .header("webhook-id", id)
            .header("webhook-timestamp", now_s)
            .header("webhook-signature", signature(&self.key, id, now_s, body))
            .body(body.clone());
        let mut answer = request.send().await.map_err(reqwest::Error::without_url)?;
        let status = answer.status();
        let drain = async { while let Ok(Some(_)) = answer.chunk().await {} };
        let _ = timeout(ANSWER_BODY_WAIT, drain).await;
        ensure!(
            !status.is_redirection(),
            "the receiver answered {status}, and redirects are not followed"
        );
        ensure!(status.is_success(), "the receiver answered {status}");
        Ok(())
    }
}

fn signature(key: &hmac::Key, id: &str, time_s: i64, body: &str) -> String {
    format!("v1,{}", STANDARD.encode(hmac::sign(key, format!("{id}.{time_s}.{body}").as_bytes())))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The libraries of Standard Webhooks test themselves with these values.
    #[test]
    fn the_signature_is_that_of_standard_webhooks() {
        let secret = STANDARD.decode("MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw").unwrap();
        let key = hmac::Key::new(hmac::HMAC_SHA256, &secret);
        assert_eq!(
            signature(&key, "msg_p5jXN8AQM9LWM0D4loKWxJek", 1614265330, r#"{"test": 2432232314}"#),
            "v1,g0hM9SsE+OTPJTGt/tmIKtSyZlE3uFJELVlNIOLJ1OE="
        );
    }

    #[test]
    fn only_loopback_may_use_plain_http() {
        for url in [
            "https://ci.example/a?b",
            "http://127.0.0.9:1/",
            "http://[::1]/",
            " HTTP://me:pw@LocalHost/\r\n",
        ] {
            assert!(parse_url(url).is_ok(), "{url}");
        }
        for url in [
            "http://ci.example/",
            "http://192.0.2.1/",
            "http://0.0.0.0/",
            "http://localhost.example/",
            "http://127.0.0.1.example/",
            "http://127.0.0.1@ci.example/",
            "http://ci.example#@localhost/",
            "ftp://localhost/",
            "file:///etc",
            "localhost:80",
            "",
            &format!("https://ci.example/{}", "a".repeat(URL_BYTES_MAX)),
        ] {
            assert!(parse_url(url).is_err(), "{url}");
        }
    }
}
