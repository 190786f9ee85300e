//! Moves that take a file across an ignore rule, and moves of submodule links.
//!
//! `mv` leaves no record. A tracked file that moves to an ignored name looks deleted, and an ignored
//! file whose folder moves away from its rule looks new. The first would leave the trunk, and the
//! second may be a secret. Either could also be a coincidence of names, so this module only finds
//! the doubtful cases, and the user decides.

use std::cell::LazyCell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet, VecDeque};

use trunkline_model::{BLOB_BYTES_MAX, Mode, RepoPath, shared_last_names};

use crate::disk::{Disk, DiskEntry, Stat, folders_above};
use crate::error::{DoubtfulMove, Result};
use crate::files::{FileEdit, Rename};
use crate::host::{ChangedPaths, WorkingCopyHost};
use crate::ignores::Ignores;
use crate::limits::COMPARED_FILES_MAX;

/// Comparing an ignored file is taken to cost as much as listing this many.
const LISTED_FILES_PER_READ: usize = 50;

/// The time stamps that one move sets are at most this far apart.
const MOVE_NS_MAX: u128 = 2_000_000;

/// An installer sets a file's mode and times within this long of creating it.
const INSTALL_NS_MAX: i128 = 1_000_000_000;

/// A checkout's files may have a time that is this much older than its state.
const CHECKOUT_NS_MAX: i128 = 3_600_000_000_000;

/// The result of a scan, in which to look for moves.
pub(crate) struct MoveSearch<'a> {
    pub(crate) disk: &'a Disk,
    pub(crate) ignores: Ignores<'a>,
    pub(crate) edits: &'a [FileEdit],
    /// The files and folders that the scan has left out.
    pub(crate) ignored: &'a [RepoPath],
    /// The search enters no more ignored folders once it has found this many files.
    pub(crate) ignored_files_max: usize,
    /// The mount that serves the files, if one does.
    pub(crate) mount: Option<&'a dyn WorkingCopyHost>,
    /// Finds the renames among some edits.
    pub(crate) find_renames: &'a dyn Fn(&[FileEdit]) -> Vec<Rename>,
}

