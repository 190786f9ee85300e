//! What `POLICY` files demand, as `docs/reference/policy.md` describes it.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;

/// One `POLICY` file.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Policy {
    owners: Vec<String>,
    approvals: Option<usize>,
    direct: Vec<String>,
    inherit: Option<bool>,
    max_file_bytes: Option<u64>,
    check: BTreeMap<String, Check>,
    groups: BTreeMap<String, Vec<String>>,
}

#[derive(Clone, Debug, Deserialize)]
struct Check {
    by: String,
}

/// The policies in force, by folder. A folder ends with a slash, and the root is empty.
pub type Policies<'a> = BTreeMap<&'a str, &'a Policy>;

/// What all the policies at and above one folder add up to.
#[derive(Debug, Default)]
pub struct Rule<'a> {
    pub owners: BTreeSet<&'a str>,
    pub approvals: usize,
    pub direct: BTreeSet<&'a str>,
    pub file_bytes_max: Option<u64>,
    /// Each check's full name, with the name that may report it.
    pub checks: BTreeSet<(String, &'a str)>,
}

/// The folder that a `POLICY` file governs, if the path is such a file.
pub fn governed_folder(path: &str) -> Option<&str> {
    path.strip_suffix("POLICY").filter(|folder| folder.is_empty() || folder.ends_with('/'))
}

/// Every rule that a change of this path must satisfy. The rule of its own folder comes first.
pub fn rules<'a>(policies: &Policies<'a>, path: &str) -> Vec<Rule<'a>> {
    let related = policies.keys().filter(|other| {
        governed_folder(path).is_some_and(|own| own.starts_with(**other) || other.starts_with(own))
    });
    [path].into_iter().chain(related.copied()).map(|place| rule(policies, place)).collect()
}

fn rule<'a>(policies: &Policies<'a>, place: &str) -> Rule<'a> {
    let groups = policies.get("").map(|root| &root.groups);
    let members = |name: &'a String| match name.strip_prefix('@') {
        Some(group) => groups.and_then(|it| it.get(group)).map_or(&[][..], Vec::as_slice),
        None => std::slice::from_ref(name),
    };
    let (mut rule, mut approvals) = (Rule::default(), None);
    // A folder sorts before the folders beneath it.
    for (folder, policy) in policies.iter().filter(|(folder, _)| place.starts_with(**folder)) {
        if policy.inherit == Some(false) {
            (rule.owners, rule.direct, approvals) = Default::default();
        }
        rule.owners.extend(policy.owners.iter().flat_map(members).map(String::as_str));
        rule.direct.extend(policy.direct.iter().flat_map(members).map(String::as_str));
        let full_name = |name| format!("{}:{name}", folder.trim_end_matches('/'));
        rule.checks.extend(policy.check.iter().map(|(name, it)| (full_name(name), it.by.as_str())));
        rule.file_bytes_max = policy.max_file_bytes.or(rule.file_bytes_max);
        approvals = policy.approvals.or(approvals);
    }
    Rule { approvals: approvals.unwrap_or(usize::from(!rule.owners.is_empty())), ..rule }
}
