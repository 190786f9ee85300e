//! The rows about names that a restore has written up to feature level 6.
//!
//! Nothing writes them any more. But a state may hold them, and every replica must still apply
//! its log to the same digest.

use std::collections::BTreeSet;
use std::io;

use trunkline_model::AccountId;
use trunkline_protocol::{AuditEntry, AuditKind};

use crate::names::account_id;
use crate::tables::read;
use crate::transaction::Transaction;
use crate::{Table, Tables};

fn name_key(prefix: &[u8], name: &str) -> Vec<u8> {
    [prefix, blake3::hash(name.as_bytes()).as_bytes()].concat()
}

fn lost_binding_key(account: AccountId) -> Vec<u8> {
    [&b"lost-binding/"[..], &account.0].concat()
}

/// The accounts that the backup showed under a name.
pub(crate) fn holders(tables: &dyn Tables, name: &str) -> io::Result<BTreeSet<AccountId>> {
    Ok(read(tables, Table::Metadata, &name_key(b"restored-holders/", name))?.unwrap_or_default())
}

/// The name that the backup showed for an account, until an administrator names the account again.
pub(crate) fn lost_binding(tables: &dyn Tables, account: AccountId) -> io::Result<Option<String>> {
    read(tables, Table::Metadata, &lost_binding_key(account))
}

/// Deletes the marks of a name that this event gives out.
pub(crate) fn clear_name(state: &mut Transaction<'_>, entry: &AuditEntry) -> io::Result<()> {
    if let AuditKind::TokenCreated { name, .. } | AuditKind::NameBound { name, .. } = &entry.kind {
        delete(state, &name_key(b"doubted-name/", name))?;
    }
    match &entry.kind {
        AuditKind::TokenCreated { name, .. } => delete(state, &name_key(b"lost-history/", name)),
        _ => Ok(()),
    }
}

/// Deletes the lost binding of an account that this event names.
pub(crate) fn clear_account(state: &mut Transaction<'_>, entry: &AuditEntry) -> io::Result<()> {
    match &entry.kind {
        AuditKind::NameBound { identity, .. } => {
            delete(state, &lost_binding_key(account_id(identity)))
        }
        _ => Ok(()),
    }
}

/// The digest covers a deletion, so a row that does not exist must not get one.
fn delete(state: &mut Transaction<'_>, key: &[u8]) -> io::Result<()> {
    if state.get(Table::Metadata, key)?.is_some() {
        state.set(Table::Metadata, key, None);
    }
    Ok(())
}
