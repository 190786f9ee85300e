//! Maps the identity token of a CI job or an agent to a grant.

use std::collections::BTreeMap;

use trunkline_protocol::{Grant, Result};
use wildmatch::WildMatchPattern;

use crate::identity_token::{IdentityToken, refusal};
use crate::issuer::Issuer;

/// Which identity tokens are accepted, and what their holders get.
pub struct TrustRule {
    pub(crate) issuer: String,
    pub(crate) audience: String,
    /// Only `*` is special, so the character that would stand for any one character is a zero byte.
    pub(crate) subject: WildMatchPattern<'*', '\0'>,
    /// The name and rights of the new token.
    pub grant: Grant,
    /// How long it lasts.
    pub lifetime_s: u64,
    /// See [`Grant::check_offline`].
    pub is_offline: bool,
}

/// The trust rules, and the issuers that they name.
#[derive(Default)]
pub struct Workloads {
    rules: Vec<TrustRule>,
    issuers: BTreeMap<String, Issuer>,
}

impl Workloads {
    pub(crate) fn new(rules: Vec<TrustRule>) -> Result<Self> {
        let mut issuers = BTreeMap::new();
        for TrustRule { issuer, .. } in &rules {
            if !issuers.contains_key(issuer) {
                issuers.insert(issuer.clone(), Issuer::new(issuer)?);
            }
        }
        Ok(Workloads { rules, issuers })
    }

    pub(crate) fn issuers(&self) -> impl Iterator<Item = &Issuer> {
        self.issuers.values()
    }

    /// What the rules give out.
    pub fn grants(&self) -> impl Iterator<Item = &Grant> {
        self.rules.iter().map(|rule| &rule.grant)
    }

    /// The first rule that a valid identity token matches, and the token's subject.
    pub async fn rule_for(&self, token: &str) -> Result<(&TrustRule, String)> {
        let unnamed = |what: String| {
            refusal(format!("has the {what}, which no rule in `[[sign_in.workloads]]` accepts"))
        };
        let token = IdentityToken::parse(token)?;
        // Only a configured issuer is ever called, whatever a token claims.
        let Some(issuer) = self.issuers.get(&token.claimed_issuer) else {
            return Err(unnamed(format!("issuer {:?}", token.claimed_issuer)));
        };
        let claims = token.verify(issuer).await?;
        let is_for_audience =
            |rule: &&TrustRule| rule.issuer == issuer.url && claims.is_for(&rule.audience);
        let mut rules = self.rules.iter().filter(is_for_audience).peekable();
        if rules.peek().is_none() {
            return Err(unnamed(format!("audience {}", claims.audience)));
        }
        match rules.find(|rule| rule.subject.matches(&claims.subject)) {
            Some(rule) => Ok((rule, claims.subject.clone())),
            None => Err(unnamed(format!("subject {:?}", claims.subject))),
        }
    }
}
