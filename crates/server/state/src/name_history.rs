//! Which accounts have had each name, and who chose it. A review tells people apart by these rows.
//!
//! The rows of people follow from the audit stream alone. Each replica records its trust rules' names.

use std::io;

use minicbor::{Decode, Encode};
use trunkline_model::Timestamp;
use trunkline_protocol::{AuditEntry, AuditKind, Identity};

use crate::tables::{encode, read};
use crate::transaction::Transaction;
use crate::{AUTHORITY_FEATURE_LEVEL, Table, Tables, audit_events_after, names};

/// The history of a name that a person or a trust rule has had.
#[derive(Default, Encode, Decode)]
pub struct NameHistory {
    /// The account that got the name last, even if it has another name by now.
    #[n(0)]
    last_holder: Option<Identity>,
    /// The accounts that have signed in under the name. A binding that was corrected before that
    /// leaves no trace.
    #[n(1)]
    users: Vec<Identity>,
    /// The accounts that have lost the name, each with the time at which somebody else first got it.
    #[n(2)]
    succeeded: Option<Vec<(Identity, Timestamp)>>,
}

fn history_key(name: &str) -> Vec<u8> {
    [&b"name-history/"[..], blake3::hash(name.as_bytes()).as_bytes()].concat()
}

/// The row exists from an account's first sign-in until an administrator binds a name to it.
fn self_named_key(account: &Identity) -> Vec<u8> {
    [&b"self-named/"[..], blake3::hash(&encode(account)).as_bytes()].concat()
}

/// The row is `true` from a restore until a token gets the name. It is `false` if the restored audit
/// stream explains the name although nobody holds it.
fn lost_key(name: &str) -> Vec<u8> {
    [&b"lost-history/"[..], blake3::hash(name.as_bytes()).as_bytes()].concat()
}

impl NameHistory {
    /// Whether a name that has no history here may have had one in the cluster that this one was restored from.
    /// That matters only where people sign in.
    pub fn may_be_lost(tables: &dyn Tables, name: &str) -> io::Result<bool> {
        Ok(read(tables, Table::Metadata, &lost_key(name))? == Some(true)
            && names::has_people(tables)?)
    }

    /// The result is `None` for a name that only tokens have had.
    pub fn read(tables: &dyn Tables, name: &str) -> io::Result<Option<Self>> {
        read(tables, Table::Metadata, &history_key(name))
    }

    /// Whether the name's holder took it by signing in, and no administrator has named them since.
    pub fn is_self_chosen(&self, tables: &dyn Tables) -> io::Result<bool> {
        let Some(account) = &self.last_holder else { return Ok(false) };
        Ok(tables.get(Table::Metadata, &self_named_key(account))?.is_some())
    }

    /// When a token or another account got the name, after this account had lost it.
    pub fn succeeded_at(&self, account: &Identity) -> Option<Timestamp> {
        self.succeeded.iter().flatten().find(|(former, _)| former == account).map(|(_, time)| *time)
    }

    /// The accounts whose holders may have acted under the name.
    pub fn accounts(&self) -> Vec<Identity> {
        let unused = self.last_holder.iter().filter(|holder| !self.users.contains(holder));
        self.users.iter().chain(unused).cloned().collect()
    }
}

/// Records what an event adds to the history of a name.
pub(crate) fn follow(state: &mut Transaction<'_>, entry: &AuditEntry) -> io::Result<()> {
    if state.info.feature_level < AUTHORITY_FEATURE_LEVEL {
        return Ok(());
    }
    if let AuditKind::TokenCreated { name, .. } = &entry.kind {
        if state.get(Table::Metadata, &lost_key(name))?.is_some() {
            state.set(Table::Metadata, &lost_key(name), None);
        }
        if let Some(history) = NameHistory::read(state, name)? {
            put_with_new_holder(state, name, history, entry.time)?;
        }
    } else if let AuditKind::NameBound { name, identity } = &entry.kind {
        let mut history = NameHistory::read(state, name)?.unwrap_or_default();
        history.last_holder = Some(identity.clone());
        put_with_new_holder(state, name, history, entry.time)?;
        state.set(Table::Metadata, &self_named_key(identity), None);
    } else if let AuditKind::SignedIn { identity, .. } = &entry.kind {
        let mut history = NameHistory::read(state, &entry.by)?.unwrap_or_default();
        if history.last_holder.is_none() {
            history.last_holder = Some(identity.clone());
            state.put(Table::Metadata, &self_named_key(identity), &true);
        }
        if !history.users.contains(identity) {
            history.users.push(identity.clone());
            state.put(Table::Metadata, &history_key(&entry.by), &history);
        }
    }
    Ok(())
}

fn put_with_new_holder(
    state: &mut Transaction<'_>,
    name: &str,
    mut history: NameHistory,
    time: Timestamp,
) -> io::Result<()> {
    let mut succeeded = Vec::new();
    for account in history.accounts() {
        if names::name_of_person(state, &account)?.as_deref() != Some(name) {
            let since = history.succeeded_at(&account).unwrap_or(time);
            succeeded.push((account, since));
        }
    }
    history.succeeded = Some(succeeded).filter(|accounts| !accounts.is_empty());
    state.put(Table::Metadata, &history_key(name), &history);
    Ok(())
}

/// Records that a restored event tells how an agent's person came to be an author.
pub(crate) fn explain_restored(state: &mut Transaction<'_>, entry: &AuditEntry) {
    if let AuditKind::TokenCreated { acts_for: Some(person), .. } = &entry.kind {
        state.put(Table::Metadata, &lost_key(person), &false);
    }
}

/// Follows the events from before the state kept these rows, if it has just begun to.
pub(crate) fn catch_up(state: &mut Transaction<'_>, level_before: u32) -> io::Result<()> {
    if level_before < AUTHORITY_FEATURE_LEVEL && state.info.last_audit_event.is_some() {
        for event in audit_events_after(state, 0) {
            follow(state, &event?.entry)?;
        }
    }
    Ok(())
}

/// Records that a trust rule gives out a name.
pub(crate) fn add_workload(state: &mut Transaction<'_>, name: &str) -> io::Result<()> {
    if NameHistory::read(state, name)?.is_none() {
        state.put(Table::Metadata, &history_key(name), &NameHistory::default());
    }
    names::hold(state, name)
}

/// Holds a name of a restored history. Unless the restored audit stream tells, nobody knows who had it.
pub(crate) fn add_restored(state: &mut Transaction<'_>, name: &str) -> io::Result<()> {
    // The cluster's folder signs the tokens of `admin` by itself.
    let is_explained = name == "admin" || state.get(Table::Metadata, &lost_key(name))?.is_some();
    if !is_explained && names::is_name_free(state, name)? {
        state.put(Table::Metadata, &lost_key(name), &true);
    }
    names::hold(state, name)
}
