//! The highest number that a client has seen.

use std::fs::{self, DirBuilder, File, OpenOptions, TryLockError};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use trunkline_model::{Seq, TrunkId};
use trunkline_protocol::{Error, Freshness, Result};

/// A process holds the file's lock for microseconds, unless it has been stopped.
const LOCK_WAIT: Duration = Duration::from_millis(50);
const LOCK_POLL_INTERVAL: Duration = Duration::from_micros(200);

/// The kernel's id of this boot, as text.
type BootId = [u8; 36];

static BOOT_ID: LazyLock<Option<BootId>> =
    LazyLock::new(|| fs::read("/proc/sys/kernel/random/boot_id").ok()?.first_chunk().copied());

/// The highest trunk number that a client has seen, below which it accepts no head. Clones share
/// the floor, and so do processes that open the same file.
///
/// The file is not synced, because that would add a disk flush to every checkout. Instead the file
/// records the boot in which a quorum last confirmed a head. After another boot, a power cut may
/// have lost the latest numbers. The floor is then *in doubt* until a quorum confirms a head again,
/// because a confirmed head is at least as high as any number that was seen.
///
/// A process may be stopped while it holds the file's lock. The others then only read the file. They
/// save each higher number as the name of an empty file in a second folder, which every process reads
/// too. The next holder of the lock moves these *pending* numbers into the file.
#[derive(Debug, Clone, Default)]
pub struct HeadFloor(Arc<Mutex<FloorState>>);

#[derive(Debug, Default)]
struct FloorState {
    highest: Seq,
    is_in_doubt: bool,
    file: Option<FloorFile>,
}

#[derive(Debug)]
struct FloorFile {
    file: File,
    /// Holds an empty file with the name `0-NUMBER` for each pending number.
    pending_folder: PathBuf,
    /// Whether the last attempt to take the lock failed. The next attempt then does not wait.
    was_locked_out: bool,
}

impl HeadFloor {
    /// The floor that `folder` keeps for this trunk.
    pub fn open(folder: &Path, trunk: TrunkId) -> Result<Self> {
        let name = format!("{trunk}.head");
        let path = folder.join(&name);
        let file = trunkline_auth::make_trusted_folder(folder).and_then(|folder| {
            let mut options = OpenOptions::new();
            options.read(true).write(true).create(true).truncate(false).mode(0o600);
            let file = options.custom_flags(libc::O_NOFOLLOW).open(folder.join(name))?;
            let pending_folder = folder.join(format!("{trunk}.pending"));
            Ok(FloorFile { file, pending_folder, was_locked_out: false })
        });
        let file = file.map_err(|cause| {
            Error::invalid(format!(
                "cannot keep the head in {}: {cause}; set TRUNKLINE_CACHE_DIR to a folder of your own",
                path.display()
            ))
        })?;
        let state = FloorState { is_in_doubt: true, file: Some(file), ..FloorState::default() };
        Ok(HeadFloor(Arc::new(Mutex::new(state))))
    }

    /// A floor in memory that is in doubt until a quorum confirms a head.
    pub(crate) fn in_doubt() -> Self {
        HeadFloor(Arc::new(Mutex::new(FloorState { is_in_doubt: true, ..FloorState::default() })))
    }

    /// Whether the floor is kept in a file, and so outlives this process.
    pub(crate) fn is_saved(&self) -> bool {
        self.0.lock().file.is_some()
    }

    /// The highest number seen.
    pub fn get(&self) -> Seq {
        self.raise(Seq::ZERO)
    }

    /// Notes a number that has landed, and gives the highest seen.
    pub fn raise(&self, seen: Seq) -> Seq {
        // A number on a branch says nothing about the trunk's head.
        let seen = if seen.is_on_branch() { Seq::ZERO } else { seen };
        let mut state = self.0.lock();
        state.highest = state.highest.max(seen);
        if let Err(cause) = state.merge_with_file() {
            tracing::warn!(%cause, "cannot save the newest number seen");
        }
        state.highest
    }

