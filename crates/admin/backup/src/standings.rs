//! Adds to the events of drafts what they do not say themselves. See [`DraftStanding`].
//!
//! A cluster tells only how a draft stands now. So the standings are read as soon as a position of the log
//! has been chosen. If one has changed after that position, the update moves on to a later position. It
//! then reads only the drafts that have changed in between. If it stays at a position all the same,
//! the later changes are undone with the help of the draft's events.

use std::collections::{BTreeMap, BTreeSet};

use futures::{Stream, StreamExt, TryStreamExt, stream};
use trunkline_client::Client;
use trunkline_model::{
    CandidateNumber, ChangeId, CheckReport, DraftEvent, DraftEventKind, Ejection, EventNumber,
    Revision,
};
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

    /// Reads the standings that the events up to `end` need. Tells whether none has changed since `end`.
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
        while let Some((id, mut standing, events)) = drafts.try_next().await? {
            let (earlier, later) = events.split_at(events.partition_point(|it| it.number <= end));
            if later.iter().any(may_change) {
                rewind(&mut standing, earlier, later);
                are_exact = false;
            }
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

/// Puts back the results on candidates and the ejection that the `later` events have replaced or removed.
///
/// The events do not say whether the policy required a check, so this may add a result that the queue
/// had ignored. Nor do they list an ejection's paths. Neither can affect a land, because a restored draft
/// needs a new submit, which clears both.
fn rewind(standing: &mut DraftStanding, earlier: &[DraftEvent], later: &[DraftEvent]) {
    let clears =
        |it: &DraftEvent| matches!(it.kind, DraftEventKind::Saved | DraftEventKind::SubmitWaiting);
    let of_last_submit = earlier.rsplit(clears).next().unwrap_or_default();
    let is_cleared = later.iter().any(clears);
    let (mut lost, replacements) = (newest_results(of_last_submit), newest_results(later));
    lost.retain(|check, (_, report)| {
        (is_cleared || replacements.contains_key(check)) && !standing.checks.contains(report)
    });
    // The later results may stay, because a standing only selects among what the restored events make.
    standing.checks.extend(lost.into_values().map(|(_, report)| report));
    if let Some(ejection) = of_last_submit.iter().rev().find_map(ejection_in)
        && standing.ejection.as_ref().is_none_or(|it| it.message != ejection.message)
    {
        standing.ejection = Some(ejection);
    }
}

/// For each reporter and check, the last result on the newest candidate that has one.
fn newest_results(events: &[DraftEvent]) -> BTreeMap<(&str, &str), (CandidateNumber, CheckReport)> {
    let mut newest = BTreeMap::new();
    for DraftEvent { actor, version, kind, .. } in events {
        let DraftEventKind::Checked(result) = kind else { continue };
        let Revision::Candidate(candidate) = result.at else { continue };
        let check = (actor.name.as_str(), result.name.as_str());
        if newest.get(&check).is_none_or(|(known, _)| *known <= candidate) {
            let report =
                CheckReport { actor: actor.clone(), result: result.clone(), version: *version };
            newest.insert(check, (candidate, report));
        }
    }
    newest
}

fn ejection_in(event: &DraftEvent) -> Option<Ejection> {
    let DraftEventKind::SubmitCancelled { reason, cause } = &event.kind else { return None };
    Some(Ejection { cause: (*cause)?, message: reason.clone(), paths: Vec::new() })
}

/// Each draft's present standing, with the events that have led to it.
fn read_all(
    client: &Client,
    ids: BTreeSet<ChangeId>,
) -> impl Stream<Item = Result<(ChangeId, DraftStanding, Vec<DraftEvent>), Error>> {
    let read = move |id: ChangeId| async move {
        let Draft { id, reviews, checks, ejected, events, .. } = client.draft(id).await?;
        Ok((id, DraftStanding { reviews, checks, ejection: ejected }, events))
    };
    stream::iter(ids).map(read).buffer_unordered(DRAFTS_AT_ONCE)
}
