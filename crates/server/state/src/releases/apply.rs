//! Creates and closes branches, and creates and deletes tags.

use std::io;

use minicbor::{Decode, Encode};
use trunkline_model::{Branch, BranchNumber, RefName, ReleaseEvent, RetryId, Timestamp};
use trunkline_protocol::AuditEntry;

use super::rows::{ALL_KINDS, NameKind, Named, branch_key, event_key, existing_branch, find_name};
use crate::attempts::is_attempt_refused;
use crate::transaction::Transaction;
use crate::{
    KeyRange, Outcome, Refusal, Reply, Table, Tables, Tip, TokenId, audit, changeset_id_at, tokens,
};

/// Changes the branches or the tags. The proposer has checked that the token may do so.
#[derive(Debug, Clone, Encode, Decode)]
pub struct ReleaseCommand {
    /// The token behind the command.
    #[n(0)]
    pub token: TokenId,
    /// A later command with the same id changes nothing. It covers the caller and the name.
    #[n(1)]
    pub retry_id: RetryId,
    /// The version of the policies by which the proposer judged the token.
    #[n(2)]
    pub policy_version: Option<u64>,
    /// What is to happen. Only a land makes a [`ReleaseEvent::Landed`].
    #[n(3)]
    pub event: ReleaseEvent,
    /// When the command was proposed.
    #[n(4)]
    pub time: Timestamp,
}

fn receipt_key(retry_id: RetryId) -> Vec<u8> {
    [&b"rr"[..], &retry_id.0].concat()
}

/// Whether a command with this retry id has taken effect.
pub fn has_release_receipt(tables: &dyn Tables, retry_id: RetryId) -> io::Result<bool> {
    Ok(tables.get(Table::History, &receipt_key(retry_id))?.is_some())
}

pub(crate) fn apply(state: &mut Transaction<'_>, command: ReleaseCommand) -> io::Result<Reply> {
    let ReleaseCommand { token, retry_id, policy_version, event, time } = command;
    if tokens::is_revoked(state, &token)? {
        return Ok(Err(Refusal::TokenRevoked));
    } else if has_release_receipt(state, retry_id)? {
        return Ok(Ok(Outcome::Done));
    } else if is_attempt_refused(state, retry_id)? {
        return Ok(Err(Refusal::RefusedBefore));
    } else if policy_version != state.info.policy_version {
        return Ok(Err(Refusal::PolicyChanged));
    }
    let (kind, before) = (audit::release_kind(&event), state.info.releases());
    let reply = perform(state, event)?;
    // Closing a closed branch succeeds, and changes nothing.
    if let Some(kind) = kind.filter(|_| state.info.releases() != before) {
        audit::append(state, AuditEntry { time, by: token.actor_name(), kind });
    }
    if reply.is_ok() {
        state.put(Table::History, &receipt_key(retry_id), &true);
    }
    Ok(reply)
}

/// Makes an event happen, whoever asks for it.
pub(crate) fn perform(state: &mut Transaction<'_>, event: ReleaseEvent) -> io::Result<Reply> {
    if let Some(refusal) = objection(state, &event)? {
        return Ok(Err(refusal));
    }
    match &event {
        ReleaseEvent::BranchCreated(name, base) => {
            let head_id = changeset_id_at(state, *base)?;
            let totals = state.info.releases.get_or_insert_default();
            totals.last_branch.0 += 1;
            let (number, name) = (totals.last_branch, name.clone());
            state.put(Table::History, &NameKind::Branch.key(name.as_str()), &number);
            let branch = Branch {
                name,
                base: *base,
                head: number.at(0),
                is_closed: false,
                head_id,
                total_weight: 0,
                number,
            };
            state.put(Table::History, &branch_key(number), &branch);
        }
        ReleaseEvent::TagCreated(tag) => {
            state.put(Table::History, &NameKind::Tag.key(tag.name.as_str()), tag)
        }
        ReleaseEvent::BranchClosed(name) => match find_name(state, name)? {
            Some(Named::Branch(branch)) if branch.is_closed => return Ok(Ok(Outcome::Done)),
            Some(Named::Branch(branch)) => {
                state.put(
                    Table::History,
                    &branch_key(branch.number),
                    &Branch { is_closed: true, ..branch },
                );
            }
            _ => return Ok(Err(Refusal::UnknownRelease)),
        },
        ReleaseEvent::TagDeleted(name) => match find_name(state, name)? {
            Some(Named::DeletedTag(_)) => return Ok(Ok(Outcome::Done)),
            Some(Named::Tag(tag)) => {
                state.set(Table::History, &NameKind::Tag.key(name.as_str()), None);
                state.put(Table::History, &NameKind::DeletedTag.key(name.as_str()), &tag);
            }
            _ => return Ok(Err(Refusal::UnknownRelease)),
        },
        ReleaseEvent::Landed(..) => return Ok(Err(Refusal::UnknownRelease)),
    }
    emit(state, &event);
    Ok(Ok(Outcome::Done))
}

