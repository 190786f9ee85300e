//! Reads history in batches of bounded size, and checks its hash chain.

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use trunkline_client::Client;
use trunkline_model::{Changes, Changeset, ChangesetId, RepoPath, Seq};
use trunkline_protocol::{FeedEvent, LogRequest};

use crate::BackupError;

/// A batch ends at this weight. Each path weighs 1, and so does each 100 bytes of message.
const BATCH_WEIGHT: usize = 20_000;
const BATCH_LANDS_MAX: usize = 1000;

/// The last changeset of a history. Its id is a hash over the whole history.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ChainEnd {
    pub(crate) seq: Seq,
    pub(crate) id: ChangesetId,
}

impl ChainEnd {
    pub(crate) const ROOT: ChainEnd = ChainEnd { seq: Seq::ZERO, id: ChangesetId::ROOT };

    /// The cluster's changeset with this number.
    pub(crate) async fn of_cluster(client: &Client, seq: Seq) -> Result<ChainEnd, BackupError> {
        if seq == Seq::ZERO {
            return Ok(ChainEnd::ROOT);
        }
        let found = client.log(LogRequest { from: seq, path: RepoPath::root(), limit: 1 }).await?;
        Ok(found
            .first()
            .map_or(ChainEnd::ROOT, |summary| ChainEnd { seq: summary.seq, id: summary.id }))
    }

    /// Moves on to the next changeset, which must name this one as its parent.
    pub(crate) fn advance(&mut self, changeset: &Changeset) -> Result<(), BackupError> {
        let seq = self.seq.next();
        if changeset.parent != self.id {
            return Err(BackupError::Damaged(format!("land {seq} does not follow the one before")));
        }
        *self = ChainEnd { seq, id: changeset.id() };
        Ok(())
    }
}

/// Reads the next batch of changesets after `tip`, at most up to `end`, and advances `tip`.
pub(crate) async fn next_batch(
    client: &Client,
    tip: &mut ChainEnd,
    end: Seq,
) -> Result<Vec<Changeset>, BackupError> {
    let (mut feed, mut run, mut weight) = (client.feed(tip.seq.next()), Vec::new(), 0);
    while tip.seq < end && weight < BATCH_WEIGHT && run.len() < BATCH_LANDS_MAX {
        let Some(FeedEvent::Landed(landed)) = feed.try_next().await? else { continue };
        let seq = landed.summary.seq;
        let damaged = |why: &str| BackupError::Damaged(format!("land {seq} {why}"));
        let changes = match &landed.changes {
            Some(changes) => changes.clone(),
            None => {
                Changes::new(client.changes(seq).await?).map_err(|_| damaged("is malformed"))?
            }
        };
        let changeset =
            Changeset { parent: tip.id, header: landed.summary.header.clone(), changes };
        tip.advance(&changeset)?;
        if tip.id != landed.summary.id {
            return Err(damaged("does not match its hash"));
        }
        weight += changeset.changes.len() + changeset.header.variable_bytes() / 100;
        run.push(changeset);
    }
    Ok(run)
}
