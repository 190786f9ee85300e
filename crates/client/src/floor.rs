//! The highest number that a client has seen.

use std::fs::{self, File, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use trunkline_model::{Seq, TrunkId};
use trunkline_protocol::{Error, Result};

/// A number that only rises. Clones share it, and so do processes that open the same file.
///
/// The file is not synced, since that would put a disk flush into every checkout. It outlives
/// processes; after a power cut it may hold an earlier number.
#[derive(Debug, Clone, Default)]
pub struct HeadFloor(Arc<Mutex<State>>);

#[derive(Debug, Default)]
struct State {
    highest: Seq,
    file: Option<File>,
}

impl HeadFloor {
    /// The floor that `folder` keeps for this trunk.
    pub fn open(folder: &Path, trunk: TrunkId) -> Result<Self> {
        let path = folder.join(format!("{trunk}.head"));
        let file = fs::create_dir_all(folder).and_then(|()| {
            OpenOptions::new().read(true).write(true).create(true).truncate(false).open(&path)
        });
        let file = file.map_err(|cause| {
            Error::invalid(format!("cannot keep the head in {}: {cause}", path.display()))
        })?;
        Ok(HeadFloor(Arc::new(Mutex::new(State { highest: Seq::ZERO, file: Some(file) }))))
    }

    /// The highest number seen.
    pub fn get(&self) -> Seq {
        self.raise(Seq::ZERO)
    }

    /// Notes a number that has landed, and gives the highest seen.
    pub fn raise(&self, seen: Seq) -> Seq {
        let mut state = self.0.lock();
        state.highest = state.highest.max(seen);
        match state.file.as_ref().map(|file| raise_in_file(file, state.highest)) {
            Some(Ok(highest)) => state.highest = highest,
            Some(Err(cause)) => tracing::warn!(%cause, "cannot save the newest number seen"),
            None => {}
        }
        state.highest
    }
}

/// The file holds the number and its complement. Damage then reads as 0, rather than as a number so
/// high that no node could ever satisfy it.
fn raise_in_file(file: &File, seen: Seq) -> io::Result<Seq> {
    file.lock()?;
    let mut words = [[0; 8]; 2];
    let outcome = file.read_at(words.as_flattened_mut(), 0).and_then(|_| {
        let [number, check] = words.map(u64::from_le_bytes);
        let saved = if number == !check { Seq(number) } else { Seq::ZERO };
        if seen > saved {
            file.write_all_at([seen.0, !seen.0].map(u64::to_le_bytes).as_flattened(), 0)?;
        }
        Ok(seen.max(saved))
    });
    file.unlock()?;
    outcome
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