impl MoveSearch<'_> {
    pub(crate) fn doubtful_moves(mut self) -> Result<Vec<DoubtfulMove>> {
        let deleted = Vec::from_iter(self.edits.iter().filter(|edit| edit.new.is_none()));
        let mut gone_folders = BTreeSet::new();
        for folder in folders_above(deleted.iter().map(|edit| &edit.path)) {
            if self.disk.stat(&folder)? != Some(DiskEntry::Folder) {
                gone_folders.insert(folder);
            }
        }
        let mut hidden = moved_under_the_same_name(
            self.disk,
            self.ignored,
            deleted.iter().map(|edit| &edit.path),
        );
        hidden.extend(self.folders_renamed_in_place(&deleted, &gone_folders));
        let added = self.edits.iter().filter(|edit| edit.old.is_none());
        let added = Vec::from_iter(added.map(|edit| edit.path.clone()));
        let replaced = self.moved_and_replaced();
        if deleted.is_empty() || self.ignored.is_empty() && added.is_empty() {
            return Ok(Vec::from_iter(self.uncovered_files(&replaced)?));
        }
        let mut renames = (self.find_renames)(self.edits);
        let renamed = HashSet::<_>::from_iter(renames.iter().map(|(from, _)| from));
        hidden.retain(|from, _| !renamed.contains(from));
        let is_missing =
            |it: &&FileEdit| !renamed.contains(&it.path) && !hidden.contains_key(&it.path);
        let missing = Vec::from_iter(deleted.into_iter().filter(is_missing).cloned());
        // A file that was rewritten shows by its name where its folder has gone.
        let by_name = group_by(&added, RepoPath::name);
        for FileEdit { path, .. } in &missing {
            if let Some([to]) = by_name.get(&path.name()).map(Vec::as_slice) {
                renames.push((path.clone(), (*to).clone()));
            }
        }
        renames.extend(replaced);
        hidden.extend(self.moved_with_their_contents(missing));
        let hidden = hidden.into_iter().map(|(from, to)| DoubtfulMove::NowIgnored { from, to });
        Ok(hidden.chain(self.uncovered_files(&renames)?).collect())
    }

    /// The edited files whose old versions resemble an added file of the same name, and not their own
    /// new versions, or whose folders have been replaced.
    fn moved_and_replaced(&self) -> Vec<Rename> {
        let written = self.edits.iter().filter(|edit| edit.new.is_some());
        let kinds =
            HashSet::<_>::from_iter(written.clone().map(|it| (it.path.name(), it.old.is_some())));
        let namesakes = written.filter(|it| kinds.contains(&(it.path.name(), it.old.is_none())));
        let as_moved = |edit: &FileEdit| FileEdit {
            new: edit.new.filter(|_| edit.old.is_none()),
            ..edit.clone()
        };
        let mut moves = (self.find_renames)(&Vec::from_iter(namesakes.map(as_moved)));
        let touched = LazyCell::new(|| self.mount.map(|mount| mount.touched()));
        let has_new_folder = |(from, to): &Rename| {
            let (Some(old), Some(new)) = (from.parent(), to.parent()) else { return false };
            match &*touched {
                // A mount counts a folder as touched as a whole only if the user has made it.
                Some(Ok(ChangedPaths::Within(touched))) => touched.covers(&old),
                _ => self.is_younger(&old, &new),
            }
        };
        moves.retain(|moved| has_new_folder(moved) || !self.is_only_copied(moved));
        moves
    }

    /// Whether the folder `old` may have been made after the folder `new`, as it is if it has taken the
    /// place of `new`.
    fn is_younger(&self, old: &RepoPath, new: &RepoPath) -> bool {
        let birth_ns = |path| Some(self.disk.inode_and_birth_ns(path)?.1);
        !old.is_root()
            && !new.is_root()
            && birth_ns(old).zip(birth_ns(new)).is_none_or(|(old, new)| old >= new)
    }

    /// Whether the edited file `from` still resembles its old version.
    fn is_only_copied(&self, (from, to): &Rename) -> bool {
        self.edits.binary_search_by(|edit| edit.path.cmp(from)).is_ok_and(|at| {
            let FileEdit { old, new, .. } = self.edits[at];
            // The search compares only files of different names.
            let mut versions = [
                FileEdit { path: to.clone(), old, new: None },
                FileEdit { path: from.clone(), old: None, new },
            ];
            versions.sort_by(|left, right| left.path.cmp(&right.path));
            !(self.find_renames)(&versions).is_empty()
        })
    }

    /// The files of each folder that is gone, if an ignored folder beside it has them all.
    fn folders_renamed_in_place(
        &self,
        deleted: &[&FileEdit],
        gone_folders: &BTreeSet<RepoPath>,
    ) -> Vec<Rename> {
        let (by_folder, mut moves) = (group_by(self.ignored, RepoPath::parent), Vec::new());
        for source in gone_folders {
            let rest = &deleted[deleted.partition_point(|edit| edit.path < *source)..];
            for target in by_folder.get(&source.parent()).into_iter().flatten() {
                let moved = |edit: &&FileEdit| {
                    let found = file_after_move(self.disk, &edit.path, source, target)?;
                    Some((edit.path.clone(), found))
                };
                let files = rest.iter().take_while(|edit| source.covers(&edit.path));
                let all: Option<Vec<_>> = files.map(moved).collect();
                moves.extend(all.into_iter().flatten());
            }
        }
        moves
    }

    /// The deleted files that equal or resemble an ignored file.
    fn moved_with_their_contents(&self, mut deleted: Vec<FileEdit>) -> Vec<Rename> {
        deleted.retain(|edit| edit.old.is_some_and(|file| file.mode != Mode::Gitlink));
        if deleted.is_empty() {
            return Vec::new();
        }
        let names = HashSet::<_>::from_iter(deleted.iter().map(|edit| edit.path.name()));
        let folders = HashSet::<_>::from_iter(deleted.iter().map(|edit| edit.path.parent()));
        let is_near =
            |path: &RepoPath| names.contains(&path.name()) || folders.contains(&path.parent());
        // `status` compares only so many files, so the likeliest come first.
        let mut ignored = ignored_files(self.disk, self.ignored, self.ignored_files_max);
        ignored.sort_by_cached_key(|(path, stat)| {
            Reverse((is_near(path), may_have_moved(stat), stat.ctime_ns))
        });
        let (empty, filled): (Vec<_>, Vec<_>) =
            ignored.into_iter().partition(|(_, stat)| stat.size == 0);

        let sizes = BTreeSet::from_iter(deleted.iter().filter_map(|edit| Some(edit.old?.size)));
        let (mut by_content, mut similar) = (HashMap::new(), Vec::new());
        for (path, Stat { size, mode, .. }) in filled {
            // A large file is recognized only if it is unchanged.
            let may_be_edited = size <= BLOB_BYTES_MAX as u64
                && similar.len() < self.ignored_files_max / LISTED_FILES_PER_READ
                && (is_near(&path) || sizes.range(size / 2..=2 * size).next().is_some());
            if (may_be_edited || sizes.contains(&size))
                && let Ok(file) = self.disk.identify(&path, mode)
            {
                by_content.entry(file.content).or_insert_with(|| path.clone());
                similar.extend(may_be_edited.then_some(FileEdit {
                    path,
                    old: None,
                    new: Some(file),
                }));
            }
        }
        let (mut moves, restamped) = (Vec::new(), LazyCell::new(|| self.stamped_later(&empty)));
        deleted.retain(|edit| {
            let equal = match edit.old.filter(|file| file.size > 0) {
                Some(file) => by_content.get(&file.content),
                None => likeliest_empty_file(
                    &edit.path,
                    self.left_at_ns(&edit.path),
                    &empty,
                    &restamped,
                ),
            };
            moves.extend(equal.map(|to| (edit.path.clone(), to.clone())));
            equal.is_none()
        });
        for lost in deleted.chunks(COMPARED_FILES_MAX) {
            let mut lost = lost.to_vec();
            for candidates in similar.chunks(COMPARED_FILES_MAX) {
                let found = (self.find_renames)(&[&lost, candidates].concat());
                lost.retain(|edit| found.iter().all(|(from, _)| *from != edit.path));
                moves.extend(found);
            }
        }
        moves
    }

    /// Those of the `files` whose last change was neither a write nor a part of their creation.
    ///
    /// A tracked file is older than the state that tracks it, and is moved only after that was saved.
    fn stamped_later<'f>(&self, files: &'f [(RepoPath, Stat)]) -> Vec<&'f (RepoPath, Stat)> {
        let saves = self.disk.state_times_ns();
        let began = saves.first().map_or(0, |first| first - CHECKOUT_NS_MAX);
        let is_stamped_later = |(path, stat): &&(RepoPath, Stat)| {
            // Each new link stamps a file, and installers link the files of their caches.
            let Some((1, birth_ns)) = self.disk.links_and_birth_ns(path) else { return false };
            // An overlay creates the file anew when it is moved, but keeps its mtime. An mtime
            // from before the checkout comes from an archive.
            let written = Some(stat.mtime_ns).filter(|time| *time >= began);
            birth_ns.into_iter().chain(written).any(|created| {
                let age_ns = stat.ctime_ns - created;
                // A save may fall in the tick in which a checkout wrote the file.
                let is_between = |save: &i128| created < *save || written.is_some();
                age_ns > INSTALL_NS_MAX
                    || age_ns > 0 && saves.range(created..=stat.ctime_ns).any(is_between)
            })
        };
        let stamped =
            files.iter().filter(|(_, stat)| may_have_moved(stat)).filter(is_stamped_later);
        // A mount moves a landed file without a stamp, but knows that file.
        let paths = Vec::from_iter(files.iter().map(|(path, _)| path.clone()));
        let landed =
            self.mount.and_then(|mount| mount.landed_files(paths).ok()).unwrap_or_default();
        stamped
            .chain(files.iter().zip(landed).filter_map(|(file, it)| it.and(Some(file))))
            .collect()
    }

    /// When the nearest remaining folder above `path` last gained or lost an entry.
    fn left_at_ns(&self, path: &RepoPath) -> Option<i128> {
        let folders = path.parents().chain([RepoPath::root()]);
        let mut found = folders.filter_map(|it| self.disk.folder(&it).ok().flatten());
        found.next()?.mtime_ns()
    }

    /// The new files in moved folders that a rule hid under their old names.
    fn uncovered_files(&mut self, renames: &[Rename]) -> Result<BTreeSet<DoubtfulMove>> {
        let mut old_names: HashMap<_, BTreeSet<_>> = HashMap::new();
        for (from, to) in renames {
            let folders = from.parents().zip(to.parents());
            for (old, new) in folders.take_while(|(old, new)| old != new) {
                let has_kept_its_name = old.name() == new.name();
                old_names.entry(new).or_default().insert(old);
                if !has_kept_its_name {
                    break;
                }
            }
        }
        let renamed = HashSet::<_>::from_iter(renames.iter().map(|(_, to)| to));
        let was_tracked =
            |path: &_| self.edits.binary_search_by(|edit| edit.path.cmp(path)).is_ok();
        let added = self.edits.iter().filter(|edit| edit.old.is_none()).map(|edit| &edit.path);
        let mut moves = BTreeSet::new();
        for path in added.filter(|path| !renamed.contains(path)) {
            for folder in path.parents() {
                for old_folder in old_names.get(&folder).into_iter().flatten() {
                    let Ok(from) = path.moved_with(&folder, old_folder) else { continue };
                    if !was_tracked(&from) && self.ignores.is_ignored(&from, false)? {
                        moves.insert(DoubtfulMove::NoLongerIgnored { from, to: path.clone() });
                    }
                }
            }
        }
        Ok(moves)
    }
}

