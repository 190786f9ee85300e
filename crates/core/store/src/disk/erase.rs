//! Deletes the segments that may hold a purged object.
//!
//! It judges by the files, because the index in memory knows only the newest copy of each object.

use std::collections::HashSet;
use std::path::Path;
use std::{fs, io};

use trunkline_model::Tombstones;

use super::CacheState;
use super::index::{Key, key_of};
use super::segment::{ENTRY_BYTES, numbers_in};

/// Only the writer may call this, so that no segment grows meanwhile.
pub(super) fn erase(folder: &Path, state: &CacheState, tombstones: &Tombstones) -> io::Result<()> {
    fs::create_dir_all(folder)?;
    let purged = HashSet::from_iter(tombstones.objects().iter().copied().map(key_of));
    for number in numbers_in(folder)? {
        let objects = folder.join(format!("{number}.objects"));
        if is_clean(&objects, &purged).unwrap_or(false) {
            continue;
        }
        state.index.remove_segment(number);
        state.segments.write().remove(&number);
        fs::remove_file(&objects)?;
        fs::remove_file(objects.with_extension("index")).ok();
    }
    trunkline_durable::sync(folder)
}

/// Whether a segment's entries name no purged object, and account for all of its bytes. After a crash,
/// a segment may end in records that have no entry.
fn is_clean(objects: &Path, purged: &HashSet<Key>) -> io::Result<bool> {
    let (entries, mut end) = (fs::read(objects.with_extension("index"))?, 0);
    for [key @ .., a, b, c, d, e, f, g, h] in entries.as_chunks::<ENTRY_BYTES>().0 {
        let [offset, length] = [[*a, *b, *c, *d], [*e, *f, *g, *h]].map(u32::from_le_bytes);
        if purged.contains(key) || u64::from(offset) != end {
            return Ok(false);
        }
        end += u64::from(length);
    }
    Ok(end == fs::metadata(objects)?.len())
}
