//! Saves the commits of a push as a stack of drafts, for review.

use std::collections::HashMap;
use std::fmt::Write;

use trunkline_model::ChangeId;
use trunkline_protocol::{Error, Result, SaveRequest, new_retry_id};

use super::commits::PushedCommit;
use super::land::PushInProgress;

impl PushInProgress<'_> {
    /// Saves one draft for each commit with the pusher's token, and gives the text for the user.
    pub(super) async fn save_drafts(&self) -> Result<String> {
        let commits = &self.chain.commits;
        let Some(first) = commits.first() else {
            return Err(Error::invalid("these commits have landed, so there is nothing to review"));
        };
        if self.find(first.id).await?.is_some() {
            return Err(Error::invalid(format!(
                "commit {} has landed; run `git pull --rebase`",
                first.id
            )));
        }
        self.check_related().await?;
        let (base, base_id) = self.base().await?;
        let mut occurrences = HashMap::new();
        let stack = Vec::from_iter(commits.iter().map(|commit| {
            let occurrence: &mut u32 = occurrences.entry(&commit.identity).or_default();
            *occurrence += 1;
            commit.changeset(self.draft_id(commit, *occurrence))
        }));
        let ids = Vec::from_iter(stack.iter().map(|draft| draft.change_id.clone()));
        let request = SaveRequest {
            retry_id: new_retry_id(),
            base,
            base_id: Some(base_id),
            parent: None,
            stack,
            replaces: Vec::new(),
            objects: self.send_contents(self.payer.client.stage_draft(), commits).await?,
        };
        let mut text = String::new();
        let versions = self.payer.client.save_drafts(request).await?;
        for (id, version) in ids.iter().zip(&versions) {
            let _ = writeln!(text, "Saved the draft {id} as version {version}.");
        }
        let top =
            versions.last().ok_or_else(|| Error::unavailable("the replica named no version"))?;
        Ok(format!("{text}Once it is approved, land it with `trunkline submit {top}`.\n"))
    }

    /// The same for every version of a commit. `occurrence` tells apart the commits of one push that
    /// have the same identity.
    fn draft_id(&self, commit: &PushedCommit, occurrence: u32) -> ChangeId {
        let parts = [&self.pusher_key()[..], &occurrence.to_be_bytes(), &commit.identity];
        let id = hex::encode(&blake3::hash(&parts.concat()).as_bytes()[..10]);
        ChangeId::new(id).expect("it has 20 bytes")
    }
}
