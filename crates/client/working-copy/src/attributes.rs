//! Finding the `.gitattributes` files that apply, and refusing the files that Git would convert.
//!
//! A working file always holds the bytes that the trunk stores, so a checkout converts nothing. In
//! return, a file may land only if Git would store the same bytes.
//!
//! A commit is checked with what is at hand, so that it needs no network. The whole stack is checked
//! again before it is sent, because a pull may have brought other attributes.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::Path;

use trunkline_git_format::attributes::{
    ATTRIBUTES_FILE, Attributes, Conversions, MergeDriver, attributes_path, checkout_conversions,
};
use trunkline_model::{
    BLOB_BYTES_MAX, ContentId, FileChange, FileEntry, Mode, RepoPath, Selection, identify_content,
    net_changes,
};

use crate::disk::{Disk, DiskEntry, folders_above, write_durably};
use crate::error::{Error, Result};
use crate::files::{FileEdit, can_be_text};
use crate::ignores::OuterFiles;
use crate::parallel;
use crate::state::Layout;
use crate::state::file::{encode, read_cache};
use crate::trees::Trees;
use crate::work::Work;

const TAKEN_FILE: &str = "taken-from-cluster";

/// Whether the attributes outside a checkout's paths are fetched if they are not cached.
#[derive(Clone, Copy, PartialEq, Eq)]
enum OuterAttributes {
    Fetched,
    OnlyCached,
}

/// The conversions at a path before a commit, and after it.
#[derive(Default)]
struct ChangedConversions {
    old: Conversions,
    new: Conversions,
}

fn is_attributes_path(path: &RepoPath) -> bool {
    path.elements().next_back() == Some(ATTRIBUTES_FILE.as_bytes())
}

/// The attributes that would make Git check files out in another form than the stored one, as far as
/// the `.gitattributes` at the top of each selected folder tells. A search of all files would slow
/// down every checkout.
pub fn unobeyed_attributes(root: &Path, selection: &Selection) -> BTreeSet<String> {
    let Ok(disk) = Disk::open(root) else { return BTreeSet::new() };
    let read = |path: RepoPath| match disk.stat(&path) {
        Ok(Some(DiskEntry::File(stat))) if stat.size <= BLOB_BYTES_MAX as u64 => {
            disk.read(&path, stat.mode).ok()
        }
        _ => None,
    };
    let texts = selection.paths().iter().filter_map(attributes_path).filter_map(read);
    texts.flat_map(|text| checkout_conversions(&text)).collect()
}

/// The uncommitted changes to files of attributes, oldest first.
pub(crate) fn uncommitted_attributes(work: &Work) -> Vec<FileChange> {
    let edits = work.uncommitted().flatten().filter(|(path, _)| is_attributes_path(path));
    edits.map(|(path, edit)| FileChange { path: path.clone(), file: edit.new }).collect()
}

/// Applies the attributes of one working copy.
pub(crate) struct AttributeRules<'a>(pub(crate) Trees<'a>);

