//! The checks that policies define, and the names by which people and runners know them.
//!
//! A check belongs to one policy. Its *full name* is `FOLDER:NAME`, and its *bare name* is `NAME`. A
//! result is stored with the full name, so no later change of a policy can give it to another check.
//!
//! Folders and names may both hold colons. So the stored form escapes the folder, and splits at its
//! first colon. Any other spelling is accepted for as long as it fits only one check.

use std::borrow::Cow;
use std::collections::HashMap;
use std::sync::Arc;

use percent_encoding::{AsciiSet, CONTROLS, percent_decode_str, percent_encode};
use trunkline_model::{CheckReport, RepoPath};

use crate::file::CheckSettings;
use crate::limits::LISTED_CHECKS_MAX;
use crate::set::PolicyFile;
use crate::{Governed, Policies};

const ESCAPED_IN_FOLDERS: &AsciiSet = &CONTROLS.add(b':').add(b'%');

/// For each bare name, the policies that define it, in the order of their folders.
pub(crate) type CheckIndex = HashMap<Box<str>, Vec<Arc<PolicyFile>>>;

/// One check of one policy.
#[derive(Clone, Copy)]
pub struct Check<'a> {
    policies: &'a Policies,
    file: &'a PolicyFile,
    bare_name: &'a str,
    settings: &'a CheckSettings,
}

/// A name that fits the checks of several policies.
#[derive(Debug, thiserror::Error)]
#[error("{count} policies define a check `{name}`; report it under its full name: {listed}")]
pub struct AmbiguousCheck {
    name: String,
    count: usize,
    listed: String,
}

impl<'a> Check<'a> {
    /// The token name or the group that may report the check.
    pub fn by(self) -> &'a str {
        &self.settings.by
    }

    /// Whether a token with this name may report the check.
    pub fn may_be_reported_by(self, name: &str) -> bool {
        self.policies.includes(self.by(), name)
    }

    /// How long the merge queue waits for a run.
    pub fn deadline_seconds(self) -> u32 {
        self.settings.deadline_seconds()
    }

    /// The paths on which the check depends unless its runner says otherwise.
    pub fn default_guard(self) -> impl Iterator<Item = &'a RepoPath> {
        self.file.policy().inputs().iter().chain([&self.file.folder])
    }

    /// The policy's inputs, unless they were found to exist when it landed.
    pub fn unchecked_inputs(self) -> &'a [RepoPath] {
        if self.file.source.has_checked_inputs { &[] } else { self.file.policy().inputs() }
    }

    /// The name that always means this check, whatever other policies define.
    pub fn full_name(self) -> String {
        let folder = percent_encode(self.file.folder.as_bytes(), ESCAPED_IN_FOLDERS);
        format!("{folder}:{}", self.bare_name)
    }

    /// The name for events and needs: the plainest one that means this check now.
    pub fn name(self) -> Cow<'a, str> {
        match self.is_alone_in_fitting(self.bare_name) {
            true => self.bare_name.into(),
            false => self.name_with_folder().into(),
        }
    }

    fn name_with_folder(self) -> String {
        let folder = self.file.folder.as_str().filter(|it| !it.contains(char::is_control));
        let unescaped = folder.map(|folder| format!("{folder}:{}", self.bare_name));
        unescaped.filter(|name| self.is_alone_in_fitting(name)).unwrap_or_else(|| self.full_name())
    }

    /// Whether a result is for this check, and from a token that may report it.
    pub fn is_answered_by(self, report: &CheckReport) -> bool {
        let is_for_this_check = match &report.full_name {
            Some(full_name) => self.has_full_name(full_name),
            None => self.is_alone_in_fitting(&report.result.name),
        };
        is_for_this_check && self.may_be_reported_by(&report.actor.name)
    }

    /// Judging compares every check with every result, so this builds no name.
    fn has_full_name(self, name: &str) -> bool {
        let folder = percent_encode(self.file.folder.as_bytes(), ESCAPED_IN_FOLDERS);
        folder.chain([":", self.bare_name]).try_fold(name, str::strip_prefix) == Some("")
    }

    fn is_alone_in_fitting(self, name: &str) -> bool {
        let mut fitting = self.policies.checks_that_fit(name);
        fitting.next() == Some(self) && fitting.next().is_none()
    }

    fn key(self) -> (&'a str, &'a RepoPath) {
        (self.bare_name, &self.file.folder)
    }
}

impl PartialEq for Check<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.key() == other.key()
    }
}

