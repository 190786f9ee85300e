//! The end of the history that a land extends: the trunk's, or a release branch's.

use std::io;

use trunkline_model::{ChangesetId, Seq};

use crate::releases::{self, existing_branch, read_branch};
use crate::transaction::Transaction;
use crate::{LandRecord, Refusal, StateInfo, Tables};

/// The newest land of the trunk or of one branch.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Tip {
    /// The land's number.
    pub head: Seq,
    pub(crate) head_id: ChangesetId,
    /// The sum of the weights of the lands, which for a branch are only its own.
    pub(crate) total_weight: u64,
    /// Whether no land may follow.
    pub is_closed: bool,
}

impl Tip {
    /// The tip of the trunk or of the branch that `seq` is on. It is refused unless it has reached `seq`.
    pub fn above(
        tables: &dyn Tables,
        info: &StateInfo,
        seq: Seq,
    ) -> io::Result<Result<Tip, Refusal>> {
        let tip = match seq.branch().map(|number| read_branch(tables, number)).transpose()? {
            None => Tip {
                head: info.head,
                head_id: info.head_id,
                total_weight: info.total_weight,
                is_closed: false,
            },
            Some(Some(branch)) => Tip {
                head: branch.head,
                head_id: branch.head_id,
                total_weight: branch.total_weight,
                is_closed: branch.is_closed,
            },
            Some(None) => return Ok(Err(Refusal::UnknownRelease)),
        };
        Ok(if seq <= tip.head {
            Ok(tip)
        } else {
            Err(Refusal::UnknownBase { base: seq, head: tip.head })
        })
    }

    pub(crate) fn save(self, state: &mut Transaction<'_>) -> io::Result<()> {
        if let Some(branch) = self.head.branch() {
            return releases::record_land(state, branch, self);
        }
        let info = &mut state.info;
        (info.head, info.head_id, info.total_weight) = (self.head, self.head_id, self.total_weight);
        Ok(())
    }
}

/// The land that an existing number stands for. That differs only for a branch's number 0.
pub fn land_at(tables: &dyn Tables, seq: Seq) -> io::Result<Seq> {
    match seq.branch().filter(|_| seq.is_branch_start()) {
        Some(branch) => Ok(existing_branch(tables, branch)?.base),
        None => Ok(seq),
    }
}

/// The id of the changeset at an existing number.
pub fn changeset_id_at(tables: &dyn Tables, seq: Seq) -> io::Result<ChangesetId> {
    match land_at(tables, seq)? {
        Seq::ZERO => Ok(ChangesetId::ROOT),
        land => Ok(LandRecord::read_existing(tables, land)?.id),
    }
}