impl AttributeRules<'_> {
    /// Fails if Git would convert one of these edits, whose contents are stored. Git also obeys the
    /// attributes that the `work` leaves uncommitted.
    pub(crate) fn refuse_unconverted_edits(&self, edits: &[FileEdit], work: &Work) -> Result<()> {
        let own = Vec::from_iter(edits.iter().map(FileEdit::outcome));
        let check = |below: &[FileChange]| {
            let conversions = self.conversions(below, &own, OuterAttributes::OnlyCached)?;
            self.refuse_unconverted(&conversions, edits, None)
        };
        let (committed, uncommitted) = (self.0.state.stack_changes(), uncommitted_attributes(work));
        let mut checked = check(&committed);
        if !uncommitted.is_empty() {
            checked = checked.and_then(|()| check(&[committed, uncommitted].concat()));
        }
        match checked {
            Err(Error::Trunk(cause)) if cause.is_retryable() => Ok(()),
            other => other,
        }
    }

    /// Fails if Git would convert a file of some commit.
    pub(crate) fn refuse_unconverted_commits(&self) -> Result<()> {
        let (stack, work) = (&self.0.state.stack, &self.0.state.view.work);
        for (index, commit) in stack.iter().enumerate() {
            let below = net_changes(stack[..index].iter().flat_map(|below| below.changes.iter()));
            let own = net_changes(commit.changes.iter());
            let conversions = self.conversions(&below, &own, OuterAttributes::Fetched)?;
            if !conversions.is_empty() {
                let subject = commit.message.lines().next().unwrap_or_default();
                self.refuse_unconverted(
                    &conversions,
                    &work.stack[index].plain_edits(),
                    Some(subject),
                )?;
            }
            // A resolution reaches its commit without the check that `commit` makes.
            if !uncommitted_attributes(work).is_empty() {
                let mut newest = work.stack[index].plain_edits();
                let later = &work.stack[index + 1..];
                newest.retain(|edit| later.iter().all(|it| !it.edits.contains_key(&edit.path)));
                self.refuse_unconverted_edits(&newest, work)?;
            }
        }
        Ok(())
    }

    /// For a command that commits and then needs the trunk anyway: lets its commit be checked in full,
    /// since a file is easier to put right before it is committed.
    pub(crate) fn prefetch_attributes(&self) {
        let selection = &self.0.state.head.origin.selection;
        let above = folders_above(selection.paths().iter());
        let paths = above.iter().filter_map(attributes_path).filter(|path| !selection.covers(path));
        // The check before the stack is sent reports a failure.
        let _ = self.outer_files().fetch(paths.collect());
    }

    /// How to merge the file at `path`. `incoming` has the changes of a base that is not saved yet.
    pub(crate) fn merge_driver(
        &self,
        path: &RepoPath,
        incoming: &[FileChange],
        uncommitted: &[FileChange],
    ) -> Result<MergeDriver> {
        let committed = self.0.state.stack_changes();
        let driver_with = |uncommitted: &[FileChange]| {
            let changes = committed.iter().chain(incoming).chain(uncommitted);
            let attributes = self.attributes([path].into_iter(), changes, OuterAttributes::Fetched);
            attributes.map(|mut attributes| attributes.of(path).merge_driver)
        };
        // An uncommitted change can forbid a merge, as when it moves a folder with its attributes.
        match !uncommitted.is_empty() && driver_with(uncommitted)? == MergeDriver::Manual {
            true => Ok(MergeDriver::Manual),
            false => driver_with(&[]),
        }
    }

    /// Notes that these contents come from a land or a draft, so that they are in their stored form
    /// whatever their attributes ask for.
    pub(crate) fn note_taken_from_cluster(
        &self,
        files: impl Iterator<Item = FileEntry>,
    ) -> Result<()> {
        let mut taken = self.taken_from_cluster();
        let needed = BTreeSet::from_iter(self.0.state.view.files().map(|file| file.content));
        taken.retain(|content| needed.contains(content));
        taken.extend(files.map(|file| file.content));
        write_durably(&self.0.disk.state_folder().join(TAKEN_FILE), &encode(&taken))
    }

    fn taken_from_cluster(&self) -> BTreeSet<ContentId> {
        read_cache(&self.0.disk.state_folder().join(TAKEN_FILE)).unwrap_or_default()
    }

    /// The conversions at the paths of the changes `own`, which follow the changes `below`. Paths that
    /// have none are left out.
    fn conversions(
        &self,
        below: &[FileChange],
        own: &[FileChange],
        outer: OuterAttributes,
    ) -> Result<HashMap<RepoPath, ChangedConversions>> {
        let paths = || own.iter().map(|change| &change.path);
        let mut after = self.attributes(paths(), below.iter().chain(own), outer)?;
        let changes_rules = paths().any(is_attributes_path);
        let mut before =
            changes_rules.then(|| self.attributes(paths(), below, outer)).transpose()?;
        let mut found = HashMap::new();
        for path in paths() {
            let new = after.of(path).conversions;
            let old = before.as_mut().map_or(new.clone(), |before| before.of(path).conversions);
            if !old.is_empty() || !new.is_empty() {
                found.insert(path.clone(), ChangedConversions { old, new });
            }
        }
        Ok(found)
    }

    fn refuse_unconverted(
        &self,
        conversions_at: &HashMap<RepoPath, ChangedConversions>,
        edits: &[FileEdit],
        commit: Option<&str>,
    ) -> Result<()> {
        if conversions_at.is_empty() {
            return Ok(());
        }
        // A file that has only moved, or changed its mode, is already in the form that its old
        // attributes ask for.
        let (none, mut stored_under) = (ChangedConversions::default(), HashMap::<_, Vec<_>>::new());
        let at = |edit: &FileEdit| conversions_at.get(&edit.path).unwrap_or(&none);
        for edit in edits {
            if let Some(old) = edit.old {
                stored_under.entry(old.content).or_default().push(&at(edit).old);
            }
        }
        let from_cluster = self.taken_from_cluster();
        let needs = parallel::map(edits, 16, |edit| {
            let is_unchecked = |file: &FileEntry| {
                matches!(file.mode, Mode::File | Mode::Exec)
                    && !from_cluster.contains(&file.content)
            };
            let Some(file) = edit.new.filter(is_unchecked) else { return Ok(None) };
            let conversions = &at(edit).new;
            let earlier = stored_under.get(&file.content).map_or(&[][..], Vec::as_slice);
            if earlier.contains(&conversions) {
                return Ok(None);
            }
            if let Some(needed) =
                earlier.iter().find_map(|old| old.needed_to_leave(conversions, &file))
            {
                return Ok(Some((edit.path.clone(), needed)));
            }
            let old = edit.old.filter(|old| old.mode != Mode::Gitlink);
            let needed = conversions.needed_by(&file, old, |file, sink| {
                self.0.contents.copy(file, &mut |piece| {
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
            unchanged.partition(|path| self.0.state.head.origin.selection.covers(path));
        let base = self.0.base_at(&inside)?;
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
        if self.0.state.head.origin.layout == Layout::Checkout
            && let Ok(bytes) = self.0.disk.read(path, file.mode)
            && identify_content(&bytes[..], file.mode).is_ok_and(|found| found == *file)
        {
            return Ok(bytes);
        }
        self.0.contents.read(file)
    }

    fn outer_files(&self) -> OuterFiles<'_> {
        OuterFiles::new(self.0.disk, &self.0.state.head.origin, Some(self.0.host))
    }
}
