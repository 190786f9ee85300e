//! Reads what has happened to drafts and to the trunk since the leader last looked.

use std::collections::{BTreeSet, HashSet};
use std::io;
use std::ops::RangeInclusive;

use trunkline_model::{ChangeId, DraftEventKind, EventNumber, Guard, Seq};
use trunkline_state::{DraftRecord, LandRecord, Tables, read_draft_event};

use super::agenda::Submitter;
use crate::line::EntryChange;

#[derive(Default)]
pub(super) struct News {
    /// The drafts that had an event or are swept, in order. Each has its submitter if a submit waits.
    pub(super) drafts: Vec<(ChangeId, Option<Submitter>)>,
    pub(super) entries: Vec<EntryChange>,
    /// The paths of each land that was no entry of the queue.
    pub(super) lands: Vec<Guard>,
}

impl News {
    pub(super) fn read(
        live: &dyn Tables,
        events: RangeInclusive<EventNumber>,
        lands: RangeInclusive<u64>,
        swept: Vec<ChangeId>,
    ) -> io::Result<Self> {
        let (mut news, mut ids, mut changed) = (News::default(), Vec::new(), BTreeSet::new());
        for number in events {
            let event = read_draft_event(live, number)?;
            if EntryChange::may_follow(&event.kind) {
                changed.insert(event.draft.clone());
            }
            if !matches!(event.kind, DraftEventKind::Commented(_) | DraftEventKind::Resolved { .. })
            {
                ids.push(event.draft);
            }
        }
        for id in changed {
            news.entries.push(EntryChange::read(live, id)?);
        }
        let mut seen = HashSet::new();
        for id in ids.into_iter().chain(swept).filter(|id| seen.insert(id.clone())) {
            let waiting = DraftRecord::read(live, &id)?.and_then(|record| record.waiting);
            news.drafts.push((id, waiting.map(|submit| submit.actor.person().to_owned())));
        }
        for seq in lands.map(Seq) {
            let land = LandRecord::read_existing(live, seq)?;
            let draft = DraftRecord::read(live, &land.header.change_id)?;
            if draft.is_none_or(|draft| draft.landed_from_queue.is_none()) {
                let mut paths = Guard::from_iter([]);
                for page in land.pages(live) {
                    let more = page?.into_iter().map(|change| change.path);
                    paths = more.chain(paths.paths().iter().cloned()).collect();
                }
                news.lands.push(paths);
            }
        }
        Ok(news)
    }
}

/// The land after which a new leader starts to read, going back by `lands_max` at most. An old land
/// would make it look at every entry that was tested on that land since.
pub(super) fn last_old_land(live: &dyn Tables, head: u64, lands_max: u64) -> io::Result<u64> {
    /// A change of leader takes far less time than this.
    const RECENT_SECONDS: i64 = 20;
    let (mut last, recent) = (head, trunkline_auth::now().0 - RECENT_SECONDS);
    while last > head.saturating_sub(lands_max)
        && LandRecord::read_existing(live, Seq(last))?.header.time.0 >= recent
    {
        last -= 1;
    }
    Ok(last)
}
