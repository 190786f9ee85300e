//! Finds the lands that belong in a repository, in order.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, future, stream};
use trunkline_admission::Permit;
use trunkline_client::Client;
use trunkline_model::{Change, Page, RepoPath, Seq};
use trunkline_protocol::{Error, FeedEvent, Landed, LogRequest, Result, Stream, Summary};

use crate::Payer;
use crate::limits::{FILE_LISTS_AT_ONCE, LOG_PAGE_LANDS};
use crate::repository::RepositoryName;
use crate::trunk::TrunkState;

/// A land, with those of its changes that lie inside a repository's folder.
pub(crate) struct Land {
    pub(crate) summary: Summary,
    pub(crate) changes: Vec<Change>,
    /// Charges the land's memory to its reader.
    pub(crate) memory: Permit,
}

impl Land {
    /// About how much memory the land takes while it is derived.
    pub(crate) fn memory_bytes(&self) -> usize {
        self.memory.amount()
    }
}

/// The lands after `after` and up to `through`. A folder's repository has only the lands that
/// changed something inside the folder. This waits while the payer has too many such streams.
pub(crate) async fn lands_between(
    trunk: &TrunkState,
    payer: &Payer,
    name: &RepositoryName,
    after: Seq,
    through: Seq,
) -> Stream<Land> {
    let (client, folder) = (payer.client.clone(), name.folder());
    let candidates = match trunk.recent_lands(after, through) {
        Some(mut recent) => {
            let touches = |changes: &[Change]| changes.iter().any(|it| folder.covers(&it.path));
            recent.retain(|land| folder.is_root() || land.changes.as_deref().is_none_or(touches));
            if recent.is_empty() {
                return stream::empty().boxed();
            }
            stream::iter(recent).map(Ok).boxed()
        }
        None if folder.is_root() && !through.is_on_branch() => from_feed(&client, after, through),
        None => from_path_history(client.clone(), folder.clone(), after, through),
    };
    let permit = payer.land_readers.clone().acquire_owned().await;
    // Only the first pages are fetched ahead, because a whole list can take much memory.
    let (own_client, own_folder) = (client.clone(), folder.clone());
    let with_first_page = move |land: Arc<Landed>| {
        let (client, folder) = (own_client.clone(), own_folder.clone());
        async move {
            let page = match &land.changes {
                Some(changes) => Page { items: changes.to_vec(), next: None },
                None => client.changes_page(land.summary.seq, folder).await?,
            };
            Ok((land.summary.clone(), page))
        }
    };
    let keeps_empty_lands = *name == RepositoryName::Trunk;
    let lands = candidates.map_ok(with_first_page).try_buffered(FILE_LISTS_AT_ONCE);
    let payer = payer.clone();
    let lands = lands
        .and_then(move |(summary, page)| complete(payer.clone(), folder.clone(), summary, page));
    let belongs = move |land: &Land| {
        let _held_until_the_stream_is_dropped = &permit;
        future::ready(keeps_empty_lands || !land.changes.is_empty())
    };
    lands.try_filter(belongs).boxed()
}

/// About how much memory a change takes while it is derived.
pub(crate) fn memory_of_change(change: &Change) -> usize {
    384 + change.path.as_bytes().len()
}

/// Reads the rest of a file list. Each page is charged before the next one is fetched.
async fn complete(
    Payer { client, budget, .. }: Payer,
    folder: RepoPath,
    summary: Summary,
    mut page: Page<Change, RepoPath>,
) -> Result<Land> {
    let mut changes = Vec::new();
    let mut memory = budget.reserve(1024 + summary.header.variable_bytes()).await?;
    loop {
        // A file with the folder's own name is not inside the folder.
        let is_inside = |change: &Change| change.path != folder && folder.covers(&change.path);
        page.items.retain(is_inside);
        let bytes = page.items.iter().map(memory_of_change).sum();
        budget.reserve_more(&mut memory, bytes).await?;
        changes.extend(page.items);
        match page.next.filter(|next| folder.covers(next)) {
            Some(next) => page = client.changes_page(summary.seq, next).await?,
            None => return Ok(Land { summary, changes, memory }),
        }
    }
}

fn from_feed(client: &Client, after: Seq, through: Seq) -> Stream<Arc<Landed>> {
    let lands = client.feed(after.next()).try_filter_map(|event| {
        future::ok(if let FeedEvent::Landed(land) = event { Some(land) } else { None })
    });
    lands.take(through.0.saturating_sub(after.0) as usize).boxed()
}

/// Path history is read newest first. So this walks back to the oldest page, notes only where each
/// page lies, and then reads the later pages again. A long history is never in memory at once.
fn from_path_history(
    client: Client,
    folder: RepoPath,
    after: Seq,
    through: Seq,
) -> Stream<Arc<Landed>> {
    let pages = async move {
        let (mut ranges, mut oldest_page, mut from) = (Vec::new(), Vec::new(), through);
        while from > after {
            let limit = LOG_PAGE_LANDS[usize::from(!ranges.is_empty())];
            let page = client.log(LogRequest { from, path: folder.clone(), limit }).await?;
            let Some(oldest) = page.last() else { break };
            ranges.push((from, page.len()));
            (from, oldest_page) = (Seq(oldest.seq.0 - 1), page);
        }
        ranges.pop();
        let later_pages = stream::iter(ranges.into_iter().rev())
            .then(move |(from, count)| read_again(client.clone(), folder.clone(), from, count));
        Result::<_>::Ok(stream::once(future::ok(oldest_page)).chain(later_pages))
    };
    let lands = stream::once(pages).try_flatten().map_ok(move |page: Vec<Summary>| {
        let summaries = page.into_iter().rev().filter(move |summary| summary.seq > after);
        stream::iter(summaries.map(|summary| Ok(Arc::new(Landed { summary, changes: None }))))
    });
    lands.try_flatten().boxed()
}

/// Reads exactly `count` lands, since a node may cut its pages shorter the second time.
async fn read_again(
    client: Client,
    path: RepoPath,
    from: Seq,
    count: usize,
) -> Result<Vec<Summary>> {
    let mut lands: Vec<Summary> = Vec::new();
    while lands.len() < count {
        let from = lands.last().map_or(from, |oldest| Seq(oldest.seq.0 - 1));
        let limit = (count - lands.len()) as u32;
        let page = client.log(LogRequest { from, path: path.clone(), limit }).await?;
        if page.is_empty() {
            return Err(Error::unavailable("lands were lost while they were read; try again"));
        }
        lands.extend(page);
    }
    Ok(lands)
}
