//! Lets a sender search its files for refused contents before it uploads them. The replicas judge
//! only the land or the save, and by then they have stored the uploads.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::timeout;
use trunkline_model::{BLOB_BYTES_MAX, Mode, Name, RepoPath, Selection, Seq};
use trunkline_policy::{POLICY_BYTES_MAX, Policies, Suspect, policy_folder};
use trunkline_protocol::wire::{ContentRulesCall, PolicyText};
use trunkline_protocol::{Error, ErrorCode, Freshness, NewChangeset, Result};

use crate::Client;

/// More than an object's id and header add to the size of its file.
const OBJECT_OVERHEAD_BYTES: u64 = 64;
const PATHS_PER_REQUEST: usize = 1000;
const READS_AT_ONCE: usize = 16;
const READ_TIME_MAX: Duration = Duration::from_secs(3);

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
        let policies = match self.refusing_policies(&folders).await? {
            Some(policies) => policies,
            None => self.policies_from_files(&folders).await,
        };
        Ok(stack.iter().flat_map(|changeset| policies.suspects(changeset)).collect())
    }

    /// See [`ContentRulesCall`].
    pub async fn content_rules(&self, folders: Vec<RepoPath>) -> Result<Vec<PolicyText>> {
        self.call_with_fallback(ContentRulesCall(folders)).await
    }

    /// Those policies of these folders that may refuse contents, or `None` from a node of release 0.2.0.
    pub async fn refusing_policies(
        &self,
        folders: &BTreeSet<RepoPath>,
    ) -> Result<Option<Policies>> {
        let mut policies = Policies::default();
        for folders in Vec::from_iter(folders.iter().cloned()).chunks(PATHS_PER_REQUEST) {
            let texts = match self.content_rules(folders.to_vec()).await {
                Err(error) if error.code == ErrorCode::Unsupported => return Ok(None),
                texts => texts?,
            };
            for PolicyText { folder, text, is_imported } in texts {
                policies.set(&folder, Some(&text), is_imported);
            }
        }
        Ok(Some(policies))
    }

    /// Release 0.2.0 serves policies only as files, which may need the blob store.
    async fn policies_from_files(&self, folders: &BTreeSet<RepoPath>) -> Policies {
        let name = Name::new("POLICY").expect("the name is valid");
        let paths = Vec::from_iter(folders.iter().filter_map(|folder| folder.join(&name).ok()));
        let read = async {
            match self.policies(&paths, Freshness::Known).await? {
                known if known.content_rules_digest() == 0 => Ok(known),
                // Only a change that may be refused pays for asking a quorum.
                _ => self.policies(&paths, Freshness::Confirmed).await,
            }
        };
        // Lands must go on while the blob store is down, and the replicas search the files in any case.
        timeout(READ_TIME_MAX, read).await.ok().and_then(Result::ok).unwrap_or_default()
    }

    async fn policies(&self, paths: &[RepoPath], freshness: Freshness) -> Result<Policies> {
        let (head, mut files) = (self.head_above(Seq::ZERO, freshness).await?, Vec::new());
        for paths in paths.chunks(PATHS_PER_REQUEST) {
            let selection = Selection::from(paths.to_vec());
            for item in self.manifest(head, Seq::ZERO, &selection).await?.items {
                let file = item.file.filter(|file| {
                    file.size <= POLICY_BYTES_MAX && matches!(file.mode, Mode::File | Mode::Exec)
                });
                files.extend(policy_folder(&item.path).zip(file));
            }
        }
        let read = |(folder, file)| async move {
            let pieces: Vec<Bytes> = self.read_file(file).try_collect().await?;
            Ok::<_, Error>((folder, pieces.concat()))
        };
        let mut texts = stream::iter(files).map(read).buffer_unordered(READS_AT_ONCE);
        let mut policies = Policies::default();
        while let Some((folder, text)) = texts.try_next().await? {
            policies.set(&folder, str::from_utf8(&text).ok(), false);
        }
        Ok(policies)
    }
}
