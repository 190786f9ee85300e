//! Adds to the events of drafts what they do not say themselves. See [`DraftStanding`].

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use trunkline_client::Client;
use trunkline_model::ChangeId;
use trunkline_protocol::{Draft, Error};
use trunkline_state::{DraftHistoryEntry, DraftStanding};

/// A few calls at once hide the round trips.
const DRAFTS_AT_ONCE: usize = 8;

pub(crate) async fn add(client: &Client, entries: &mut [DraftHistoryEntry]) -> Result<(), Error> {
    let entries =
        Vec::from_iter(entries.iter_mut().filter(|it| DraftStanding::is_needed_by(&it.event)));
    let ids = BTreeSet::from_iter(entries.iter().map(|entry| entry.event.draft.clone()));
    let read = |id: ChangeId| async move {
        let Draft { id, reviews, checks, ejected, .. } = client.draft(id).await?;
        Ok::<_, Error>((id, DraftStanding { reviews, checks, ejection: ejected }))
    };
    let standings: BTreeMap<_, _> =
        stream::iter(ids).map(read).buffer_unordered(DRAFTS_AT_ONCE).try_collect().await?;
    for entry in entries {
        entry.standing = standings.get(&entry.event.draft).map(|it| it.part_for(&entry.event));
    }
    Ok(())
}
