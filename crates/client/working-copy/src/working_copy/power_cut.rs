//! Keeping the damage from a power cut from landing as if it were the user's work.
//!
//! Syncing a checkout's files would slow every CI job, so a marker only records the boot in which they
//! were written. The first command in a later boot looks at the files that differ from the tip. A file
//! that is torn, and has not been modified since the checkout, is written again. A difference that the
//! user may have made, such as a missing file, becomes a conflict, and lands only if they resolve it.
//! So does an edit that may have been made to a torn file. A move is saved only after the checkout has
//! been synced, so no move meets a torn file.
//!
//! A volatile overlay ignores every `fsync`, including ours. It may have lost the files of a pull while
//! keeping the state, so there every file is checked. An old version that shows through from the lower
//! layer is written again, and every other difference becomes a conflict.

use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};
use std::{fs, io};

use trunkline_model::{Mode, RepoPath, Selection, identify_content};

use super::WorkingCopy;
use super::transaction::Transaction;
use crate::OpenFolder;
use crate::disk::{Disk, DiskEntry, STATE_FOLDER, Stat, sync_path};
use crate::error::{Result, WithPath};
use crate::files::FileEdit;
use crate::hash_cache;
use crate::host::ChangedPaths;
use crate::state::Command;

/// The marker is a symlink to the boot id. A short target is stored in the inode, so a power cut
/// cannot keep the name and lose the target.
const MARK: &str = "unsynced";
/// The marker's target, instead of a boot id, if even synced writes may have been lost.
const UNTRUSTED: &str = "untrusted";
/// An empty file in the state folder of a checkout whose folder is known to hold all its files itself.
const PLAIN_MARKER: &str = "plain";
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
/// A disk keeps or loses whole sectors.
const SECTOR_BYTES: u64 = 512;
/// After this long the kernel has written a checkout to disk anyway, so syncing it costs little.
const WRITTEN_BACK_AFTER: Duration = Duration::from_secs(60);

/// What was done about files that had not been synced when the machine went down.
#[derive(Debug, Default)]
pub struct PowerCutRecovery {
    /// Files that were damaged, and have been written again.
    pub repaired: Vec<RepoPath>,
    /// Files that were either damaged or changed by the user. They have become conflicts.
    pub uncertain: Vec<RepoPath>,
}

/// Notes that the files just written in `root` are not synced. Call it before [`crate::create`].
pub fn mark_unsynced(root: &Path) -> io::Result<()> {
    let folder = OpenFolder::open(&root.join(STATE_FOLDER))?;
    symlink(boot_id()?, folder.join(MARK))
}

/// Durably notes that any write in `root` may have been lost, synced or not.
pub fn mark_untrusted(root: &Path) -> Result<()> {
    let folder = root.join(STATE_FOLDER);
    match symlink(UNTRUSTED, folder.join(MARK)) {
        Err(cause) if cause.kind() != io::ErrorKind::AlreadyExists => Err(cause).at(&folder),
        _ => sync_path(&folder),
    }
}

/// Whether the working copy still has the marker that [`mark_unsynced`] gives a plain checkout.
fn is_marked_unsynced(disk: &Disk) -> bool {
    fs::read_link(disk.state_folder().join(MARK)).is_ok_and(|it| it != Path::new(UNTRUSTED))
}

/// If this fails, the next command merely looks for missing files.
pub(super) fn mark_as_plain(disk: &Disk) {
    let _ = fs::write(disk.state_folder().join(PLAIN_MARKER), "");
}

/// Whether the folder is known to hold all the checkout's files itself, as an overlay's upper folder does not.
pub(super) fn is_known_as_plain(disk: &Disk) -> bool {
    disk.state_folder().join(PLAIN_MARKER).exists() || is_marked_unsynced(disk)
}

/// Differs after every start of the machine.
pub fn boot_id() -> io::Result<PathBuf> {
    Ok(fs::read_to_string(BOOT_ID)?.trim().into())
}

/// When this boot began, rounded down. If that is unknown, every file counts as changed since.
fn boot_time_ns() -> i128 {
    let counters = fs::read_to_string("/proc/stat").unwrap_or_default();
    let seconds = counters.lines().find_map(|line| line.strip_prefix("btime ")?.parse().ok());
    seconds.unwrap_or(0_i128) * 1_000_000_000
}

