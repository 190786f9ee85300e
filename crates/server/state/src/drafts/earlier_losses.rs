//! Replays the log entry with which release 0.1.0 followed an accepted loss of data.
//!
//! Nothing writes that entry any more. But a log of that release may hold one, and every replica must
//! still arrive at the same digest. This file can go once no such log can be opened.
//!
//! The entry recorded which trunk numbers had been kept, and gave new numbers to the newest versions
//! of drafts, whose saves may not have committed.

use std::io;

use minicbor::{Decode, Encode};
use trunkline_model::{DraftEvent, DraftEventKind, Revision, Seq, Timestamp, VersionNumber};

use super::DraftRecord;
use super::numbering::{next_version, skip_at_next_save};
use super::rows::{
    IndexRow, VersionRow, event_key, moved_key, page_key, read_draft_event, record_key, state_key,
    version_key,
};
use crate::tables::{damaged, read};
use crate::transaction::Transaction;
use crate::{StateInfo, Table, Tables};

/// The feature level from which the entry records the kept numbers.
const KEPT_NUMBERS_FEATURE_LEVEL: u32 = 4;

/// What release 0.1.0 wrote into the log about an accepted loss of data.
#[derive(Debug, Clone, Copy, Encode, Decode)]
pub struct DataLoss {
    /// How many losses had been accepted, with this one.
    #[n(0)]
    pub era: u64,
    /// The survivor's clock.
    #[n(1)]
    pub time: Timestamp,
    /// At most this many of the newest versions come from entries that had not committed.
    #[n(2)]
    pub unconfirmed_saves: u64,
    /// The same for the newest lands, if it was known.
    #[n(3)]
    pub unconfirmed_lands: Option<u64>,
}

/// The trunk numbers that such losses had not given to other lands. Only the digest depends on it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Encode, Decode)]
pub struct KeptNumbers {
    #[n(0)]
    era: u64,
    #[n(1)]
    through: Seq,
}

fn kept_numbers(info: &StateInfo, loss: DataLoss) -> KeptNumbers {
    let kept_before = match info.kept_numbers {
        _ if loss.era <= 1 => Seq(u64::MAX),
        Some(kept) if kept.era == loss.era - 1 => kept.through,
        _ => Seq::ZERO,
    };
    let committed = loss.unconfirmed_lands.map_or(0, |count| info.head.0.saturating_sub(count));
    KeptNumbers { era: loss.era, through: Seq(committed).min(kept_before) }
}

pub(crate) fn follow_loss(state: &mut Transaction<'_>, loss: DataLoss) -> io::Result<()> {
    if state.info.feature_level >= KEPT_NUMBERS_FEATURE_LEVEL {
        state.info.kept_numbers = Some(kept_numbers(&state.info, loss));
    }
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
            | DraftEventKind::CheckStarted(_)
            | DraftEventKind::ReviewRequested { .. }
            | DraftEventKind::Renewed { .. }
            | DraftEventKind::SubmitWaiting => committed = committed.max(Some(event.version)),
            // These can follow from commands that name no version.
            DraftEventKind::Run { .. }
            | DraftEventKind::SubmitCancelled { .. }
            | DraftEventKind::Queued { .. }
            | DraftEventKind::Dequeued { .. }
            | DraftEventKind::Candidate(_)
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
