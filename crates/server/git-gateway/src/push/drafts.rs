//! Saves the commits of a push as a stack of drafts, for review.
//!
//! Every commit needs a change id. It continues the draft of that id, or the draft that the push names.
//! Nothing is guessed from its author, its subject or its files.

use std::collections::HashMap;
use std::fmt::Write;

use futures::{StreamExt, TryStreamExt, stream};
use trunkline_client::Client;
use trunkline_model::{ChangeId, DraftState, DraftVersion, Seq, VersionNumber};
use trunkline_protocol::{Draft, Error, ErrorCode, Result, SaveRequest, new_retry_id};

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
    /// Whether it takes `-o replace` to lead from the commit to the draft.
    is_named_by_option: bool,
}

impl Target {
    /// The replicas refuse to save a draft that has landed, and say so.
    fn unlanded(&self) -> Option<&Draft> {
        self.draft.as_ref().filter(|draft| draft.seq.is_none())
    }

    fn is_abandoned(&self) -> bool {
        self.draft.as_ref().is_some_and(|draft| draft.state == DraftState::Abandoned)
    }

    fn replaced_version(&self) -> Option<VersionNumber> {
        self.unlanded().map(|draft| draft.newest().number)
    }
}

impl PushInProgress<'_> {
    /// Saves one draft for each commit with the pusher's token, and gives the text for the user.
    /// A version that somebody else saved is replaced only if it is in `replaceable`.
    pub(super) async fn save_drafts(&self, replaceable: &[VersionNumber]) -> Result<String> {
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
        let pairs = || commits.iter().zip(&targets);
        for (commit, target) in pairs() {
            if let Some(draft) = target.unlanded() {
                self.check_may_replace(draft, commit, replaceable)?;
                self.check_sees_all_files(draft.newest().number).await?;
            }
        }
        // The user has named only the last commit, and may have forgotten those beneath it.
        if let Some((commit, _)) = pairs().rev().skip(1).find(|(_, target)| target.is_abandoned()) {
            return Err(Error::invalid(format!(
                "this push builds on commit {}, whose draft was abandoned; drop that commit with \
                 `git rebase -i`, or first bring it back by pushing it alone for review",
                commit.id
            )));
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
        let top =
            versions.last().ok_or_else(|| Error::unavailable("the replica named no version"))?;
        if targets.last().is_some_and(|last| last.is_named_by_option) {
            let _ = writeln!(
                text,
                "To keep this draft, push its next version with `-o replace={top}`."
            );
        }
        let _ = writeln!(text, "Once it is approved, land it with `trunkline submit {top}`.");
        Ok(text)
    }

    /// One target for each commit, in the order of the chain.
    async fn find_targets(&self, base: Seq, replaceable: &[VersionNumber]) -> Result<Vec<Target>> {
        let commits = &self.chain.commits;
        let mut named = Vec::new();
        for number in replaceable {
            named.push(self.payer.client.draft_version(*number).await?.draft);
        }
        let mut targets: Vec<Target> = stream::iter(0..commits.len())
            .map(|place| {
                let may_replace = if place + 1 == commits.len() { &named[..] } else { &[] };
                self.find_target(&commits[place], base, may_replace)
            })
            .buffered(FILE_LISTS_AT_ONCE)
            .try_collect()
            .await?;
        named.retain(|id| targets.iter().all(|target| target.id != *id));
        named.dedup();
        let is_last_marked = commits.last().is_some_and(|commit| commit.mark().is_some());
        if named.len() > usize::from(!is_last_marked) {
            return Err(Error::invalid(
                "`-o replace` can give one draft to the last commit; end each other commit's \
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

    /// The draft of the commit's mark, which must be in `may_replace`, or else that of its change id.
    async fn find_target(
        &self,
        commit: &PushedCommit,
        base: Seq,
        may_replace: &[ChangeId],
    ) -> Result<Target> {
        if let Some(id) = self.draft_of_mark(commit, may_replace).await? {
            return Ok(Target { is_named_by_option: true, ..self.target(id).await? });
        }
        let Some(change_id) = &commit.change_id else {
            let branch = self.branch.as_ref().map_or("main", |branch| branch.known.name.as_str());
            return Err(Error::invalid(format!(
                "commit {} has no change id, which a review needs; install the hook with `trunkline \
                 git-hook`, and add the ids with `git rebase -x 'git commit --amend --no-edit' \
                 origin/{branch}`",
                commit.id
            )));
        };
        // If the pusher has built on a draft's land, this commit is a further change, such as a
        // cherry-pick that brings back a reverted one.
        let is_past = |draft: &Draft| draft.seq.is_some_and(|seq| seq <= base);
        Ok(self.look_up(change_id, is_past).await?.1)
    }

    /// The last draft for this branch that the commit's change id has led to, in whatever state.
    pub(super) async fn newest_draft_of(&self, commit: &PushedCommit) -> Result<Option<Draft>> {
        let Some(change_id) = &commit.change_id else { return Ok(None) };
        let (landed, target) = self.look_up(change_id, |draft| draft.seq.is_some()).await?;
        Ok(target.draft.or(landed))
    }

    /// Goes through this branch's drafts that a change id names, for as long as they are past. Gives the
    /// last of those, and the draft that follows it.
    async fn look_up(
        &self,
        change_id: &[u8],
        is_past: impl Fn(&Draft) -> bool,
    ) -> Result<(Option<Draft>, Target)> {
        let mut past = None;
        if let Some(id) = as_draft_id(change_id) {
            let target = self.target(id).await?;
            match &target.draft {
                Some(draft) if draft.newest().base.branch() != self.branch_number() => {}
                Some(draft) if is_past(draft) => past = target.draft,
                Some(_) => return Ok((past, target)),
                None => {}
            }
        }
        let ids = (1..=DRAFTS_PER_CHANGE_ID_MAX).map(|it| self.draft_id(change_id, it));
        for id in ids.filter(|id| !names_a_version(id.as_str())) {
            let target = self.target(id).await?;
            if !target.draft.as_ref().is_some_and(&is_past) {
                return Ok((past, target));
            }
            past = target.draft;
        }
        Err(Error::too_large(format!(
            "{DRAFTS_PER_CHANGE_ID_MAX} drafts have landed with the change id {:.80?}; give each \
             commit a `Change-Id:` line of its own",
            String::from_utf8_lossy(change_id)
        )))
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

/// Whether the pusher has named this version, or one from which only the server's rebases lead to it.
fn is_named(version: &DraftVersion, replaceable: &[VersionNumber]) -> bool {
    replaceable.iter().any(|it| (version.saved_as()..=version.number).contains(it))
}
