//! What a leader leaves with the witness, for replicas whose disks may all be older than it.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use minicbor::{Decode, Encode};
use tokio::time::timeout;

use crate::encoding::{decode, encode};
use crate::node::Node;
use crate::types::{LogId, ReplicaId, damaged, log_id, position_of};
use crate::{Member, NewestRecord, Position};

pub(super) const WITNESS_TIMEOUT: Duration = Duration::from_secs(30);

/// Describes the cluster at a committed marker. Until a later record is stored, no machine gets a
/// vote unless it has one at that marker or is among the newcomers.
#[derive(Clone, Default, Encode, Decode)]
pub(crate) struct Record {
    /// The replicas that may get a vote at an address which has none yet.
    #[n(0)]
    pub newcomers: BTreeMap<ReplicaId, Member>,
    /// Where the members are, for a replica whose disk and seeds do not name them.
    #[n(1)]
    pub addresses: Vec<String>,
}

/// The newest record, as a survey uses it.
#[derive(Clone)]
pub(super) struct Witnessed {
    /// The last entry that the witness knows to be committed.
    pub marker: LogId,
    pub record: Record,
    pub may_lack_commits: bool,
}

impl Record {
    pub async fn store(&self, node: &Node, marker: LogId) -> io::Result<()> {
        timeout(WITNESS_TIMEOUT, node.witness.add(position_of(marker), encode(self))).await?
    }

    /// Whether the witness answers, and protects neither this record at `marker` nor a later one.
    pub async fn is_lost(&self, node: &Node, marker: LogId) -> bool {
        let newest = match timeout(WITNESS_TIMEOUT, node.witness.newest()).await {
            Ok(Ok(newest)) => newest,
            Ok(Err(cause)) => return cause.kind() == io::ErrorKind::InvalidData,
            Err(_) => return false,
        };
        let Some(NewestRecord {
            position,
            record: Some(record),
            may_lack_commits: false,
            is_unprotected: false,
        }) = newest
        else {
            return true;
        };
        let at = log_id(position.term, position.index);
        at < marker || at == marker && record != encode(self)
    }

    pub(super) async fn newest(node: &Node, must_exist: bool) -> io::Result<Option<Witnessed>> {
        let newest = timeout(WITNESS_TIMEOUT, node.witness.newest()).await??;
        if must_exist && newest.as_ref().is_none_or(|it| it.record.is_none()) {
            return Err(damaged("the records have vanished"));
        }
        let Some(NewestRecord { position, record, may_lack_commits, .. }) = newest else {
            return Ok(None);
        };
        let record = record.map(|record| decode(&record)).transpose()?.unwrap_or_default();
        Ok(Some(Witnessed {
            marker: log_id(position.term, position.index),
            record,
            may_lack_commits,
        }))
    }

    /// The highest position that the witness has, even if its record is damaged.
    pub async fn newest_position(node: &Node) -> io::Result<Option<Position>> {
        timeout(WITNESS_TIMEOUT, node.witness.newest_position()).await?
    }

    pub async fn may_have_lost_positions(node: &Node) -> io::Result<bool> {
        timeout(WITNESS_TIMEOUT, node.witness.may_have_lost_positions()).await?
    }
}
