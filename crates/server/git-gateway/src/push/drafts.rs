//! Saves the commits of a push as a stack of drafts, for review.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap};
use std::fmt::Write;

use futures::{StreamExt, TryStreamExt, stream};
use trunkline_model::{ChangeId, DraftState, DraftVersion, RepoPath, Seq, VersionNumber};
use trunkline_protocol::{Draft, Error, ErrorCode, Result, SaveRequest, new_retry_id};

use super::commits::PushedCommit;
use super::land::PushInProgress;
use crate::limits::{DRAFTS_PER_IDENTITY_MAX, FILE_LISTS_AT_ONCE};

/// The draft in which a commit is saved.
struct Target {
    /// The commit's place in the chain.
    place: usize,
    id: ChangeId,
    /// The newest version, unless the draft is new or has landed.
    newest: Option<VersionNumber>,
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
        let stack = targets.iter().map(|it| commits[it.place].changeset(it.id.clone())).collect();
        let request = SaveRequest {
            retry_id: new_retry_id(),
            base,
            base_id: Some(base_id),
            parent: None,
            stack,
            replaces: targets.iter().filter_map(|target| target.newest).collect(),
            objects: self.send_contents(self.payer.client.stage_draft(), commits).await?,
        };
        let mut text = String::new();
        let versions = self.payer.client.save_drafts(request).await?;
        for (Target { id, newest, .. }, version) in targets.iter().zip(&versions) {
            let _ = writeln!(text, "Saved the draft {id} as version {version}.");
            if let Some(replaced) = newest.filter(|newest| newest != version) {
                let _ = writeln!(text, "It replaces version {replaced}.");
            }
        }
        let top =
            versions.last().ok_or_else(|| Error::unavailable("the replica named no version"))?;
        Ok(format!("{text}Once it is approved, land it with `trunkline submit {top}`.\n"))
    }

    /// One target for each commit, in the order of the chain.
    async fn find_targets(&self, base: Seq, replaceable: &[VersionNumber]) -> Result<Vec<Target>> {
        let mut by_identity = HashMap::<&[u8], BTreeSet<usize>>::new();
        for (place, commit) in self.chain.commits.iter().enumerate() {
            by_identity.entry(&commit.identity).or_default().insert(place);
        }
        let mut targets: Vec<Target> = stream::iter(Vec::from_iter(by_identity.into_values()))
            .map(|places| self.match_drafts(places, base, replaceable))
            .buffer_unordered(FILE_LISTS_AT_ONCE)
            .try_concat()
            .await?;
        targets.sort_unstable_by_key(|target| target.place);
        Ok(targets)
    }

    /// Finds the drafts of commits that share one identity. It tries that identity's draft ids in
    /// order, and gives each to the waiting commit that is most likely a version of that draft.
    async fn match_drafts(
        &self,
        mut waiting: BTreeSet<usize>,
        base: Seq,
        replaceable: &[VersionNumber],
    ) -> Result<Vec<Target>> {
        let commits = &self.chain.commits;
        let sample = &commits[*waiting.first().expect("an identity comes from a commit")];
        let mut targets = Vec::new();
        for occurrence in 1..=DRAFTS_PER_IDENTITY_MAX {
            let id = self.draft_id(&sample.identity, occurrence);
            let draft = match self.payer.client.draft(id.clone()).await {
                Err(error) if error.code == ErrorCode::NotFound => None,
                found => Some(found?),
            };
            let place = match &draft {
                // An id such as `d0123456789012345678` names a version, so no new draft may have it.
                None if id.as_str().parse::<VersionNumber>().is_ok() => None,
                // The pusher has built on that land, so these commits are further changes.
                Some(draft) if draft.seq.is_some_and(|seq| seq <= base) => None,
                Some(draft) if !sample.has_change_id => {
                    self.closest_commit(&waiting, draft.newest()).await?
                }
                _ => waiting.first().copied(),
            };
            let Some(place) = place else { continue };
            // The replicas refuse to save a draft that has landed, and say so.
            let unlanded = draft.filter(|draft| draft.seq.is_none());
            if let Some(draft) = &unlanded {
                self.check_may_replace(draft, &commits[place], replaceable)?;
                self.check_is_amend(draft, &commits[place], replaceable).await?;
            }
            targets.push(Target { place, id, newest: unlanded.map(|it| it.newest().number) });
            waiting.remove(&place);
            if waiting.is_empty() {
                return Ok(targets);
            }
        }
        Err(Error::too_large(format!(
            "{DRAFTS_PER_IDENTITY_MAX} drafts have the author, date and subject of commit {}; give \
             each commit a `Change-Id:` line of its own",
            sample.id
        )))
    }

    /// The oldest of the commits that share the most paths with a version, unless none shares any.
    async fn closest_commit(
        &self,
        places: &BTreeSet<usize>,
        version: &DraftVersion,
    ) -> Result<Option<usize>> {
        let (mut shared_counts, mut next_page) = (vec![0; places.len()], Some(RepoPath::root()));
        // For a single commit, one shared path decides.
        while let Some(after) =
            next_page.filter(|_| !matches!(shared_counts[..], [count] if count > 0))
        {
            let page = self.payer.client.draft_changes_page(version.number, after).await?;
            for (place, shared_count) in places.iter().zip(&mut shared_counts) {
                let own = &self.chain.commits[*place].changes;
                // Both lists are sorted, and the shorter one is walked.
                *shared_count += if own.len() < page.items.len() {
                    let find = |path| page.items.binary_search_by(|it| it.change.path.cmp(path));
                    own.iter().filter(|change| find(&change.path).is_ok()).count()
                } else {
                    let find = |path| own.binary_search_by(|change| change.path.cmp(path));
                    page.items.iter().filter(|it| find(&it.change.path).is_ok()).count()
                };
            }
            next_page = page.next;
        }
        let sharing = places.iter().zip(shared_counts).filter(|(_, count)| *count > 0);
        Ok(sharing.min_by_key(|(_, count)| Reverse(*count)).map(|(place, _)| *place))
    }

    /// Git cannot fetch a draft, so the pusher cannot have built on a version of somebody else.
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

    /// Refuses a commit that may be another change, which would take the place of an open draft's change.
    async fn check_is_amend(
        &self,
        draft: &Draft,
        commit: &PushedCommit,
        replaceable: &[VersionNumber],
    ) -> Result<()> {
        let newest = draft.newest();
        if commit.has_change_id
            || draft.state != DraftState::Open
            || is_named(newest, replaceable)
            || !self.edits_only_other_lines(commit, newest).await?
        {
            return Ok(());
        }
        let number = newest.number;
        Err(Error::invalid(format!(
            "commit {} has the author, date and subject of version {number}, but edits only other \
             lines; if it is another change, give it another subject or a `Change-Id:` line, and \
             otherwise push with `-o replace={number}`",
            commit.id
        )))
    }

    /// The same for every version of a commit. `occurrence` tells apart the changes that have the
    /// same identity. The formula can never change, or open drafts would lose their commits.
    fn draft_id(&self, identity: &[u8], occurrence: u32) -> ChangeId {
        let parts = [&self.pusher_key()[..], &occurrence.to_be_bytes(), identity];
        let id = hex::encode(&blake3::hash(&parts.concat()).as_bytes()[..10]);
        ChangeId::new(id).expect("it has 20 bytes")
    }
}

/// Whether the pusher has named this version, or one from which only the server's rebases lead to it.
fn is_named(version: &DraftVersion, replaceable: &[VersionNumber]) -> bool {
    replaceable.iter().any(|it| (version.saved_as()..=version.number).contains(it))
}
