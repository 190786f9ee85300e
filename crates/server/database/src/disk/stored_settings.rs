//! Changes a setting that `fjall` stored when an earlier version of this program created a table.
//!
//! `fjall` has no call for that. It keeps the settings in its table 0, under keys made of a `c`, the
//! table's number and the setting's name. Check that again before you change its pinned version.

use std::path::Path;

use lsm_tree::{AbstractTree, Config, Guard, SeqNo, SequenceNumberCounter};

/// The share of the partly dead files of values that one compaction rewrites. A rewrite would trust
/// each stored length, and would fail for ever on a damaged dead value. So there is none, and a file
/// is deleted once all of its values are dead.
pub(super) const AGE_CUTOFF: f32 = 0.0;

/// The caller holds the database's lock. The change is atomic, and earlier versions can read it.
pub(super) fn update(database: &Path) -> lsm_tree::Result<()> {
    let path = database.join("keyspaces/0");
    if !path.join("current").exists() {
        return Ok(());
    }
    let counter = SequenceNumberCounter::default();
    let settings = Config::new(path, counter.clone(), SequenceNumberCounter::default()).open()?;
    let (wanted, mut outdated) = (AGE_CUTOFF.to_le_bytes(), Vec::new());
    for setting in settings.prefix("c", SeqNo::MAX, None) {
        let (key, value) = setting.into_inner()?;
        if key.ends_with(b"blob_age_cutoff") && *value != wanted {
            outdated.push(key);
        }
    }
    if outdated.is_empty() {
        return Ok(());
    }
    counter.set(settings.get_highest_seqno().map_or(0, |highest| highest + 1));
    let mut ingestion = settings.ingestion()?;
    outdated.into_iter().try_for_each(|key| ingestion.write(key, wanted))?;
    ingestion.finish()
}
