//! What the policies say about the merge queue: who goes through it, and which approvals survive a merge.

use std::collections::BTreeSet;

use trunkline_model::RepoPath;

use crate::Governed;
use crate::patterns::is_too_deep_to_match;
use crate::rules::Rule;

impl<'a> Governed<'a> {
    /// Whether any of the files lies beneath a policy with `queue = true`.
    pub fn is_queued(&self) -> bool {
        let nearest = self.rules.iter().filter(|rule| !rule.own_files.is_empty());
        nearest.flat_map(|rule| self.chain(rule)).any(|policy| policy.queue == Some(true))
    }

    /// The files whose approvals survive a clean merge.
    pub fn mergeable_paths(&self) -> BTreeSet<&'a RepoPath> {
        let mut paths = BTreeSet::new();
        for rule in &self.rules {
            let own = rule.own_files.iter().map(|file| &file.path);
            paths.extend(own.filter(|path| self.is_mergeable(rule, path)));
        }
        paths
    }

    /// The files that need at least one approval.
    pub fn reviewed_paths(&self) -> impl Iterator<Item = &'a RepoPath> {
        let rules = self.rules.iter().filter(|rule| self.approvals(rule) > 0);
        rules.flat_map(Rule::files).map(|file| &file.path)
    }

    /// The nearest policy with a matching pattern decides.
    pub(crate) fn is_mergeable(&self, rule: &Rule<'a>, path: &RepoPath) -> bool {
        let mut inherited = self.chain_of_files(rule).zip(self.inherited(rule));
        !path.is_policy_file()
            && !is_too_deep_to_match(path)
            && inherited
                .find_map(|(file, policy)| policy.merge.as_ref()?.verdict(&file.folder, path))
                .unwrap_or(false)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Exemptions, Policies, Policy, TouchedFile};

    fn ask<T>(texts: &[(&str, &str)], path: &str, question: impl Fn(&Governed<'_>) -> T) -> T {
        let mut policies = Policies::default();
        for (folder, text) in texts {
            Policy::parse(text, folder.is_empty()).unwrap();
            policies.set(&folder.parse().unwrap(), Some(text), false);
        }
        let files = [TouchedFile::new(path.parse().unwrap(), Some(1))];
        question(&policies.govern(&files, Exemptions::default()))
    }

    #[test]
    fn a_subfolder_cannot_unset_the_queue() {
        let texts = [("app", "queue = true"), ("app/sub", "queue = false\ninherit = false")];
        let is_queued = |path| ask(&texts, path, |governed| governed.is_queued());
        assert_eq!(
            ["app/a", "app/sub/a", "apple", "POLICY"].map(is_queued),
            [true, true, false, false]
        );
    }

    #[test]
    fn merge_patterns_count_from_their_folder_stop_at_inherit_and_never_cover_a_policy() {
        let texts = [
            ("", "merge = ['*.lock', '/top', 'generated/']"),
            ("app", "merge = ['/list', '!secret.lock']"),
            ("open", "merge = ['*']"),
            ("vault", "inherit = false"),
        ];
        let is_mergeable =
            |path| ask(&texts, path, |governed| !governed.mergeable_paths().is_empty());
        for path in ["a.lock", "app/deep/a.lock", "top", "app/list", "app/generated/a/b", "open/a"]
        {
            assert!(is_mergeable(path), "{path}");
        }
        for path in
            ["app/top", "list", "app/deep/list", "app/secret.lock", "vault/a.lock", "open/POLICY"]
        {
            assert!(!is_mergeable(path), "{path}");
        }
    }

    #[test]
    fn a_check_depends_on_the_folder_and_the_inputs_of_its_policy() {
        let saved_on_windows = "\u{feff}queue = true \r\ninputs = [' ./lib/base/ ', '\u{feff}/proto']\r\n\
                                merge = [' *.lock ']\r\n[check.test]\r\nby = 'ci'\r\n";
        let lower = "inputs = ['style']\n[check.lint]\nby = 'ci'";
        let guards =
            ask(&[("app", saved_on_windows), ("app/ui", lower)], "app/ui/a.lock", |governed| {
                assert_eq!(governed.mergeable_paths().len(), 1);
                let guards = governed.checks().into_iter().map(|check| check.default_guard());
                format!("{:?}", Vec::from_iter(guards.map(BTreeSet::from_iter)))
            });
        assert_eq!(guards, r#"[{"app/ui", "style"}, {"app", "lib/base", "proto"}]"#);
    }

    #[test]
    fn a_key_that_would_protect_nothing_is_refused_with_its_cause() {
        for (text, cause) in [
            ("inputs = ['lib/**']", "no wildcard"),
            ("inputs = ['lib\\base']", "backslash"),
            ("inputs = ['../lib']", "from the root"),
            ("merge = [\"a\\nb\"]", "one line"),
            ("Queue = true", "unknown field"),
            ("[check.test]\nby = 'ci'\nqueue = true", "go above"),
            ("[check.test]\nby = 'ci'\ndeadline_seconds = 0", "from 1 to"),
        ] {
            let refusal = Policy::parse(text, true).unwrap_err().to_string();
            assert!(refusal.contains(cause), "{refusal}");
        }
    }
}
