//! How much of its daily quota each account has used, so that all replicas share one count.
//!
//! Only an account that has used much has a row. The row goes once its quota has refilled.

use std::collections::BTreeMap;
use std::io;

use minicbor::{Decode, Encode};
use trunkline_model::Timestamp;

use crate::tables::decode;
use crate::transaction::Transaction;
use crate::{KeyRange, Table, Tables};

const PREFIX: &[u8] = b"quota/";
const DAY_S: u128 = 24 * 60 * 60;
/// A duplicate follows its original within seconds. One that is later still counts twice.
const RECENT_IDS_MAX: usize = 32;

/// An amount of quota that an account has used.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct QuotaUse {
    /// The name of a token, or of the limited administrator who created it.
    #[n(0)]
    pub account: String,
    /// The amount.
    #[n(1)]
    pub bytes: u64,
    /// The rate at which the quota refills.
    #[n(2)]
    pub bytes_per_day: u64,
    /// When the amount was measured, by the proposer's clock.
    #[n(3)]
    pub time: Timestamp,
}

impl QuotaUse {
    /// The part that has not refilled yet. A time in the future counts like one in the past, so that
    /// a wrong clock cannot lock an account out.
    pub fn bytes_at(&self, now: Timestamp) -> u64 {
        let refilled = u128::from(now.0.abs_diff(self.time.0)) * u128::from(self.bytes_per_day);
        self.bytes.saturating_sub((refilled / DAY_S).try_into().unwrap_or(u64::MAX))
    }
}

#[derive(Encode, Decode)]
struct QuotaRow {
    #[n(0)]
    total: QuotaUse,
    #[n(1)]
    recent_ids: Vec<u64>,
}

fn key(account: &str) -> Vec<u8> {
    [PREFIX, blake3::hash(account.as_bytes()).as_bytes()].concat()
}

fn rows(tables: &dyn Tables) -> impl Iterator<Item = io::Result<QuotaRow>> + use<> {
    tables.scan(Table::Metadata, &KeyRange::prefix(PREFIX)).map(|row| decode(&row?.1))
}

/// The total of each account that has a row.
pub fn quota_uses(tables: &dyn Tables) -> io::Result<BTreeMap<String, QuotaUse>> {
    rows(tables).map(|row| row.map(|it| (it.total.account.clone(), it.total))).collect()
}

pub(crate) fn record(state: &mut Transaction<'_>, id: u64, added: QuotaUse) -> io::Result<()> {
    let rows = rows(state).collect::<io::Result<Vec<_>>>()?;
    let own = rows.iter().find(|row| row.total.account == added.account);
    let mut recent_ids = own.map_or_else(Vec::new, |row| row.recent_ids.clone());
    if recent_ids.contains(&id) {
        return Ok(());
    }
    recent_ids.insert(0, id);
    recent_ids.truncate(RECENT_IDS_MAX);
    let bytes = own.map_or(0, |row| row.total.bytes_at(added.time)).saturating_add(added.bytes);
    for refilled in rows.iter().filter(|row| row.total.bytes_at(added.time) == 0) {
        state.set(Table::Metadata, &key(&refilled.total.account), None);
    }
    let row = QuotaRow { total: QuotaUse { bytes, ..added }, recent_ids };
    state.put(Table::Metadata, &key(&row.total.account), &row);
    state.info.quotas_version = Some(state.info.quotas_version.unwrap_or(0) + 1);
    Ok(())
}