/// The ignored files, with those in ignored folders last.
pub(crate) fn ignored_files(
    disk: &Disk,
    ignored: &[RepoPath],
    files_max: usize,
) -> Vec<(RepoPath, Stat)> {
    // What cannot be read must not keep the user from committing.
    let look_at = |path: &RepoPath| (path.clone(), disk.stat(path).ok().flatten());
    let (mut left, mut files) = (VecDeque::from_iter(ignored.iter().map(look_at)), Vec::new());
    while let Some((path, found)) = left.pop_front() {
        match found {
            Some(DiskEntry::File(stat)) => files.push((path, stat)),
            Some(DiskEntry::Folder)
                if files.len() + left.len() < files_max && !disk.is_working_copy(&path) =>
            {
                left.extend(disk.entries(&path).unwrap_or_default());
            }
            _ => {}
        }
    }
    files
}

/// The deleted files that exist again in an ignored file or folder with the name of the file, or
/// of one of its folders.
pub(crate) fn moved_under_the_same_name<'p>(
    disk: &Disk,
    ignored: &[RepoPath],
    deleted: impl Iterator<Item = &'p RepoPath>,
) -> BTreeMap<RepoPath, RepoPath> {
    let by_name = group_by(ignored, RepoPath::name);
    let mut moves = BTreeMap::new();
    for path in deleted {
        let move_of = |source: RepoPath| {
            let mut targets = by_name.get(&source.name())?.clone();
            // Many folders may have an ignored file of this name, and the user will track the
            // one that is named.
            targets.sort_by_cached_key(|target| Reverse(shared_last_names(&source, target)));
            targets.into_iter().find_map(|target| file_after_move(disk, path, &source, target))
        };
        let found = std::iter::once(path.clone()).chain(path.parents()).filter_map(move_of);
        let best = found.max_by_key(|to| shared_last_names(path, to));
        moves.extend(best.map(|to| (path.clone(), to)));
    }
    moves
}

