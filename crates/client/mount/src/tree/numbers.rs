//! The inode number of each name that the mount has ever shown.
//!
//! Programs such as `tar` and `ccache` know a file by its number. So the number must survive the
//! kernel's cache and this process, and must follow the file when that is renamed. A name is known by
//! its *place*: its folder's number and the name there. Renaming a folder thus changes one record.
//!
//! Numbers fit in 32 bits, or `stat` would fail in 32-bit programs. Each starts as a hash of its first
//! place, so a file whose record a power cut has taken does not get the number of another.

use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;

use foldhash::HashMap;
use fuser::INodeNo;
use xxhash_rust::xxh3::xxh3_64;

use super::journal::{Journal, pair_key};
use crate::upper::UpperLayer;

const JOURNAL: &str = "numbers";

/// A folder, and a name in it.
pub(super) type Place<'a> = (INodeNo, &'a OsStr);

pub(super) struct Numbers {
    /// By the hash of the place.
    pub journal: Journal,
    /// How many places have each number. Only hard links share one.
    place_counts: HashMap<u32, u32>,
}

fn key((folder, name): Place<'_>) -> u64 {
    pair_key(folder.0, xxh3_64(name.as_bytes()))
}

impl Numbers {
    pub fn open(upper: &UpperLayer) -> io::Result<Self> {
        let (journal, mut place_counts) = (Journal::open(upper, JOURNAL)?, HashMap::default());
        journal.values().for_each(|number| *place_counts.entry(number as u32).or_default() += 1);
        Ok(Numbers { journal, place_counts })
    }

    pub fn at(&self, place: Place<'_>) -> Option<INodeNo> {
        self.journal.get(key(place)).map(INodeNo).filter(|number| *number > INodeNo::ROOT)
    }

    /// The numbers that no place has, in the order in which this place should try them.
    pub fn free(&self, place: Place<'_>) -> impl Iterator<Item = INodeNo> + use<'_> {
        let key = key(place);
        let numbers = (0..).map(move |attempt| pair_key(key, attempt) as u32);
        let unused = numbers.filter(|number| !self.place_counts.contains_key(number));
        unused.map(|number| INodeNo(number.into())).filter(|number| *number > INodeNo::ROOT)
    }

    pub fn assign(&mut self, place: Place<'_>, number: INodeNo) {
        *self.place_counts.entry(number.0 as u32).or_default() += 1;
        let previous = self.journal.set(key(place), number.0);
        previous.into_iter().for_each(|number| self.count_down(number as u32));
    }

    pub fn release(&mut self, place: Place<'_>) {
        let previous = self.journal.remove(key(place));
        previous.into_iter().for_each(|number| self.count_down(number as u32));
    }

    fn count_down(&mut self, number: u32) {
        let count = self.place_counts.remove(&number).expect("each place's number is counted");
        self.place_counts.extend((count > 1).then_some((number, count - 1)));
    }
}
