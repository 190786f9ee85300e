//! Checks an issuer's JSON Web Token: its signature, its issuer and its time. The caller checks the audience.

use jsonwebtoken::errors::ErrorKind;
use jsonwebtoken::{Header, Validation};
use serde::Deserialize;
use serde_json::Value;
use trunkline_protocol::{Error, Result};

use crate::issuer::{Issuer, Published};
use crate::ring_signatures::{self, ALGORITHMS};

/// A token may come from an issuer whose clock is this far ahead.
const CLOCK_SKEW_S: u64 = 60;

#[derive(Deserialize)]
pub(crate) struct Claims {
    #[serde(rename = "iss")]
    pub(crate) issuer: String,
    #[serde(rename = "sub")]
    pub(crate) subject: String,
    /// A text, or a list of texts.
    #[serde(rename = "aud")]
    pub(crate) audience: Value,
    #[serde(flatten)]
    pub(crate) others: Value,
}

impl Claims {
    pub(crate) fn is_for(&self, audience: &str) -> bool {
        match &self.audience {
            Value::Array(audiences) => audiences.iter().any(|listed| listed == audience),
            single => single == audience,
        }
    }
}

/// A token of which only the form has been checked.
pub(crate) struct IdentityToken<'a> {
    text: &'a str,
    header: Header,
    pub(crate) claimed_issuer: String,
}

pub(crate) fn refusal(problem: impl std::fmt::Display) -> Error {
    Error::unauthenticated(format!("the identity token {problem}"))
}

impl<'a> IdentityToken<'a> {
    pub(crate) fn parse(text: &'a str) -> Result<Self> {
        let text = text.trim_start_matches('\u{feff}').trim();
        if text.ends_with('.') {
            return Err(refusal("is not signed; send it as its issuer gave it"));
        }
        let token = jsonwebtoken::dangerous::insecure_decode::<Claims>(text).map_err(|_| {
            refusal("is malformed; send a whole, signed JSON Web Token with `iss`, `sub` and `aud`")
        })?;
        let algorithm = token.header.alg;
        if !ALGORITHMS.contains(&algorithm) {
            return Err(refusal(format!(
                "is signed with {algorithm:?}; use one of {ALGORITHMS:?}"
            )));
        }
        Ok(IdentityToken { text, header: token.header, claimed_issuer: token.claims.issuer })
    }

    /// Asks the issuer only if none of its known keys has signed the token, as after a rotation.
    pub(crate) async fn verify(&self, issuer: &Issuer) -> Result<Claims> {
        if let Some(outcome) = self.verify_with(issuer, &*issuer.published().await?) {
            return outcome;
        }
        let unknown_key = format!("was not signed by a key that {} publishes", issuer.url);
        let published = issuer.refreshed().await.map_err(|error| {
            Error::new(error.code, format!("no known key has signed the identity token: {error}"))
        })?;
        self.verify_with(issuer, &published).unwrap_or_else(|| Err(refusal(unknown_key)))
    }

    /// Gives `None` if none of the keys has signed the token.
    fn verify_with(&self, issuer: &Issuer, published: &Published) -> Option<Result<Claims>> {
        ring_signatures::install();
        let mut validation = Validation::new(self.header.alg);
        validation.set_issuer(&[&issuer.url]);
        (validation.validate_aud, validation.validate_nbf) = (false, true);
        // Together, these allow for the skew at the start of the token's time, and not at its end.
        (validation.leeway, validation.reject_tokens_expiring_in_less_than) =
            (CLOCK_SKEW_S, CLOCK_SKEW_S);
        let wanted_id = &self.header.kid;
        let mut keys = published
            .keys
            .iter()
            .filter(|(id, _)| wanted_id.is_none() || id.is_none() || id == wanted_id);
        keys.find_map(|(_, key)| match jsonwebtoken::decode(self.text, key, &validation) {
            Ok(token) => Some(Ok(token.claims)),
            Err(error) => Some(Err(match error.kind() {
                ErrorKind::InvalidSignature => return None,
                ErrorKind::ExpiredSignature => {
                    refusal("has expired; get a new one from its issuer")
                }
                ErrorKind::ImmatureSignature => refusal("is not valid yet; check the clocks"),
                _ => refusal(format!("is invalid ({error})")),
            })),
        })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    /// `{"alg":"RS256"}`, and `{"iss":"i","sub":"s","aud":"a"}`.
    const WELL_FORMED: &str =
        "eyJhbGciOiJSUzI1NiJ9.eyJpc3MiOiJpIiwic3ViIjoicyIsImF1ZCI6ImEifQ.AAAA";

    #[test]
    fn a_token_may_come_from_a_file_that_an_editor_has_saved() {
        let saved = format!("\u{feff}{WELL_FORMED} \r\n");
        assert_eq!(IdentityToken::parse(&saved).unwrap().claimed_issuer, "i");
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]
        #[test]
        fn a_refusal_of_damaged_text_is_final_and_never_repeats_it(at in 0..WELL_FORMED.len(), damage in ".{0,3}") {
            let text = format!("{}{damage}{}", &WELL_FORMED[..at], &WELL_FORMED[at + 1..]);
            if let Err(error) = IdentityToken::parse(&text) {
                prop_assert!(!error.is_retryable() && !error.message.contains("eyJ"));
            }
        }
    }
}
