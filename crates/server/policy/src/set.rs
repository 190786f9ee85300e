//! The policies that are in force at one trunk number.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, RandomState};
use std::ops::Bound;
use std::sync::{Arc, LazyLock, OnceLock};

use trunkline_model::RepoPath;

use crate::Policy;
use crate::checks::CheckIndex;

/// The policies in force, by folder. Clones share the files, so each file is parsed at most once.
#[derive(Debug, Clone, Default)]
pub struct Policies {
    by_folder: BTreeMap<Arc<[u8]>, Arc<PolicyFile>>,
    bytes: u64,
    content_rules_digest: u64,
    /// The key that the root's file has after `[groups]`. It is sought on first use.
    pub(crate) misplaced_key: OnceLock<Option<String>>,
    /// Built on first use.
    pub(crate) check_index: OnceLock<Arc<CheckIndex>>,
}

/// How a policy came into force.
#[derive(Debug, Default)]
pub struct PolicySource {
    /// Whether the file came with imported history.
    pub is_imported: bool,
    /// Whose share of the room for policies the file takes.
    pub writer: Option<String>,
    /// Whether each of its `inputs` was found to exist when it landed.
    pub has_checked_inputs: bool,
}

#[derive(Debug)]
pub(crate) struct PolicyFile {
    pub(crate) folder: RepoPath,
    pub(crate) source: PolicySource,
    text: Box<str>,
    /// Parsed on first use, so that applying the log never parses a file.
    parsed: OnceLock<Policy>,
    /// What is wrong with the file's patterns. It is sought on first use.
    pub(crate) pattern_mistake: OnceLock<Option<String>>,
}

impl PolicyFile {
    pub(crate) fn policy(&self) -> &Policy {
        self.parsed.get_or_init(|| {
            Policy::parse_stored(&self.text, self.folder.is_root())
                .unwrap_or_else(|_| Policy::locked())
        })
    }

    /// Tells without parsing the file. TOML can spell a key with escapes.
    pub(crate) fn may_have_key(&self, key: &str) -> bool {
        self.text.contains(key) || self.text.contains('\\')
    }

    /// A hash of the file if it may have the key `refuse_content`, and else 0. It parses nothing.
    fn content_rules_digest(&self) -> u64 {
        if !self.may_have_key("refuse_content") {
            return 0;
        }
        // The key is random, so that nobody can write policies whose hashes cancel each other.
        static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::new);
        HASHER.hash_one((self.folder.as_bytes(), &self.text, self.source.is_imported))
    }

    pub(crate) fn bytes(&self) -> u64 {
        (self.folder.as_bytes().len() + self.text.len()) as u64
    }
}

impl Policies {
    /// Puts a folder's policy in force or, with `None`, removes it.
    pub fn set(&mut self, folder: &RepoPath, text: Option<&str>, is_imported: bool) {
        self.set_from(PolicySource { is_imported, ..PolicySource::default() }, folder, text);
    }

    /// Like [`Self::set`], with all that is known of the policy's land.
    pub fn set_from(&mut self, source: PolicySource, folder: &RepoPath, text: Option<&str>) {
        self.misplaced_key.take();
        self.check_index.take();
        if let Some(replaced) = self.by_folder.remove(folder.as_bytes()) {
            self.bytes -= replaced.bytes();
            self.content_rules_digest ^= replaced.content_rules_digest();
        }
        if let Some(text) = text {
            let (text, parsed) = (text.into(), OnceLock::new());
            let file = PolicyFile {
                folder: folder.clone(),
                source,
                text,
                parsed,
                pattern_mistake: OnceLock::new(),
            };
            self.bytes += file.bytes();
            self.content_rules_digest ^= file.content_rules_digest();
            self.by_folder.insert(folder.as_bytes().into(), Arc::new(file));
        }
    }

    /// How many policies are in force.
    pub fn len(&self) -> usize {
        self.by_folder.len()
    }

    /// Whether no policy is in force.
    pub fn is_empty(&self) -> bool {
        self.by_folder.is_empty()
    }

    /// The size of all their texts and paths.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Changes whenever a `refuse_content` does. While it is 0, no policy refuses any content.
    pub fn content_rules_digest(&self) -> u64 {
        self.content_rules_digest
    }

    /// The text of a folder's policy if it may refuse contents, and whether it was imported.
    pub fn content_rules_at(&self, folder: &RepoPath) -> Option<(&str, bool)> {
        let file = self.at(folder.as_bytes()).filter(|file| file.content_rules_digest() != 0)?;
        Some((&file.text, file.source.is_imported))
    }

    /// The root's policy, which defines the groups.
    pub fn root(&self) -> Option<&Policy> {
        self.at(b"").map(PolicyFile::policy)
    }

    /// Each name of a token that a policy lists, with that policy's folder.
    pub fn token_names(&self) -> impl Iterator<Item = (&RepoPath, &str)> {
        let files = self.by_folder.values();
        files.flat_map(|file| file.policy().token_names().map(|name| (&file.folder, name)))
    }

    /// Whether `listed`, which is a token name or an `@group`, includes the token name `name`.
    pub fn includes(&self, listed: &str, name: &str) -> bool {
        match listed.strip_prefix('@') {
            Some(group) => self.members(group).is_some_and(|members| members.contains(name)),
            None => listed == name,
        }
    }

    /// The names that a listed name or group stands for.
    pub fn names_in<'a>(&'a self, listed: &'a str) -> Vec<&'a str> {
        match listed.strip_prefix('@') {
            Some(group) => self.members(group).into_iter().flatten().map(String::as_str).collect(),
            None => vec![listed],
        }
    }

    pub(crate) fn uses_group(&self, group: &str) -> bool {
        let listed = format!("@{group}");
        let mut files = self.by_folder.values();
        files.any(|file| file.text.contains(&listed) && file.policy().uses_group(group))
    }

    pub(crate) fn members(&self, group: &str) -> Option<&BTreeSet<String>> {
        self.root()?.groups.get(group)
    }

    pub(crate) fn at(&self, folder: &[u8]) -> Option<&PolicyFile> {
        self.by_folder.get(folder).map(|file| &**file)
    }

    pub(crate) fn files(&self) -> impl Iterator<Item = &Arc<PolicyFile>> {
        self.by_folder.values()
    }

    pub(crate) fn written_by(&self, writer: &str) -> impl Iterator<Item = &PolicyFile> {
        let files = self.by_folder.values().map(|file| &**file);
        files.filter(move |file| file.source.writer.as_deref() == Some(writer))
    }

    /// The policies strictly beneath a folder. Each comes after the policies above it.
    pub(crate) fn beneath(&self, folder: &RepoPath) -> impl Iterator<Item = &PolicyFile> {
        let separator: &[u8] = if folder.is_root() { b"" } else { b"/" };
        let prefix = [folder.as_bytes(), separator].concat();
        let following =
            self.by_folder.range::<[u8], _>((Bound::Excluded(&*prefix), Bound::Unbounded));
        following.take_while(move |(key, _)| key.starts_with(&prefix)).map(|(_, file)| &**file)
    }
}
