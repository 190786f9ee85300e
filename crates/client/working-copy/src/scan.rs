//! Finds how the working files differ from the tip.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use foldhash::{HashMap, HashMapExt, HashSet};
use rustix::io::Errno;
use trunkline_model::{FileEntry, Mode, Name, RepoPath, Selection, shared_last_names};

use crate::contents::ContentStore;
use crate::disk::{Disk, DiskEntry, Stat};
use crate::error::{Result, WithPath};
use crate::files::{FileEdit, FileList};
use crate::hash_cache::{self, Rechunker};
use crate::host::{ChangedPaths, WorkingCopyHost};
use crate::ignores::Ignores;
use crate::state::{Layout, State};
use crate::{left_out, parallel};

/// How the files differ from a tree.
#[derive(Default)]
pub(crate) struct Differences {
    /// In path order.
    pub(crate) edits: Vec<FileEdit>,
    /// Submodule links whose folders hold something, which can neither be committed nor land.
    pub(crate) filled_links: Vec<RepoPath>,
    /// The roots of other working copies inside this one. Their files are not scanned.
    pub(crate) nested: Vec<RepoPath>,
    /// Whether some ignore rules could not be fetched, so that an added file may be an ignored one.
    pub(crate) lacks_rules: bool,
    /// The untracked files and folders that were left out because they are ignored.
    pub(crate) ignored: Vec<RepoPath>,
}

impl Differences {
    pub(crate) fn is_empty(&self) -> bool {
        self.edits.is_empty() && self.filled_links.is_empty() && self.nested.is_empty()
    }
}

/// Compares the working files at or beneath `roots` with the tip. `base` holds at least the base's
/// files there. Without `contents`, the trunk is asked nothing.
pub(crate) fn compare(
    state: &State,
    disk: &Disk,
    base: FileList,
    roots: &Selection,
    ignores: Ignores<'_>,
    contents: Option<&ContentStore<'_>>,
) -> Result<Differences> {
    let host = contents.map(|contents| contents.host);
    let scan = Scan {
        disk,
        tree: &base.with(state.stack_changes()),
        force_tracked: &state.force_tracked(),
        ignores,
        folders_left: Vec::new(),
        files: Vec::new(),
        ignored: Vec::new(),
        gitlinks: BTreeSet::new(),
        is_nested: BTreeMap::new(),
    };
    let mount = host.filter(|_| state.head.origin.layout == Layout::Mount);
    let mut found = scan.run(roots, Rechunker::new(disk, contents), mount)?;
    left_out::hide(state, disk, &mut found.edits);
    Ok(found)
}

struct Scan<'a> {
    disk: &'a Disk,
    tree: &'a FileList,
    force_tracked: &'a BTreeSet<RepoPath>,
    ignores: Ignores<'a>,
    folders_left: Vec<RepoPath>,
    files: Vec<(RepoPath, Stat)>,
    ignored: Vec<RepoPath>,
    /// Submodule links whose folders exist. The files in those folders are not scanned.
    gitlinks: BTreeSet<RepoPath>,
    /// Whether each folder that was asked about is the root of another working copy.
    is_nested: BTreeMap<RepoPath, bool>,
}

