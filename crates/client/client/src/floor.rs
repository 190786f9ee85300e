//! The highest number that a client has seen.

use std::fs::{self, File, OpenOptions};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::{Arc, LazyLock};

use parking_lot::Mutex;
use trunkline_model::{Seq, TrunkId};
use trunkline_protocol::{Error, Freshness, Result};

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
/// A floor in a file also records the era of its number. It starts again from a confirmed head when the
/// cluster reports a later era, because an operator has then accepted a loss. A disk that has merely
/// gone back begins no era, so its lower head is still refused.
#[derive(Debug, Clone, Default)]
pub struct HeadFloor(Arc<Mutex<FloorState>>);

#[derive(Debug, Default)]
struct FloorState {
    highest: Seq,
    era: u64,
    is_in_doubt: bool,
    file: Option<File>,
}

impl HeadFloor {
    /// The floor that `folder` keeps for this trunk.
    pub fn open(folder: &Path, trunk: TrunkId) -> Result<Self> {
        let name = format!("{trunk}.head");
        let path = folder.join(&name);
        let file = trunkline_auth::make_trusted_folder(folder).and_then(|folder| {
            let mut options = OpenOptions::new();
            options.read(true).write(true).create(true).truncate(false).mode(0o600);
            options.custom_flags(libc::O_NOFOLLOW).open(folder.join(name))
        });
        let file = file.map_err(|cause| {
            Error::invalid(format!(
                "cannot keep the head in {}: {cause}; set TRUNKLINE_CACHE_DIR to a folder of your own",
                path.display()
            ))
        })?;
        let state = FloorState { is_in_doubt: true, file: Some(file), ..FloorState::default() };
        let floor = HeadFloor(Arc::new(Mutex::new(state)));
        // This reads the file's era, so that the first number is not taken for one of an earlier era.
        floor.get();
        Ok(floor)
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
        let mut state = self.0.lock();
        state.highest = state.highest.max(seen);
        if let Err(cause) = state.merge_with_file() {
            tracing::warn!(%cause, "cannot save the newest number seen");
        }
        state.highest
    }

    /// Notes the era in which a node has answered. Call this before noting a number from that answer.
    pub(crate) fn enter_era(&self, era: u64) {
        let mut state = self.0.lock();
        if state.file.is_some() && era > state.era {
            state.start_era(era);
            drop(state);
            self.get();
        }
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
    fn start_era(&mut self, era: u64) {
        (self.era, self.highest, self.is_in_doubt) = (era, Seq::ZERO, true);
    }

    /// Merges this state with the file, which holds the number, the boot id and the era. Older programs
    /// know only the first two.
    fn merge_with_file(&mut self) -> io::Result<()> {
        const BOOT_END: usize = CHECKED_BYTES + size_of::<BootId>();
        let Some(file) = self.file.take() else { return Ok(()) };
        let mut saved = [0; BOOT_END + CHECKED_BYTES];
        let outcome = file.lock().and_then(|()| file.read_at(&mut saved, 0)).and_then(|_| {
            let era = read_checked(&saved[BOOT_END..]).unwrap_or(0);
            if era > self.era {
                self.start_era(era);
            }
            if let Some(number) = read_checked(&saved).filter(|_| era == self.era) {
                self.highest = self.highest.max(Seq(number));
                self.is_in_doubt &= BOOT_ID.is_none_or(|boot| !saved[..BOOT_END].ends_with(&boot));
            }
            let boot = BOOT_ID.filter(|_| !self.is_in_doubt).unwrap_or([0; _]);
            let [number, era] =
                [self.highest.0, self.era].map(|it| [it, !it].map(u64::to_le_bytes));
            let merged = [number.as_flattened(), &boot, era.as_flattened()].concat();
            if merged == saved { Ok(()) } else { file.write_all_at(&merged, 0) }
        });
        self.file.insert(file).unlock()?;
        outcome
    }
}

/// Each number in the file is followed by its complement. That detects damage, which could otherwise
/// give a floor that no node ever reaches.
const CHECKED_BYTES: usize = 16;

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
    fn only_a_later_era_lowers_the_floor_and_it_does_so_for_every_process() {
        let folder = tempfile::tempdir().unwrap();
        let open = || HeadFloor::open(folder.path(), TRUNK).unwrap();
        let (daemon, command) = (open(), open());
        daemon.confirm(Seq(9));
        command.enter_era(1);
        assert_eq!(daemon.demand(Freshness::Known), (Seq::ZERO, Freshness::Confirmed));
        command.confirm(Seq(4));
        for (floor, era) in [(daemon, 1), (open(), 1), (open(), 0)] {
            floor.enter_era(era);
            assert_eq!(floor.get(), Seq(4));
        }
    }

    #[test]
    fn a_damaged_file_does_not_lock_the_client_out() {
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join(format!("{TRUNK}.head")), [0xab; 16]).unwrap();
        assert_eq!(HeadFloor::open(folder.path(), TRUNK).unwrap().raise(Seq(3)), Seq(3));
    }
}
