//! The syntax of one `POLICY` file.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;
use trunkline_model::RepoPath;

use crate::inputs::Inputs;
use crate::limits::{
    CHECKS_MAX, CONTENT_PATTERNS_MAX, DEADLINE_SECONDS_DEFAULT, DEADLINE_SECONDS_MAX,
    NAME_BYTES_MAX, NAMES_MAX, PATTERNS_MAX,
};
use crate::patterns::{PatternOwners, Patterns};
use crate::{ContentPattern, new_files};

/// The folder that `path` governs, if `path` names a `POLICY` file.
pub fn policy_folder(path: &RepoPath) -> Option<RepoPath> {
    path.is_policy_file().then(|| path.parent())?
}

/// Whether a file is no policy only because of its letter case, stray spaces, `.txt` or `.toml`.
pub fn is_misnamed_policy(path: &RepoPath) -> bool {
    let name = path.as_bytes().rsplit(|byte| *byte == b'/').next().unwrap_or_default();
    let is_like = |like: &&str| name.trim_ascii().eq_ignore_ascii_case(like.as_bytes());
    ["policy", "policy.txt", "policy.toml"].iter().any(is_like) && !path.is_policy_file()
}

/// The form in which two names that people would take for the same are equal.
pub fn simplified_name(name: &str) -> String {
    name.trim().to_lowercase()
}

/// What is wrong with a `POLICY` file.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct InvalidPolicy(String);

/// One parsed `POLICY` file.
///
/// An unknown key is an error, because a misspelled requirement would otherwise protect nothing.
#[derive(Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Policy {
    pub(crate) owners: Vec<String>,
    pub(crate) approvals: Option<u32>,
    pub(crate) direct: Vec<String>,
    pub(crate) release_owners: Vec<String>,
    pub(crate) inherit: Option<bool>,
    pub(crate) max_file_bytes: Option<u64>,
    pub(crate) check: BTreeMap<String, CheckSettings>,
    pub(crate) groups: BTreeMap<String, BTreeSet<String>>,
    pub(crate) queue: Option<bool>,
    pub(crate) inputs: Option<Inputs>,
    pub(crate) merge: Option<Patterns>,
    pub(crate) pattern: Option<Vec<PatternOwners>>,
    pub(crate) refuse_content: Option<Vec<ContentPattern>>,
}

#[derive(Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct CheckSettings {
    pub(crate) by: String,
    deadline_seconds: Option<u32>,
}

impl CheckSettings {
    pub(crate) fn deadline_seconds(&self) -> u32 {
        self.deadline_seconds.unwrap_or(DEADLINE_SECONDS_DEFAULT)
    }
}

impl Policy {
    /// Parses a new file of the root folder or of another folder.
    pub fn parse(text: &str, is_root: bool) -> Result<Policy, InvalidPolicy> {
        Self::parse_with(text, is_root, new_files::check)
    }

    /// Parses a file that has landed. Its rules must never become stricter, because a stored file that
    /// does not parse locks its folder.
    pub fn parse_stored(text: &str, is_root: bool) -> Result<Policy, InvalidPolicy> {
        Self::parse_with(text, is_root, |_| Ok(()))
    }

    fn parse_with(
        text: &str,
        is_root: bool,
        check: fn(&Policy) -> Result<(), String>,
    ) -> Result<Policy, InvalidPolicy> {
        let policy: Policy = toml::from_str(text).map_err(|cause| {
            let start = cause.span().map_or(0, |span| span.start);
            let line = 1 + text.bytes().take(start).filter(|byte| *byte == b'\n').count();
            // A key that is appended to a file belongs to its last table.
            let hint = match cause.message() {
                text if text.contains("expected `by`") => {
                    "; keys of the whole policy go above the first `[check.NAME]`"
                }
                text if text.contains("expected `files`") => {
                    "; keys of the whole policy go above the first `[[pattern]]`"
                }
                _ => "",
            };
            InvalidPolicy(format!("line {line}: {:.300}{hint}", cause.message()))
        })?;
        policy.check_form(is_root).map_err(InvalidPolicy)?;
        check(&policy).map_err(InvalidPolicy)?;
        // Compiling comes last, because the checks above bound its cost.
        let mut patterns = policy.refuse_content.iter().flatten();
        patterns.try_for_each(ContentPattern::check).map_err(InvalidPolicy)?;
        Ok(policy)
    }

    /// The paths under `inputs`.
    pub fn inputs(&self) -> &[RepoPath] {
        self.inputs.as_ref().map_or(&[], |inputs| &inputs.0)
    }

