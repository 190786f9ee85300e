//! Landing the stack exactly once, wherever the command is killed.
//!
//! The request is saved before it leaves. The next command that needs the trunk sends the same request
//! again, and the trunk answers with the same number. Asking whether the id has landed would not be enough,
//! because the answer may be "no" while the first request is still on its way.
//!
//! Local commands go on meanwhile. If they change or remove one of the commits, the request is withdrawn
//! first, and they refuse unless the cluster confirms that. If it has landed by then, the difference stays
//! as a new commit (see `landed`).

use std::collections::HashSet;

use trunkline_model::{Object, ObjectId, RepoPath, Selection, Seq};
use trunkline_policy::Suspect;
use trunkline_protocol::{ErrorCode, Freshness, LandRequest, NewChangeset, PackedObject, Resends};

use super::WorkingCopy;
use super::landed::{Land, outcomes_of};
use crate::error::{Error, Result};
use crate::host::Notice;
use crate::parallel;
use crate::state::file::{encode, read_cache};
use crate::state::{Command, LandConditions, LandStatus, SentLand};

const SENT_MESSAGES: &str = "sent-messages";

/// The outcome of a land that the trunk accepted.
#[derive(Debug)]
pub struct LandOutcome {
    /// The number of the last commit.
    pub seq: Seq,
    /// How many commits this call landed. It is 0 if an earlier command had finished the land.
    pub commit_count: usize,
    /// The result of moving the base to `seq`: the uncommitted files that did not merge with the
    /// lands of others, or the reason why the base could not move yet.
    pub base_move: Result<Vec<RepoPath>>,
}

