//! Lands the commits of a push, each at most once.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use trunkline_client::{Client, Staging};
use trunkline_git_format::GitId;
use trunkline_model::{BranchNumber, ChangeId, ChangesetId, RepoPath, Seq};
use trunkline_protocol::{
    Caller, Error, ErrorCode, LandRequest, LogRequest, NewChangeset, PackedObject, Resends, Result,
    Summary, new_retry_id,
};

use super::commits::{Chain, PushedCommit, forced_push};
use super::releases::PushedBranch;
use crate::Payer;
use crate::lands::lands_between;
use crate::limits::FILE_LISTS_AT_ONCE;
use crate::repository::Repository;
use crate::trunk::{TrunkState, summary};

/// Each attempt but the last is undone by a concurrent push of some of the same commits.
const ATTEMPTS_MAX: usize = 4;

/// A stack of which only a part has landed is `invalid`, and names that part's number.
fn is_about_a_landed_id(error: &Error) -> bool {
    matches!(error.code, ErrorCode::ChangeIdReused | ErrorCode::Invalid) && error.seq.is_some()
}

/// Git does not tell a server that a push is forced, so every push from an older commit gets this.
const LATER_COMMITS_STAY: &str = "has later commits than the one that you built on. \
    They stay, even if this push was forced.\nRun `git pull --rebase` to get them.\n";

/// A push whose pack has been read.
pub(super) struct PushInProgress<'a> {
    pub(super) trunk: &'a TrunkState,
    pub(super) payer: &'a Payer,
    pub(super) repository: &'a Repository,
    pub(super) caller: &'a Caller,
    pub(super) chain: Chain,
    /// `None` for a push to the trunk.
    pub(super) branch: Option<PushedBranch>,
}

