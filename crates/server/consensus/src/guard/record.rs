//! What a leader leaves with the witness, for replicas whose disks may all be older than it.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use minicbor::{Decode, Encode};
use tokio::time::timeout;

use crate::encoding::{decode, encode};
use crate::node::Node;
use crate::types::{LogId, ReplicaId, damaged, log_id, position_of};
use crate::{Member, Position};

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

impl Record {
    pub async fn store(&self, node: &Node, marker: LogId) -> io::Result<()> {
        timeout(WITNESS_TIMEOUT, node.witness.add(position_of(marker), encode(self))).await?
    }

    /// Whether the witness answers, and has neither this record at `marker` nor a later one.
    pub async fn is_lost(&self, node: &Node, marker: LogId) -> bool {
        let newest = match timeout(WITNESS_TIMEOUT, node.witness.newest()).await {
            Ok(Ok(newest)) => newest,
            Ok(Err(cause)) => return cause.kind() == io::ErrorKind::InvalidData,
            Err(_) => return false,
        };
        let Some((at, Some(record))) = newest else { return true };
        let at = log_id(at.term, at.index);
        at < marker || at == marker && record != encode(self)
    }

    /// The newest record, and the last entry that the witness knows to be committed.
    pub(super) async fn newest(node: &Node, must_exist: bool) -> io::Result<Option<(LogId, Self)>> {
        let newest = timeout(WITNESS_TIMEOUT, node.witness.newest()).await??;
        if must_exist && !matches!(newest, Some((_, Some(_)))) {
            return Err(damaged("the records have vanished"));
        }
        let Some((at, record)) = newest else { return Ok(None) };
        let record = record.map(|record| decode(&record)).transpose()?;
        Ok(Some((log_id(at.term, at.index), record.unwrap_or_default())))
    }

    /// The highest position that the witness has, even if its record is damaged.
    pub async fn newest_position(node: &Node) -> io::Result<Option<Position>> {
        timeout(WITNESS_TIMEOUT, node.witness.newest_position()).await?
    }
}