/// The name that `path` has if `source` has moved to `target`, if a file has that name.
fn file_after_move(
    disk: &Disk,
    path: &RepoPath,
    source: &RepoPath,
    target: &RepoPath,
) -> Option<RepoPath> {
    let moved = path.moved_with(source, target).ok()?;
    // An ignored folder that cannot be read must not keep the user from committing.
    matches!(disk.stat(&moved), Ok(Some(DiskEntry::File(_)))).then_some(moved)
}

/// A write sets both of a file's times, and a move sets only one.
fn may_have_moved(stat: &Stat) -> bool {
    stat.ctime_ns != stat.mtime_ns
}

/// Which of the ignored `empty` files may have been at `path`. Tools leave many, so one needs a further sign.
fn likeliest_empty_file<'a>(
    path: &RepoPath,
    left_at_ns: Option<i128>,
    empty: &'a [(RepoPath, Stat)],
    restamped: &[&'a (RepoPath, Stat)],
) -> Option<&'a RepoPath> {
    let (name, folder) = (path.name(), path.parent());
    let namesakes = Vec::from_iter(empty.iter().filter(|(other, _)| other.name() == name));
    let stamped = Vec::from_iter(namesakes.iter().copied().filter(|(_, it)| may_have_moved(it)));
    if let ([(only, _)], _) | (_, [(only, _)]) = (&namesakes[..], &stamped[..]) {
        return Some(only);
    }
    // Installers set times too. But a move stamps the file and its old folder at once.
    let has_a_sign = |(other, stat): &&(RepoPath, Stat)| {
        let is_at_once = |left: i128| left.abs_diff(stat.ctime_ns) <= MOVE_NS_MAX;
        other.parent() == folder || may_have_moved(stat) && left_at_ns.is_some_and(is_at_once)
    };
    // The old folder may have changed again since.
    let not_later =
        restamped.iter().filter(|(_, it)| left_at_ns.is_none_or(|left| it.ctime_ns <= left));
    let newest = || not_later.copied().max_by_key(|(_, stat)| stat.ctime_ns);
    namesakes.into_iter().chain(empty).find(has_a_sign).or_else(newest).map(|(other, _)| other)
}

pub(crate) fn group_by<Key: Eq + std::hash::Hash>(
    paths: &[RepoPath],
    key: impl Fn(&RepoPath) -> Key,
) -> HashMap<Key, Vec<&RepoPath>> {
    let mut groups: HashMap<_, Vec<_>> = HashMap::new();
    paths.iter().for_each(|path| groups.entry(key(path)).or_default().push(path));
    groups
}

/// The additions of the submodule links that have moved. A link is only an empty folder on disk, so a
/// deleted link has moved if one of the new `empty_folders` has its name. If several have, the link
/// goes to the folder whose path ends most like its own.
pub(crate) fn moved_links(edits: &[FileEdit], mut empty_folders: Vec<RepoPath>) -> Vec<FileEdit> {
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
