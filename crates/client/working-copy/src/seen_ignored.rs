//! Recognizes an ignored file or folder after it has moved to a place where no rule hides it.
//!
//! Each scan records the identities of the topmost ignored entries, and of a bounded number beneath
//! them. The record is a cache: without it, only the tracked files of a folder show that the folder has
//! moved.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::fs;

use trunkline_model::RepoPath;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::disk::{Disk, DiskEntry, folders_above};
use crate::error::DoubtfulMove;
use crate::files::FileEdit;
use crate::limits::{INNER_IGNORED_MAX, INNER_IGNORED_PER_FOLDER};
use crate::state::file::{encode, read_cache};
use crate::state::{Command, Layout, LogEntry};

const RECORD_FILE: &str = "seen-ignored";

/// Holds the entries that commits have confirmed, each with the number of its operation.
const CONFIRMED_FILE: &str = "confirmed-moves";

/// An inode number and a birth time, or else a hash of the name and size, and an mtime.
type Identity = (u64, i64);

/// A file or folder, and a path at which it was ignored. Copies and links may share an identity.
type Entry = (Identity, RepoPath);

/// The paths at which files and folders were last seen to be ignored.
pub(crate) struct SeenIgnored<'a> {
    disk: &'a Disk,
    layout: Layout,
    entries: BTreeSet<Entry>,
}

impl<'a> SeenIgnored<'a> {
    pub(crate) fn load(disk: &'a Disk, layout: Layout) -> Self {
        let entries = read_cache(&disk.state_folder().join(RECORD_FILE)).unwrap_or_default();
        SeenIgnored { disk, layout, entries }
    }

    /// Records the `ignored` entries of a scan. If that scan has found `all_edits`, this also forgets
    /// each other entry, unless it has become a new file or holds one.
    pub(crate) fn note_scan(self, ignored: &[RepoPath], all_edits: Option<&[FileEdit]>) {
        let kept = match all_edits {
            Some(edits) => self.moved_entries(&added(edits)).into_values().cloned().collect(),
            None => self.entries.clone(),
        };
        self.save(kept, ignored.iter().chain(&self.inner_paths(ignored)));
    }

    /// Some of the paths beneath the `ignored` folders, shallowest first. Each folder has its own share,
    /// so that a build folder does not crowd out a folder of keys.
    fn inner_paths(&self, ignored: &[RepoPath]) -> Vec<RepoPath> {
        let is_folder = |path: &&RepoPath| matches!(self.disk.folder(path), Ok(Some(_)));
        let mut folders = Vec::from_iter(ignored.iter().filter(is_folder));
        folders.sort_by_cached_key(|path| path.elements().count());
        let (share_min, share_max) = INNER_IGNORED_PER_FOLDER.into_inner();
        let share = (INNER_IGNORED_MAX / folders.len().max(1)).clamp(share_min, share_max);
        let mut all = Vec::new();
        for folder in folders {
            let (mut next, end) = (all.len(), INNER_IGNORED_MAX.min(all.len() + share));
            if next == end {
                break;
            }
            all.extend(self.disk.first_paths_in(folder, end - next));
            while next < all.len() && all.len() < end {
                all.extend(self.disk.first_paths_in(&all[next], end - all.len()));
                next += 1;
            }
        }
        all
    }

    /// Records the files that the newest operation of the `log` keeps `hidden`, since the user may move
    /// them before the next scan. Sets aside the moves that the user has confirmed by committing the new
    /// files `confirmed`, and brings back those whose commits the operation takes back.
    pub(crate) fn note_operation(
        self,
        log: &[LogEntry],
        hidden: &BTreeSet<RepoPath>,
        confirmed: &[&RepoPath],
    ) {
        let (Some(oldest), Some(newest)) = (log.first(), log.last()) else { return };
        let confirmed_since = |first: u64| {
            let all =
                read_cache::<Vec<(u64, Entry)>>(&self.disk.state_folder().join(CONFIRMED_FILE));
            all.into_iter().flatten().filter(move |(number, _)| *number >= first)
        };
        let mut kept = self.entries.clone();
        if let Command::Undo(first) | Command::Restore(first) = newest.command {
            kept.extend(confirmed_since(first).map(|(_, entry)| entry));
        }
        let moved = self.moved_entries(confirmed);
        if !moved.is_empty() {
            let taken = moved.into_values().filter_map(|it| Some((newest.number, kept.take(it)?)));
            let all = Vec::from_iter(confirmed_since(oldest.number).chain(taken));
            self.write(CONFIRMED_FILE, &encode(&all));
        }
        self.save(kept, hidden);
    }

