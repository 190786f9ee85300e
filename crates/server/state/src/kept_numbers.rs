//! Records which trunk numbers have always named the same lands, although data was lost.

use minicbor::{Decode, Encode};
use trunkline_model::Seq;

use crate::command::KEPT_NUMBERS_FEATURE_LEVEL;
use crate::{DataLoss, StateInfo};

/// The trunk numbers that no accepted loss of data has given to another land.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Encode, Decode)]
pub struct KeptNumbers {
    /// The era that the newest recorded loss began.
    #[n(0)]
    era: u64,
    /// The highest number that had committed before every loss.
    #[n(1)]
    through: Seq,
}

impl StateInfo {
    /// The highest number that is known to name the same land in all eras up to `era`. A loss that
    /// left no record here may have taken any land.
    pub fn kept_through(&self, era: u64) -> Seq {
        match self.kept_numbers {
            _ if era == 0 => Seq(u64::MAX),
            Some(kept) if kept.era == era => kept.through,
            _ => Seq::ZERO,
        }
    }
}

pub(crate) fn record(info: &mut StateInfo, loss: DataLoss) {
    if info.feature_level < KEPT_NUMBERS_FEATURE_LEVEL {
        return;
    }
    // The lost replicas may have given the numbers of uncommitted lands to other changes.
    let committed = loss.unconfirmed_lands.map_or(0, |count| info.head.0.saturating_sub(count));
    let through = Seq(committed).min(info.kept_through(loss.era.saturating_sub(1)));
    info.kept_numbers = Some(KeptNumbers { era: loss.era, through });
}

#[cfg(test)]
mod tests {
    use trunkline_model::Timestamp;

    use super::*;

    #[test]
    fn only_numbers_that_had_committed_before_every_loss_count_as_kept() {
        let mut info = StateInfo { feature_level: 4, ..StateInfo::default() };
        let mut lose = |era, head, unconfirmed_lands| {
            info.head = Seq(head);
            record(
                &mut info,
                DataLoss { unconfirmed_lands, ..DataLoss::new(era, Timestamp(0), &[]) },
            );
            assert_eq!(info.kept_through(era + 1), Seq::ZERO);
            info.kept_through(era).0
        };
        assert_eq!(lose(1, 10, Some(2)), 8);
        assert_eq!(lose(2, 20, Some(0)), 8);
        assert_eq!(lose(4, 30, Some(0)), 0, "the survivor has missed a loss");
        assert_eq!(lose(1, 30, None), 0);
    }
}
