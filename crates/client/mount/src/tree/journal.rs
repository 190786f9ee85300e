//! A map of 64-bit numbers that outlives the process.
//!
//! On disk it is a list of records, each a key and a value in eight bytes. The last record of a key
//! counts. A crash can tear only the last record.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use foldhash::HashMap;
use xxhash_rust::xxh3::xxh3_64;

use crate::limits::JOURNAL_SLACK_BYTES;
use crate::upper::UpperLayer;

const RECORD_BYTES: usize = 16;
/// The value of a record that removes its key.
const REMOVED: u64 = u64::MAX;

pub(super) struct Journal {
    /// The name of its file in the private folder.
    name: &'static str,
    values: HashMap<u64, u64>,
    /// Opened at the first write, so that a full disk does not keep a mount from starting.
    file: Option<Arc<File>>,
    written_bytes: u64,
    unwritten: Vec<u8>,
}

impl Journal {
    pub fn open(upper: &UpperLayer, name: &'static str) -> io::Result<Self> {
        let bytes = match fs::read(upper.private(name)) {
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => Vec::new(),
            other => other?,
        };
        let (records, _torn) = bytes.as_chunks::<RECORD_BYTES>();
        let mut values = HashMap::default();
        for both in records.iter().map(|record| u128::from_be_bytes(*record)) {
            match ((both >> 64) as u64, both as u64) {
                (key, REMOVED) => values.remove(&key),
                (key, value) => values.insert(key, value),
            };
        }
        let written_bytes = (records.len() * RECORD_BYTES) as u64;
        Ok(Journal { name, values, file: None, written_bytes, unwritten: Vec::new() })
    }

    pub fn get(&self, key: u64) -> Option<u64> {
        self.values.get(&key).copied()
    }

    pub fn values(&self) -> impl Iterator<Item = u64> {
        self.values.values().copied()
    }

    /// Gives the key's previous value.
    pub fn set(&mut self, key: u64, value: u64) -> Option<u64> {
        let previous = self.values.insert(key, value);
        if previous != Some(value) {
            self.unwritten.extend(encode(key, value));
        }
        previous
    }

    pub fn remove(&mut self, key: u64) -> Option<u64> {
        self.values.remove(&key).inspect(|_| self.unwritten.extend(encode(key, REMOVED)))
    }

    /// Writes the new records, so that they survive the end of this process. After an error, the next
    /// call tries again.
    pub fn write(&mut self, upper: &UpperLayer) -> io::Result<()> {
        if self.unwritten.is_empty() {
            return Ok(());
        }
        let needed_bytes = (self.values.len() * RECORD_BYTES) as u64;
        if self.written_bytes > 2 * needed_bytes + JOURNAL_SLACK_BYTES {
            let all = self.values.iter().flat_map(|(key, value)| encode(*key, *value));
            self.file = None;
            upper.replace_private(self.name, &Vec::from_iter(all))?;
            self.written_bytes = needed_bytes;
        } else {
            // This overwrites whatever part of a record a crash or a full disk has left.
            self.file(upper)?.write_all_at(&self.unwritten, self.written_bytes)?;
            self.written_bytes += self.unwritten.len() as u64;
        }
        self.unwritten = Vec::new();
        Ok(())
    }

    /// Makes the new records survive a power cut too.
    pub fn save(&mut self, upper: &UpperLayer) -> io::Result<()> {
        self.write(upper)?;
        self.file.iter().try_for_each(|file| file.sync_data())
    }

    pub fn file(&mut self, upper: &UpperLayer) -> io::Result<Arc<File>> {
        if let Some(file) = &self.file {
            return Ok(file.clone());
        }
        let path = upper.private(self.name);
        let file = File::options().write(true).create(true).truncate(false).open(path)?;
        Ok(self.file.insert(Arc::new(file)).clone())
    }
}

/// One key for a pair of numbers. A seed would not do for one of them, since XXH3 gives short inputs the
/// same hash under some pairs of seeds.
pub(super) fn pair_key(first: u64, second: u64) -> u64 {
    xxh3_64(&encode(first, second))
}

fn encode(key: u64, value: u64) -> [u8; RECORD_BYTES] {
    (u128::from(key) << 64 | u128::from(value)).to_be_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_journal_stays_small_and_survives_a_torn_record() {
        let folder = tempfile::tempdir().unwrap();
        let upper = UpperLayer::open(folder.path()).unwrap();
        let mut journal = Journal::open(&upper, "test").unwrap();
        journal.set(0, 7);
        for key in 1..JOURNAL_SLACK_BYTES / 8 {
            journal.set(key, key);
            journal.remove(key);
            journal.write(&upper).unwrap();
        }
        let (file, length) = (journal.file(&upper).unwrap(), journal.written_bytes);
        assert!(file.metadata().unwrap().len() < 2 * JOURNAL_SLACK_BYTES);
        file.write_all_at(b"torn", length).unwrap();

        let mut journal = Journal::open(&upper, "test").unwrap();
        journal.set(1, 8);
        journal.write(&upper).unwrap();
        let values = Journal::open(&upper, "test").unwrap().values;
        assert_eq!(values, HashMap::from_iter([(0, 7), (1, 8)]));
    }
}