    /// Like [`Self::raise`], for a head that a quorum has confirmed.
    pub(crate) fn confirm(&self, head: Seq) -> Seq {
        let mut state = self.0.lock();
        (state.highest, state.is_in_doubt) = (state.highest.max(head), false);
        drop(state);
        self.get()
    }

    /// Returns the floor, and the freshness to ask for. A floor in doubt needs a confirmed head.
    pub(crate) fn demand(&self, wanted: Freshness) -> (Seq, Freshness) {
        self.get();
        let state = self.0.lock();
        (state.highest, if state.is_in_doubt { Freshness::Confirmed } else { wanted })
    }
}

impl FloorState {
    fn merge_with_file(&mut self) -> io::Result<()> {
        let Some(mut file) = self.file.take() else { return Ok(()) };
        let outcome = file.try_lock().and_then(|has_lock| self.merge(&file, has_lock));
        self.file.insert(file).file.unlock()?;
        outcome
    }

    /// Merges this state with the pending numbers and the file, which holds the number and the boot id.
    fn merge(&mut self, file: &FloorFile, has_lock: bool) -> io::Result<()> {
        // A pending number is removed only once the file has it, so the file must be read second.
        let pending = file.pending_numbers();
        let saved = file.read(has_lock)?;
        let in_file = read_checked(&saved).map(Seq);
        let newest = pending.iter().copied().chain(in_file).max().unwrap_or_default();
        self.highest = self.highest.max(newest);
        if in_file.is_some() {
            self.is_in_doubt &= BOOT_ID.is_none_or(|boot| !saved.ends_with(&boot));
        }

        if has_lock {
            let boot = BOOT_ID.filter(|_| !self.is_in_doubt).unwrap_or([0; _]);
            let number = [self.highest.0, !self.highest.0].map(u64::to_le_bytes);
            let merged = [number.as_flattened(), &boot].concat();
            if merged != saved {
                file.file.write_all_at(&merged, 0)?;
            }
        } else if self.highest > newest {
            DirBuilder::new().recursive(true).mode(0o700).create(&file.pending_folder)?;
            File::create(file.pending_path(self.highest))?;
        } else {
            return Ok(());
        }
        // If this file was deleted or moved, the numbers belong to the file that has taken its place.
        if !pending.is_empty() && file.is_in_place() {
            // Another process may have removed a number already.
            pending.into_iter().for_each(|it| _ = fs::remove_file(file.pending_path(it)));
        }
        Ok(())
    }
}

impl FloorFile {
    /// Returns whether this process has got the lock.
    fn try_lock(&mut self) -> io::Result<bool> {
        let start = Instant::now();
        self.was_locked_out = loop {
            match self.file.try_lock() {
                Ok(()) => break false,
                Err(TryLockError::Error(cause)) => return Err(cause),
                Err(_) if self.was_locked_out || start.elapsed() > LOCK_WAIT => break true,
                Err(_) => std::thread::sleep(LOCK_POLL_INTERVAL),
            }
        };
        Ok(!self.was_locked_out)
    }

    /// Without the lock a read may overlap a write, so it is repeated until two reads agree.
    fn read(&self, has_lock: bool) -> io::Result<[u8; FILE_BYTES]> {
        let mut previous = None;
        loop {
            let mut bytes = [0; _];
            self.file.read_at(&mut bytes, 0)?;
            if has_lock || previous.replace(bytes) == Some(bytes) {
                return Ok(bytes);
            }
        }
    }

    /// Whether this is still the file beside the pending folder.
    fn is_in_place(&self) -> bool {
        let identity = |it: io::Result<fs::Metadata>| it.ok().map(|it| (it.dev(), it.ino()));
        let at_path = identity(self.pending_folder.with_extension("head").symlink_metadata());
        at_path.is_some() && at_path == identity(self.file.metadata())
    }

