//! The audit stream. An event is written in the same step as the command that causes it, so the
//! stream misses no change, and holds none that did not happen.

use std::io;

use trunkline_model::{Extensions, Header, ReleaseEvent, RetryId, Revision, Seq, Timestamp};
use trunkline_protocol::{AuditEntry, AuditEvent, AuditKind};

use crate::tables::{decode, read};
use crate::transaction::Transaction;
use crate::{KeyRange, PolicyEdit, Table, Tables, TokenId, branch_name};

/// From this level on, the state holds the audit stream.
pub const AUDIT_FEATURE_LEVEL: u32 = 5;

const EVENT_PREFIX: &[u8] = b"ve";
const RECEIPT_PREFIX: &[u8] = b"vr";
/// An event names only this many folders, so that a page of events has a bounded size.
const FOLDERS_MAX: usize = 16;

fn event_key(number: u64) -> Vec<u8> {
    [EVENT_PREFIX, &number.to_be_bytes()].concat()
}

/// The events that follow the first `count`.
pub fn audit_events_after(
    tables: &dyn Tables,
    count: u64,
) -> impl Iterator<Item = io::Result<AuditEvent>> + use<> {
    let keys = KeyRange::prefix(EVENT_PREFIX).after(&event_key(count));
    tables.scan(Table::History, &keys).map(|row| decode(&row?.1))
}

/// Appends an event. Call this only once a command is certain to take effect, and not for a
/// duplicate. A restore must not call it for what it repeats, because it brings the events themselves.
pub(crate) fn append(state: &mut Transaction<'_>, entry: AuditEntry) {
    if state.info.feature_level < AUDIT_FEATURE_LEVEL {
        return;
    }
    let number = next_number(state);
    state.info.last_audit_event = Some(number);
    state.put(Table::History, &event_key(number), &AuditEvent { number, entry });
}

/// The row that exists once this [`Command::Audited`](crate::Command::Audited) has taken effect.
pub(crate) fn receipt_key(
    entry: &AuditEntry,
    command: &[u8],
    retry_id: Option<RetryId>,
) -> Vec<u8> {
    if let Some(retry_id) = retry_id {
        return retry_key(&entry.by, retry_id);
    }
    let hash =
        blake3::Hasher::new().update(&crate::tables::encode(entry)).update(command).finalize();
    [RECEIPT_PREFIX, &hash.as_bytes()[..16]].concat()
}

fn next_number(state: &Transaction<'_>) -> u64 {
    state.info.last_audit_event.unwrap_or(0) + 1
}

fn retry_key(by: &str, retry_id: RetryId) -> Vec<u8> {
    [RECEIPT_PREFIX, &retry_id.step(by).0].concat()
}

/// Records that the command with this receipt's key makes the next event.
pub(crate) fn put_receipt(state: &mut Transaction<'_>, key: &[u8], retry_id: Option<RetryId>) {
    match retry_id {
        Some(_) => state.put(Table::History, key, &next_number(state)),
        None => state.put(Table::History, key, &true),
    }
}

/// The event that the request of `by` with this retry id has made.
pub fn audit_event_of_request(
    tables: &dyn Tables,
    by: &str,
    retry_id: RetryId,
) -> io::Result<Option<AuditEvent>> {
    let Some(number) = read(tables, Table::History, &retry_key(by, retry_id))? else {
        return Ok(None);
    };
    read(tables, Table::History, &event_key(number))
}

/// Whether landing a changeset with this header makes an event.
pub(crate) fn concerns(header: &Header) -> bool {
    let fields = [Extensions::POLICY_EDITS, Extensions::POLICY_OVERRIDE];
    fields.into_iter().any(|field| header.extensions.get(field).is_some())
}

/// Appends the events of the changeset that lands as `seq`.
pub(crate) fn append_land(
    state: &mut Transaction<'_>,
    time: Timestamp,
    token: &TokenId,
    seq: Seq,
    header: &Header,
) -> io::Result<()> {
    let at = Revision::from(seq).text_on(branch_name(state, seq.branch())?.as_ref());
    let entry = |kind| AuditEntry { time, by: token.actor_name(), kind };
    if let Some(reason) = header.extensions.text(Extensions::POLICY_OVERRIDE) {
        append(state, entry(AuditKind::PolicyOverridden { at: at.clone(), reason }));
    }
    let edits = PolicyEdit::all_in(header)?;
    if !edits.is_empty() && !seq.is_on_branch() {
        let folders = edits.iter().take(FOLDERS_MAX).map(|edit| edit.folder.to_string()).collect();
        append(state, entry(AuditKind::PolicyChanged { at, folders }));
    }
    Ok(())
}

/// How the stream shows a change to a branch or a tag.
pub(crate) fn release_kind(event: &ReleaseEvent) -> Option<AuditKind> {
    Some(match event {
        ReleaseEvent::BranchCreated(name, base) => {
            AuditKind::BranchCreated { name: name.to_string(), at: base.to_string() }
        }
        ReleaseEvent::BranchClosed(name) => AuditKind::BranchClosed { name: name.to_string() },
        ReleaseEvent::TagCreated(tag) => {
            AuditKind::TagCreated { name: tag.name.to_string(), at: tag.revision_text() }
        }
        ReleaseEvent::TagDeleted(name) => AuditKind::TagDeleted { name: name.to_string() },
        ReleaseEvent::Landed(..) => return None,
    })
}
