//! Keeps a push from landing a commit that stands for a draft.
//!
//! Only a change id and a [mark](crate::layers::Mark) name a draft. Both are in the commit's own text,
//! so the verdict is the same on every gateway, and after a rebase or a restore.

use futures::{StreamExt, TryStreamExt, stream};
use trunkline_model::DraftState;
use trunkline_protocol::{Draft, Error, Result};

use super::commits::PushedCommit;
use super::land::PushInProgress;
use crate::limits::FILE_LISTS_AT_ONCE;

impl PushInProgress<'_> {
    pub(super) async fn refuse_commits_of_drafts(&self) -> Result<()> {
        let commits = &self.chain.commits;
        stream::iter(0..commits.len())
            .map(|place| self.refuse_commit_of_draft(&commits[place]))
            .buffered(FILE_LISTS_AT_ONCE)
            .try_collect()
            .await
    }

    async fn refuse_commit_of_draft(&self, commit: &PushedCommit) -> Result<()> {
        let refusal = if let Some(mark) = commit.mark() {
            Error::invalid(format!(
                "commit {} was fetched from {mark}, which lands only with `trunkline submit`; drop \
                 that commit with `git rebase -i`, or make it your own with `git commit --amend \
                 --reset-author`",
                commit.id
            ))
        } else if let Some(draft) = self.newest_draft_of(commit).await? {
            names_a_draft(commit, &draft)
        } else {
            return Ok(());
        };
        // A repeated push must succeed. It does not land this commit again.
        self.find(commit.id).await?.map(drop).ok_or(refusal)
    }
}

fn names_a_draft(commit: &PushedCommit, draft: &Draft) -> Error {
    let version = draft.newest().number;
    let situation = match (draft.seq, draft.state) {
        (Some(seq), _) => format!("has landed as {seq};"),
        (None, DraftState::Open) => {
            format!("is open; submit it with `trunkline submit {version}`,")
        }
        (None, _) => "is closed;".to_owned(),
    };
    Error::invalid(format!(
        "commit {} has the change id of the draft {version}, which {situation} drop the commit with \
         `git rebase -i`, or give it a new id by deleting its `Change-Id:` line",
        commit.id
    ))
}
