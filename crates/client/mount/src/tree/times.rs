//! The modification times of the base's files and folders, which the trunk does not record.
//!
//! A build tool needs a file's time to change exactly when its content does. So every path has the
//! time at which the mount was made, until a move of the base gives it a time of its own.
//!
//! On disk those times are a journal. A record is the hash of a path and the nanoseconds since 1970,
//! in eight bytes each, so even a mount that has seen every file change needs little memory.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use trunkline_model::RepoPath;
use xxhash_rust::xxh3::xxh3_64;

use crate::upper::UpperLayer;

const JOURNAL: &str = "times";
const RECORD_BYTES: usize = 16;

pub(crate) struct BaseTimes {
    initial: SystemTime,
    nanoseconds_by_hash: HashMap<u64, u64>,
    saved_bytes: u64,
    unsaved: Vec<u8>,
}

impl BaseTimes {
    pub fn open(upper: &UpperLayer, initial: SystemTime) -> io::Result<Self> {
        let bytes = match fs::read(upper.private(JOURNAL)) {
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => Vec::new(),
            other => other?,
        };
        let (records, _torn) = bytes.as_chunks::<RECORD_BYTES>();
        let decode = |record: &[u8; RECORD_BYTES]| {
            let both = u128::from_be_bytes(*record);
            ((both >> 64) as u64, both as u64)
        };
        let nanoseconds_by_hash = HashMap::from_iter(records.iter().map(decode));
        let saved_bytes = (records.len() * RECORD_BYTES) as u64;
        Ok(BaseTimes { initial, nanoseconds_by_hash, saved_bytes, unsaved: Vec::new() })
    }

    /// Gives every path this time. It is for a base whose relation to the previous one is unknown.
    pub fn restart(upper: &UpperLayer, initial: SystemTime) -> io::Result<Self> {
        upper.replace_private(JOURNAL, &[])?;
        BaseTimes::open(upper, initial)
    }

    /// The time of each path that has no time of its own.
    pub fn initial(&self) -> SystemTime {
        self.initial
    }

    pub fn of(&self, path: &[u8]) -> SystemTime {
        let own = self.nanoseconds_by_hash.get(&xxh3_64(path));
        own.map_or(self.initial, |nanoseconds| UNIX_EPOCH + Duration::from_nanos(*nanoseconds))
    }

    pub fn set(&mut self, path: &[u8], time: SystemTime) {
        let since_1970 = time.duration_since(UNIX_EPOCH).unwrap_or_default();
        let (hash, nanoseconds) = (xxh3_64(path), since_1970.as_nanos() as u64);
        if self.nanoseconds_by_hash.insert(hash, nanoseconds) != Some(nanoseconds) {
            self.unsaved.extend(encode(hash, nanoseconds));
        }
    }

    /// Gives a changed file this time, and the folders above it too. Any of them may have gained or
    /// lost an entry.
    pub fn note_change(&mut self, path: &RepoPath, time: SystemTime) {
        path.folders_above().chain([path.as_bytes()]).for_each(|path| self.set(path, time));
    }

    /// Makes all times durable.
    pub fn save(&mut self, upper: &UpperLayer) -> io::Result<()> {
        let needed_bytes = (self.nanoseconds_by_hash.len() * RECORD_BYTES) as u64;
        if self.unsaved.is_empty() {
            return Ok(());
        } else if self.saved_bytes == 0 || self.saved_bytes > 2 * needed_bytes {
            let all = self.nanoseconds_by_hash.iter().flat_map(|(hash, time)| encode(*hash, *time));
            upper.replace_private(JOURNAL, &Vec::from_iter(all))?;
            self.saved_bytes = needed_bytes;
        } else {
            // This overwrites whatever part of a record a crash or a full disk has left.
            let journal = File::options().write(true).open(upper.private(JOURNAL))?;
            journal.write_all_at(&self.unsaved, self.saved_bytes)?;
            journal.sync_data()?;
            self.saved_bytes += self.unsaved.len() as u64;
        }
        self.unsaved = Vec::new();
        Ok(())
    }
}

fn encode(hash: u64, nanoseconds: u64) -> [u8; RECORD_BYTES] {
    (u128::from(hash) << 64 | u128::from(nanoseconds)).to_be_bytes()
}
