//! Finds out who a caller without a token is. Only replicas use this crate.
//!
//! - A person signs in with OpenID Connect's code flow ([`People`]). The replica is the provider's client.
//!   A command or a browser only carries the code, and never sees the provider's tokens.
//! - A workload shows its platform's identity token, which a trust rule maps to a grant ([`Workloads`]).
//!
//! Both check signatures with keys that a background task keeps current (`issuer`).
//! [`service`] then binds names in the log, checks revocations, renews sign-ins and signs Trunkline's own tokens.

mod config;
mod identity_token;
mod issuer;
mod names;
mod people;
mod ring_signatures;
pub mod service;
mod workloads;

use std::path::Path;

pub use config::SignInConfig;
pub use names::{ClaimedName, check_name, is_look_alike};
pub use people::{People, Person, Renewal};
use trunkline_protocol::{Error, Result};
pub use workloads::{TrustRule, Workloads};

/// Checks the form of an identity token, for the fuzzer.
#[doc(hidden)]
pub fn check_form(token: &str) -> Result<()> {
    identity_token::IdentityToken::parse(token).map(drop)
}

/// All the ways to sign in that a cluster offers. The default offers none.
#[derive(Default)]
pub struct SignIn {
    /// Set if people can sign in.
    pub people: Option<People>,
    /// The trust rules.
    pub workloads: Workloads,
    turns: service::RenewalTurns,
}

impl SignIn {
    /// Sends no request. `secret_file` must be the same on all replicas, because any of them may
    /// finish or renew a sign-in that another has begun.
    pub fn new(config: &SignInConfig, secret_file: &Path) -> Result<Self> {
        let people = config.provider().map_err(Error::invalid)?;
        Ok(SignIn {
            people: people.map(|settings| People::new(settings, secret_file)).transpose()?,
            workloads: Workloads::new(config.trust_rules().map_err(Error::invalid)?)?,
            turns: Default::default(),
        })
    }

    /// Keeps the issuers' keys current, for as long as it is polled. Nobody can sign in without that.
    pub async fn keep_current(&self) {
        let issuers = self.people.iter().map(People::issuer).chain(self.workloads.issuers());
        futures::future::join_all(issuers.map(issuer::Issuer::keep_current)).await;
    }
}
