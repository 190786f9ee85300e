//! Keeps a push for review from changing which files belong to which draft of a stack.
//!
//! Git shows a version as one commit, which lacks all that is outside the clone's folder, and which
//! includes the drafts beneath it. Saving that commit must neither drop the first nor take in the second.

use std::collections::HashMap;

use trunkline_client::Client;
use trunkline_model::{ChangeId, DraftState, DraftVersion, FileEntry, RepoPath, VersionNumber};
use trunkline_protocol::{Draft, Error, ErrorCode, Result};

use super::commits::PushedCommit;
use super::land::PushInProgress;

/// What each changed path holds afterwards.
type Files = HashMap<RepoPath, Option<FileEntry>>;

/// A version that lies beneath another.
struct LowerVersion {
    number: VersionNumber,
    is_open: bool,
    unlanded: Files,
}

impl PushInProgress<'_> {
    /// `commit` continues `draft`, and `saved` has all drafts of this push.
    pub(super) async fn check_keeps_stack(
        &self,
        draft: &Draft,
        commit: &PushedCommit,
        saved: &[&ChangeId],
    ) -> Result<()> {
        let (client, folder) = (&self.payer.client, self.repository.name.folder());
        let is_fetched = draft.versions.iter().any(|it| commit.has_author(&it.actor.name));
        // A fetched commit can lose its author, but somebody else's draft comes only by a fetch.
        let may_be_fetched = is_fetched || draft.versions[0].actor.name != self.caller.actor().name;
        if folder.is_root() && !may_be_fetched {
            return Ok(());
        }
        let (newest, replaced) = (draft.newest(), draft.newest().number);
        let own = files_of(client, replaced).await?;
        let beneath = lower_versions(client, newest, saved).await?;
        let open = beneath.iter().filter(|lower| lower.is_open).flat_map(|it| it.unlanded.keys());
        if let Some(path) = own.keys().chain(open).filter(|path| !folder.covers(path)).min() {
            return Err(Error::invalid(format!(
                "version {replaced} brings a change of {path:?}, which is outside this clone's \
                 folder and would be dropped; continue the draft in a clone of the whole trunk, \
                 or in a working copy"
            )));
        }
        if !may_be_fetched {
            return Ok(());
        }
        for LowerVersion { number, is_open, unlanded } in beneath {
            if commit.changes.iter().any(|change| {
                unlanded.get(&change.path).is_some_and(|file| is_fetched || *file == change.file)
            }) {
                let other_way = match is_open {
                    true => format!("after {number} has landed"),
                    false => "take out those changes, which have been withdrawn".to_owned(),
                };
                return Err(Error::invalid(format!(
                    "commit {} also holds the changes of version {number}, which lies beneath \
                     {replaced}; continue a stacked draft in a working copy, or {other_way}",
                    commit.id
                )));
            }
        }
        // The commit may have been fetched before the draft left its stack.
        let mut earlier =
            Vec::from_iter(draft.versions.iter().filter(|it| it.parent != newest.parent));
        earlier.dedup_by_key(|version| version.parent);
        for version in earlier {
            for LowerVersion { number, unlanded, .. } in
                lower_versions(client, version, saved).await?
            {
                if commit.changes.iter().any(|change| {
                    let has_it = |files: &Files| files.get(&change.path) == Some(&change.file);
                    has_it(&unlanded) && !has_it(&own)
                }) {
                    return Err(Error::invalid(format!(
                        "commit {} also holds the changes of version {number}, which no longer lies \
                         beneath its draft; fetch refs/drafts/{replaced}, and amend that commit",
                        commit.id
                    )));
                }
            }
        }
        Ok(())
    }
}

/// The versions beneath `top`. They end before a draft in `saved`, which is checked in its own turn.
async fn lower_versions(
    client: &Client,
    top: &DraftVersion,
    saved: &[&ChangeId],
) -> Result<Vec<LowerVersion>> {
    let (mut found, mut next) = (Vec::new(), top.parent);
    while let Some(number) = next {
        let version = match client.draft_version(number).await {
            Err(error) if error.code == ErrorCode::NotFound => break,
            version => version?,
        };
        if saved.contains(&&version.draft) {
            break;
        }
        let draft = client.draft(version.draft).await?;
        let mut unlanded = files_of(client, number).await?;
        if let Some(seq) = draft.seq {
            // A rebase by the server gives the same changes other contents.
            let rebased = match draft.newest() {
                newest if newest.is_rebase_of(number) => files_of(client, newest.number).await?,
                _ => unlanded.clone(),
            };
            unlanded.retain(|path, _| rebased.contains_key(path));
            for change in client.changes(seq).await? {
                if rebased.get(&change.path) == Some(&change.file) {
                    unlanded.remove(&change.path);
                }
            }
        }
        found.push(LowerVersion { number, is_open: draft.state == DraftState::Open, unlanded });
        next = version.parent;
    }
    Ok(found)
}

/// An expired version has no files left.
async fn files_of(client: &Client, number: VersionNumber) -> Result<Files> {
    match client.draft_changes(number).await {
        Err(error) if error.code == ErrorCode::NotFound => Ok(Files::new()),
        changes => Ok(changes?.into_iter().map(|it| (it.change.path, it.change.file)).collect()),
    }
}
