//! After the last fault: reads the trunk, the drafts and their feed back.

use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use futures::StreamExt;
use futures::future::join_all;

use super::exchange::{ADMINISTRATOR, Files, Reply, Request, Revision};
use super::load::DraftFile;
use super::team::Team;
use crate::load::PATIENCE;

const READS_IN_FLIGHT: usize = 48;
/// One in so many drafts is read from every node. The others are read from one.
const SAMPLE: usize = 10;

/// The last trunk number and the last event of a run.
#[derive(Clone, Copy)]
pub struct End {
    head: u64,
    event: u64,
}

/// Gives each waiting submit that needs nothing the time to land, and then marks the feed's end.
pub async fn find_the_end(team: &Team, drafts: &[DraftFile]) -> Result<End> {
    let began = Instant::now();
    let waits = futures::stream::iter(drafts).map(|(id, _)| async move {
        let show = Request::Show { id: id.clone() };
        while let Ok(Reply::Draft(draft)) = team.ask(team.any_url(), &show).await
            && draft.waiting.is_some()
            && draft.needs.is_empty()
            && began.elapsed() < 2 * PATIENCE
        {
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    });
    waits.buffer_unordered(READS_IN_FLIGHT).count().await;
    let (id, tag) = (team.unique("last"), team.unique("save"));
    let save = Request::Save {
        id: id.clone(),
        tag,
        base: 1,
        parent: None,
        replaces: None,
        files: Files::new(),
    };
    let _ = team.settle(ADMINISTRATOR, &save).await;
    let head = team.client.head(team.any_url(), 0, true).await;
    match (head, team.ask(team.any_url(), &Request::Show { id }).await) {
        (Ok(head), Ok(Reply::Draft(draft))) if !draft.events.is_empty() => {
            Ok(End { head, event: draft.events[0].event })
        }
        other => bail!("the last draft was not saved: {other:?}"),
    }
}

/// Reads every changeset, landed file and draft, and the whole feed from every node.
pub async fn read_back(team: &Team, drafts: &[DraftFile], end: End) {
    let url = |turn: usize| &team.urls[turn % team.urls.len()];
    let lands = futures::stream::iter(1..=end.head).map(|seq| async move {
        let read = team.ask(url(seq as usize), &Request::Changeset { seq }).await;
        let Ok(Reply::Changeset(changeset)) = read else { return };
        for changed in changeset.changes {
            let read = Request::File { at: Revision::Trunk(seq), path: changed.path };
            let _ = team.ask(url(seq as usize / 7), &read).await;
        }
    });
    lands.buffer_unordered(READS_IN_FLIGHT).count().await;

    let shows =
        futures::stream::iter(drafts.iter().enumerate()).map(|(turn, (id, path))| async move {
            let shown = team.ask(url(turn), &Request::Show { id: id.clone() }).await;
            let Ok(Reply::Draft(draft)) = shown else { return };
            let Some(newest) = draft.versions.last() else { return };
            let (version, over) = (newest.version.0, draft.seq.map_or(end.head, |seq| seq - 1));
            for node in 0..if turn % SAMPLE == 0 { team.urls.len() } else { 1 } {
                for at in [Revision::Version(version), Revision::Over(over, version)] {
                    let _ =
                        team.ask(url(turn + node), &Request::File { at, path: path.clone() }).await;
                }
            }
        });
    shows.buffer_unordered(READS_IN_FLIGHT).count().await;

    let feeds = team.urls.iter().map(|url| async move {
        let (mut from, mut next) = (0, 1);
        while from < next && next <= end.event {
            (from, next) = (next, team.follow(url, next, end.event, PATIENCE).await);
        }
    });
    join_all(feeds).await;
}
