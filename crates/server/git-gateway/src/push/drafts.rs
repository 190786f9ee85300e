//! Saves the commits of a push as a stack of drafts, for review.
//!
//! A commit continues a draft only if it has that draft's change id, or if the push names the draft.
//! Nothing is guessed from its author, its subject or its files.

use std::collections::HashMap;
use std::fmt::Write;

use futures::{StreamExt, TryStreamExt, stream};
use trunkline_client::Client;
use trunkline_model::{ChangeId, DraftVersion, Layer, Seq, VersionNumber};
use trunkline_protocol::{
    Draft, Error, ErrorCode, LayerObject, LayerRole, Result, SaveRequest, new_retry_id,
};

use super::commits::PushedCommit;
use super::land::PushInProgress;
use crate::limits::{DRAFTS_PER_CHANGE_ID_MAX, FILE_LISTS_AT_ONCE};

/// The ids that a gateway gives to drafts have this many hexadecimal digits.
const DRAFT_ID_DIGITS: usize = 20;

/// The draft in which a commit is saved.
struct Target {
    id: ChangeId,
    /// `None` if the draft is new.
    draft: Option<Draft>,
    /// Whether only `-o replace` leads from the commit to the draft.
    is_named_by_option: bool,
}

impl Target {
    /// The replicas refuse to save a draft that has landed, and say so.
    fn unlanded(&self) -> Option<&Draft> {
        self.draft.as_ref().filter(|draft| draft.seq.is_none())
    }

    fn replaced_version(&self) -> Option<VersionNumber> {
        self.unlanded().map(|draft| draft.newest().number)
    }
}

