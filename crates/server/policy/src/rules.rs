//! Finds the policies that govern each file of a change, and what they inherit from each other.

use std::collections::HashMap;

use trunkline_model::{RepoPath, VersionNumber};

use crate::limits::POLICY_EDITS_MAX;
use crate::patterns::{PatternOwners, is_too_deep_to_match};
use crate::set::PolicyFile;
use crate::{Policies, Policy, policy_folder};

/// A path that a change writes or deletes.
#[derive(Debug, Clone)]
pub struct TouchedFile {
    /// The path.
    pub path: RepoPath,
    /// The size of the new file, or `None` for a deletion.
    pub size: Option<u64>,
    /// For a draft, the oldest version whose approval still covers this path.
    pub approvable_since: VersionNumber,
    /// The approved versions with the very edit from which the server has merged this file. Their
    /// approvals cover the path if a policy lists it under `merge`.
    pub merged_from: Box<[VersionNumber]>,
}

impl TouchedFile {
    /// A file of a direct land, which has no versions.
    pub fn new(path: RepoPath, size: Option<u64>) -> Self {
        TouchedFile {
            path,
            size,
            approvable_since: VersionNumber::default(),
            merged_from: Box::default(),
        }
    }
}

/// What an administrator's change is exempt from.
#[derive(Debug, Clone, Copy, Default)]
pub struct Exemptions {
    /// The `POLICY` files that the change edits need no approval or check.
    pub policy_files: bool,
    /// The change is part of an import, so imported policies do not apply to it.
    pub imported_policies: bool,
}

/// Who owns the files of a rule.
#[derive(Clone, Copy)]
enum Owners<'a> {
    /// Those of the policy, with those that it inherits.
    OfFolder,
    /// Only those of a pattern that the files match.
    OfPattern(&'a PatternOwners),
    /// Those of the folder and of all the policy's patterns. Such a rule holds changed `POLICY` files,
    /// so that nobody can lift the patterns unreviewed where other files need no approval.
    All,
}

/// One policy, linked to the nearest policy above it.
pub(crate) struct Rule<'a> {
    file: &'a PolicyFile,
    parent: Option<usize>,
    owners: Owners<'a>,
    /// The files that have no nearer policy.
    pub(crate) own_files: Vec<&'a TouchedFile>,
    /// Other changed `POLICY` files that must also satisfy this policy: those in the folders above,
    /// and those beneath whose nearest policy is another one.
    pub(crate) policy_files: Vec<&'a TouchedFile>,
}

/// The files of one change, grouped by the policies that they must satisfy.
pub struct Governed<'a> {
    pub(crate) policies: &'a Policies,
    pub(crate) rules: Vec<Rule<'a>>,
    /// The changed `POLICY` files after the first [`POLICY_EDITS_MAX`]. Only an administrator may
    /// change that many at once.
    pub(crate) excess_policy_files: Vec<&'a TouchedFile>,
    /// The files whose owners are not known, because they lie too deep to be compared with patterns.
    pub(crate) unmatched_files: Vec<&'a TouchedFile>,
    rule_of_folder: HashMap<&'a [u8], usize>,
    /// By a folder's rule, and the owners that take the place of that rule's own.
    rule_of_pattern: HashMap<(usize, &'a [String]), usize>,
    exemptions: Exemptions,
}

/// Follows sorted paths down the tree, so that each folder is looked up once.
#[derive(Default)]
struct Descent<'a> {
    /// The folders above the previous path, from the root, each with the rule that holds there.
    folders: Vec<(&'a [u8], Option<usize>)>,
}

impl Policies {
    /// Finds the rules for the files of a change, which must be sorted by path.
    pub fn govern<'a>(&'a self, files: &'a [TouchedFile], exemptions: Exemptions) -> Governed<'a> {
        let mut governed = Governed::new(self, exemptions);
        if self.is_empty() {
            return governed;
        }
        let (mut descent, mut policy_edits) = (Descent::default(), 0);
        for file in files {
            let nearest = governed.nearest_rule(&mut descent, &file.path);
            if let Some(folder) = policy_folder(&file.path) {
                if exemptions.policy_files {
                    continue;
                }
                policy_edits += 1;
                match policy_edits <= POLICY_EDITS_MAX {
                    true => governed.add_policy_file(file, &folder, nearest),
                    false => governed.excess_policy_files.push(file),
                }
            }
            if let Some(nearest) = nearest {
                let rule = governed.pattern_rule(nearest, file).unwrap_or(nearest);
                governed.rules[rule].own_files.push(file);
            }
        }
        if policy_edits > 0 {
            governed.protect_patterns();
        }
        governed
    }

