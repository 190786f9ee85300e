//! The calls that have a single reply.

use std::sync::Arc;

use trunkline_model::{
    Change, ChangeId, Chunk, ObjectId, Page, RepoPath, Revision, Selection, Seq, View,
};
use trunkline_protocol::wire::{
    AuthorsCall, ChangesCall, CompressedManifestCall, ConfirmRevocationsCall, DraftUploadCall,
    FindChangeCall, FindGitCommitCall, HeadCall, MissingBlobsCall, MissingDraftBlobsCall,
    RevisionsCall, RevocationNews, RevocationNewsCall, StatusCall, UploadCall, ViewCall,
};
use trunkline_protocol::{
    AdminReply, AdminRequest, Blame, BlameRequest, Error, ErrorCode, Freshness, GitHeadOffer,
    GitIndexReply, GitIndexRequest, HookChange, HookList, LandRequest, LandsByRequest, LogRequest,
    Manifest, ManifestRequest, NewChangeset, PackedObject, PathRevision, RequestId, Result,
    Revocations, SearchPage, SearchRequest, SignInReply, SignInRequest, Status, Summary,
};

use crate::Client;
use crate::releases::with_numbers_beside;
use crate::request::EncodedCall;

impl Client {
    /// The status of one node. The head in it may be below the highest head that this client has
    /// seen, which is called its [floor](crate::HeadFloor).
    pub async fn status(&self) -> Result<Status> {
        self.call(StatusCall).await
    }

    /// The head, which is never below a number that this client has seen.
    pub async fn head(&self, freshness: Freshness) -> Result<Seq> {
        self.head_at_least(Seq::ZERO, freshness).await
    }

    /// Like [`Self::head`], and not below `min` either. For a number on a branch, it is the branch's head.
    pub async fn head_at_least(&self, min: Seq, freshness: Freshness) -> Result<Seq> {
        if min.is_on_branch() {
            return self.branch_head(min).await;
        }
        let (floor, freshness) = self.floor().demand(freshness);
        let failure =
            match self.asking_for(freshness).call(HeadCall(min.max(floor), freshness)).await {
                Ok(head) if freshness == Freshness::Known => return Ok(self.floor().raise(head)),
                Ok(head) => return Ok(self.floor().confirm(head)),
                Err(failure) => failure,
            };
        // A node that is below the floor may only lag. If a quorum is below it, no retry will help.
        if failure.seq.is_some_and(|readable| readable < floor)
            && self.floor().is_saved()
            && let Ok(head) = self.quorum_head().await
            && head < floor
        {
            let message = format!(
                "this machine has seen trunk {floor}, but the trunk now ends at {head}, so the \
                 cluster has lost lands; to accept that, run `trunkline daemon stop` and delete \
                 `heads` in this machine's cache folder"
            );
            return Err(Error::new(ErrorCode::WrongTrunk, message));
        }
        Err(failure)
    }

    /// The head that a quorum confirms, even if it is below the floor. It can be below a number
    /// that was seen earlier only if the replicas' disks and the blob store have all gone back.
    pub async fn quorum_head(&self) -> Result<Seq> {
        let confirmed = Freshness::Confirmed;
        self.asking_for(confirmed).call(HeadCall(Seq::ZERO, confirmed)).await
    }

    /// The head for a working copy that is based on `base`. Fails if the trunk now ends before
    /// `base`.
    ///
    /// This ignores the floor, which may include lost lands that this working copy never saw.
    pub async fn head_above(&self, base: Seq, freshness: Freshness) -> Result<Seq> {
        if base.is_on_branch() {
            return self.branch_head(base).await;
        }
        if freshness == Freshness::Known {
            let head = self.call(HeadCall(Seq::ZERO, freshness)).await?;
            if head >= base {
                return self.note_seen(head, Ok(head));
            }
        }
        let head = self.quorum_head().await?;
        self.floor().confirm(head);
        if head < base { Err(Error::lost_base(base)) } else { Ok(head) }
    }

    /// The tree at a revision.
    pub async fn view(&self, at: impl Into<Revision>) -> Result<View> {
        let at = at.into();
        self.note_seen(at.trunk_seq(), self.call_in_bulk(ViewCall(at)).await)
    }

    /// One page of the selected files that differ between two numbers.
    pub async fn manifest_page(&self, request: ManifestRequest) -> Result<Manifest> {
        // Fewer paths take under 100 KB as they are.
        const COMPRESSED_PATHS_MIN: usize = 1024;
        if request.selection.paths().len() >= COMPRESSED_PATHS_MIN {
            let answer = self.call_in_bulk(CompressedManifestCall::new(&request)?).await;
            return self.note_seen(request.at.trunk_seq(), answer);
        }
        self.note_seen(request.at.trunk_seq(), self.call(request).await)
    }

