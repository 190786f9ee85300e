//! Finds the mistakes by which a policy that an earlier release accepted guards less than it says.
//! Nothing lands beneath such a policy until an administrator has mended it.

use crate::set::PolicyFile;
use crate::{Policies, new_files};

impl Policies {
    /// What is wrong with one of these policies, and how to mend it.
    pub(crate) fn mistake_in<'a>(&'a self, file: &'a PolicyFile) -> Option<&'a str> {
        let policy = file.policy();
        // A pattern under `merge` that matches nothing does harm only if it is an exception.
        let check = || new_files::check_file_patterns(policy, |line| line.starts_with('!')).err();
        match file.pattern_mistake.get_or_init(check) {
            None if file.folder.is_root() => {
                let describe = || self.find_misplaced_key().map(new_files::misplaced_key);
                self.misplaced_key.get_or_init(describe).as_deref()
            }
            mistake => mistake.as_deref(),
        }
    }

    /// Refuses an edit after which a group of the root's would count as a misplaced key, and stop all lands.
    pub fn check_groups_stay_used(&self, before: &Policies) -> Result<(), String> {
        match self.find_misplaced_key().filter(|_| before.find_misplaced_key().is_none()) {
            Some(key) => Err(format!(
                "this change drops the last use of `@{key}`, so that group would look like a misplaced \
                 key in the root's POLICY; remove or rename the group there in the same change"
            )),
            None => Ok(()),
        }
    }

    /// The other keys only give rights, so their absence makes no land easier.
    fn find_misplaced_key(&self) -> Option<&'static str> {
        let root = self.root()?;
        let keys = [
            ("owners", root.owners.is_empty()),
            ("refuse_content", true),
            ("inputs", !root.check.is_empty()),
        ];
        let is_misplaced = |(key, would_restrict): &(&str, bool)| {
            *would_restrict && root.groups.contains_key(*key) && !self.uses_group(key)
        };
        keys.into_iter().find(is_misplaced).map(|(key, _)| key)
    }
}

#[cfg(test)]
mod tests {
    use trunkline_model::{Actor, ChangeId};

    use crate::{Evidence, Exemptions, Policies, TouchedFile};

    fn needs(texts: &[(&str, &str)], path: &str, is_administrator: bool) -> String {
        let mut policies = Policies::default();
        for (folder, text) in texts {
            policies.set(&folder.parse().unwrap(), Some(text), false);
        }
        let files = [TouchedFile::new(path.parse().unwrap(), Some(1))];
        let exemptions = Exemptions { policy_files: is_administrator, imported_policies: false };
        let (id, bob) =
            (ChangeId::new("fix").unwrap(), Actor { name: "bob".into(), acts_for: None });
        let needs =
            policies.govern(&files, exemptions).needs(&id, Evidence::Direct(&bob, &[], &[]));
        needs.into_iter().map(|need| need.message).collect()
    }

    #[test]
    fn a_stored_mistake_that_guards_too_little_stops_lands_until_an_administrator_mends_it() {
        for (text, advice) in [
            ("[groups]\nleads = ['ada']\nowners = ['ada']", "move it above"),
            ("direct = ['bob']\n[groups]\nrefuse_content = ['KEY']", "move it above"),
            ("check.test.by = 'ci'\n[groups]\ninputs = ['lib']", "move it above"),
            ("merge = ['*.lock', '!{a,b}.lock']", "looks like a list"),
            ("[[pattern]]\nfiles = ['*.c,*.h']\nowners = ['ada']", "looks like a list"),
            ("[[pattern]]\nfiles = ['!*.md']\nowners = ['ada']", "matches no file"),
        ] {
            for path in ["a.c", "app/a.c", "POLICY"] {
                let refusal = needs(&[("", text), ("app", "")], path, false);
                assert!(refusal.contains(advice), "{text} at {path}: {refusal:?}");
            }
            assert_eq!(needs(&[("", text)], "POLICY", true), "");
        }
    }

    #[test]
    fn a_stored_oddity_that_makes_no_land_easier_stops_none() {
        for texts in [
            &[("", "[groups]\ndirect = ['ada']\nrelease_owners = ['ada']")][..],
            &[("", "merge = ['{a,b}.lock']")],
            &[("", "[groups]\nowners = ['ada']"), ("app", "owners = ['@owners']")],
            &[("app", "[[pattern]]\nfiles = ['*.c,*.h']\nowners = ['ada']")],
        ] {
            assert_eq!(needs(texts, "a.c", false), "");
        }
    }
}
