//! Lets a sender search its files for refused contents before it uploads them. The replicas judge
//! only the land or the save, and by then they have stored the uploads.

use std::collections::BTreeSet;

use trunkline_model::{BLOB_BYTES_MAX, RepoPath};
use trunkline_policy::{Policies, Suspect};
use trunkline_protocol::wire::{ContentRulesCall, PolicyText};
use trunkline_protocol::{NewChangeset, Result};

use crate::Client;

/// More than an object's id and header add to the size of its file.
const OBJECT_OVERHEAD_BYTES: u64 = 64;
const PATHS_PER_REQUEST: usize = 1000;

impl Client {
    /// The files that the head's policies would search. There are none if the stack is so small that
    /// its contents travel in the request itself.
    pub async fn suspects(&self, stack: &[NewChangeset]) -> Result<Vec<Suspect>> {
        let changes = || stack.iter().flat_map(|changeset| changeset.changes.iter());
        let sizes = changes().filter_map(|change| Some(change.file?.size + OBJECT_OVERHEAD_BYTES));
        if sizes.sum::<u64>() <= BLOB_BYTES_MAX as u64 {
            return Ok(Vec::new());
        }
        let mut folders = BTreeSet::from([RepoPath::root()]);
        for written in changes().filter(|change| change.file.is_some()) {
            folders.extend(written.path.parents());
        }
        let policies = self.refusing_policies(&folders).await?;
        Ok(stack.iter().flat_map(|changeset| policies.suspects(changeset)).collect())
    }

    /// See [`ContentRulesCall`].
    pub async fn content_rules(&self, folders: Vec<RepoPath>) -> Result<Vec<PolicyText>> {
        self.call(ContentRulesCall(folders)).await
    }

    /// Those policies of these folders that may refuse contents.
    pub async fn refusing_policies(&self, folders: &BTreeSet<RepoPath>) -> Result<Policies> {
        let mut policies = Policies::default();
        for folders in Vec::from_iter(folders.iter().cloned()).chunks(PATHS_PER_REQUEST) {
            let texts = self.content_rules(folders.to_vec()).await?;
            for PolicyText { folder, text, is_imported } in texts {
                policies.set(&folder, Some(&text), is_imported);
            }
        }
        Ok(policies)
    }
}