    /// All selected files that differ between `since` and `at`, as they are at `at`, in path order.
    /// Since [`Seq::ZERO`], that is every selected file.
    pub async fn manifest(
        &self,
        at: impl Into<Revision>,
        since: impl Into<Revision>,
        selection: &Selection,
    ) -> Result<Manifest> {
        let (at, since) = (at.into(), since.into());
        let page_after = |after| {
            self.manifest_page(ManifestRequest {
                at,
                since,
                selection: selection.clone(),
                after,
                outer_name: None,
            })
        };
        let mut whole = page_after(RepoPath::root()).await?;
        while let Some(after) = whole.next {
            let page = page_after(after).await?;
            if (page.at_id, page.since_id) != (whole.at_id, whole.since_id) {
                return Err(Error::unavailable("lands were lost while they were read; try again"));
            }
            whole.items.extend(page.items);
            whole.next = page.next;
        }
        Ok(whole)
    }

    /// Landed changesets without their files, newest first. Only an empty answer ends the history.
    pub async fn log(&self, request: LogRequest) -> Result<Vec<Summary>> {
        let summaries = self.call(request).await?;
        self.note_seen(summaries.first().map_or(Seq::ZERO, |newest| newest.seq), Ok(summaries))
    }

    /// A list that has the author of every land up to `at`, or `None` if the replica has no such list.
    pub async fn authors(&self, at: Seq) -> Result<Option<Vec<String>>> {
        self.call(AuthorsCall(at)).await
    }

    /// Like [`Self::log`] for a few authors. Gives `None` if the replica has not indexed them yet.
    pub async fn lands_by(&self, request: LandsByRequest) -> Result<Option<Vec<Summary>>> {
        self.note_seen(request.from, self.call(request).await)
    }

    /// The lands that touched a path, each with what it made of the path. The page ends at a rename,
    /// which has a [`PathRevision::source`]; the history goes on under that name.
    pub async fn revisions(&self, request: LogRequest) -> Result<Vec<PathRevision>> {
        self.note_seen(request.from, self.call(RevisionsCall(request)).await)
    }

    /// Which land wrote each line of a file. The node works it out, so no old version travels.
    pub async fn blame(&self, request: BlameRequest) -> Result<Blame> {
        self.note_seen(request.at, self.call(request).await)
    }

    /// One page of the lines of a revision that match a pattern.
    pub async fn search(&self, request: SearchRequest) -> Result<SearchPage> {
        self.note_seen(request.at.trunk_seq(), self.call(request).await)
    }

    /// The changes of one land whose paths sort after `after` (the root, for the first page).
    pub async fn changes_page(&self, seq: Seq, after: RepoPath) -> Result<Page<Change, RepoPath>> {
        self.note_seen(seq, self.call_in_bulk(ChangesCall(seq, after)).await)
    }

    /// All changes of one land, in path order.
    pub async fn changes(&self, seq: Seq) -> Result<Vec<Change>> {
        let Page { mut items, mut next } = self.changes_page(seq, RepoPath::root()).await?;
        while let Some(after) = next {
            let page = self.changes_page(seq, after).await?;
            items.extend(page.items);
            next = page.next;
        }
        Ok(items)
    }

    /// The number that a change id landed as.
    pub async fn find_change(&self, id: ChangeId, freshness: Freshness) -> Result<Option<Seq>> {
        let found = self.asking_for(freshness).call(FindChangeCall(id, freshness)).await?;
        self.note_seen(found.unwrap_or_default(), Ok(found))
    }

    /// The land whose Git commit id starts with these digits, on the trunk if it has landed there. The
    /// replicas know the ids of imported commits, and a Git gateway knows the others.
    pub async fn find_git_commit(&self, digits: &str) -> Result<Option<Seq>> {
        // This much can be answered without a quorum.
        let on_trunk = ChangeId::new(format!("{}{digits}", NewChangeset::GIT_ID_PREFIX))?;
        if let Some(seq) = self.find_change(on_trunk, Freshness::Known).await? {
            return Ok(Some(seq));
        }
        let imported = self.find_imported(digits.to_owned()).await?;
        let Some(imported) = imported else { return self.ask_gateways_for(digits).await };
        if digits.len() < trunkline_model::GIT_COMMIT_ID_BYTES {
            match self.ask_gateways_for(digits).await {
                Ok(Some(other)) if other != imported => {
                    return Err(Error::ambiguous_git_id(digits));
                }
                Err(error) if error.code == ErrorCode::Invalid => return Err(error),
                _ => {}
            }
        }
        Ok(Some(imported))
    }

