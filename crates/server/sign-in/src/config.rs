//! The table `[sign_in]` of a cluster's description. `docs/reference/configuration.md` explains each key.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use trunkline_model::{Guard, RepoPath};
use trunkline_protocol::{Grant, Role};

use crate::TrustRule;
use crate::issuer::parse_url;

/// A person whom the provider has removed keeps their access for this long at most.
const PERSON_LIFETIME_S_MAX: u64 = 12 * 3600;
/// No list holds the tokens of workloads, so they must not last long.
const WORKLOAD_LIFETIME_S_MAX: u64 = 24 * 3600;

/// Who may sign in, as an operator writes it.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
// A key that is ignored could be a restriction, so even a node's own file may have no unknown key here.
#[serde(deny_unknown_fields)]
pub struct SignInConfig {
    issuer: Option<String>,
    client_id: Option<String>,
    /// The file with the client's secret, if the provider wants one.
    pub client_secret_file: Option<PathBuf>,
    name_claim: Option<String>,
    role: Option<Role>,
    lifetime: Option<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    workloads: Vec<WorkloadConfig>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct WorkloadConfig {
    issuer: String,
    audience: String,
    subject: String,
    name: String,
    role: Role,
    paths: Option<Vec<String>>,
    #[serde(rename = "for")]
    acts_for: Option<String>,
    lifetime: Option<String>,
    /// Keeps jobs running in a region that is cut off. It is off because it weakens revocation. Turn
    /// it on for CI jobs that only read. See `journal/222-offline-tokens.md`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    offline: bool,
}

/// The checked settings for people.
pub(crate) struct ProviderSettings {
    pub(crate) issuer: String,
    pub(crate) client_id: String,
    pub(crate) client_secret_file: Option<PathBuf>,
    pub(crate) name_claim: String,
    pub(crate) role: Role,
    pub(crate) lifetime_s: u64,
}

impl SignInConfig {
    /// Whether nobody can sign in.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Says what is wrong with the settings. It reads no file, and sends no request.
    pub fn check(&self) -> Result<(), String> {
        self.provider().and(self.trust_rules()).map(drop)
    }

    pub(crate) fn provider(&self) -> Result<Option<ProviderSettings>, String> {
        if (SignInConfig { workloads: Vec::new(), ..self.clone() }).is_empty() {
            return Ok(None);
        }
        let settings = || {
            let required = |key: &str, value: &Option<String>| {
                nonempty(key, value.as_deref().unwrap_or_default())
            };
            Ok(Some(ProviderSettings {
                issuer: issuer(&required("issuer", &self.issuer)?)?,
                client_id: required("client_id", &self.client_id)?,
                client_secret_file: self.client_secret_file.clone(),
                name_claim: required("name_claim", &self.name_claim)?,
                role: self.role.ok_or("`role` is missing; set it to \"read\" or \"land\"")?,
                lifetime_s: lifetime_s(
                    self.lifetime.as_deref().unwrap_or("12h"),
                    PERSON_LIFETIME_S_MAX,
                )?,
            }))
        };
        settings().map_err(|problem: String| format!("in `[sign_in]`, {problem}"))
    }

