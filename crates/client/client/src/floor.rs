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
#[derive(Debug, Clone, Default)]
pub struct HeadFloor(Arc<Mutex<FloorState>>);

#[derive(Debug, Default)]
struct FloorState {
    highest: Seq,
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
        let state = FloorState { highest: Seq::ZERO, is_in_doubt: true, file: Some(file) };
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
    /// Merges this state with the file, which holds the number, its complement and the boot id. The
    /// complement detects damage, which could otherwise give a floor that no node ever reaches.
    fn merge_with_file(&mut self) -> io::Result<()> {
        let Some(file) = &self.file else { return Ok(()) };
        file.lock()?;
        let mut saved = [0; 16 + size_of::<BootId>()];
        let outcome = file.read_at(&mut saved, 0).and_then(|_| {
            let [number, check] = [0, 1].map(|at| u64::from_le_bytes(saved.as_chunks().0[at]));
            if number == !check {
                self.highest = self.highest.max(Seq(number));
                self.is_in_doubt &= BOOT_ID.is_none_or(|boot| !saved.ends_with(&boot));
            }
            let boot = BOOT_ID.filter(|_| !self.is_in_doubt).unwrap_or([0; _]);
            let words = [self.highest.0, !self.highest.0].map(u64::to_le_bytes);
            let merged = [words.as_flattened(), &boot].concat();
            if merged == saved { Ok(()) } else { file.write_all_at(&merged, 0) }
        });
        file.unlock()?;
        outcome
    }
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
    fn a_damaged_file_does_not_lock_the_client_out() {
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join(format!("{TRUNK}.head")), [0xab; 16]).unwrap();
        assert_eq!(HeadFloor::open(folder.path(), TRUNK).unwrap().raise(Seq(3)), Seq(3));
    }
}
