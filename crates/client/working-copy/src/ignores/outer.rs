//! The base's `.gitignore` and `.gitattributes` files outside a checkout's paths, which are not on disk.
//!
//! They are fetched when a scan first needs them, and cached under the id of their base. So a pull
//! that fails or is killed cannot leave the rules of another base in force.

use std::collections::{BTreeMap, VecDeque};
use std::fs;
use std::path::PathBuf;

use minicbor::bytes::ByteVec;
use trunkline_git_format::attributes::attributes_path;
use trunkline_model::{ChangesetId, RepoPath};

use super::rules_path;
use crate::contents::ContentStore;
use crate::disk::{Disk, folders_above};
use crate::error::Result;
use crate::files::{FileList, can_be_text};
use crate::host::WorkingCopyHost;
use crate::state::Origin;
use crate::state::file::{encode, read_cache};

/// One request asks for the rules of this many folders that a scan is about to enter.
const LOOKAHEAD_FOLDERS_MAX: usize = 1000;

/// The text at each path that has been asked for. It is empty if the base has no rules there.
type Texts = BTreeMap<RepoPath, ByteVec>;

/// The texts of the base, and of the base that a pull has come from or is moving to.
type Cache = Vec<(ChangesetId, Texts)>;

pub(crate) struct OuterFiles<'a> {
    disk: &'a Disk,
    origin: &'a Origin,
    host: Option<&'a dyn WorkingCopyHost>,
    /// Read from the cache when they are first needed.
    texts: Option<Texts>,
    has_failed: bool,
}

impl<'a> OuterFiles<'a> {
    pub(crate) fn new(
        disk: &'a Disk,
        origin: &'a Origin,
        host: Option<&'a dyn WorkingCopyHost>,
    ) -> Self {
        OuterFiles { disk, origin, host, texts: None, has_failed: false }
    }

    /// Whether some rules could not be fetched. No more are fetched then, because each attempt would
    /// wait for the trunk too.
    pub(super) fn has_failed(&self) -> bool {
        self.has_failed
    }

    /// The text of the rules at `path`. If they are neither cached nor can be fetched, there are no
    /// rules, so no file is overlooked.
    pub(super) fn text(&mut self, path: &RepoPath) -> Vec<u8> {
        if self.origin.selection.covers(path) {
            return Vec::new();
        }
        if !self.texts().contains_key(path) && !self.has_failed {
            self.has_failed = self.host.is_none() || self.fetch(self.needed_with(path)).is_err();
        }
        self.cached_text(path)
    }

    /// The text at `path`, which is empty unless it has been fetched.
    pub(crate) fn cached_text(&mut self, path: &RepoPath) -> Vec<u8> {
        self.texts().get(path).map(|text| text.to_vec()).unwrap_or_default()
    }

    /// Fetches the rules at those of `paths` that are not cached.
    pub(crate) fn fetch(&mut self, mut paths: Vec<RepoPath>) -> Result<()> {
        paths.retain(|path| !self.texts().contains_key(path));
        let Some(host) = self.host.filter(|_| !paths.is_empty()) else { return Ok(()) };
        let found = FileList::of_manifest(self.origin.fetch_base(host, &paths.clone().into())?);
        for path in paths {
            let file = found.get(&path).filter(can_be_text);
            let text = file.map(|file| ContentStore::landed(host).read(&file)).transpose()?;
            self.texts().insert(path, text.unwrap_or_default().into());
        }
        let mut cache = self.read_cache();
        cache.retain(|(id, _)| *id != self.origin.base_id);
        cache.truncate(1);
        cache.insert(0, (self.origin.base_id, self.texts().clone()));
        self.write_cache(&cache);
        Ok(())
    }

    /// Lets the cached rules at the `unchanged` paths serve the base `next` too, so that a commit
    /// after a pull needs no network.
    pub(crate) fn share_with(mut self, next: ChangesetId, unchanged: &[RepoPath]) {
        let texts = std::mem::take(self.texts());
        if !texts.is_empty() {
            let shared =
                unchanged.iter().filter_map(|it| Some((it.clone(), texts.get(it)?.clone())));
            let shared = (next, shared.collect());
            self.write_cache(&vec![(self.origin.base_id, texts), shared]);
        }
    }

    /// `path`, and the paths of the other rules that the same scan will probably need.
    fn needed_with(&self, path: &RepoPath) -> Vec<RepoPath> {
        let selection = &self.origin.selection;
        let mut left = VecDeque::from_iter(path.parent().filter(|it| !selection.overlaps(it)));
        let mut folders = Vec::new();
        while folders.len() < LOOKAHEAD_FOLDERS_MAX
            && let Some(folder) = left.pop_front()
        {
            left.extend(self.disk.subfolders(&folder));
            folders.push(folder);
        }
        folders.extend(folders_above(selection.paths().iter()));
        folders
            .iter()
            .flat_map(|folder| [rules_path(folder), attributes_path(folder)])
            .flatten()
            .collect()
    }

    fn texts(&mut self) -> &mut Texts {
        if self.texts.is_none() {
            let own = self.read_cache().into_iter().find(|(id, _)| *id == self.origin.base_id);
            self.texts = own.map(|(_, texts)| texts);
        }
        self.texts.get_or_insert_default()
    }

    fn read_cache(&self) -> Cache {
        read_cache(&self.cache_path()).unwrap_or_default()
    }

    fn write_cache(&self, cache: &Cache) {
        // No sync is needed: a torn file fails its checksum, and the rules are fetched again.
        let _ = fs::write(self.cache_path(), encode(cache));
    }

    fn cache_path(&self) -> PathBuf {
        self.disk.state_folder().join("ignores")
    }
}