impl PushInProgress<'_> {
    /// Lands the chain with the pusher's token, and gives its last number and the text for the user.
    pub(super) async fn land(&self) -> Result<(Seq, String)> {
        let base = self.chain.base.as_ref().map(|base| base.id);
        let is_on_tip = self.tip() == base;
        let name = self.branch.as_ref().map_or("", |branch| branch.known.name.as_str());
        let place = if self.branch.is_some() { "branch" } else { "trunk" };
        let note =
            if is_on_tip { String::new() } else { format!("The {place} {LATER_COMMITS_STAY}") };
        let describe = |seq| (seq, format!("Landed as {name}{seq}.\n{note}"));
        if let Some(base) = self.chain.base.as_ref().filter(|_| self.chain.commits.is_empty()) {
            // The pushed commit is on the trunk already. Unless it is the newest commit or the
            // pusher's own, the push asks to take later commits back.
            return match self.find(base.id).await? {
                Some(land) => Ok(describe(land.seq)),
                None if is_on_tip => Ok((base.seq, "There is nothing new to land.\n".into())),
                None => Err(forced_push()),
            };
        }
        self.check_related().await?;
        // A client that pushes again without pulling sends its landed commits again, because they
        // have other ids on the trunk. That is rare enough to be found out from the refusal.
        let mut landed = Vec::new();
        for _ in 0..ATTEMPTS_MAX {
            match self.land_after(&landed).await {
                Err(error) if is_about_a_landed_id(&error) => landed = self.find_landed().await?,
                outcome => return outcome.map(describe),
            }
        }
        Err(Error::unavailable("the same commits are being pushed from elsewhere"))
    }

    /// The newest commit of the branch that is pushed to.
    fn tip(&self) -> Option<GitId> {
        self.branch
            .as_ref()
            .map_or_else(|| self.repository.tip().map(|tip| tip.id), |branch| branch.tip)
    }

    pub(super) fn branch_number(&self) -> Option<BranchNumber> {
        self.branch.as_ref().map(|branch| branch.known.number)
    }

    /// A history that starts from nothing may fill an empty repository, or repeat the push that did.
    pub(super) async fn check_related(&self) -> Result<()> {
        let is_related = self.chain.base.is_some()
            || self.tip().is_none()
            || self.find(self.chain.commits[0].id).await?.is_some();
        if is_related { Ok(()) } else { Err(forced_push()) }
    }

    /// The land that the chain was written against.
    pub(super) async fn base(&self) -> Result<(Seq, ChangesetId)> {
        let base = self.chain.base.as_ref();
        if let Some(branch) = &self.branch {
            let seq = branch.number_of(base)?;
            let land = self
                .payer
                .client
                .log(LogRequest { from: seq, path: RepoPath::root(), limit: 1 })
                .await?;
            return Ok((seq, land.first().map_or(ChangesetId::ROOT, |land| land.id)));
        }
        // While the folder was empty, a file may have come and gone at its path. Those lands have no
        // commit, so no pull could ever resolve a conflict with them.
        if let Some((tip, through)) = self.repository.empty_through()
            && tip == base.map(|it| it.id)
            && through > Seq::ZERO
        {
            return Ok((through, summary(&self.payer.client, through).await?.id));
        }
        Ok(base.map_or((Seq::ZERO, ChangesetId::ROOT), |it| (it.seq, it.land)))
    }

    /// Stands for this repository and this token's name in change ids. It can never change, or a
    /// push that is repeated across an upgrade would be judged twice.
    pub(super) fn pusher_key(&self) -> [u8; 16] {
        let names = format!("{}\0{}", self.caller.account(), self.caller.grant.name);
        let hash = blake3::hash(&[&self.repository.key, names.as_bytes()].concat());
        *hash.as_bytes().first_chunk().expect("a hash has 32 bytes")
    }

    fn change_id(&self, commit: GitId) -> ChangeId {
        let id = format!("push:{commit}:{}", hex::encode(self.pusher_key()));
        ChangeId::new(id).expect("it has 78 bytes")
    }

    /// Uploads the contents of a stack that came in the pack, and then calls `send`. If the contents
    /// are few, `send` gets them instead.
    pub(super) async fn send_with_contents<T, F: Future<Output = Result<T>>>(
        &self,
        stage: fn(&Client) -> Staging,
        stack: &[NewChangeset],
        send: impl Fn(Vec<PackedObject>) -> F,
    ) -> Result<T> {
        let files =
            stack.iter().flat_map(|commit| commit.changes.iter()).filter_map(|change| change.file);
        let contents = BTreeSet::from_iter(files.map(|file| file.content));
        let objects =
            contents.iter().filter_map(|content| self.chain.contents.get(content)).flatten();
        let objects =
            Arc::new(BTreeMap::from_iter(objects.map(|object| (object.id(), object.clone()))));
        let mut suspects = self.payer.client.suspects(stack).await?;
        suspects.retain(|suspect| self.chain.contents.contains_key(&suspect.file.content));
        if !suspects.is_empty() {
            let objects = objects.clone();
            let read = move |id| Ok(objects[&id].clone());
            let check = move || suspects.iter().try_for_each(|suspect| suspect.check(&read));
            self.payer.compute(check).await?;
        }
        let mut resends = Resends::default();
        loop {
            let mut staging = stage(&self.payer.client);
            for object in objects.values() {
                staging.add_object(object.clone()).await?;
            }
            let inline = staging.finish().await?;
            let has_uploaded = inline.len() < objects.len();
            match send(inline).await {
                Err(refusal) if has_uploaded && resends.should_follow(&refusal) => {}
                verdict => return verdict,
            }
        }
    }

    /// The land that an earlier push made of this commit, if any.
    pub(super) async fn find(&self, commit: GitId) -> Result<Option<Summary>> {
        let client = &self.payer.client;
        let Some(seq) = client.find_change_on(self.branch_number(), self.change_id(commit)).await?
        else {
            return Ok(None);
        };
        // Any writer can use any change id. Believing this one would silently drop the commit.
        let land = summary(client, seq).await?;
        // An older land of a limited administrator's token has `NAME` as its author, and not `CREATOR/NAME`.
        let names = [&self.caller.actor().name, &self.caller.grant.name];
        if !names.contains(&&land.header.author) || land.header.landed_by != self.caller.account() {
            return Err(Error::invalid(format!(
                "land {seq} has taken the change id of commit {commit}; amend the commit, and push again"
            )));
        }
        Ok(Some(land))
    }

    /// The lands of the chain's first commits.
    async fn find_landed(&self) -> Result<Vec<Summary>> {
        let ids = Vec::from_iter(self.chain.commits.iter().map(|commit| commit.id));
        let mut found = stream::iter(ids).map(|id| self.find(id)).buffered(FILE_LISTS_AT_ONCE);
        let mut landed = Vec::new();
        while let Some(Some(land)) = found.try_next().await? {
            landed.push(land);
        }
        Ok(landed)
    }

    /// Lands the commits that follow those which have landed, and gives the last number.
    async fn land_after(&self, landed: &[Summary]) -> Result<Seq> {
        let commits = &self.chain.commits[landed.len()..];
        let (mut base, mut base_id) = self.base().await?;
        if let Some(last) = landed.last() {
            if commits.is_empty() {
                return Ok(last.seq);
            }
            self.check_lands_in_between(base, landed, commits).await?;
            (base, base_id) = (last.seq, last.id);
        }
        let stack = commits.iter().map(|it| it.changeset(self.change_id(it.id))).collect();
        // All sends share it, so that a refusal of the last also stops a delayed copy of the first.
        let retry_id = Some(new_retry_id());
        let request =
            &LandRequest { base, base_id: Some(base_id), stack, retry_id, ..Default::default() };
        let land = |objects| async move {
            let request = LandRequest { objects, ..request.clone() };
            match self.payer.client.land(request.clone()).await {
                Err(refusal) if refusal.needs_contents == Some(true) => {
                    self.send_reused_contents(commits).await.map_err(|_| refusal)?;
                    self.payer.client.land(request).await
                }
                verdict => verdict,
            }
        };
        self.send_with_contents(Client::stage, &request.stack, land).await
    }

    /// Uploads the contents that did not come in the pack, such as that of a renamed file.
    async fn send_reused_contents(&self, commits: &[PushedCommit]) -> Result<()> {
        let files = commits.iter().flat_map(|it| it.changes.iter()).filter_map(|it| it.file);
        let files =
            Vec::from_iter(files.filter(|it| !self.chain.contents.contains_key(&it.content)));
        let _memory = self.payer.reserve_for_reading(&files).await?;
        self.payer.client.upload_from_caches(&files).await
    }

    /// The rest of a chain lands with the chain's last landed commit as its base. The pusher has not
    /// seen what others landed before that number, and the land rule will not look there. So this
    /// applies the rule to those lands.
    async fn check_lands_in_between(
        &self,
        base: Seq,
        landed: &[Summary],
        rest: &[PushedCommit],
    ) -> Result<()> {
        let paths = rest.iter().flat_map(|commit| commit.changes.iter());
        let mut touched_by: BTreeMap<RepoPath, Option<Seq>> =
            paths.map(|change| (change.path.clone(), None)).collect();
        let through = landed.last().map_or(base, |last| last.seq);
        let mut lands =
            lands_between(self.trunk, self.payer, &self.repository.name, base, through).await;
        while let Some(land) = lands.try_next().await? {
            let seq = land.summary.seq;
            if landed.binary_search_by_key(&seq, |own| own.seq).is_ok() {
                continue;
            }
            for path in land.changes.into_iter().map(|change| change.path) {
                for folder in path.parents() {
                    touched_by.entry(folder).and_modify(|by| *by = Some(seq));
                }
                let inside =
                    touched_by.range_mut(path.clone()..).take_while(|(own, _)| path.covers(own));
                inside.for_each(|(_, by)| *by = Some(seq));
            }
        }
        let conflicts =
            Vec::from_iter(touched_by.into_iter().filter_map(|(path, by)| Some((path, by?))));
        if conflicts.is_empty() { Ok(()) } else { Err(Error::conflict(conflicts)) }
    }
}