    /// How many policies lie above the files. The result is `None` if one of them has a `[[pattern]]`,
    /// has a check that cannot be named yet, or if a file is a policy. The count then says little about how
    /// long judging takes.
    pub fn count_above(&self, files: &[TouchedFile]) -> Option<usize> {
        let (mut governed, mut descent) =
            (Governed::new(self, Exemptions::default()), Descent::default());
        for file in files {
            governed.nearest_rule(&mut descent, &file.path);
        }
        let is_indexed = self.check_index.get().is_some();
        let is_quick =
            |it: &Policy| it.patterns().is_empty() && (is_indexed || it.check.is_empty());
        let is_plain = governed.rules.iter().all(|rule| is_quick(rule.file.policy()))
            && !files.iter().any(|file| file.path.is_policy_file());
        is_plain.then_some(governed.rules.len())
    }
}

impl<'a> Governed<'a> {
    fn new(policies: &'a Policies, exemptions: Exemptions) -> Self {
        Governed {
            policies,
            rules: Vec::new(),
            excess_policy_files: Vec::new(),
            unmatched_files: Vec::new(),
            rule_of_folder: HashMap::new(),
            rule_of_pattern: HashMap::new(),
            exemptions,
        }
    }

    /// The rule of the nearest folder above `path` that has a policy.
    fn nearest_rule(&mut self, descent: &mut Descent<'a>, path: &'a RepoPath) -> Option<usize> {
        let bytes = path.as_bytes();
        let is_above = |folder: &[u8]| {
            folder.is_empty() || bytes.strip_prefix(folder).is_some_and(|it| it.starts_with(b"/"))
        };
        while descent.folders.pop_if(|(folder, _)| !is_above(folder)).is_some() {}
        let mut nearest = descent.folders.last().and_then(|(_, rule)| *rule);
        let folders = std::iter::once(&bytes[..0]).chain(path.folders_above());
        for folder in folders.skip(descent.folders.len()) {
            if let Some(file) = self.policies.at(folder) {
                nearest = self.rule_for(file, nearest).or(nearest);
            }
            descent.folders.push((folder, nearest));
        }
        nearest
    }

    /// The rule of a policy, or `None` if the change is exempt from that policy.
    fn rule_for(&mut self, file: &'a PolicyFile, parent: Option<usize>) -> Option<usize> {
        if file.source.is_imported && self.exemptions.imported_policies {
            return None;
        }
        Some(*self.rule_of_folder.entry(file.folder.as_bytes()).or_insert_with(|| {
            self.rules.push(Rule::new(file, parent, Owners::OfFolder));
            self.rules.len() - 1
        }))
    }

    /// The rule of a file that matches a pattern. The last match of the nearest policy holds.
    fn pattern_rule(&mut self, nearest: usize, touched: &'a TouchedFile) -> Option<usize> {
        let (rule @ &Rule { file, parent, .. }, path) = (&self.rules[nearest], &touched.path);
        if self.inherited(rule).any(|it| !it.patterns().is_empty()) && is_too_deep_to_match(path) {
            self.unmatched_files.push(touched);
            return None;
        }
        let found =
            self.chain_of_files(rule).zip(self.inherited(rule)).find_map(|(file, policy)| {
                let matches = |pattern: &&PatternOwners| {
                    pattern.files.verdict(&file.folder, path) == Some(true)
                };
                policy.patterns().iter().rfind(matches)
            });
        let pattern = found.filter(|_| !path.is_policy_file())?;
        Some(*self.rule_of_pattern.entry((nearest, &pattern.owners)).or_insert_with(|| {
            self.rules.push(Rule::new(file, parent, Owners::OfPattern(pattern)));
            self.rules.len() - 1
        }))
    }

    fn protect_patterns(&mut self) {
        let with_patterns =
            self.rules.iter().filter(|rule| !rule.file.policy().patterns().is_empty());
        let added = Vec::from_iter(with_patterns.map(|rule| Rule {
            policy_files: rule.files().filter(|file| file.path.is_policy_file()).collect(),
            ..Rule::new(rule.file, rule.parent, Owners::All)
        }));
        self.rules.extend(added);
    }

    /// A `POLICY` file can weaken the policies above it and add owners to those beneath it, so it
    /// must satisfy each of them.
    fn add_policy_file(
        &mut self,
        file: &'a TouchedFile,
        folder: &RepoPath,
        nearest: Option<usize>,
    ) {
        let mut above = nearest.and_then(|nearest| self.rules[nearest].parent);
        while let Some(rule) = above {
            self.rules[rule].policy_files.push(file);
            above = self.rules[rule].parent;
        }
        let mut descent = Descent::default();
        for beneath in self.policies.beneath(folder) {
            let parent = self.nearest_rule(&mut descent, &beneath.folder);
            if let Some(rule) = self.rule_for(beneath, parent) {
                self.rules[rule].policy_files.push(file);
            }
        }
    }

