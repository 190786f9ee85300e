//! Remembers the attempts to land that a policy has refused, and all refused submits.
//!
//! A conflict lasts for ever, but a policy can be met or changed while another copy of the refused
//! request is still on its way. So the refusal is put in the log before it is given, and the log
//! refuses each later entry of the same attempt.

use std::io;

use trunkline_model::RetryId;

use crate::transaction::Transaction;
use crate::{PreparedLand, Table, Tables, rule};

/// From this level on, the state holds refused attempts.
pub const REFUSED_ATTEMPTS_FEATURE_LEVEL: u32 = 5;

fn key(attempt: RetryId) -> Vec<u8> {
    [&b"refused/"[..], &attempt.0].concat()
}

pub(crate) fn refuse(state: &mut Transaction<'_>, attempt: RetryId) {
    state.put(Table::Metadata, &key(attempt), &true);
}

/// Whether the log holds a refusal of this attempt.
pub fn is_attempt_refused(tables: &dyn Tables, attempt: RetryId) -> io::Result<bool> {
    Ok(tables.get(Table::Metadata, &key(attempt))?.is_some())
}

/// Whether an earlier refusal stops a land. One that has landed must still get its number.
pub(crate) fn stops(
    tables: &dyn Tables,
    land: &PreparedLand,
    attempt: Option<RetryId>,
) -> io::Result<bool> {
    let Some(attempt) = attempt else { return Ok(false) };
    Ok(is_attempt_refused(tables, attempt)? && rule::settled_by_ids(tables, land)?.is_none())
}