    /// Has the first Git gateway that answers look up a commit.
    async fn ask_gateways_for(&self, digits: &str) -> Result<Option<Seq>> {
        let mut answer = Ok(None);
        for url in self.status().await?.git_gateways.unwrap_or_default() {
            // A proxy connects only to the configured nodes.
            if self.shared.has_proxy() {
                return Err(Error::unsupported(
                    "a Git id cannot be looked up through a shared node cache; name the land by its \
                     number, or unset TRUNKLINE_DAEMON",
                ));
            }
            answer = self.only(&url)?.call(FindGitCommitCall(digits.to_owned())).await;
            if !answer.as_ref().is_err_and(Error::is_retryable) {
                break;
            }
        }
        answer
    }

    /// Tells which of up to 100,000 blobs must be sent. A land may name the others as they are.
    pub async fn missing_blobs(&self, blobs: Vec<Chunk>) -> Result<Vec<ObjectId>> {
        self.call(MissingBlobsCall(blobs)).await
    }

    /// Sends up to 64 MiB of objects for a land to name within the next few hours.
    /// [`Self::stage`] takes any amount.
    pub async fn upload(&self, objects: Vec<PackedObject>) -> Result<()> {
        self.call(UploadCall(objects)).await
    }

    /// Like [`Self::missing_blobs`], for a draft that is about to be saved.
    pub async fn missing_draft_blobs(&self, blobs: Vec<Chunk>) -> Result<Vec<ObjectId>> {
        self.call(MissingDraftBlobsCall(blobs)).await
    }

    /// Sends up to 64 MiB of objects for a draft to name. [`Self::stage_draft`] takes any amount.
    pub async fn upload_for_draft(&self, objects: Vec<PackedObject>) -> Result<()> {
        self.call(DraftUploadCall(UploadCall(objects))).await
    }

    /// Lands a stack, and gives its last number. After a retryable error it may or may not have
    /// landed: send it again. [`Self::stage`] also packs and uploads the files.
    pub async fn land(&self, mut request: LandRequest) -> Result<Seq> {
        request.retry_id.get_or_insert_with(trunkline_protocol::new_retry_id);
        let base = request.base;
        let verdict = self.asking_for(Freshness::Confirmed).call(request).await;
        let seq = verdict.map_err(|error| with_numbers_beside(base, error))?;
        self.note_seen(seq, Ok(seq))
    }

    /// Reads or changes the Git index.
    pub async fn git_index(&self, request: GitIndexRequest) -> Result<GitIndexReply> {
        self.asking_for(Freshness::Confirmed).call(request).await
    }

    /// Records the head that a Git gateway is about to offer, and gives the newest such head.
    pub async fn offer_git_head(&self, offer: GitHeadOffer) -> Result<Option<Seq>> {
        self.asking_for(Freshness::Confirmed).call(offer).await
    }

    /// The revocations that a node knows, with their age.
    pub async fn revocation_news(&self) -> Result<RevocationNews> {
        self.call(RevocationNewsCall).await
    }

    /// See [`ConfirmRevocationsCall`].
    pub async fn confirm_revocations(&self, known: Arc<Revocations>) -> Result<bool> {
        self.call(ConfirmRevocationsCall(known)).await
    }

    /// Makes an administrator's request.
    pub async fn admin(&self, request: AdminRequest) -> Result<AdminReply> {
        self.call(request).await
    }

    /// Takes a step of signing in. The nodes ignore this client's own token.
    pub async fn sign_in(&self, request: SignInRequest) -> Result<SignInReply> {
        let encoded = EncodedCall::new(&request, RequestId::current())?;
        // A provider takes the second use of a code or a refresh token for a theft.
        let is_repeatable = matches!(request, SignInRequest::Exchange(_));
        self.call_encoded(&if is_repeatable { encoded } else { encoded.never_hedged() }).await
    }

    /// A page of the audit stream, from this event on. It is empty at the end of the stream.
    pub async fn audit_events(&self, from: u64) -> Result<Vec<trunkline_protocol::AuditEvent>> {
        match self.admin(AdminRequest::ReadAudit(from)).await? {
            AdminReply::Audit(events) => Ok(events),
            _ => Err(Error::unavailable("the cluster answered with no audit events; try again")),
        }
    }

    /// The hooks with their secrets, after this change if there is one.
    pub async fn hooks(&self, change: Option<HookChange>) -> Result<HookList> {
        match self.admin(change.map_or(AdminRequest::ListHooks, AdminRequest::ChangeHooks)).await? {
            AdminReply::Hooks(list) => Ok(list),
            _ => Err(Error::unsupported("the node did not answer with the hooks; upgrade it")),
        }
    }

    /// Raises the floor if the call succeeded, because an answer about a number proves that it
    /// exists.
    fn note_seen<T>(&self, seq: Seq, answer: Result<T>) -> Result<T> {
        answer.inspect(|_| {
            self.floor().raise(seq);
        })
    }
}
