//! The [Git objects of drafts and candidates](LayerObject) that clients may hold.
//!
//! Any reader can cause such records, so each role has a ring of fixed size, in which a new record
//! replaces the oldest.

use std::io;

use trunkline_model::{DraftVersion, Layer};
use trunkline_protocol::{LayerObject, LayerRole};

use crate::tables::read;
use crate::transaction::Transaction;
use crate::{Table, Tables};

/// From this level on, the state has these records.
pub(crate) const GIT_LAYERS_FEATURE_LEVEL: u32 = 6;

/// At 20,000 versions a day, the record of a commit lasts as long as its version's contents.
const RING_SLOTS: u64 = 1 << 20;

/// Nothing depends on this row. It is written because old log entries must replay as they did.
const OLD_GATEWAYS_KEY: &[u8] = b"git-layer/g";

/// Gives the layer and the slot.
fn object_key(role: LayerRole, id: &[u8]) -> Vec<u8> {
    [b"git-layer/o".as_slice(), &[role as u8], id].concat()
}

fn read_object(
    tables: &dyn Tables,
    role: LayerRole,
    id: &[u8],
) -> io::Result<Option<(Layer, u64)>> {
    read(tables, Table::Metadata, &object_key(role, id))
}

/// All records of one id.
pub fn find(tables: &dyn Tables, id: [u8; 20]) -> io::Result<Vec<LayerObject>> {
    let mut found = Vec::new();
    for role in [LayerRole::ServedCommit, LayerRole::TreeOrBlob, LayerRole::PushedCommit] {
        found.extend(read_object(tables, role, &id)?.map(|(layer, _)| LayerObject {
            id,
            role,
            layer,
        }));
    }
    Ok(found)
}

/// Nothing reads this row either, and no new version has such a hash.
pub(crate) fn index_pushed_commit(state: &mut Transaction<'_>, version: &DraftVersion) {
    if let Some(id) = &version.pushed_commit {
        let newest_first = (!version.number.0).to_be_bytes();
        let key = [b"git-layer/p", &id[..], &newest_first].concat();
        state.put(Table::Metadata, &key, &version.number);
    }
}

pub(crate) fn note_old_gateways(state: &mut Transaction<'_>, level_before: u32) -> io::Result<()> {
    if (level_before + 1..=state.info.feature_level).contains(&GIT_LAYERS_FEATURE_LEVEL)
        && crate::git_heads::has_offers(state)?
    {
        state.put(Table::Metadata, OLD_GATEWAYS_KEY, &true);
    }
    Ok(())
}

pub(crate) fn add(state: &mut Transaction<'_>, objects: &[LayerObject]) -> io::Result<()> {
    if state.get(Table::Metadata, OLD_GATEWAYS_KEY)?.is_some() {
        state.set(Table::Metadata, OLD_GATEWAYS_KEY, None);
    }
    for &LayerObject { id, role, layer } in objects {
        if read_object(state, role, &id)?.is_some_and(|(known, _)| known == layer) {
            continue;
        }
        let next_key = [b"git-layer/n".as_slice(), &[role as u8]].concat();
        let slot: u64 = read(state, Table::Metadata, &next_key)?.unwrap_or(0);
        let slot_key = [b"git-layer/s".as_slice(), &[role as u8], &slot.to_be_bytes()].concat();
        // An id that was recorded again for another layer has moved to a newer slot.
        if let Some(oldest) = state.get(Table::Metadata, &slot_key)?
            && read_object(state, role, &oldest)?.is_some_and(|(_, own)| own == slot)
        {
            state.set(Table::Metadata, &object_key(role, &oldest), None);
        }
        state.set(Table::Metadata, &slot_key, Some(id.into_iter().collect()));
        state.put(Table::Metadata, &object_key(role, &id), &(layer, slot));
        state.put(Table::Metadata, &next_key, &((slot + 1) % RING_SLOTS));
    }
    Ok(())
}
