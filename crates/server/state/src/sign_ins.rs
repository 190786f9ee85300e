//! Each person's newest sign-ins, by which the replicas can ask the identity provider about that person.

use std::io;

use minicbor::{Decode, Encode};
use trunkline_model::Timestamp;

use crate::tables::read;
use crate::transaction::Transaction;
use crate::{Table, Tables};

/// How many sign-ins of one person are kept. That is more than a person has machines.
const SIGN_INS_MAX: usize = 16;

/// The last time at which the provider vouched for one sign-in.
#[derive(Debug, Clone, Encode, Decode)]
pub struct SignInRecord {
    /// The name on the person's tokens.
    #[n(0)]
    pub name: String,
    /// The random serial that all tokens of the sign-in share.
    #[n(1)]
    pub serial: u64,
    /// The proposer's clock.
    #[n(2)]
    pub time: Timestamp,
    /// What it takes to ask the provider again, encrypted with a key that only replicas have.
    #[n(3)]
    pub renewal: Option<String>,
    /// The last second in which a token from that time is good.
    #[n(4)]
    pub expires: Timestamp,
}

fn key(name: &str) -> Vec<u8> {
    [&b"sign-ins/"[..], blake3::hash(name.as_bytes()).as_bytes()].concat()
}

/// The sign-ins of the person with this name, most recently vouched for first.
pub fn sign_ins_of(tables: &dyn Tables, name: &str) -> io::Result<Vec<SignInRecord>> {
    Ok(read(tables, Table::Metadata, &key(name))?.unwrap_or_default())
}

pub(crate) fn record(state: &mut Transaction<'_>, new: SignInRecord) -> io::Result<()> {
    let (key, mut records) = (key(&new.name), sign_ins_of(state, &new.name)?);
    if records.iter().all(|old| old.serial != new.serial || old.time <= new.time) {
        // A sign-in that cannot be renewed tells nothing that a later one does not.
        records.retain(|old| old.serial != new.serial && old.renewal.is_some());
        records.insert(0, new);
        records.truncate(SIGN_INS_MAX);
        state.put(Table::Metadata, &key, &records);
    }
    Ok(())
}
