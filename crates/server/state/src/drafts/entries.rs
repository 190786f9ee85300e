//! Turns a command about a draft into log entries.

use trunkline_model::{DraftChange, DraftVersion, VersionNumber, codec};

use crate::history::paginate;
use crate::{
    Command, DRAFTS_FEATURE_LEVEL, DraftCommand, DraftOperation, LASTING_REFUSALS_FEATURE_LEVEL,
    LandEntries, NewVersion, QUEUE_FEATURE_LEVEL, RENEWAL_FEATURE_LEVEL, staging,
};

impl NewVersion {
    /// Prepares a version that follows `previous`. The state machine replaces `version.number`.
    pub fn new(
        previous: Option<VersionNumber>,
        version: DraftVersion,
        changes: &[DraftChange],
        checks: Vec<String>,
    ) -> Self {
        assert_eq!(version.change_count, changes.len() as u64);
        let sizes = changes.iter().map(|change| codec::encoded_len(change) as u64);
        let (pages, page_ends) = paginate(changes, sizes, |it| &it.change.path);
        NewVersion {
            previous,
            version,
            pages,
            page_ends,
            checks,
            era: None,
            for_submit: None,
            reporters: None,
            tombstone_count: None,
        }
    }
}

impl DraftCommand {
    pub(crate) fn feature_level(&self) -> u32 {
        match &self.operation {
            DraftOperation::Renew { .. } => RENEWAL_FEATURE_LEVEL,
            DraftOperation::StartCheck { .. } | DraftOperation::RequestReview(_) => {
                crate::HOOKS_FEATURE_LEVEL
            }
            DraftOperation::Refuse => LASTING_REFUSALS_FEATURE_LEVEL,
            DraftOperation::Queue { .. } | DraftOperation::Wait { entry: Some(_), .. } => {
                QUEUE_FEATURE_LEVEL
            }
            DraftOperation::Save(new) if new.for_submit.is_some() => QUEUE_FEATURE_LEVEL,
            DraftOperation::Check { full_name: Some(_), .. } => {
                crate::FULL_CHECK_NAMES_FEATURE_LEVEL
            }
            DraftOperation::Check { result, .. }
                if result.guard.is_some() || result.at.version().is_none() =>
            {
                QUEUE_FEATURE_LEVEL
            }
            _ => DRAFTS_FEATURE_LEVEL,
        }
    }

    /// Cuts the command into log entries of about this size. Only a long save needs several.
    pub fn into_entries(self, entry_bytes: usize) -> LandEntries {
        let length = codec::encoded_len(&self);
        if length <= entry_bytes {
            return LandEntries {
                ahead: Vec::new(),
                verdict: Command::Draft(Box::new(self)).encode(),
            };
        }
        let (ahead, last) = staging::split(&self, entry_bytes);
        // Applying holds the command once as joined bytes, and once decoded.
        LandEntries {
            ahead,
            verdict: Command::FinishDraft(last)
                .encode_entry(2 * length as u64, self.feature_level()),
        }
    }
}