    pub(crate) fn trust_rules(&self) -> Result<Vec<TrustRule>, String> {
        let check = |(workload, number): (&WorkloadConfig, usize)| {
            let place = |problem| format!("in rule {number} of `[[sign_in.workloads]]`, {problem}");
            workload.to_rule().map_err(place)
        };
        self.workloads.iter().zip(1..).map(check).collect()
    }
}

impl WorkloadConfig {
    fn to_rule(&self) -> Result<TrustRule, String> {
        let path = |text: &String| {
            let parsed = nonempty("paths", Guard::trim(text).trim_end_matches('/'))?.parse();
            let path: RepoPath =
                parsed.map_err(|cause| format!("the path {text:?} is wrong: {cause}"))?;
            // No tree is at hand to look in, and many real folders have names such as `[locale]`.
            let plain = RepoPath::new(path.to_string().replace('[', "(")).unwrap_or(path.clone());
            plain
                .check_literal()
                .or_else(|_| path.check_literal())
                .map(|()| path)
                .map_err(|cause| format!("the path {cause}"))
        };
        if self.paths.as_ref().is_some_and(Vec::is_empty) {
            return Err("`paths` is an empty list; name a folder, or leave the key out to allow \
                        every path"
                .into());
        }
        let grant = Grant {
            name: nonempty("name", &self.name)?,
            role: self.role,
            paths: self.paths.iter().flatten().map(path).collect::<Result<_, _>>()?,
            acts_for: self.acts_for.as_deref().map(|name| nonempty("for", name)).transpose()?,
        };
        grant.check_form().map_err(|error| error.message)?;
        let of_nodes = [Grant::CACHE_PREFIX, Grant::GIT_GATEWAY_PREFIX, Grant::SEARCH_NODE_PREFIX];
        if of_nodes.iter().any(|prefix| grant.name.starts_with(prefix)) {
            return Err(format!("the name {:?} is that of a node; choose another", grant.name));
        }
        // A delegated token names its issuer by the log's serial, so `token revoke --serial` would miss it.
        if grant.role == Role::Admin && !grant.is_full_admin() {
            return Err("the role `admin` cannot have paths; use `trunkline token create`".into());
        }
        let lifetime_s =
            lifetime_s(self.lifetime.as_deref().unwrap_or("1h"), WORKLOAD_LIFETIME_S_MAX)?;
        if self.offline {
            grant.check_offline(lifetime_s).map_err(|error| error.message)?;
        }
        Ok(TrustRule {
            issuer: issuer(&self.issuer)?,
            audience: nonempty("audience", &self.audience)?,
            subject: wildmatch::WildMatchPattern::new(&nonempty("subject", &self.subject)?),
            grant,
            lifetime_s,
            is_offline: self.offline,
        })
    }
}

fn nonempty(key: &str, value: &str) -> Result<String, String> {
    match value.trim() {
        "" => Err(format!("`{key}` is missing or empty; give it a value")),
        value => Ok(value.to_owned()),
    }
}

fn issuer(url: &str) -> Result<String, String> {
    parse_url(url, true).map(|_| url.trim().to_owned())
}

fn lifetime_s(text: &str, max_s: u64) -> Result<u64, String> {
    let seconds = humantime::parse_duration(text).map(|lifetime| lifetime.as_secs());
    seconds.ok().filter(|seconds| (1..=max_s).contains(seconds)).ok_or_else(|| {
        format!("`lifetime` is {text:?}; give a time from \"1s\" to \"{}h\"", max_s / 3600)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const GOOD: &str = r#"
        issuer = "https://id.example.com"
        client_id = "trunkline"
        name_claim = "email"
        role = "land"
        lifetime = "12h"
        [[workloads]]
        issuer = "http://127.0.0.1:1"
        audience = "trunkline"
        subject = "pipeline:?:*"
        name = "job"
        role = 'read'
    "#;

    fn parse(text: &str) -> Result<Vec<TrustRule>, String> {
        let config: SignInConfig = toml::from_str(text).map_err(|cause| cause.to_string())?;
        config.check().and(config.trust_rules())
    }

    #[test]
    fn only_a_star_is_special_in_a_subject_and_the_whole_subject_must_match() {
        let rule = parse(GOOD).unwrap().remove(0);
        let subjects = ["pipeline:?:a/b", "pipeline:x:a", "my-pipeline:?:a", "Pipeline:?:a"];
        assert_eq!(
            subjects.map(|subject| rule.subject.matches(subject)),
            [true, false, false, false]
        );
    }

    #[test]
    fn a_folder_may_have_brackets_in_its_name() {
        let rules = parse(&GOOD.replace("'read'", "'land'\npaths = ['web/[locale]']")).unwrap();
        assert_eq!(rules[0].grant.paths, [RepoPath::new("web/[locale]").unwrap()]);
    }

    #[test]
    fn each_mistake_is_named() {
        for (good, bad, message) in [
            ("https://id", "http://id", "must begin with https://"),
            ("127.0.0.1:1", "127.0.0.1.example.com", "must begin with https://"),
            ("client_id", "#", "`client_id` is missing"),
            ("12h", "13h", "from \"1s\" to \"12h\""),
            ("\"job\"", "'cache:eu'", "that of a node"),
            ("'read'", "'read'\npaths = ['app']", "a read token can read everything"),
            ("'read'", "'land'\npaths = ['']", "`paths` is missing or empty"),
            ("'read'", "'land'\npaths = []", "`paths` is an empty list"),
            ("'read'", "'land'\npaths = ['app/**']", "looks like a pattern"),
            ("'read'", "'land'\npaths = ['app, lib']", "looks like a list"),
            ("'read'", "'land'\npath = ['app']", "unknown field `path`"),
            ("'read'", "'admin'\npaths = ['app']", "cannot have paths"),
            ("'read'", "'land'\noffline = true", "an offline token must"),
        ] {
            let problem = parse(&GOOD.replace(good, bad)).err().unwrap();
            assert!(problem.contains(message), "{problem}");
        }
    }
}