impl Scan<'_> {
    /// What differs at or beneath `roots`.
    fn run(
        mut self,
        roots: &Selection,
        mut rechunker: Rechunker<'_>,
        mount: Option<&dyn WorkingCopyHost>,
    ) -> Result<Differences> {
        for root in roots.paths() {
            let mut above = root.parents();
            if !above.any(|folder| self.is_link(&folder) || self.is_nested(&folder)) {
                self.visit(root.clone(), self.disk.stat(root)?, self.tree.get(root).is_some())?;
            }
        }
        let mut new_empty_folders = Vec::new();
        while !self.folders_left.is_empty() {
            let (folders, disk, tree) =
                (std::mem::take(&mut self.folders_left), self.disk, self.tree);
            let listings = parallel::map(&folders, 16, |folder| {
                let look_up = |(path, found)| (tree.get(&path).is_some(), path, found);
                Ok(Vec::from_iter(disk.entries(folder)?.into_iter().map(look_up)))
            })?;
            for (path, entries) in folders.into_iter().zip(listings) {
                if entries.is_empty() && self.tree.under(&path).is_empty() {
                    new_empty_folders.push(path);
                }
                for (is_in_tree, inner, found) in entries {
                    self.visit(inner, found, is_in_tree)?;
                }
            }
        }

        let mut now = self.identify(mount)?;
        let mut edits = Vec::new();
        for (path, old) in roots.paths().iter().flat_map(|root| self.tree.under(root)) {
            let new = now.remove(path).map(|found| rechunker.recognize(found, &[Some(*old)]));
            if new != Some(*old) && !self.gitlinks.contains(path) {
                edits.push(FileEdit { path: path.clone(), old: Some(*old), new });
            }
        }
        let added = |(path, new)| FileEdit { path, old: None, new: Some(new) };
        edits.extend(BTreeMap::from_iter(now).into_iter().map(added));
        edits.extend(moved_links(&edits, new_empty_folders));
        edits.sort_unstable_by(|left, right| left.path.cmp(&right.path));
        let mut filled_links = Vec::new();
        for link in self.gitlinks {
            filled_links.extend(self.disk.holds_anything(&link)?.then_some(link));
        }
        let nested = self.is_nested.into_iter().filter_map(|(path, is)| is.then_some(path));
        Ok(Differences {
            edits,
            filled_links,
            nested: nested.collect(),
            lacks_rules: self.ignores.lacks_rules(),
            ignored: self.ignored,
        })
    }

    /// Finds the entry of each file. A mount is asked first, because it knows the landed files that
    /// were only moved, and reading those would fetch them.
    fn identify(
        &mut self,
        mount: Option<&dyn WorkingCopyHost>,
    ) -> Result<HashMap<RepoPath, FileEntry>> {
        let mut files = std::mem::take(&mut self.files);
        let mut now = HashMap::with_capacity(files.len());
        if let Some(mount) = mount.filter(|_| !files.is_empty()) {
            let paths = files.iter().map(|(path, _)| path.clone()).collect();
            let mut landed = mount.landed_files(paths)?.into_iter();
            files.retain(|(path, _)| {
                let known = landed.next().flatten();
                now.extend(known.map(|file| (path.clone(), file)));
                known.is_none()
            });
        }
        let read = hash_cache::identify(self.disk, &files)?;
        now.extend(files.into_iter().zip(read).filter_map(|((path, _), file)| Some((path, file?))));
        Ok(now)
    }

    fn is_link(&self, path: &RepoPath) -> bool {
        self.tree.get(path).is_some_and(|file| file.mode == Mode::Gitlink)
    }

    fn is_nested(&mut self, folder: &RepoPath) -> bool {
        let look = || self.disk.is_working_copy(folder);
        !folder.is_root()
            && !self.has_tracked_files(folder)
            && *self.is_nested.entry(folder.clone()).or_insert_with(look)
    }

    fn has_tracked_files(&self, folder: &RepoPath) -> bool {
        let mut force_tracked =
            self.force_tracked.range(folder..).take_while(|path| folder.covers(path));
        self.tree.has_folder(folder) || force_tracked.any(|path| path != folder)
    }

    fn visit(&mut self, path: RepoPath, found: Option<DiskEntry>, is_in_tree: bool) -> Result<()> {
        let is_tracked = is_in_tree || self.force_tracked.contains(&path);
        match found {
            Some(DiskEntry::Folder) if self.is_link(&path) => {
                self.gitlinks.insert(path);
            }
            Some(DiskEntry::Folder)
                if self.has_tracked_files(&path) || !self.ignores.is_ignored(&path, true)? =>
            {
                let is_ours = !self.is_nested(&path);
                self.folders_left.extend(is_ours.then_some(path));
            }
            Some(DiskEntry::File(stat))
                if is_tracked || !self.ignores.is_ignored(&path, false)? =>
            {
                self.files.push((path, stat));
            }
            Some(DiskEntry::Folder | DiskEntry::File(_)) => self.ignored.push(path),
            _ => {}
        }
        Ok(())
    }
}

