//! Keeps a push for review from changing which files belong to which draft.
//!
//! Git shows a version as one commit, which lacks all that is outside the clone's folder, and which
//! includes the drafts beneath it. Saving that commit must neither drop the first nor take in the second.

use trunkline_model::{ChangeId, VersionNumber};
use trunkline_protocol::{Error, ErrorCode, Result};

use super::commits::PushedCommit;
use super::land::PushInProgress;
use crate::layers::Mark;

impl PushInProgress<'_> {
    /// The draft that a marked commit continues. The commit must hold that one whole draft, which must be
    /// in `may_replace`.
    pub(super) async fn draft_of_mark(
        &self,
        commit: &PushedCommit,
        may_replace: &[ChangeId],
    ) -> Result<Option<ChangeId>> {
        let Some(mark) = commit.mark() else { return Ok(None) };
        let refusal = |reason: &str| {
            Error::invalid(format!(
                "commit {} was fetched from {mark}, {reason}, or make the commit your own with \
                 `git commit --amend --reset-author`",
                commit.id
            ))
        };
        let Mark::Draft(number) = mark else {
            return Err(refusal("which may hold several drafts; fetch one of those instead"));
        };
        let version = match self.payer.client.draft_version(number).await {
            Err(error) if error.code == ErrorCode::NotFound => {
                return Err(refusal("which this cluster does not have; drop it"));
            }
            found => found?,
        };
        if let Some(lower) = version.parent {
            return Err(refusal(&format!(
                "and also holds the changes of version {lower}; continue the draft in a working \
                 copy, or fetch it again once {lower} has landed and you have run `trunkline draft \
                 rebase {number}`"
            )));
        }
        if !may_replace.contains(&version.draft) {
            return Err(refusal(&format!(
                "and can only replace that draft; amend that commit, and push it as the last one \
                 with `-o replace={number}`"
            )));
        }
        self.check_sees_all_files(number).await.map(|()| Some(version.draft))
    }

    /// Refuses to replace a version that changes a file outside this clone's folder.
    pub(super) async fn check_sees_all_files(&self, number: VersionNumber) -> Result<()> {
        let folder = self.repository.name.folder();
        if folder.is_root() {
            return Ok(());
        }
        let changes = match self.payer.client.draft_changes(number).await {
            // An expired version has no files left.
            Err(error) if error.code == ErrorCode::NotFound => Vec::new(),
            changes => changes?,
        };
        match changes.iter().map(|it| &it.change.path).find(|path| !folder.covers(path)) {
            None => Ok(()),
            Some(path) => Err(Error::invalid(format!(
                "version {number} brings a change of {path:?}, which is outside this clone's \
                 folder and would be dropped; continue the draft in a clone of the whole trunk, \
                 or in a working copy"
            ))),
        }
    }
}