    /// The rules that govern at least one file.
    pub(crate) fn rules_in_use(&self) -> impl Iterator<Item = &Rule<'a>> {
        self.rules.iter().filter(|rule| rule.files().next().is_some())
    }

    /// A rule's policy, and then each policy above it.
    pub(crate) fn chain<'s>(
        &'s self,
        rule: &'s Rule<'a>,
    ) -> impl Iterator<Item = &'a Policy> + Clone + 's {
        self.chain_of_files(rule).map(PolicyFile::policy)
    }

    pub(crate) fn chain_of_files<'s>(
        &'s self,
        rule: &'s Rule<'a>,
    ) -> impl Iterator<Item = &'a PolicyFile> + Clone + 's {
        std::iter::successors(Some(rule), |rule| Some(&self.rules[rule.parent?]))
            .map(|rule| rule.file)
    }

    /// The part of the chain up to the first policy with `inherit = false`.
    pub(crate) fn inherited<'s>(
        &'s self,
        rule: &'s Rule<'a>,
    ) -> impl Iterator<Item = &'a Policy> + Clone + 's {
        self.chain(rule).scan(true, |inherits, policy| {
            std::mem::replace(inherits, policy.inherit != Some(false)).then_some(policy)
        })
    }

    pub(crate) fn owners<'s>(&'s self, rule: &'s Rule<'a>) -> impl Iterator<Item = &'a str> + 's {
        let (of_folder, patterns) = match rule.owners {
            Owners::OfFolder => (Some(self.inherited(rule)), &[][..]),
            Owners::OfPattern(pattern) => (None, std::slice::from_ref(pattern)),
            Owners::All => (Some(self.inherited(rule)), rule.file.policy().patterns()),
        };
        let of_folder = of_folder.into_iter().flatten().flat_map(|policy| &policy.owners);
        of_folder.chain(patterns.iter().flat_map(|pattern| &pattern.owners)).map(String::as_str)
    }

    pub(crate) fn is_owner(&self, rule: &Rule<'a>, name: &str) -> bool {
        self.owners(rule).any(|owner| self.policies.includes(owner, name))
    }

    pub(crate) fn approvals(&self, rule: &Rule<'a>) -> u32 {
        let stated = self.inherited(rule).find_map(|policy| policy.approvals);
        match rule.owners {
            Owners::OfFolder => stated.unwrap_or_else(|| self.owners(rule).next().is_some().into()),
            Owners::OfPattern(_) | Owners::All => stated.unwrap_or(0).max(1),
        }
    }

    pub(crate) fn may_land_directly(&self, rule: &Rule<'a>, name: &str) -> bool {
        let mut listed = self.inherited(rule).flat_map(|policy| &policy.direct);
        listed.any(|listed| self.policies.includes(listed, name))
    }

    pub(crate) fn file_bytes_max(&self, rule: &Rule<'a>) -> Option<u64> {
        self.chain(rule).find_map(|policy| policy.max_file_bytes)
    }

    /// The policies whose checks any of the files requires.
    pub(crate) fn binding_policies(&self) -> Vec<&'a PolicyFile> {
        // Many rules share the policies above them, so each policy is visited only once.
        let (mut files, mut is_visited) = (Vec::new(), vec![false; self.rules.len()]);
        for (first, rule) in self.rules.iter().enumerate() {
            let mut next = rule.files().next().map(|_| first);
            while let Some(at) = next.filter(|at| !std::mem::replace(&mut is_visited[*at], true)) {
                files.push(self.rules[at].file);
                next = self.rules[at].parent;
            }
        }
        files
    }

    /// How many policies bear on the files.
    pub fn policy_count(&self) -> usize {
        self.rules.len()
    }

    /// Whether this token name owns any of the files.
    pub fn has_owner(&self, name: &str) -> bool {
        self.rules_in_use().any(|rule| self.is_owner(rule, name))
    }
}

impl<'a> Rule<'a> {
    fn new(file: &'a PolicyFile, parent: Option<usize>, owners: Owners<'a>) -> Self {
        Rule { file, parent, owners, own_files: Vec::new(), policy_files: Vec::new() }
    }

    pub(crate) fn files(&self) -> impl Iterator<Item = &'a TouchedFile> {
        self.own_files.iter().chain(&self.policy_files).copied()
    }
}
