//! Whiteouts: the base's paths that have been deleted. Each hides all that is beneath it too.
//!
//! On disk they are a journal of paths, each ended by NUL. A crash can tear only the last record.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::sync::Arc;

use trunkline_model::RepoPath;

use crate::upper::UpperLayer;

const JOURNAL: &str = "hidden";

pub(crate) struct Whiteouts {
    /// No path here lies beneath another.
    paths: BTreeSet<RepoPath>,
    journal: Arc<File>,
    journal_bytes: u64,
    is_synced: bool,
}

/// The paths that a mount in `root` would hide, had it found this journal. For the fuzzers.
#[cfg(feature = "fuzzing")]
pub fn hidden_by(root: &std::path::Path, journal: &[u8]) -> io::Result<Vec<RepoPath>> {
    let upper = UpperLayer::open(root)?;
    fs::write(upper.private(JOURNAL), journal)?;
    Ok(Whiteouts::open(&upper)?.paths().cloned().collect())
}

impl Whiteouts {
    pub fn open(upper: &UpperLayer) -> io::Result<Self> {
        let journal = append_to_journal(upper)?;
        let bytes = fs::read(upper.private(JOURNAL))?;
        let whole = &bytes[..bytes.iter().rposition(|byte| *byte == 0).map_or(0, |last| last + 1)];
        let journal_bytes = whole.len() as u64;
        journal.set_len(journal_bytes)?;
        let mut whiteouts =
            Whiteouts { paths: BTreeSet::new(), journal, journal_bytes, is_synced: false };
        let records = whole.split(|byte| *byte == 0).filter(|record| !record.is_empty());
        records
            .filter_map(|record| RepoPath::new(record).ok())
            .for_each(|path| whiteouts.remember(path));
        Ok(whiteouts)
    }

    pub fn paths(&self) -> impl Iterator<Item = &RepoPath> {
        self.paths.iter()
    }

    /// The hidden path that is `path` or lies above it.
    pub fn covering(&self, path: &RepoPath) -> Option<&RepoPath> {
        self.paths.range(..=path).next_back().filter(|whiteouts| whiteouts.covers(path))
    }

    pub fn hide(&mut self, path: RepoPath) -> io::Result<()> {
        assert!(!path.is_root(), "the journal cannot record the root, which is never deleted");
        if self.covering(&path).is_some() {
            return Ok(());
        }
        let record = [path.as_bytes(), b"\0"].concat();
        if let Err(cause) = (&*self.journal).write_all(&record) {
            // Half a record would run into the next one.
            self.journal.set_len(self.journal_bytes)?;
            return Err(cause);
        }
        self.journal_bytes += record.len() as u64;
        self.is_synced = false;
        self.remember(path);
        Ok(())
    }

    /// Durably removes these whiteouts.
    pub fn reveal(&mut self, upper: &UpperLayer, revealed: &BTreeSet<RepoPath>) -> io::Result<()> {
        if revealed.is_empty() {
            return Ok(());
        }
        let kept = self.paths.difference(revealed).flat_map(|path| [path.as_bytes(), b"\0"]);
        upper.replace_private(JOURNAL, &kept.collect::<Vec<_>>().concat())?;
        *self = Whiteouts::open(upper)?;
        Ok(())
    }

    /// The journal, if it has been written to since this was last called.
    pub fn take_unsynced(&mut self) -> Option<Arc<File>> {
        (!std::mem::replace(&mut self.is_synced, true)).then(|| self.journal.clone())
    }

    fn remember(&mut self, path: RepoPath) {
        if self.covering(&path).is_none() {
            let beneath = self.paths.range(&path..).take_while(|inner| path.covers(inner));
            for inner in beneath.cloned().collect::<Vec<_>>() {
                self.paths.remove(&inner);
            }
            self.paths.insert(path);
        }
    }
}

fn append_to_journal(upper: &UpperLayer) -> io::Result<Arc<File>> {
    File::options().append(true).create(true).open(upper.private(JOURNAL)).map(Arc::new)
}