/// The additions of the submodule links that have moved. A link is only an empty folder on disk, so a
/// deleted link has moved if one of the new `empty_folders` has its name. If several have, the link
/// goes to the folder whose path ends most like its own.
fn moved_links(edits: &[FileEdit], mut empty_folders: Vec<RepoPath>) -> Vec<FileEdit> {
    let is_link = |edit: &&FileEdit| edit.old.is_some_and(|file| file.mode == Mode::Gitlink);
    empty_folders.sort_unstable();
    let mut added = Vec::new();
    for link in edits.iter().filter(|edit| edit.new.is_none()).filter(is_link) {
        let shared_names = |at: &usize| shared_last_names(&link.path, &empty_folders[*at]);
        let best = (0..empty_folders.len()).rev().max_by_key(shared_names);
        if let Some(at) = best.filter(|at| shared_names(at) > 0) {
            added.push(FileEdit { path: empty_folders.remove(at), old: None, new: link.old });
        }
    }
    added
}

/// An upper folder with one of these attributes hides the lower folder of the same name.
const OVERLAY_MARKS: [&str; 4] = [
    "trusted.overlay.opaque",
    "trusted.overlay.redirect",
    "user.overlay.opaque",
    "user.overlay.redirect",
];

impl ChangedPaths {
    /// The files and folders outside of which the working copy equals `base`.
    pub(crate) fn roots(&self, disk: &Disk, base: &FileList) -> Result<Selection> {
        match self {
            ChangedPaths::Anywhere => Ok(Selection::everything()),
            ChangedPaths::InUpperFolder(upper) => roots_in_upper(upper, disk, base),
            ChangedPaths::Within(paths) => Ok(paths.clone()),
        }
    }
}

fn roots_in_upper(upper: &Path, disk: &Disk, base: &FileList) -> Result<Selection> {
    let mut roots = Vec::new();
    let mut merged_folders = vec![(upper.to_owned(), RepoPath::root())];
    while let Some((on_disk, folder)) = merged_folders.pop() {
        // A file that came with a pull or a land is in no lower layer, so deleting it leaves no
        // whiteout. Such deletions are found by comparing the folder's names with the base.
        let shown = disk.folder(&folder)?.map(|folder| folder.names()).transpose()?;
        let shown: HashSet<_> = shown.iter().flatten().map(Name::as_bytes).collect();
        let depth = folder.elements().count();
        let mut expected: Vec<_> =
            base.under(&folder).iter().filter_map(|(path, _)| path.elements().nth(depth)).collect();
        expected.dedup();
        for name in expected.into_iter().filter(|name| !shown.contains(name)) {
            roots.push(folder.join(&Name::new(name)?)?);
        }
        let entries = match fs::read_dir(&on_disk).at(&on_disk) {
            Err(error) if error.is_vanished() => {
                roots.push(folder);
                continue;
            }
            other => other?,
        };
        for entry in entries {
            let entry = entry.at(&on_disk)?;
            let name = Name::of_touched(entry.file_name().as_bytes());
            let Ok(path) = name.and_then(|name| folder.join(&name)) else {
                continue;
            };
            let is_folder = entry.file_type().at(&on_disk)?.is_dir();
            if is_folder && base.has_folder(&path) && shows_lower_folder(&entry.path()) {
                merged_folders.push((entry.path(), path));
            } else {
                roots.push(path);
            }
        }
    }
    Ok(roots.into())
}

fn shows_lower_folder(upper: &Path) -> bool {
    let lacks = |mark| rustix::fs::lgetxattr(upper, mark, &mut [0u8; 0]) == Err(Errno::NODATA);
    OVERLAY_MARKS.into_iter().all(lacks)
}