    /// The new files among `edits` that were ignored at other paths.
    pub(crate) fn uncovered_files(&self, edits: &[FileEdit]) -> Vec<DoubtfulMove> {
        let added = added(edits);
        let moved = self.moved_entries(&added);
        let tracked = edits.iter().filter(|edit| edit.old.is_some());
        let tracked = HashSet::<_>::from_iter(tracked.map(|edit| &edit.path));
        let move_of = |path: &RepoPath| {
            let mut entries = std::iter::once(path.clone()).chain(path.parents());
            let from = entries.find_map(|it| path.moved_with(&it, &moved.get(&it)?.1).ok())?;
            // A pull may have put a tracked file into the folder since it was recorded.
            (moved.contains_key(path) || !tracked.contains(&from))
                .then(|| DoubtfulMove::NoLongerIgnored { from, to: path.clone() })
        };
        added.into_iter().filter_map(move_of).collect()
    }

    fn save<'p>(&self, mut all: BTreeSet<Entry>, more: impl IntoIterator<Item = &'p RepoPath>) {
        all.extend(more.into_iter().filter_map(|it| Some((self.identity(it)?, it.clone()))));
        if all != self.entries {
            self.write(RECORD_FILE, &encode(&all));
        }
    }

    fn write(&self, name: &str, bytes: &[u8]) {
        let path = self.disk.state_folder().join(name);
        let next = path.with_extension("next");
        // Failures are ignored, so that `status` works in a folder that cannot be written.
        let _ = fs::write(&next, bytes).and_then(|()| fs::rename(&next, &path));
    }

    /// The entries that have moved to one of the new `files`, or to a folder above one.
    fn moved_entries(&self, files: &[&RepoPath]) -> BTreeMap<RepoPath, &Entry> {
        if self.entries.is_empty() || files.is_empty() {
            return BTreeMap::new();
        }
        // Renaming a file is how tools finish a download or a save, and how users stop ignoring it.
        let names = HashSet::<_>::from_iter(self.entries.iter().map(|(_, path)| path.name()));
        let namesakes = files.iter().filter(|path| names.contains(&path.name()));
        let moved_files = namesakes.filter_map(|&path| {
            Some((path.clone(), self.entry_moved_to(path, |old| old.name() == path.name())?))
        });
        let moved_folders = folders_above(files.iter().copied()).into_iter().filter_map(|path| {
            let entry = self.entry_moved_to(&path, |_| true)?;
            Some((path, entry))
        });
        moved_files.chain(moved_folders).collect()
    }

    fn entry_moved_to(&self, path: &RepoPath, fits: impl Fn(&RepoPath) -> bool) -> Option<&Entry> {
        let identity = self.identity(path)?;
        // Such an entry has stayed in its place, and the user has removed its rule.
        if self.entries.contains(&(identity, path.clone())) {
            return None;
        }
        let alike = self.entries.range((identity, RepoPath::root())..);
        let mut alike = alike.take_while(|(other, _)| *other == identity);
        alike.find(|(_, old)| fits(old) && self.identity(old) != Some(identity))
    }

    fn identity(&self, path: &RepoPath) -> Option<Identity> {
        // A mount numbers its inodes anew at each start, and other file systems reuse their numbers.
        if self.layout == Layout::Checkout
            && let Some((inode, birth_ns)) = self.disk.inode_and_birth_ns(path)
        {
            return Some((inode, birth_ns as i64));
        }
        let (size, mtime_ns) = match self.disk.stat(path).ok()?? {
            DiskEntry::File(stat) => (stat.size, stat.mtime_ns),
            _ => (u64::MAX, self.disk.folder(path).ok()??.mtime_ns()?),
        };
        Some((xxh3_64_with_seed(path.name()?.as_bytes(), size), mtime_ns as i64))
    }
}

fn added(edits: &[FileEdit]) -> Vec<&RepoPath> {
    edits.iter().filter(|edit| edit.old.is_none()).map(|edit| &edit.path).collect()
}