/// Why a branch or a tag cannot be created.
fn objection(state: &Transaction<'_>, event: &ReleaseEvent) -> io::Result<Option<Refusal>> {
    let (name, at, kinds): (_, _, &[NameKind]) = match event {
        // The highest number is never given out, because every number that is too high becomes it.
        ReleaseEvent::BranchCreated(..)
            if state.info.releases().last_branch.0 + 1 == BranchNumber::MAX.0 =>
        {
            return Ok(Some(Refusal::TooManyBranches));
        }
        ReleaseEvent::BranchCreated(_, base) if base.is_on_branch() => {
            return Ok(Some(Refusal::BranchOfBranch));
        }
        ReleaseEvent::BranchCreated(name, base) => (name, *base, &[NameKind::Branch]),
        ReleaseEvent::TagCreated(tag) => {
            (&tag.name, tag.at, &[NameKind::Tag, NameKind::DeletedTag])
        }
        _ => return Ok(None),
    };
    if let Some(holder) = clashing_name(state, name, kinds)? {
        let what = match &holder {
            Named::Branch(_) => "branch",
            Named::Tag(_) => "tag",
            Named::DeletedTag(_) => "deleted tag",
        };
        return Ok(Some(Refusal::NameTaken(format!("the {what} {}", holder.name()))));
    }
    Ok(Tip::above(state, &state.info, at)?.err())
}

/// The holder of the name, or of one that Git cannot keep in the same folder of refs.
fn clashing_name(
    tables: &dyn Tables,
    name: &RefName,
    same_folder: &[NameKind],
) -> io::Result<Option<Named>> {
    let name = name.as_str();
    let folders = name.match_indices('/').map(|(end, _)| (same_folder, &name[..end]));
    for (kinds, name) in [(ALL_KINDS, name)].into_iter().chain(folders) {
        if let Some(holder) = Named::read(tables, kinds, name)? {
            return Ok(Some(holder));
        }
    }
    for &kind in same_folder {
        let beneath = KeyRange::prefix(&kind.key(&format!("{name}/")));
        if let Some(row) = tables.scan(Table::History, &beneath).next() {
            return Named::decode(tables, kind, &row?.1).map(Some);
        }
    }
    Ok(None)
}

/// Moves a branch's head to a changeset that has just been appended.
pub(crate) fn record_land(
    state: &mut Transaction<'_>,
    number: BranchNumber,
    tip: Tip,
) -> io::Result<()> {
    let Tip { head, head_id, total_weight, .. } = tip;
    let branch = Branch { head, head_id, total_weight, ..existing_branch(state, number)? };
    state.put(Table::History, &branch_key(number), &branch);
    emit(state, &ReleaseEvent::Landed(head, head_id));
    Ok(())
}

fn emit(state: &mut Transaction<'_>, event: &ReleaseEvent) {
    let totals = state.info.releases.get_or_insert_default();
    totals.event_count += 1;
    let key = event_key(totals.event_count);
    state.put(Table::History, &key, event);
}
