//! What a backup adds to the event of a draft's land, so that a restore builds the same record.
//!
//! The events alone do not say which votes a revocation had voided when the draft landed. Nor do they say
//! which results on candidates the queue kept, because that depends on the policy and on the queue's entry.

use minicbor::{Decode, Encode};
use trunkline_model::{CheckReport, Ejection, Review, Revision};

use super::DraftRecord;
use super::queue::CandidateReport;
use crate::TokenId;

/// What a landed draft shows.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct DraftStanding {
    /// The votes.
    #[n(0)]
    pub reviews: Vec<Review>,
    /// The results, including those on candidates.
    #[n(1)]
    pub checks: Vec<CheckReport>,
    /// Why the queue had ended the last submit.
    #[n(2)]
    pub ejection: Option<Ejection>,
}

impl DraftStanding {
    /// Gives the record the votes and results that stood when the draft landed.
    pub(super) fn settle(self, record: &mut DraftRecord) {
        let is_on_candidate = |it: &CheckReport| matches!(it.result.at, Revision::Candidate(_));
        let (on_candidates, checks): (Vec<_>, _) =
            self.checks.into_iter().partition(is_on_candidate);
        let with_token = |report: CheckReport| CandidateReport {
            token: TokenId::standing_for(&report.actor),
            report,
        };
        record.candidate_reports = Some(on_candidates.into_iter().map(with_token).collect());
        (record.reviews, record.checks, record.ejection) = (self.reviews, checks, self.ejection);
    }
}
