//! Finding the `.gitattributes` files that apply, and refusing the files that Git would convert.
//!
//! A working file always holds the bytes that the trunk stores, so a checkout converts nothing. In
//! return, a file may land only if Git would store the same bytes.
//!
//! A commit is checked with what is at hand, so that it needs no network. The whole stack is checked
//! again before it is sent, because a pull may have brought other attributes.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use trunkline_git_format::attributes::{Attributes, MergeDriver, attributes_path};
use trunkline_model::{
    ContentId, FileChange, FileEntry, Mode, RepoPath, identify_content, net_changes,
};

use super::WorkingCopy;
use crate::disk::{folders_above, write_durably};
use crate::error::{Error, Result};
use crate::files::{FileEdit, can_be_text};
use crate::ignores::OuterFiles;
use crate::parallel;
use crate::state::Layout;
use crate::state::file::{encode, read_cache};

const TAKEN_FILE: &str = "taken-from-cluster";

/// Whether the attributes outside a checkout's paths are fetched if they are not cached.
#[derive(Clone, Copy, PartialEq, Eq)]
enum OuterAttributes {
    Fetched,
    OnlyCached,
}

impl WorkingCopy<'_> {
    /// Fails if Git would convert one of these edits, whose contents are stored.
    pub(super) fn refuse_unconverted_edits(&self, edits: &[FileEdit]) -> Result<()> {
        let changes = self.state.stack_changes().into_iter();
        let changes = Vec::from_iter(changes.chain(edits.iter().map(FileEdit::outcome)));
        let paths = edits.iter().map(|edit| &edit.path);
        let checked = self
            .attributes(paths, &changes, OuterAttributes::OnlyCached)
            .and_then(|mut attributes| self.refuse_unconverted(&mut attributes, edits, None));
        match checked {
            Err(Error::Trunk(cause)) if cause.is_retryable() => Ok(()),
            other => other,
        }
    }

    /// Fails if Git would convert a file of some commit.
    pub(super) fn refuse_unconverted_commits(&self) -> Result<()> {
        let stack = &self.state.stack;
        for (index, commit) in stack.iter().enumerate() {
            let changes =
                net_changes(stack[..=index].iter().flat_map(|below| below.changes.iter()));
            let paths = || commit.changes.iter().map(|change| &change.path);
            let mut attributes = self.attributes(paths(), &changes, OuterAttributes::Fetched)?;
            if paths().any(|path| !attributes.of(path).conversions.is_empty()) {
                let subject = commit.message.lines().next().unwrap_or_default();
                self.refuse_unconverted(&mut attributes, &self.edits_of(index)?, Some(subject))?;
            }
        }
        Ok(())
    }

    /// For a command that commits and then needs the trunk anyway: lets its commit be checked in full,
    /// since a file is easier to put right before it is committed.
    pub(super) fn prefetch_attributes(&self) {
        let selection = &self.state.origin.selection;
        let above = folders_above(selection.paths().iter());
        let paths = above.iter().filter_map(attributes_path).filter(|path| !selection.covers(path));
        // The check before the stack is sent reports a failure.
        let _ = self.outer_files().fetch(paths.collect());
    }

    /// How to merge the file at `path`. `incoming` has the changes of a base that is not saved yet.
    pub(super) fn merge_driver(
        &self,
        path: &RepoPath,
        incoming: &[FileChange],
    ) -> Result<MergeDriver> {
        let committed = self.state.stack_changes();
        let changes = committed.iter().chain(incoming);
        let mut attributes =
            self.attributes([path].into_iter(), changes, OuterAttributes::Fetched)?;
        Ok(attributes.of(path).merge_driver)
    }

    /// Notes that these contents come from a land or a draft, so that they are in their stored form
    /// whatever their attributes ask for. The note lasts as long as the local contents.
    pub(super) fn note_taken_from_cluster(
        &self,
        files: impl Iterator<Item = FileEntry>,
    ) -> Result<()> {
        let mut taken = self.taken_from_cluster();
        taken.extend(files.map(|file| file.content));
        self.contents.prepare(&self.disk)?;
        write_durably(&self.contents.folder().join(TAKEN_FILE), &encode(&taken))
    }

    fn taken_from_cluster(&self) -> BTreeSet<ContentId> {
        read_cache(&self.contents.folder().join(TAKEN_FILE)).unwrap_or_default()
    }

    fn refuse_unconverted(
        &self,
        attributes: &mut Attributes,
        edits: &[FileEdit],
        commit: Option<&str>,
    ) -> Result<()> {
        let edits = edits.iter().map(|edit| (edit, attributes.of(&edit.path).conversions));
        let edits = Vec::from_iter(edits.filter(|(_, conversions)| !conversions.is_empty()));
        // A file that has only moved, or changed its mode, is already in the form that its old
        // attributes ask for.
        let mut stored_under: HashMap<_, Vec<_>> = HashMap::new();
        for (edit, conversions) in &edits {
            if let Some(old) = edit.old {
                stored_under.entry(old.content).or_default().push(conversions);
            }
        }
        let from_cluster = self.taken_from_cluster();
        let needs = parallel::map(&edits, 16, |(edit, conversions)| {
            let is_unchecked = |file: &FileEntry| {
                matches!(file.mode, Mode::File | Mode::Exec)
                    && !from_cluster.contains(&file.content)
                    && !stored_under
                        .get(&file.content)
                        .is_some_and(|old| old.contains(&conversions))
            };
            let Some(file) = edit.new.filter(is_unchecked) else { return Ok(None) };
            let old = edit.old.filter(|old| old.mode != Mode::Gitlink);
            let needed = conversions.needed_by(&file, old, |file, sink| {
                self.contents.copy(file, &mut |piece| {
                    sink(piece);
                    Ok(())
                })
            })?;
            Ok(needed.map(|conversion| (edit.path.clone(), conversion)))
        })?;
        let files = Vec::from_iter(needs.into_iter().flatten());
        if files.is_empty() {
            return Ok(());
        }
        Err(Error::Unconverted { files, commit: commit.map(str::to_owned) })
    }

    /// The attributes for `paths`, in the tree that `changes` make of the base. A later change wins.
    fn attributes<'p>(
        &self,
        paths: impl Iterator<Item = &'p RepoPath>,
        changes: impl IntoIterator<Item = &'p FileChange>,
        outer: OuterAttributes,
    ) -> Result<Attributes> {
        let wanted = BTreeSet::from_iter(folders_above(paths).iter().filter_map(attributes_path));
        let changes = changes.into_iter().filter(|change| wanted.contains(&change.path));
        let mut files =
            BTreeMap::from_iter(changes.map(|change| (change.path.clone(), change.file)));
        let unchanged = wanted.into_iter().filter(|path| !files.contains_key(path));
        let (inside, outside): (BTreeSet<_>, _) =
            unchanged.partition(|path| self.state.origin.selection.covers(path));
        let base = self.base_at(&inside)?;
        files.extend(inside.into_iter().map(|path| (path.clone(), base.get(&path))));

        let mut outer_files = self.outer_files();
        if outer == OuterAttributes::Fetched {
            outer_files.fetch(outside.iter().cloned().collect())?;
        }
        let mut texts = BTreeMap::new();
        for path in outside {
            let text = outer_files.cached_text(&path);
            texts.insert(path, text);
        }
        for (path, file) in files {
            if let Some(file) = file.filter(can_be_text) {
                let text = self.read_committed(&path, &file)?;
                texts.insert(path, text);
            }
        }
        Ok(Attributes::parse(&texts))
    }

    /// Prefers the working file, because the node cache may no longer have a checkout's contents.
    fn read_committed(&self, path: &RepoPath, file: &FileEntry) -> Result<Vec<u8>> {
        if self.state.origin.layout == Layout::Checkout
            && let Ok(bytes) = self.disk.read(path, file.mode)
            && identify_content(&bytes[..], file.mode).is_ok_and(|found| found == *file)
        {
            return Ok(bytes);
        }
        self.contents.read(file)
    }

    fn outer_files(&self) -> OuterFiles<'_> {
        OuterFiles::new(&self.disk, &self.state.origin, Some(self.host))
    }
}
