//! Derives the set of contents that have landed. A land may name one of those without sending it
//! again, and the replica need not ask the blob store whether it exists.

use std::io;

use minicbor::{Decode, Encode};
use trunkline_model::{Change, FileEntry, Mode, Seq};
use trunkline_state::LandRecord;

use crate::cursor::Kind;
use crate::deriver::{Derivation, Deriver};
use crate::store::{Batch, KeySpace};

pub(crate) const KIND: Kind = Kind::new("contents", 1, b'c');

/// Stored under the content's id.
#[derive(Encode, Decode)]
struct ContentRow {
    #[n(0)]
    size: u64,
    /// The mode of one of the files that landed with this content.
    #[n(1)]
    mode: Mode,
}

/// Whether an earlier land proves that the file's content exists and suits its size and mode.
pub(crate) fn has_landed(rows: &KeySpace, file: &FileEntry) -> io::Result<bool> {
    // Any bytes can be a plain file. A symlink or a submodule link is checked when it lands.
    let is_plain = matches!(file.mode, Mode::File | Mode::Exec);
    let row: Option<ContentRow> = rows.get(&file.content.0)?;
    Ok(row.is_some_and(|row| row.size == file.size && (is_plain || row.mode == file.mode)))
}

pub(crate) struct LandedContents;

impl Deriver for LandedContents {
    fn kind(&self) -> Kind {
        KIND
    }

    fn begin(&self, _: &KeySpace, _: Seq) -> io::Result<Box<dyn Derivation>> {
        Ok(Box::new(LandedContents))
    }
}

impl Derivation for LandedContents {
    fn add(&mut self, batch: &mut Batch, _: &LandRecord, page: Vec<Change>) -> io::Result<()> {
        for FileEntry { content, size, mode } in page.into_iter().filter_map(|change| change.file) {
            batch.put(&content.0, &ContentRow { size, mode })?;
        }
        Ok(())
    }
}
