//! Who holds each name. Policies trust names, and many providers let people edit theirs.
//!
//! So a name belongs to its first holder, and a person keeps their first name. With a second name, an
//! author could approve their own draft. These rows follow from the audit stream alone, so a restore
//! of that stream brings them back. If a restore has lost a part of the stream, any account may have had a
//! name in that part. From then on, only an administrator gives names to accounts.

use std::collections::BTreeSet;
use std::io;

use minicbor::{Decode, Encode};
use trunkline_model::{AccountId, stable_lowercase};
use trunkline_protocol::{AuditEntry, AuditKind, Identity};

use crate::tables::{decode, encode, read};
use crate::transaction::Transaction;
use crate::{KeyRange, Table, Tables};

const PERSON_PREFIX: &[u8] = b"person/";
const PROVIDER_KEY: &[u8] = b"has-provider";
/// Counts the gaps in the audit stream, once there is one.
const GAP_COUNT_KEY: &[u8] = b"audit-gaps";

/// A person, or `None` if only an administrator can give out the name.
#[derive(Encode, Decode)]
struct Holder(#[n(0)] Option<Identity>);

#[derive(Encode, Decode)]
struct PersonRow(#[n(0)] String);

/// Names that differ only in letter case have one holder, because readers would confuse them.
fn name_key(name: &str) -> Vec<u8> {
    [&b"name/"[..], blake3::hash(stable_lowercase(name).as_bytes()).as_bytes()].concat()
}

/// The id by which events know an account.
pub fn account_id(identity: &Identity) -> AccountId {
    AccountId(blake3::hash(&encode(identity)).into())
}

fn person_key(account: AccountId) -> Vec<u8> {
    [PERSON_PREFIX, &account.0].concat()
}

/// The row holds how many gaps the audit stream had when an administrator last named the account.
fn bound_key(account: AccountId) -> Vec<u8> {
    [&b"bound-after-gap/"[..], &account.0].concat()
}

fn gap_count(tables: &dyn Tables) -> io::Result<Option<u64>> {
    read(tables, Table::Metadata, GAP_COUNT_KEY)
}

/// Whether the audit stream has a gap, and no administrator has named the account since.
pub fn needs_binding(tables: &dyn Tables, account: AccountId) -> io::Result<bool> {
    Ok(read(tables, Table::Metadata, &bound_key(account))? != gap_count(tables)?)
}

/// The name that a person was last given. An administrator may have given it to somebody else since.
pub fn name_last_given(tables: &dyn Tables, identity: &Identity) -> io::Result<Option<String>> {
    last_name_of_account(tables, account_id(identity))
}

fn last_name_of_account(tables: &dyn Tables, account: AccountId) -> io::Result<Option<String>> {
    Ok(read(tables, Table::Metadata, &person_key(account))?.map(|PersonRow(name)| name))
}

/// The name that is bound to a person.
pub fn name_of_person(tables: &dyn Tables, identity: &Identity) -> io::Result<Option<String>> {
    name_of_account(tables, account_id(identity))
}

pub(crate) fn name_of_account(
    tables: &dyn Tables,
    account: AccountId,
) -> io::Result<Option<String>> {
    let Some(name) = last_name_of_account(tables, account)? else { return Ok(None) };
    Ok((holder_of(tables, &name)?.as_ref().map(account_id) == Some(account)).then_some(name))
}

fn holder_of(tables: &dyn Tables, name: &str) -> io::Result<Option<Identity>> {
    Ok(read(tables, Table::Metadata, &name_key(name))?.and_then(|Holder(person)| person))
}

/// Nothing reads this row, but logs hold the command that writes it.
pub(crate) fn record_provider(state: &mut Transaction<'_>) {
    state.put(Table::Metadata, PROVIDER_KEY, &true);
}

/// Every name that is bound to a person.
pub fn names_of_people(tables: &dyn Tables) -> io::Result<BTreeSet<String>> {
    let rows = tables.scan(Table::Metadata, &KeyRange::prefix(PERSON_PREFIX));
    let mut names = BTreeSet::new();
    for row in rows {
        let PersonRow(name) = decode(&row?.1)?;
        names.extend(is_name_of_person(tables, &name)?.then_some(name));
    }
    Ok(names)
}

/// Whether exactly this name is bound to a person.
pub fn is_name_of_person(tables: &dyn Tables, name: &str) -> io::Result<bool> {
    match holder_of(tables, name)? {
        Some(person) => Ok(name_of_person(tables, &person)?.as_deref() == Some(name)),
        None => Ok(false),
    }
}

/// Whether nobody has held the name, in any letter case.
pub fn is_name_free(tables: &dyn Tables, name: &str) -> io::Result<bool> {
    Ok(tables.get(Table::Metadata, &name_key(name))?.is_none())
}

/// Whether the event is a sign-in under a name that is not the person's to have.
pub(crate) fn forbids(tables: &dyn Tables, entry: &AuditEntry) -> io::Result<bool> {
    let AuditKind::SignedIn { identity, .. } = &entry.kind else { return Ok(false) };
    Ok(match name_of_person(tables, identity)? {
        Some(own_name) => own_name != entry.by,
        None => name_last_given(tables, identity)?.is_some() || !is_name_free(tables, &entry.by)?,
    })
}

/// Records what an event does to the names.
pub(crate) fn follow(state: &mut Transaction<'_>, entry: &AuditEntry) -> io::Result<()> {
    match &entry.kind {
        AuditKind::SignedIn { identity, .. } if is_name_free(state, &entry.by)? => {
            bind(state, &entry.by, identity)?;
        }
        AuditKind::NameBound { name, identity } => {
            bind(state, name, identity)?;
            if let Some(count) = gap_count(state)? {
                state.put(Table::Metadata, &bound_key(account_id(identity)), &count);
            }
        }
        AuditKind::AuditGap => {
            state.put(Table::Metadata, GAP_COUNT_KEY, &(gap_count(state)?.unwrap_or(0) + 1));
        }
        AuditKind::TokenCreated { name, .. } => hold(state, name)?,
        _ => {}
    }
    crate::name_history::follow(state, None, entry)
}

/// From now on, only an administrator can give out the name.
pub(crate) fn hold(state: &mut Transaction<'_>, name: &str) -> io::Result<()> {
    if is_name_free(state, name)? {
        state.put(Table::Metadata, &name_key(name), &Holder(None));
    }
    Ok(())
}

fn bind(state: &mut Transaction<'_>, name: &str, identity: &Identity) -> io::Result<()> {
    // A policy may still list the person's former name, so that name does not become free.
    if let Some(former_name) = name_of_person(state, identity)? {
        state.put(Table::Metadata, &name_key(&former_name), &Holder(None));
    }
    // The name's former holder keeps their row, so that they cannot choose a new name themselves.
    state.put(Table::Metadata, &name_key(name), &Holder(Some(identity.clone())));
    state.put(Table::Metadata, &person_key(account_id(identity)), &PersonRow(name.to_owned()));
    Ok(())
}