impl Policies {
    /// The check that a runner means by `name`, or `None` if no policy defines such a check.
    pub fn find_check(&self, name: &str) -> Result<Option<Check<'_>>, AmbiguousCheck> {
        if let Some(check) = self.check_with_full_name(name) {
            return Ok(Some(check));
        }
        let fitting = Vec::from_iter(self.checks_that_fit(name));
        if fitting.len() <= 1 {
            return Ok(fitting.first().copied());
        }
        let listed = fitting.iter().take(LISTED_CHECKS_MAX);
        let mut listed = Vec::from_iter(listed.map(|it| format!("`{}`", it.name_with_folder())));
        listed.extend((fitting.len() > LISTED_CHECKS_MAX).then(|| "and others".to_owned()));
        Err(AmbiguousCheck { name: name.into(), count: fitting.len(), listed: listed.join(", ") })
    }

    /// Parses every policy that may define a check. Naming a check does that too, so call this on a
    /// thread that may block.
    pub fn index_checks(&self) {
        self.check_index();
    }

    fn check_index(&self) -> &CheckIndex {
        self.check_index.get_or_init(|| {
            let mut index = CheckIndex::new();
            for file in self.files().filter(|file| file.may_have_key("check")) {
                for name in file.policy().check.keys() {
                    index.entry(name.as_str().into()).or_default().push(file.clone());
                }
            }
            Arc::new(index)
        })
    }

    fn check_with_full_name(&self, name: &str) -> Option<Check<'_>> {
        let (folder, bare_name) = name.split_once(':')?;
        let file = self.at(&Cow::from(percent_decode_str(folder)))?;
        self.check_in(file, bare_name).filter(|check| check.has_full_name(name))
    }

    /// Each check of which `name` is the full name, the full name without escapes, or the bare name.
    fn checks_that_fit(&self, name: &str) -> impl Iterator<Item = Check<'_>> {
        let exact = self.check_with_full_name(name);
        let unescaped = name.match_indices(':').filter_map(move |(colon, _)| {
            self.check_in(self.at(&name.as_bytes()[..colon])?, &name[colon + 1..])
        });
        let defining = self.check_index().get(name).into_iter().flatten();
        let bare = defining.filter_map(move |file| self.check_in(file, name));
        exact.into_iter().chain(unescaped.filter(move |check| Some(*check) != exact)).chain(bare)
    }

    fn check_in<'a>(&'a self, file: &'a PolicyFile, bare_name: &str) -> Option<Check<'a>> {
        let (bare_name, settings) = file.policy().check.get_key_value(bare_name)?;
        Some(Check { policies: self, file, bare_name, settings })
    }

    pub(crate) fn checks_in<'a>(&'a self, file: &'a PolicyFile) -> impl Iterator<Item = Check<'a>> {
        let checks = file.policy().check.iter();
        checks.map(move |(bare_name, settings)| Check { policies: self, file, bare_name, settings })
    }
}

impl<'a> Governed<'a> {
    /// The checks that any of the files requires, in order.
    pub fn checks(&self) -> Vec<Check<'a>> {
        Self::checks_of_all(std::slice::from_ref(self))
    }

    /// The checks that any of these changes requires, in order.
    pub fn checks_of_all(changes: &[Self]) -> Vec<Check<'a>> {
        let mut checks = Vec::new();
        for change in changes {
            let files = change.binding_policies().into_iter();
            checks.extend(files.flat_map(|file| change.policies.checks_in(file)));
        }
        checks.sort_by_key(|check| check.key());
        checks.dedup();
        checks
    }
}

#[cfg(test)]
mod tests {
    use trunkline_model::{Actor, CheckResult, Revision, VersionNumber};

    use super::*;

    /// Each pair is a folder, and the name of the one check that its policy defines.
    fn policies(checks: &[(&[u8], &str)]) -> Policies {
        let mut policies = Policies::default();
        for (folder, name) in checks {
            let text = format!("check.'{name}'.by = 'ci'");
            policies.set(&RepoPath::new(folder).unwrap(), Some(&text), false);
        }
        policies
    }

    fn check_of<'a>(policies: &'a Policies, folder: &[u8]) -> Check<'a> {
        policies.checks_in(policies.at(folder).unwrap()).next().unwrap()
    }

    #[test]
    fn each_check_has_a_name_that_means_it_alone() {
        let cases: [(&[u8], &str, &str); 13] = [
            (b"", "test", ":test"),
            (b"app", "test", "app:test"),
            (b"lib", "lint", "lint"),
            (b"web", "test:unit", "test:unit"),
            (b"old", "app:test", "old:app:test"),
            (b"c:/x y", "test", "c:/x y:test"),
            ("caf\u{e9}".as_bytes(), "test", "caf\u{e9}:test"),
            (b"caf\xe9", "test", "caf%E9:test"),
            (b"caf%E9", "test", "caf%25E9:test"),
            (b"two\nlines", "test", "two%0Alines:test"),
            (b"a", "b:test", "a:b:test"),
            (b"a:b", "test", "a%3Ab:test"),
            (b"z", "b:test", "z:b:test"),
        ];
        let policies = policies(&cases.map(|(folder, name, _)| (folder, name)));
        for (folder, _, expected) in cases {
            let check = check_of(&policies, folder);
            assert_eq!(check.name(), expected);
            for name in [expected, &check.full_name()] {
                assert!(policies.find_check(name).unwrap() == Some(check), "{name}");
            }
        }
        assert!(policies.find_check("lib:test").unwrap().is_none());
    }

    #[test]
    fn a_shared_name_is_refused_with_the_full_names() {
        let policies = policies(&[(b"billing", "test"), (b"app", "test")]);
        assert_eq!(
            policies.find_check("test").err().unwrap().to_string(),
            "2 policies define a check `test`; report it under its full name: `app:test`, `billing:test`"
        );
    }

    #[test]
    fn a_result_without_a_full_name_counts_only_while_its_name_fits_one_check() {
        let (name, version) = ("test".into(), VersionNumber(1));
        let at = Revision::Draft(version);
        let result = CheckResult { name, at, passed: true, link: None, guard: None };
        let actor = Actor { name: "ci".into(), acts_for: None };
        let report = CheckReport { actor, result, version, full_name: None };
        let mut policies = policies(&[(b"app", "test")]);
        assert!(check_of(&policies, b"app").is_answered_by(&report));
        policies.set(&"billing".parse().unwrap(), Some("check.test.by = 'ci'"), false);
        for folder in ["app", "billing"] {
            assert!(!check_of(&policies, folder.as_bytes()).is_answered_by(&report));
        }
    }
}