impl WorkingCopy<'_> {
    pub(super) fn recover_from_power_cut(&mut self) -> Result<PowerCutRecovery> {
        let (mark, mut recovered) =
            (self.disk.state_folder().join(MARK), PowerCutRecovery::default());
        let is_untrusted = match fs::read_link(&mark) {
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => return Ok(recovered),
            Ok(boot) if boot == boot_id().at(BOOT_ID)? => return Ok(recovered),
            other => other.at(&mark)? == Path::new(UNTRUSTED),
        };
        let written = mark.symlink_metadata().and_then(|it| it.modified()).at(&mark)?;
        let written_ns = written.duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos() as i128;
        hash_cache::forget(&self.disk);
        let everything = Selection::everything();
        let mut found = self.differences(&everything)?;
        let edits = found.edits.clone();
        if is_untrusted {
            // A file may differ although the overlay's upper folder does not have it. An ordinary scan
            // would never look at that file.
            found = self.differences_where(
                &ChangedPaths::Anywhere,
                &everything,
                self.trees().ignores(),
            )?;
            let is_unseen =
                |path: &&RepoPath| edits.binary_search_by(|edit| edit.path.cmp(path)).is_err();
            recovered
                .repaired
                .extend(found.edits.iter().map(|edit| &edit.path).filter(is_unseen).cloned());
        }
        let conflicts = self.state.view.work.conflicts();
        for edit in edits.into_iter().filter(|edit| !conflicts.contains_key(&edit.path)) {
            match self.disk.stat(&edit.path)?.filter(|_| !is_untrusted) {
                Some(DiskEntry::File(stat)) if !self.may_be_torn(&edit, stat, written_ns)? => {}
                Some(DiskEntry::File(stat))
                    if edit.old.is_some_and(|old| stat.size <= old.size)
                        && stat.ctime_ns <= written_ns =>
                {
                    recovered.repaired.push(edit.path);
                }
                _ => recovered.uncertain.push(edit.path),
            }
        }
        if !recovered.repaired.is_empty() || !recovered.uncertain.is_empty() {
            let mut transaction = self.begin_with(found, &recovered.uncertain.clone().into())?;
            for path in &recovered.repaired {
                transaction.after.work.edits.remove(path);
            }
            self.finish_questioning(transaction, &recovered.uncertain)?;
        }
        self.remove_mark().map(|()| recovered)
    }

    /// Finishes a repair, and makes conflicts of the files at `paths`, which the user is about to be told of.
    pub(super) fn finish_questioning(
        &mut self,
        mut transaction: Transaction,
        paths: &[RepoPath],
    ) -> Result<()> {
        let base = self.bases(&transaction, paths)?.new;
        transaction.after.work.dispute(&base, paths);
        self.replay(&mut transaction)?;
        self.finish(Command::Repair, transaction)?;
        for path in paths {
            self.state.head.reported.insert(path.clone(), self.disk.file(path)?);
        }
        self.save()
    }

    /// Whether even synced writes may have been lost, and the files have yet to be examined.
    pub(super) fn is_untrusted(&self) -> bool {
        fs::read_link(self.disk.state_folder().join(MARK))
            .is_ok_and(|it| it == Path::new(UNTRUSTED))
    }

    /// Syncs a checkout that is being worked in and removes its marker, so that its user is asked
    /// no questions after the next reboot.
    pub(super) fn sync_checkout_if_cheap(&self) -> Result<()> {
        let written = self.disk.state_folder().join(MARK).symlink_metadata();
        let age = written.and_then(|it| it.modified()).ok().and_then(|it| it.elapsed().ok());
        if age > Some(WRITTEN_BACK_AFTER) { self.sync_checkout() } else { Ok(()) }
    }

    /// Syncs a checkout that was written in this boot, and removes its marker. The marker of another
    /// boot stays until the files have been examined.
    pub(super) fn sync_checkout(&self) -> Result<()> {
        match fs::read_link(self.disk.state_folder().join(MARK)) {
            Ok(boot) if boot == boot_id().at(BOOT_ID)? => self.remove_mark(),
            _ => Ok(()),
        }
    }

    fn remove_mark(&self) -> Result<()> {
        let folder = self.disk.state_folder();
        if is_marked_unsynced(&self.disk) {
            mark_as_plain(&self.disk);
            self.disk.sync_plain_checkout()?;
        } else {
            self.disk.sync_all()?;
        }
        fs::remove_file(folder.join(MARK)).at(&folder)?;
        sync_path(&folder)
    }

    /// Whether the file ends early at a sector boundary, has a sector of zeros that may have been
    /// lost, or has been edited since the boot in a way that could hide either.
    fn may_be_torn(&self, edit: &FileEdit, stat: Stat, written_ns: i128) -> Result<bool> {
        // The full size of a file that was moved since the checkout is unknown, but its mtime still
        // shows that it was not edited.
        let whole_bytes = match edit.old {
            Some(old) if edit.new.is_some_and(|new| new.content == old.content) => {
                return Ok(false);
            }
            Some(old) => old.size,
            None if stat.mtime_ns <= written_ns => u64::MAX,
            None => return Ok(false),
        };
        if stat.size < whole_bytes && stat.size.is_multiple_of(SECTOR_BYTES) {
            return Ok(true);
        }
        if stat.mode == Mode::Symlink {
            return Ok(false);
        }
        let is_edited = stat.size > whole_bytes || stat.mtime_ns > written_ns;
        if let Some(old) = edit.old.filter(|_| is_edited) {
            let start = io::Read::take(self.disk.reader(&edit.path, stat.mode)?, old.size);
            let start =
                identify_content(start, stat.mode).at(self.disk.display_path(&edit.path))?;
            if start.content == old.content {
                return Ok(false);
            }
            // A file that was cut short and then edited looks like any other edited file.
            if stat.ctime_ns > written_ns.max(boot_time_ns()) {
                return Ok(true);
            }
        }
        let mut reader = io::BufReader::new(self.disk.reader(&edit.path, stat.mode)?);
        let mut sector = [0; SECTOR_BYTES as usize];
        for offset in (0..stat.size).step_by(sector.len()) {
            let sector = &mut sector[..(stat.size - offset).min(SECTOR_BYTES) as usize];
            io::Read::read_exact(&mut reader, sector).at(self.disk.display_path(&edit.path))?;
            if sector.iter().all(|byte| *byte == 0) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
