//! For each token's name, how many imported merges and purges its Git clones of the whole trunk know of.
//!
//! One gateway learns that from a request for a pack, and another may need it to answer the next fetch.

use std::io;

use crate::tables::read;
use crate::transaction::Transaction;
use crate::{Table, Tables};

/// From this level on, the state has these counts.
pub(crate) const GIT_BOUNDARIES_FEATURE_LEVEL: u32 = 6;

fn key(token_name: &str) -> Vec<u8> {
    [b"git-boundaries/", token_name.as_bytes()].concat()
}

/// The count, if a gateway has set one.
pub fn known(tables: &dyn Tables, token_name: &str) -> io::Result<Option<u64>> {
    read(tables, Table::Metadata, &key(token_name))
}

pub(crate) fn set(state: &mut Transaction<'_>, token_name: &str, count: u64) {
    state.put(Table::Metadata, &key(token_name), &count);
}
