//! Collects the fragments of lands that are too long for one log entry.
//!
//! Other lands are judged between the fragments. A staged land is only bytes: it locks no path, and
//! it has no effect until its last fragment arrives.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use bytes::Bytes;
use minicbor::{Decode, Encode};

use crate::limits::STAGED_FRAGMENTS_MAX;
use crate::tables::{damaged, decode, encode, read};
use crate::transaction::Transaction;
use crate::{Command, Fragment, Outcome, Refusal, Reply, StagingId, Table, Tables};

const STAGED_LANDS_KEY: &[u8] = b"staged lands";

/// Tells which fragments of a land have arrived.
#[derive(Debug, Clone, Default, PartialEq, Eq, Encode, Decode)]
pub struct StagedLand {
    #[n(0)]
    arrived: BTreeSet<u32>,
}

/// The lands that were started, and neither finished nor abandoned.
pub fn staged_lands(tables: &dyn Tables) -> io::Result<BTreeMap<StagingId, StagedLand>> {
    Ok(read(tables, Table::Metadata, STAGED_LANDS_KEY)?.unwrap_or_default())
}

fn fragment_key(land: StagingId, index: u32) -> Vec<u8> {
    [&b"f"[..], &land.0, &index.to_be_bytes()].concat()
}

/// Cuts a value into fragments. Returns the commands that stage them, and the last fragment.
pub(crate) fn split(value: &impl Encode<()>, entry_bytes: usize) -> (Vec<Command>, Fragment) {
    let whole = encode(value);
    let land = StagingId(blake3::hash(&whole).into());
    let mut fragments = whole.chunks(entry_bytes).enumerate().map(|(index, bytes)| Fragment {
        land,
        index: index as u32,
        bytes: whole.slice_ref(bytes),
    });
    let last = fragments.next_back().expect("an encoded value is not empty");
    (fragments.map(Command::StageFragment).collect(), last)
}

pub(crate) fn stage(state: &mut Transaction<'_>, fragment: Fragment) -> io::Result<Reply> {
    let Fragment { land, index, bytes } = fragment;
    let mut all = staged_lands(state)?;
    if all.values().map(|staged| staged.arrived.len()).sum::<usize>() >= STAGED_FRAGMENTS_MAX {
        return Ok(Err(Refusal::StagingFull));
    }
    if all.entry(land).or_default().arrived.insert(index) {
        state.set(Table::Pending, &fragment_key(land, index), Some(bytes));
        state.put(Table::Metadata, STAGED_LANDS_KEY, &all);
    }
    Ok(Ok(Outcome::Done))
}

/// Joins the fragments of a value, which stay staged. The result is `None` if one is missing.
pub(crate) fn join<T: for<'a> Decode<'a, ()>>(
    state: &dyn Tables,
    last: &Fragment,
) -> io::Result<Option<T>> {
    let staged = staged_lands(state)?.remove(&last.land).unwrap_or_default();
    if !staged.arrived.into_iter().eq(0..last.index) {
        return Ok(None);
    }
    let mut whole = Vec::new();
    for index in 0..last.index {
        let fragment = state.get(Table::Pending, &fragment_key(last.land, index))?;
        let fragment = fragment.ok_or_else(|| damaged("a fragment of a long land is lost"))?;
        whole.extend_from_slice(&fragment);
    }
    whole.extend_from_slice(&last.bytes);
    decode(&whole).map(Some)
}

pub(crate) fn remove(state: &mut Transaction<'_>, land: StagingId) -> io::Result<()> {
    let mut all = staged_lands(state)?;
    if let Some(staged) = all.remove(&land) {
        for index in staged.arrived {
            state.set(Table::Pending, &fragment_key(land, index), None);
        }
        state.put(Table::Metadata, STAGED_LANDS_KEY, &all);
    }
    Ok(())
}

/// The log entries that make up one land, or one command about a draft.
#[derive(Debug)]
pub struct LandEntries {
    /// The fragments of a long land. They may be proposed in any order, but all must be applied before
    /// the verdict. An ordinary land has none. They are not encoded yet, because that would double
    /// the memory of a long land.
    pub ahead: Vec<Command>,
    /// The entry whose reply is the land's verdict.
    pub verdict: Bytes,
}
