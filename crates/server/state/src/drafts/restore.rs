//! Rebuilds the rows of drafts from the events in a backup.

use std::io;

use trunkline_model::{DraftEvent, DraftEventKind, Revision, Vote};

use super::apply::{Edit, mark_landed, new_record};
use super::rows::{DraftRecord, read_draft_event};
use crate::transaction::Transaction;
use crate::{DraftHistoryEntry, DraftOperation, NewVersion, TokenId};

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
    let traces = standing.as_ref().map(|standing| {
        let token = is_void.is_none().then(|| TokenId::behind(&event));
        standing.traces_after(
            &event,
            token,
            (record.candidate_reports.take(), record.ejection.take()),
        )
    });
    let set_traces = |record: &mut DraftRecord| {
        if let Some(traces) = traces {
            (record.candidate_reports, record.ejection) = traces;
        }
    };
    if let (DraftEventKind::Landed { .. }, None) = (&kind, &new_version) {
        standing.inspect(|standing| standing.settle_landed(&mut record));
        set_traces(&mut record);
        mark_landed(state, record)?;
    } else {
        let token = Some(TokenId::behind(&event));
        let mut edit = Edit::begin(state, record, actor, time);
        (edit.token, edit.notes_tokens) = (token, true);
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
                if new.base.is_on_branch() && new.rebase_of.is_none() {
                    edit.record.note_save(&new.actor, TokenId::behind(&event));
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
                edit.perform(DraftOperation::Check { version, result, is_required: true })?;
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
            (DraftEventKind::Saved, Some(true)) => edit.record.void_save(),
            // A backup calls a block void if a later approval under its name is, which another holder may have given.
            (DraftEventKind::Voted { vote: Vote::Block }, _) => {}
            (DraftEventKind::Voted { .. }, Some(true)) => edit.record.void(&event.actor.name, None),
            (DraftEventKind::Checked(result), Some(true)) if result.at.version().is_some() => {
                edit.record.void(&event.actor.name, Some(&result.name));
            }
            _ => {}
        }
        set_traces(&mut edit.record);
        edit.finish();
    }
    // Comments and versions are known by their numbers, so each must get the number that it had.
    let is_same = state.info.last_draft_event() == event.number
        && read_draft_event(state, event.number)? == event;
    if is_same { Ok(()) } else { Err(wrong()) }
}
