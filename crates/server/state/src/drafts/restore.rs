//! Rebuilds the rows of drafts from the events in a backup, and ends what old tokens have said in their favour.

use std::io;

use trunkline_model::{DraftEvent, DraftEventKind, DraftState, Revision, Vote};

use super::apply::{Edit, mark_landed, new_record};
use super::rows::{DraftRecord, drafts_in_state, read_draft_event, record_key};
use crate::transaction::Transaction;
use crate::{DraftHistoryEntry, DraftOperation, NewVersion, Table};

/// Repeats an event from a backup whose lands have been restored.
///
/// A waiting submit is not restored, because a restored cluster accepts none of the old tokens.
pub(crate) fn restore(state: &mut Transaction<'_>, entry: DraftHistoryEntry) -> io::Result<()> {
    let DraftHistoryEntry { mut event, version: new_version, changes, is_void, standing } = entry;
    let existing = DraftRecord::read(state, &event.draft)?;
    // An older program records a renewal as another save of the newest version.
    if let (DraftEventKind::Saved, Some(record), Some(saved)) =
        (&event.kind, &existing, &new_version)
        && record.newest() == event.version
    {
        event.kind = DraftEventKind::Renewed { week: saved.week };
    }
    let wrong = || {
        io::Error::other(format!(
            "the event {} of the drafts does not fit those before it",
            event.number
        ))
    };
    let DraftEvent { draft, version, actor, time, kind, .. } = event.clone();
    if existing.is_none() && new_version.is_none()
        || new_version.as_ref().is_some_and(|it| it.change_count != changes.len() as u64)
    {
        return Err(wrong());
    }
    let mut record = existing.unwrap_or_else(|| new_record(draft));
    // A revocation changes this without an event, so it cannot be worked out from the earlier events.
    record.note_administrator(&actor, event.is_by_administrator == Some(true));
    if let (DraftEventKind::Landed { .. }, None) = (&kind, &new_version) {
        if let Some(standing) = standing {
            standing.settle(&mut record);
        }
        mark_landed(state, record)?;
    } else {
        let mut edit = Edit::begin(state, record, actor, time);
        edit.credential.clone_from(&event.credential);
        edit.has_free_upkeep = true;
        let is_known = edit.record.versions.contains(&version);
        match (kind, new_version) {
            (DraftEventKind::Renewed { week }, _) if is_known => {
                edit.perform(DraftOperation::Renew { version, week })?;
            }
            (DraftEventKind::Saved | DraftEventKind::Rebased, Some(new)) => {
                // The recorded numbers have a gap wherever the old cluster lost data.
                if version <= edit.state.info.drafts.unwrap_or_default().last_version {
                    return Err(wrong());
                }
                edit.save(NewVersion::new(None, new, &changes, Vec::new()), version);
            }
            (
                DraftEventKind::Saved
                | DraftEventKind::Rebased
                | DraftEventKind::Renewed { .. }
                | DraftEventKind::Landed { .. },
                _,
            )
            | (_, Some(_)) => {
                return Err(wrong());
            }
            (DraftEventKind::Voted { vote }, _) => edit.perform(DraftOperation::Review {
                version,
                vote: Some(vote),
                comments: Vec::new(),
                resolutions: Vec::new(),
                is_owner: true,
            })?,
            (DraftEventKind::Checked(result), _) if result.at.version().is_none() => {
                edit.record.revision += 1;
                edit.emit_with(version, DraftEventKind::Checked(result), true);
            }
            (DraftEventKind::Checked(result), _) => {
                edit.perform(DraftOperation::Check {
                    version,
                    result,
                    is_required: true,
                    full_name: None,
                })?;
            }
            (DraftEventKind::Candidate(candidate), _) => edit.add_candidate(candidate),
            (DraftEventKind::Run { run, at: Revision::Draft(_) }, _) => {
                // A check is requested again after a revocation, which a backup does not record.
                edit.record.requested_checks.retain(|requested| *requested != run);
                edit.request_checks(vec![run]);
            }
            (DraftEventKind::ReviewRequested { reviewer }, _) => edit.request_review(reviewer),
            (DraftEventKind::Abandoned, _) => edit.perform(DraftOperation::Abandon)?,
            (
                kind @ (DraftEventKind::Commented(_)
                | DraftEventKind::Resolved { .. }
                | DraftEventKind::CheckStarted(_)
                | DraftEventKind::Run { .. }
                | DraftEventKind::Queued { .. }
                | DraftEventKind::Dequeued { .. }
                | DraftEventKind::SubmitWaiting
                | DraftEventKind::SubmitCancelled { .. }),
                _,
            ) => edit.emit(version, kind),
        }
        match (&event.kind, is_void) {
            // A backup calls a block void if a later approval under its name is, which another holder may have given.
            (DraftEventKind::Voted { vote: Vote::Block }, _) => {}
            (DraftEventKind::Voted { .. }, Some(true)) => edit.record.void(&event.actor.name, None),
            (DraftEventKind::Checked(result), Some(true)) if result.at.version().is_some() => {
                edit.record.void(&event.actor.name, Some(&result.name));
            }
            _ => {}
        }
        edit.finish();
    }
    // Comments and versions are known by their numbers, so each must get the number that it had.
    let is_same = state.info.last_draft_event() == event.number
        && read_draft_event(state, event.number)? == event;
    if is_same { Ok(()) } else { Err(wrong()) }
}

/// A restore or a loss of data ends every token, and may have forgotten the revocation of any. So each
/// approval, passed check and backing save lapses. An abandoned draft counts too, because a save reopens it.
pub(crate) fn lapse_endorsements(state: &mut Transaction<'_>) -> io::Result<()> {
    for draft_state in [DraftState::Open, DraftState::Abandoned] {
        for row in drafts_in_state(state, draft_state, None) {
            let (_, id) = row?;
            let Some(mut record) = DraftRecord::read(state, &id)? else { continue };
            let revision = record.revision;
            record.void_all();
            if record.revision != revision {
                state.put(Table::History, &record_key(&id), &record);
            }
        }
    }
    Ok(())
}