impl WorkingCopy<'_> {
    /// Lands the stack, after committing all edits if there is a message.
    pub fn land(&mut self, message: Option<&str>) -> Result<LandOutcome> {
        self.land_with(message, LandConditions::default())
    }

    /// Like [`Self::land`]. A land that an earlier command left unanswered keeps its own conditions.
    pub fn land_with(
        &mut self,
        message: Option<&str>,
        conditions: LandConditions,
    ) -> Result<LandOutcome> {
        self.refuse_if_showing_draft()?;
        let unsettled_count = self.state.head.sent.as_ref().map_or(0, |sent| sent.stack.len());
        let settled = self.settle_land()?;
        self.finish_resolving()?;
        if let Some((_, version)) = self.abandoned_commits()?.first() {
            return Err(Error::Abandoned(*version));
        }
        if let Some(message) = message {
            self.attribute_rules().prefetch_attributes();
            self.commit_edits(message, &Selection::everything())?;
        }
        if self.state.stack.is_empty() {
            // A caller that was killed before it saw the number must get that number when it asks
            // again.
            let LandStatus::Finished(seq) = self.state.head.land_status else {
                return Err(if message.is_some() {
                    Error::NothingChanged
                } else {
                    Error::NoCommit
                });
            };
            if message.is_none() && settled.is_none() && self.has_unlanded_work()? {
                return Err(Error::NoCommit);
            }
            if settled.is_none() && message.is_some_and(|message| !self.was_last_sent(message)) {
                return Err(Error::NothingChanged);
            }
            let commit_count = settled.map_or(0, |_| unsettled_count);
            return Ok(LandOutcome { seq, commit_count, base_move: Ok(Vec::new()) });
        }
        if let Some(seq) = settled {
            self.host.tell(Notice::EarlierLandFinished(self.origin().number_text(seq)));
        }
        self.select_committed_paths()?;
        self.record_missed_renames()?;
        let commit_count = self.state.commits_to_land().count();
        if commit_count == 0 {
            return Err(Error::OnlyEmptyCommits);
        }

        // An unanswered land cannot be undone. If the trunk cannot be reached at all, it is better to
        // find out before that.
        self.host.head(self.state.head.origin.base, Freshness::Known)?;
        self.attribute_rules().refuse_unconverted_commits()?;
        self.save_amended_drafts()?;
        self.note_sent_messages(message);
        let seq = self.upload_and_send(&conditions)?;
        let base_move = self.move_past_land(seq);
        Ok(LandOutcome { seq, commit_count, base_move })
    }

    /// Notes the messages with which the land that is about to be sent may be repeated.
    fn note_sent_messages(&self, given: Option<&str>) {
        let newest = self.state.stack.last().map(|commit| commit.message.as_str());
        let messages = Vec::from_iter(given.into_iter().chain(newest));
        let _ = std::fs::write(self.disk.state_folder().join(SENT_MESSAGES), encode(&messages));
    }

    /// Whether `land` with this message may repeat the last land. Any other message asks for a new
    /// land, and must not get the old number. Without the note, every message may be a repeat.
    fn was_last_sent(&self, message: &str) -> bool {
        let noted: Option<Vec<String>> = read_cache(&self.disk.state_folder().join(SENT_MESSAGES));
        noted.is_none_or(|messages| messages.iter().any(|sent| sent == message))
    }

    fn upload_and_send(&mut self, conditions: &LandConditions) -> Result<Seq> {
        if conditions.override_reason.is_none() {
            self.check_contents(&self.state.stack)?;
        }
        let mut resends = Resends::default();
        loop {
            let ids = self.local_objects(&self.state.stack)?;
            let inline_objects = self.stage(&ids)?;
            let may_retry = inline_objects.len() < ids.len();
            self.state.head.land_status = LandStatus::Unanswered;
            self.state.begin_log(&self.disk.state_folder())?;
            self.state.head.sent = Some(SentLand {
                base: self.origin().base,
                base_id: self.origin().base_id,
                stack: self.state.commits_to_land().cloned().collect(),
                conditions: conditions.clone(),
                retry_id: Some(trunkline_protocol::new_retry_id().marked_secret()),
                operation: self.state.head.newest(),
                is_withdrawn: None,
            });
            self.save()?;
            match self.send(inline_objects, false) {
                Err(Error::Trunk(refusal))
                    if may_retry
                        && resends.should_follow(&refusal)
                        && self.state.head.land_status == LandStatus::Idle => {}
                sent => return sent,
            }
        }
    }

    /// Finishes a land that an earlier command left unfinished, and gives its number if it landed.
    /// Fails with [`Error::ResentLandRefused`] if a land with `unchanged` paths is refused, so that
    /// the caller does not land the stack without that condition.
    pub fn settle_land(&mut self) -> Result<Option<Seq>> {
        let seq = match self.state.head.land_status {
            LandStatus::Idle | LandStatus::Finished(_) => return Ok(None),
            // The land may have been lost since it was acknowledged, and its number given to
            // another land.
            LandStatus::Acknowledged(_) => {
                let found = self.find_stack()?;
                self.note_answer(found)?;
                let Some(seq) = found else { return Ok(None) };
                seq
            }
            LandStatus::Unanswered if self.is_land_withdrawn()? => {
                let is_conditional = !self.sent().conditions.unchanged.is_empty();
                let found = self.give_up_land()?;
                self.note_answer(found)?;
                match found {
                    Some(seq) => seq,
                    None if is_conditional => {
                        let cause =
                            trunkline_protocol::Error::invalid("its commits have changed since");
                        return Err(Error::ResentLandRefused(cause));
                    }
                    None => return Ok(None),
                }
            }
            LandStatus::Unanswered => {
                let is_conditional = !self.sent().conditions.unchanged.is_empty();
                // Loading may have given the land a new id, by which this copy must be withdrawn.
                self.save()?;
                match self.send(self.stage(&self.local_objects(&self.sent().stack)?)?, true) {
                    Err(Error::Trunk(refusal))
                        if self.state.head.land_status == LandStatus::Idle =>
                    {
                        let refused = Error::ResentLandRefused(refusal);
                        return if is_conditional { Err(refused) } else { Ok(None) };
                    }
                    sent => sent?,
                }
            }
        };
        self.move_past_land(seq).map(|_| Some(seq))
    }

    fn is_land_withdrawn(&self) -> Result<bool> {
        let SentLand { stack, is_withdrawn, .. } = self.sent();
        // A stored state may have changed commits without that note.
        Ok(*is_withdrawn == Some(true)
            || self.state.commits_to_land().take(stack.len()).ne(stack)
            || self.abandoned_commits()?.iter().any(|(commit, _)| stack.contains(commit)))
    }

    /// Has the log refuse every copy of the sent land that is still on its way, and gives the land's number
    /// if a copy has got there first. Only then may the land be forgotten.
    fn give_up_land(&self) -> Result<Option<Seq>> {
        let &SentLand { base, retry_id, .. } = self.sent();
        match self.host.land(LandRequest { base, retry_id, ..LandRequest::default() }) {
            // A token that may no longer land can still see that a copy has landed.
            Err(Error::Trunk(refusal)) if !refusal.is_retryable() => match self.find_stack() {
                Ok(Some(seq)) => Ok(Some(seq)),
                _ => Err(Error::LandMayArrive(refusal)),
            },
            Err(Error::Trunk(silence)) => Err(Error::LandMayArrive(silence)),
            other => other.and_then(|_| self.find_stack()),
        }
    }

    /// Withdraws the sent land, and says what has become of it. The caller saves the state.
    pub(super) fn withdraw_land(&mut self) -> Result<Notice> {
        let has_landed =
            self.state.head.land_status != LandStatus::Unanswered || self.give_up_land()?.is_some();
        self.state.head.sent.iter_mut().for_each(|sent| sent.is_withdrawn = Some(true));
        if has_landed {
            return Ok(Notice::LandHasHappened);
        }
        // The next `land` must not drop a condition unnoticed, so it settles such a land itself.
        if self.sent().conditions.unchanged.is_empty() {
            (self.state.head.land_status, self.state.head.sent) = (LandStatus::Idle, None);
        }
        Ok(Notice::LandWithdrawn)
    }

    /// Moves the base to the land that was sent, and gives the files that did not merge with other lands.
    fn move_past_land(&mut self, seq: Seq) -> Result<Vec<RepoPath>> {
        let land_of = |commit: &NewChangeset| {
            let files = outcomes_of(&commit.changes);
            (
                commit.change_id.clone(),
                Land { seq, landed: files.clone(), saved: files, ..Land::default() },
            )
        };
        let landed = self.sent().stack.iter().map(land_of).collect();
        Ok(self.move_base(Command::Landed(seq), seq, &landed)?.unresolved)
    }

    fn sent(&self) -> &SentLand {
        self.state.head.sent.as_ref().expect("a land is under way")
    }

    /// Records the outcome of the land that was sent.
    fn note_answer(&mut self, seq: Option<Seq>) -> Result<()> {
        self.state.head.land_status = seq.map_or(LandStatus::Idle, LandStatus::Acknowledged);
        self.state.head.sent.take_if(|_| seq.is_none());
        self.save()
    }

    /// Sends the stack, and records the answer if one comes.
    fn send(&mut self, objects: Vec<PackedObject>, is_resent: bool) -> Result<Seq> {
        let SentLand { base, base_id, stack, conditions, retry_id, .. } = self.sent().clone();
        let (LandConditions { unchanged, override_reason }, base_id) = (conditions, Some(base_id));
        let request = LandRequest {
            base,
            base_id,
            stack,
            objects,
            unchanged,
            override_reason,
            retry_id,
            ..LandRequest::default()
        };
        let answer = match self.host.land(request.clone()) {
            Err(Error::Trunk(refusal)) if refusal.needs_contents == Some(true) => {
                // If this machine lacks a content too, the land must wait for the blob store.
                let objects = self.stage_all_contents().map_err(|_| Error::Trunk(refusal));
                objects.and_then(|objects| self.host.land(LandRequest { objects, ..request }))
            }
            answer => answer,
        };
        let verdict = match answer {
            // The trunk recognises the change ids, but later lands may have undone their changes.
            Ok(seq) if seq <= base => Err(landed_before_base(seq, &self.origin().number_text(seq))),
            Ok(seq) => Ok(seq),
            // A lost content may never be repaired, so it must not keep the stack frozen.
            Err(Error::Trunk(refusal)) if !refusal.is_retryable() || refusal.is_lost_content() => {
                self.confirm(refusal, is_resent)?
            }
            Err(unanswered) => return Err(unanswered),
        };
        self.note_answer(verdict.as_ref().ok().copied())?;
        Ok(verdict?)
    }

    /// Like [`Self::stage`], also for the contents that have landed before, such as that of a renamed file.
    fn stage_all_contents(&self) -> Result<Vec<PackedObject>> {
        let changes = self.sent().stack.iter().flat_map(|commit| commit.changes.iter());
        self.contents.copy_from_cluster(&self.disk, changes.filter_map(|change| change.file))?;
        self.stage(&self.local_objects(&self.sent().stack)?)
    }

    /// Finds out whether a refusal is final. A refusal by the log holds for every copy of the
    /// request. Any other refusal may have stopped only this copy, for example if the token's
    /// rights have changed since an earlier copy landed.
    fn confirm(
        &self,
        refusal: trunkline_protocol::Error,
        is_resent: bool,
    ) -> Result<trunkline_protocol::Result<Seq>> {
        if matches!(refusal.code, ErrorCode::Conflict | ErrorCode::ChangeIdReused) {
            return Ok(Err(refusal));
        }
        // The request may have reached a stranger's node, while an earlier copy waits in our cluster.
        let may_have_copies = is_resent || refusal.code == ErrorCode::WrongTrunk;
        let found = if may_have_copies { self.give_up_land() } else { self.find_stack() };
        Ok(found?.ok_or(refusal))
    }

    /// The number that the stack has landed as. A commit keeps its change id when it is amended, so the
    /// lands must have the commits' files too.
    fn find_stack(&self) -> Result<Option<Seq>> {
        let commits = &self.sent().stack;
        let last = commits.last().ok_or(Error::NoCommit)?;
        let Some(seq) = self.host.find_change(&last.change_id)? else { return Ok(None) };
        let mut after_base = (self.sent().base.0 + 1..=seq.0).map(Seq);
        for commit in commits.iter().rev() {
            match after_base.next_back() {
                Some(land) if self.host.changes(land)?[..] == commit.changes[..] => {}
                _ => return Ok(None),
            }
        }
        Ok(Some(seq))
    }

    /// Fails if a policy refuses one of the contents that are about to be uploaded.
    pub(super) fn check_contents(&self, stack: &[NewChangeset]) -> Result<()> {
        let contents = &self.contents;
        let check = |suspect: &Suspect| match contents.objects_of(&suspect.file)?.is_empty() {
            true => Ok(()),
            false => suspect.check(|id| contents.object(id)),
        };
        parallel::map(&self.host.suspects(stack)?, 1, check).map(drop)
    }

    /// The objects of the stack's contents that have not landed.
    pub(super) fn local_objects(&self, stack: &[NewChangeset]) -> Result<Vec<ObjectId>> {
        let changes = stack.iter().flat_map(|commit| commit.changes.iter());
        let (mut files, mut seen) =
            (Vec::from_iter(changes.filter_map(|it| it.file)), HashSet::new());
        files.retain(|file| seen.insert(file.content));
        Ok(parallel::map(&files, 256, |file| self.contents.objects_of(file))?.concat())
    }

    /// Uploads objects while the rest are being read, or gives them back if they are to be sent with
    /// the land.
    fn stage(&self, ids: &[ObjectId]) -> Result<Vec<PackedObject>> {
        self.with_objects(ids, |objects| self.host.stage(objects))
    }

    /// Reads local objects on several threads while `upload` takes them.
    pub(super) fn with_objects<T>(
        &self,
        ids: &[ObjectId],
        upload: impl FnOnce(&mut dyn Iterator<Item = Result<Object>>) -> T,
    ) -> T {
        let read = |id: &ObjectId| {
            self.host.progress("Uploading", ids.len());
            self.contents.object(*id)
        };
        parallel::stream(ids, read, upload)
    }
}

fn landed_before_base(seq: Seq, number: &str) -> trunkline_protocol::Error {
    let message = format!("this commit's change id landed as {number}, which its base includes");
    trunkline_protocol::Error::new(ErrorCode::ChangeIdReused, message).with_seq(seq)
}
