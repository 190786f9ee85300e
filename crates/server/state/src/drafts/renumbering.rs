//! Gives new numbers to the versions whose old numbers may name other files since a loss of data.
//!
//! The survivor's log may end in saves that never committed. The lost replicas may have given their
//! numbers to other files, and reviewers and CI may still name those. The survivor cannot tell such a
//! save from one that was acknowledged, so it keeps the version and retires the number.
//!
//! A proposer sees only committed versions. So if a command has named a version, that version and all
//! earlier ones had committed, and keep their numbers. A version that moves therefore has no votes, no
//! results, no child and no successor.

use std::io;

use trunkline_model::{DraftEvent, DraftEventKind, Revision, VersionNumber};

use super::DraftRecord;
use super::numbering::{next_version, skip_at_next_save};
use super::rows::{
    IndexRow, VersionRow, event_key, moved_key, page_key, read_draft_event, record_key, state_key,
    version_key,
};
use crate::tables::{damaged, read};
use crate::transaction::Transaction;
use crate::{DataLoss, Table, Tables};

pub(crate) fn follow_loss(state: &mut Transaction<'_>, loss: DataLoss) -> io::Result<()> {
    // Even a save that was proposed before the loss must skip, if it enters the log only now.
    skip_at_next_save(&mut state.info);
    for save in doubtful_saves(state, loss.unconfirmed_saves)?.iter().rev() {
        let number = next_version(&mut state.info, Some(loss.era), loss.time);
        state.info.drafts.get_or_insert_default().last_version = number;
        renumber(state, save, number)?;
    }
    Ok(())
}

/// The events of those of the last `count` saves that may not have committed, newest first.
fn doubtful_saves(state: &Transaction<'_>, count: u64) -> io::Result<Vec<DraftEvent>> {
    let (mut saves, mut committed) = (Vec::new(), None);
    let mut numbers = (1..=state.info.last_draft_event()).rev();
    while (saves.len() as u64) < count
        && let Some(number) = numbers.next()
    {
        let event = read_draft_event(state, number)?;
        match event.kind {
            DraftEventKind::Saved | DraftEventKind::Rebased => {
                if Some(event.version) <= committed {
                    break;
                }
                let (record, row) = read_rows(state, &event)?;
                let previous = record.versions.iter().rev().nth(1).copied();
                committed = committed.max(previous).max(row.version.parent);
                saves.push(event);
            }
            DraftEventKind::Voted { .. }
            | DraftEventKind::Commented(_)
            | DraftEventKind::Resolved { .. }
            | DraftEventKind::Checked(_)
            | DraftEventKind::Renewed { .. }
            | DraftEventKind::SubmitWaiting => committed = committed.max(Some(event.version)),
            // These can follow from commands that name no version.
            DraftEventKind::Run { .. }
            | DraftEventKind::SubmitCancelled { .. }
            | DraftEventKind::Abandoned
            | DraftEventKind::Landed { .. } => {}
        }
    }
    Ok(saves)
}

fn read_rows(tables: &dyn Tables, save: &DraftEvent) -> io::Result<(DraftRecord, VersionRow)> {
    let row = read(tables, Table::History, &version_key(save.version))?;
    let rows = DraftRecord::read(tables, &save.draft)?.zip(row);
    rows.ok_or_else(|| damaged(format!("the version {} is lost", save.version)))
}

/// Moves every row that names the version, which is the newest of its draft.
fn renumber(state: &mut Transaction<'_>, save: &DraftEvent, new: VersionNumber) -> io::Result<()> {
    let (old, (mut record, mut row)) = (save.version, read_rows(state, save)?);
    for page in 0..=row.page_ends.len() {
        let bytes = state.get(Table::History, &page_key(old, page))?;
        state.set(Table::History, &page_key(old, page), None);
        state.set(Table::History, &page_key(new, page), bytes);
    }
    row.version.number = new;
    state.set(Table::History, &version_key(old), None);
    state.put(Table::History, &version_key(new), &row);
    state.put(Table::History, &moved_key(old), &new);
    state.set(Table::History, &state_key(record.state, old), None);
    state.put(Table::History, &state_key(record.state, new), &IndexRow(record.id.clone()));

    for &number in record.events.iter().filter(|number| **number >= save.number) {
        let mut event = read_draft_event(state, number)?;
        if event.version == old {
            event.version = new;
            if let DraftEventKind::Run { at, .. } = &mut event.kind {
                *at = Revision::Draft(new);
            }
            state.put(Table::History, &event_key(number), &event);
        }
    }
    let names = record.versions.iter_mut().chain(&mut record.landed_version);
    names.filter(|number| **number == old).for_each(|number| *number = new);
    record.revision += 1;
    state.put(Table::History, &record_key(&record.id), &record);
    Ok(())
}
