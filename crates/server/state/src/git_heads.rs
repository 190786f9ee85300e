//! For each Git repository, the newest land whose commit a gateway has offered as the head.

use std::io;

use trunkline_model::Seq;

use crate::tables::read;
use crate::transaction::Transaction;
use crate::{KeyRange, Table, Tables};

const PREFIX: &[u8] = b"git-head/";

fn key(repository: &[u8; 16]) -> Vec<u8> {
    [PREFIX, repository].concat()
}

/// No gateway has offered a later land of this repository. `None` means that no offer is recorded.
pub fn offered_git_head(tables: &dyn Tables, repository: &[u8; 16]) -> io::Result<Option<Seq>> {
    read(tables, Table::Metadata, &key(repository))
}

pub(crate) fn has_offers(tables: &dyn Tables) -> io::Result<bool> {
    Ok(tables.scan(Table::Metadata, &KeyRange::prefix(PREFIX)).next().transpose()?.is_some())
}

pub(crate) fn offer(
    state: &mut Transaction<'_>,
    repository: &[u8; 16],
    seq: Seq,
) -> io::Result<()> {
    let head = state.info.head;
    // Before this feature level, gateways offered any land up to the head, and recorded nothing.
    let newest = offered_git_head(state, repository)?.map_or(head, |known| known.max(seq));
    state.put(Table::Metadata, &key(repository), &newest.min(head));
    Ok(())
}