    /// Fails if this policy names a group that the root's policy does not define.
    pub fn check_groups(&self, root: Option<&Policy>) -> Result<(), InvalidPolicy> {
        let is_defined = |group: &&str| root.is_some_and(|root| root.groups.contains_key(*group));
        match self.names().filter_map(|name| name.strip_prefix('@')).find(|it| !is_defined(it)) {
            None => Ok(()),
            Some(group) => Err(InvalidPolicy(format!(
                "the group `{group}` is not defined under `[groups]` in the root's POLICY"
            ))),
        }
    }

    /// The names of tokens that this policy lists, also in its groups.
    pub fn token_names(&self) -> impl Iterator<Item = &str> {
        let names = self.names().chain(self.groups.values().flatten());
        names.map(String::as_str).filter(|name| !name.starts_with('@'))
    }

    /// Stands in for a stored file that does not parse. Only an administrator can get past it.
    pub(crate) fn locked() -> Policy {
        Policy { owners: vec!["@".into()], inherit: Some(false), ..Policy::default() }
    }

    pub(crate) fn patterns(&self) -> &[PatternOwners] {
        self.pattern.as_deref().unwrap_or_default()
    }

    pub(crate) fn names(&self) -> impl Iterator<Item = &String> {
        self.owners
            .iter()
            .chain(&self.direct)
            .chain(&self.release_owners)
            .chain(self.patterns().iter().flat_map(|pattern| &pattern.owners))
            .chain(self.check.values().map(|check| &check.by))
    }

    pub(crate) fn uses_group(&self, group: &str) -> bool {
        self.names().any(|name| name.strip_prefix('@') == Some(group))
    }

    fn check_form(&self, is_root: bool) -> Result<(), String> {
        if !is_root && !self.groups.is_empty() {
            return Err("only the root's POLICY may define `[groups]`".into());
        }
        if self.owners.len().max(self.direct.len()) > NAMES_MAX {
            return Err(format!("`owners` and `direct` may list {NAMES_MAX} names; use a group"));
        }
        if !is_root && !self.release_owners.is_empty() {
            return Err("only the root's POLICY may name `release_owners`".into());
        }
        if self.release_owners.len() > NAMES_MAX {
            return Err(format!("`release_owners` may list {NAMES_MAX} names; use a group"));
        }
        if self.refuse_content.iter().flatten().count() > CONTENT_PATTERNS_MAX {
            return Err(format!("`refuse_content` may list {CONTENT_PATTERNS_MAX} patterns"));
        }
        let mut patterns = self.patterns().iter().flat_map(|pattern| &pattern.files.lines);
        let is_whole = |pattern: &PatternOwners| {
            !pattern.files.lines.is_empty() && (1..=NAMES_MAX).contains(&pattern.owners.len())
        };
        if patterns.clone().count() > PATTERNS_MAX || !self.patterns().iter().all(is_whole) {
            return Err(format!(
                "each `[[pattern]]` needs `files` and 1 to {NAMES_MAX} `owners`, and all of them \
                 together may list {PATTERNS_MAX} patterns"
            ));
        }
        // Each of these would match no file, and so would guard nothing.
        if let Some(line) = patterns.find(|line| {
            ["./", "../", "#"].iter().any(|start| line.starts_with(start))
                || line.contains(['\\', '{'])
        }) {
            return Err(format!(
                "{line:?} is not a pattern such as \"*.proto\" or \"/api/\"; write it with no backslash, \
                 no braces and no leading `./`, `../` or `#`"
            ));
        }
        if self.check.len() > CHECKS_MAX {
            return Err(format!("one file may require {CHECKS_MAX} checks"));
        }
        let mut deadlines = self.check.values().map(CheckSettings::deadline_seconds);
        if deadlines.any(|seconds| !(1..=DEADLINE_SECONDS_MAX).contains(&seconds)) {
            return Err(format!("`deadline_seconds` must be from 1 to {DEADLINE_SECONDS_MAX}"));
        }
        let in_groups = self.groups.keys().chain(self.groups.values().flatten());
        if let Some(name) = in_groups.clone().find(|name| name.starts_with('@')) {
            return Err(format!(
                "`{name:.80}` may not begin with `@` under `[groups]`; a group lists token names"
            ));
        }
        let is_one_line = |name: &&String| {
            (1..=NAME_BYTES_MAX).contains(&name.len()) && !name.contains(char::is_control)
        };
        match self.names().chain(self.check.keys()).chain(in_groups).all(|it| is_one_line(&it)) {
            true => Ok(()),
            false => Err(format!("a name must be one line of 1 to {NAME_BYTES_MAX} bytes")),
        }
    }
}