    fn pending_numbers(&self) -> Vec<Seq> {
        let parse = |entry: fs::DirEntry| {
            let name = entry.file_name();
            Some(Seq(name.to_str()?.strip_prefix("0-")?.parse().ok()?))
        };
        fs::read_dir(&self.pending_folder)
            .into_iter()
            .flatten()
            .flatten()
            .filter_map(parse)
            .collect()
    }

    fn pending_path(&self, Seq(number): Seq) -> PathBuf {
        self.pending_folder.join(format!("0-{number}"))
    }
}

/// The number in the file is followed by its complement. That detects damage, which could otherwise
/// give a floor that no node ever reaches.
const CHECKED_BYTES: usize = 16;
const FILE_BYTES: usize = CHECKED_BYTES + size_of::<BootId>();

fn read_checked(bytes: &[u8]) -> Option<u64> {
    let [number, check] = [0, 1].map(|at| u64::from_le_bytes(bytes.as_chunks().0[at]));
    (number == !check).then_some(number)
}

#[cfg(test)]
mod tests {
    use super::*;

    const TRUNK: TrunkId = TrunkId([1; 16]);

    #[test]
    fn racing_writers_of_one_file_never_lower_it() {
        let folder = tempfile::tempdir().unwrap();
        let open = || HeadFloor::open(folder.path(), TRUNK).unwrap();
        std::thread::scope(|scope| {
            for first in 1..=4 {
                scope.spawn(move || {
                    let writer = open();
                    for seen in (first..=2000).step_by(4).map(Seq) {
                        writer.raise(seen);
                        assert!(open().get() >= seen);
                    }
                });
            }
        });
        assert_eq!(open().get(), Seq(2000));
        assert_eq!(HeadFloor::open(folder.path(), TrunkId([2; 16])).unwrap().get(), Seq::ZERO);
    }

    #[test]
    fn a_stopped_holder_of_the_lock_neither_blocks_others_nor_lowers_their_floor() {
        let folder = tempfile::tempdir().unwrap();
        let open = || HeadFloor::open(folder.path(), TRUNK).unwrap();
        let path = folder.path().join(format!("{TRUNK}.head"));
        for first in [2, 7] {
            let command = open();
            let (stopped, stale) = (File::open(&path).unwrap(), fs::read(&path).unwrap());
            stopped.lock().unwrap();
            for seen in [first, first + 1].map(Seq) {
                command.raise(seen);
                assert_eq!(open().get(), seen);
            }
            // The holder continues, and writes what it had read before it was stopped.
            fs::write(&path, stale).unwrap();
            stopped.unlock().unwrap();
            assert_eq!(open().get(), Seq(first + 1));
            fs::remove_dir(path.with_extension("pending")).unwrap();
            assert_eq!(open().get(), Seq(first + 1));
        }
    }

    #[test]
    fn a_process_whose_file_was_deleted_leaves_the_pending_numbers_of_the_new_file_alone() {
        assert_pending_numbers_stay(|path| fs::remove_file(path));
    }

    #[test]
    fn a_process_whose_file_was_moved_leaves_the_pending_numbers_of_the_new_file_alone() {
        assert_pending_numbers_stay(|path| fs::rename(path, path.with_extension("old")));
    }

    fn assert_pending_numbers_stay(take_away: impl Fn(&Path) -> io::Result<()>) {
        let folder = tempfile::tempdir().unwrap();
        let open = || HeadFloor::open(folder.path(), TRUNK).unwrap();
        let (path, earlier) = (folder.path().join(format!("{TRUNK}.head")), open());
        take_away(&path).unwrap();
        let (command, stopped) = (open(), File::open(&path).unwrap());
        stopped.lock().unwrap();
        command.raise(Seq(7));
        earlier.get();
        assert_eq!(open().get(), Seq(7));
    }

    #[test]
    fn a_damaged_file_does_not_lock_the_client_out() {
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join(format!("{TRUNK}.head")), [0xab; 16]).unwrap();
        assert_eq!(HeadFloor::open(folder.path(), TRUNK).unwrap().raise(Seq(3)), Seq(3));
    }
}
