//! Adds to the events of drafts what they do not say themselves. See [`DraftStanding`].
//!
//! A cluster tells only how a draft stands now. So the standings are read as soon as a position of the log
//! has been chosen. If one has changed after that position, the update moves on to a later position. It
//! then reads only the drafts that have changed in between, so each attempt is shorter than the last.

use std::collections::{BTreeMap, BTreeSet};

use futures::{Stream, StreamExt, TryStreamExt, stream};
use trunkline_client::Client;
use trunkline_model::{ChangeId, DraftEvent, DraftEventKind, EventNumber};
use trunkline_protocol::{Draft, Error};
use trunkline_state::{DraftHistoryEntry, DraftStanding};

use crate::drafts::events_between;

/// A few calls at once hide the round trips.
const DRAFTS_AT_ONCE: usize = 8;

pub(crate) struct Standings {
    /// The last event that has been looked at.
    seen_through: EventNumber,
    /// A landed draft never changes again, so it is left out and read when it is needed.
    of_unlanded: BTreeMap<ChangeId, DraftStanding>,
}

impl Standings {
    /// For the events after this one.
    pub(crate) fn after(seen_through: EventNumber) -> Self {
        Standings { seen_through, of_unlanded: BTreeMap::new() }
    }

    /// Reads the standings that the events up to `end` need. Tells whether all are as they were at `end`.
    pub(crate) async fn advance(
        &mut self,
        client: &Client,
        end: EventNumber,
    ) -> Result<bool, Error> {
        let (mut events, mut ids) =
            (events_between(client, self.seen_through, end), BTreeSet::new());
        while let Some(event) = events.try_next().await? {
            self.seen_through = event.number;
            let is_outdated = may_change(&event) && self.of_unlanded.remove(&event.draft).is_some();
            if let DraftEventKind::Landed { .. } = event.kind {
                ids.remove(&event.draft);
            } else if is_outdated || DraftStanding::is_needed_by(&event) {
                ids.insert(event.draft);
            }
        }
        let (mut drafts, mut are_exact) = (read_all(client, ids), true);
        while let Some((id, standing, changed_at)) = drafts.try_next().await? {
            are_exact &= changed_at <= end;
            self.of_unlanded.insert(id, standing);
        }
        Ok(are_exact)
    }

    pub(crate) async fn add_to(
        &self,
        client: &Client,
        entries: &mut [DraftHistoryEntry],
    ) -> Result<(), Error> {
        let entries =
            Vec::from_iter(entries.iter_mut().filter(|it| DraftStanding::is_needed_by(&it.event)));
        let mut ids = BTreeSet::from_iter(entries.iter().map(|entry| entry.event.draft.clone()));
        ids.retain(|id| !self.of_unlanded.contains_key(id));
        let of_landed: BTreeMap<_, _> =
            read_all(client, ids).map_ok(|(id, standing, _)| (id, standing)).try_collect().await?;
        for DraftHistoryEntry { event, standing, .. } in entries {
            let whole = self.of_unlanded.get(&event.draft).or(of_landed.get(&event.draft));
            *standing = whole.map(|whole| whole.part_for(event));
        }
        Ok(())
    }
}

/// Whether the event may replace or remove a result on a candidate, or an ejection.
fn may_change(event: &DraftEvent) -> bool {
    DraftStanding::is_needed_by(event)
        || matches!(event.kind, DraftEventKind::Saved | DraftEventKind::Abandoned)
}

/// Each draft's standing, with the last event that may have changed it.
fn read_all(
    client: &Client,
    ids: BTreeSet<ChangeId>,
) -> impl Stream<Item = Result<(ChangeId, DraftStanding, EventNumber), Error>> {
    let read = move |id: ChangeId| async move {
        let Draft { id, reviews, checks, ejected, events, .. } = client.draft(id).await?;
        let changed_at = events.iter().rfind(|it| may_change(it)).map_or(0, |it| it.number);
        Ok((id, DraftStanding { reviews, checks, ejection: ejected }, changed_at))
    };
    stream::iter(ids).map(read).buffer_unordered(DRAFTS_AT_ONCE)
}