impl PushInProgress<'_> {
    /// Saves one draft for each commit with the pusher's token, and gives their records and the text for the user.
    /// A version that somebody else saved is replaced only if it is in `replaceable`.
    pub(super) async fn save_drafts(
        &self,
        replaceable: &[VersionNumber],
    ) -> Result<(Vec<LayerObject>, String)> {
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
        let targets = self.find_targets(base, replaceable).await?;
        let saved_ids = Vec::from_iter(targets.iter().map(|target| &target.id));
        let pairs = || commits.iter().zip(&targets);
        for (commit, target) in pairs() {
            if let Some(draft) = target.unlanded() {
                self.check_may_replace(draft, commit, replaceable)?;
                self.check_keeps_stack(draft, commit, &saved_ids).await?;
            } else {
                self.check_is_one_whole_draft(commit).await?;
            }
        }
        let stack = pairs().map(|(commit, target)| commit.changeset(target.id.clone())).collect();
        let request = SaveRequest {
            retry_id: new_retry_id(),
            base,
            base_id: Some(base_id),
            parent: None,
            stack,
            replaces: targets.iter().filter_map(Target::replaced_version).collect(),
            objects: Vec::new(),
            spares_other_saves: false,
            keeps_mode: Vec::new(),
        };
        let mut text = String::new();
        let save =
            |objects| self.payer.client.save_drafts(SaveRequest { objects, ..request.clone() });
        let versions = self.send_with_contents(Client::stage_draft, &request.stack, save).await?;
        for (target, version) in targets.iter().zip(&versions) {
            let _ = writeln!(text, "Saved the draft {} as version {version}.", target.id);
            if let Some(replaced) = target.replaced_version().filter(|old| old != version) {
                let _ = writeln!(text, "It replaces version {replaced}.");
            }
        }
        let needs_line = |(commit, target): &(&PushedCommit, &Target)| {
            commit.change_id.is_none() && fits_in_trailer(&target.id)
        };
        if let Some((commit, target)) = pairs().find(needs_line) {
            let _ = writeln!(
                text,
                "Commit {:.12} has no `Change-Id:` line, so amending or rebasing it would start a \
                 new draft.\nTo keep this draft, end the commit's message with the line \
                 `Change-Id: {}`.\nRun `trunkline git-hook` to install a hook that gives new \
                 commits such a line.",
                commit.id.to_string(),
                target.id
            );
        }
        let top =
            versions.last().ok_or_else(|| Error::unavailable("the replica named no version"))?;
        if pairs().next_back().is_some_and(|last| last.1.is_named_by_option && !needs_line(&last)) {
            let _ = writeln!(
                text,
                "To keep this draft, push its next version with `-o replace={top}`."
            );
        }
        let _ = writeln!(text, "Once it is approved, land it with `trunkline submit {top}`.");
        // A commit with the same files and message as its draft makes no version to hold its hash.
        let saved = commits.iter().zip(&versions).flat_map(|(commit, version)| {
            let (role, layer) = (LayerRole::PushedCommit, Layer::Draft(*version));
            [commit.id, commit.parsed().lasting_id()].map(|id| LayerObject {
                id: id.0,
                role,
                layer,
            })
        });
        Ok((saved.collect(), text))
    }

    /// One target for each commit, in the order of the chain.
    async fn find_targets(&self, base: Seq, replaceable: &[VersionNumber]) -> Result<Vec<Target>> {
        let commits = &self.chain.commits;
        let mut targets: Vec<Target> = stream::iter(0..commits.len())
            .map(|place| self.find_target(&commits[place], base))
            .buffered(FILE_LISTS_AT_ONCE)
            .try_collect()
            .await?;
        let mut named = Vec::new();
        for number in replaceable {
            let id = self.payer.client.draft_version(*number).await?.draft;
            if targets.iter().all(|target| target.id != id) && !named.contains(&id) {
                named.push(id);
            }
        }
        if named.len() > 1 {
            return Err(Error::invalid(
                "`-o replace` can give a draft only to the last commit; end each other commit's \
                 message with the line `Change-Id: ID`, where ID is its draft's id",
            ));
        }
        if let (Some(id), Some(last)) = (named.pop(), targets.last_mut()) {
            *last = Target { is_named_by_option: true, ..self.target(id).await? };
        }
        let mut commit_by_draft = HashMap::new();
        for (commit, target) in commits.iter().zip(&targets) {
            if let Some(other) = commit_by_draft.insert(&target.id, commit.id) {
                return Err(Error::invalid(format!(
                    "the commits {other} and {} have the same change id; squash them, or remove \
                     the `Change-Id:` line from one",
                    commit.id
                )));
            }
        }
        Ok(targets)
    }

    /// The draft of the commit's change id, or else the draft of this very commit.
    async fn find_target(&self, commit: &PushedCommit, base: Seq) -> Result<Target> {
        // If the pusher has built on a draft's land, this commit is a further change, such as a
        // cherry-pick that brings back a reverted one.
        let is_past = |draft: &Draft| draft.seq.is_some_and(|seq| seq <= base);
        if let Some(id) = commit.change_id.as_deref().and_then(as_draft_id) {
            let target = self.target(id).await?;
            if target.draft.as_ref().is_some_and(|draft| {
                !is_past(draft) && draft.newest().base.branch() == base.branch()
            }) {
                return Ok(target);
            }
        }
        let identity = commit.change_id.as_deref().unwrap_or(&commit.id.0);
        for occurrence in 1..=DRAFTS_PER_CHANGE_ID_MAX {
            let id = self.draft_id(identity, occurrence);
            if names_a_version(id.as_str()) {
                continue;
            }
            let target = self.target(id).await?;
            if !target.draft.as_ref().is_some_and(is_past) {
                return Ok(target);
            }
        }
        Err(Error::too_large(format!(
            "{DRAFTS_PER_CHANGE_ID_MAX} drafts have landed with the change id of commit {}; give \
             each commit a `Change-Id:` line of its own",
            commit.id
        )))
    }

    /// The commit's draft for the branch that is pushed to.
    pub(super) async fn draft_of(&self, commit: &PushedCommit, base: Seq) -> Result<Option<Draft>> {
        Ok(self.find_target(commit, base).await?.draft)
    }

    /// The drafts that the commit's change id names, or has ever led to on this branch.
    pub(super) async fn drafts_of_change_id(&self, commit: &PushedCommit) -> Result<Vec<Draft>> {
        let mut drafts = Vec::new();
        let Some(change_id) = &commit.change_id else { return Ok(drafts) };
        if let Some(id) = as_draft_id(change_id) {
            drafts.extend(self.target(id).await?.draft);
        }
        let ids = (1..=DRAFTS_PER_CHANGE_ID_MAX).map(|it| self.draft_id(change_id, it));
        for id in ids.filter(|id| !names_a_version(id.as_str())) {
            let Some(draft) = self.target(id).await?.draft else { break };
            drafts.push(draft);
        }
        Ok(drafts)
    }

    async fn target(&self, id: ChangeId) -> Result<Target> {
        let draft = match self.payer.client.draft(id.clone()).await {
            Err(error) if error.code == ErrorCode::NotFound => None,
            found => Some(found?),
        };
        Ok(Target { id, draft, is_named_by_option: false })
    }

    /// An amended commit does not tell whether the pusher has seen a version of somebody else.
    fn check_may_replace(
        &self,
        draft: &Draft,
        commit: &PushedCommit,
        replaceable: &[VersionNumber],
    ) -> Result<()> {
        let newest = draft.newest();
        // A clean rebase by the server adds nobody's work.
        let saved = draft.versions.iter().find(|it| Some(it.number) == newest.rebase_of);
        let saved = saved.unwrap_or(newest);
        let is_same =
            (newest.digest, &newest.message) == (commit.changes.digest(), &commit.message);
        if saved.actor == self.caller.actor() || is_same || is_named(newest, replaceable) {
            return Ok(());
        }
        let DraftVersion { number, actor, .. } = saved;
        Err(Error::invalid(format!(
            "{} has saved version {number} of the draft of commit {}; see it with `trunkline draft \
             show {number}`, add its edits to your commit, and push with `-o replace={number}`",
            actor.name, commit.id
        )))
    }

    /// The same for every version of a commit. `occurrence` tells apart the changes that have the
    /// same identity. The formula can never change, or open drafts would lose their commits.
    fn draft_id(&self, identity: &[u8], occurrence: u32) -> ChangeId {
        // A cherry-pick keeps its `Change-Id:` line, and needs a draft of its own on each branch.
        let branch =
            self.branch_number().map(|branch| format!("branch {}", branch.0)).unwrap_or_default();
        let parts =
            [&self.pusher_key()[..], branch.as_bytes(), &occurrence.to_be_bytes(), identity];
        let id = hex::encode(&blake3::hash(&parts.concat()).as_bytes()[..DRAFT_ID_DIGITS / 2]);
        ChangeId::new(id).expect("it has 20 bytes")
    }
}

/// No draft may have an id such as `d0123456789012345678`.
fn names_a_version(id: &str) -> bool {
    id.parse::<VersionNumber>().is_ok()
}

/// A commit's change id, if a draft can have it as its id.
fn as_draft_id(change_id: &[u8]) -> Option<ChangeId> {
    let id = str::from_utf8(change_id).ok()?;
    ChangeId::new(id).ok().filter(|_| !names_a_version(id))
}

/// Whether a `Change-Id:` line gives this id back unchanged.
fn fits_in_trailer(id: &ChangeId) -> bool {
    id.as_str().trim() == id.as_str() && !id.as_str().contains(char::is_control)
}

/// Whether the pusher has named this version, or one from which only the server's rebases lead to it.
fn is_named(version: &DraftVersion, replaceable: &[VersionNumber]) -> bool {
    replaceable.iter().any(|it| (version.saved_as()..=version.number).contains(it))
}
