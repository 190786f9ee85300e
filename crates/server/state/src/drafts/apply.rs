//! Applies commands about drafts, and marks a draft when its change id lands.

use std::io;

use trunkline_model::{
    Actor, ChangeId, ChangesDigest, CheckReport, Credential, DraftEvent, DraftEventKind,
    DraftState, EjectionCause, Extensions, Review, Revision, Timestamp, VersionNumber, Vote, codec,
};

use super::DraftRecord;
use super::numbering::next_version;
use super::queue::QueueEntry;
use super::room::{DraftRoom, check_room, is_same_check};
use super::rows::{
    IndexRow, VersionRow, entry_key, event_key, page_key, read_version, receipt_key, record_key,
    refusal_key, state_key, version_key, waiting_key,
};
use crate::tables::{damaged, read};
use crate::transaction::Transaction;
use crate::{
    DraftCommand, DraftOperation, DraftReceipt, LandRecord, NewVersion, Outcome, PreparedLand,
    Refusal, Reply, STRICT_RULES_FEATURE_LEVEL, StateInfo, Table, Tables, TokenId,
    UNDISTURBED_SUBMITS_FEATURE_LEVEL, Week, history, tokens,
};

pub(crate) fn apply(state: &mut Transaction<'_>, command: DraftCommand) -> io::Result<Reply> {
    let DraftCommand { token, actor, time, id, retry_id, operation, is_by_administrator } = command;
    if token.as_ref().map_or(Ok(false), |token| tokens::is_revoked(state, token))? {
        return Ok(Err(Refusal::TokenRevoked));
    }
    if let Some(receipt) = DraftReceipt::read(state, &id, &actor, retry_id)? {
        return Ok(Ok(Outcome::Drafted(receipt)));
    }
    let existing = DraftRecord::read(state, &id)?;
    let branch = match (&existing, &operation) {
        (Some(record), _) => record.branch,
        (None, DraftOperation::Save(new)) => new.version.base.branch(),
        (None, _) => None,
    };
    if let Some(seq) = history::find_change(state, branch, &id)? {
        return Ok(Err(Refusal::DraftLanded(seq)));
    }
    let refusal_key = refusal_key(&id, &actor.name, retry_id);
    if let DraftOperation::Refuse = operation {
        state.put(Table::History, &refusal_key, &true);
    }
    if state.get(Table::History, &refusal_key)?.is_some() {
        return Ok(Err(Refusal::DraftChanged));
    }
    let may_end_submit =
        existing.as_ref().map_or(Ok(true), |it| may_end_submit(state, it, &actor))?;
    let rights = Rights { may_end_submit, is_administrator: is_by_administrator.is_some() };
    if let Err(refusal) = check(&state.info, existing.as_ref(), &actor, rights, &operation) {
        return Ok(Err(refusal));
    }
    if let DraftOperation::Save(new) = &operation
        && let Some((top, submit)) = &new.for_submit
        && DraftRecord::read(state, top)?
            .and_then(|top| top.waiting)
            .is_none_or(|waiting| waiting.retry_id != *submit)
    {
        return Ok(Err(Refusal::DraftChanged));
    }
    if let DraftOperation::Save(new) = &operation
        && new.tombstone_count != state.info.tombstone_count()
    {
        return Ok(Err(Refusal::PurgedMeanwhile));
    }
    let receipt_key = receipt_key(&id, &actor.name, retry_id);
    if let Some(record) = &existing {
        if is_strict(&state.info) && is_late_review(state, record, &operation)? {
            return Ok(Err(Refusal::DraftChanged));
        }
        if let DraftOperation::Renew { version, week } | DraftOperation::Keep { version, week } =
            operation
        {
            match read_version(state, version)?.filter(|it| !state.info.has_expired(it.week)) {
                None => return Ok(Err(Refusal::DraftChanged)),
                Some(live) if live.week >= week => {
                    let receipt = DraftReceipt { version, event: state.info.last_draft_event() };
                    state.put(Table::History, &receipt_key, &receipt);
                    return Ok(Ok(Outcome::Drafted(receipt)));
                }
                Some(_) => {}
            }
        }
        let room = DraftRoom::read(state, record, state.info.feature_level)?;
        if let Err(refusal) = check_room(&room, &actor, &operation) {
            return Ok(Err(refusal));
        }
    }
    let mut edit = Edit::begin(state, existing.unwrap_or_else(|| new_record(id)), actor, time);
    if let Some(token) = &token
        && edit.state.info.feature_level >= crate::AUTHORITY_FEATURE_LEVEL
    {
        edit.credential = Some(crate::name_history::credential(edit.state, token)?.into());
    }
    edit.token = token;
    let is_save_or_vote =
        matches!(operation, DraftOperation::Save(_) | DraftOperation::Review { vote: Some(_), .. });
    if branch.is_some() && is_save_or_vote {
        edit.record.note_administrator(&edit.actor, is_by_administrator == Some(true));
    }
    edit.perform(operation)?;
    let receipt = edit.finish();
    state.put(Table::History, &receipt_key, &receipt);
    Ok(Ok(Outcome::Drafted(receipt)))
}

pub(super) fn new_record(id: ChangeId) -> DraftRecord {
    DraftRecord {
        id,
        state: DraftState::Open,
        revision: 0,
        versions: Vec::new(),
        digest: ChangesDigest([0; 32]),
        authors: Vec::new(),
        reviews: Vec::new(),
        checks: Vec::new(),
        requested_checks: Vec::new(),
        events: Vec::new(),
        history_bytes: 0,
        waiting: None,
        landed_as: None,
        landed_version: None,
        bytes_by_person: None,
        endorsements: None,
        entry: None,
        candidate_reports: None,
        ejection: None,
        landed_from_queue: None,
        requested_reviewers: None,
        requested_reporters: None,
        branch: None,
        administrators: None,
        last_save: None,
        is_rebased_for_submit: None,
        former_blockers: None,
    }
}

fn is_strict(info: &StateInfo) -> bool {
    info.feature_level >= STRICT_RULES_FEATURE_LEVEL
}

/// Whether a vote, a comment or a result comes after its draft was abandoned or has expired. Another
/// copy of its request may have been refused for that reason.
fn is_late_review(
    state: &Transaction<'_>,
    record: &DraftRecord,
    operation: &DraftOperation,
) -> io::Result<bool> {
    if !matches!(
        operation,
        DraftOperation::Review { .. }
            | DraftOperation::Check { .. }
            | DraftOperation::StartCheck { .. }
            | DraftOperation::RequestReview(_)
    ) {
        return Ok(false);
    }
    let newest = read_version(state, record.newest())?;
    Ok(record.state != DraftState::Open || newest.is_some_and(|it| state.info.has_expired(it.week)))
}

/// From this level on, only a draft's first author is in charge of it. Before, every author was.
const ONE_OWNER_FEATURE_LEVEL: u32 = 7;

/// What the actor of a command may do to its draft.
struct Rights {
    may_end_submit: bool,
    is_administrator: bool,
}

fn may_end_submit(
    state: &Transaction<'_>,
    record: &DraftRecord,
    actor: &Actor,
) -> io::Result<bool> {
    if !record.has_submit_of_another(actor) {
        return Ok(true);
    }
    match state.info.feature_level >= ONE_OWNER_FEATURE_LEVEL {
        true => record.is_owned_by(state, actor),
        false => Ok(record.has_author(actor)),
    }
}

/// Decides whether an operation is out of date. Nothing has been written yet.
fn check(
    info: &StateInfo,
    record: Option<&DraftRecord>,
    actor: &Actor,
    rights: Rights,
    operation: &DraftOperation,
) -> Result<(), Refusal> {
    let newest = record.map(DraftRecord::newest);
    let is_open = record.is_some_and(|record| record.state == DraftState::Open);
    let is_current = match operation {
        DraftOperation::Save(new) if info.has_expired(new.version.week) => {
            return Err(Refusal::UploadExpired);
        }
        DraftOperation::Save(new) => {
            let entry = record.and_then(|record| record.entry.as_ref());
            let may_end_submit =
                info.feature_level < UNDISTURBED_SUBMITS_FEATURE_LEVEL || rights.may_end_submit;
            let may_save = may_end_submit
                && entry.is_none_or(|entry| entry.submitter.person() == actor.person())
                || rights.is_administrator
                || new.for_submit.is_some();
            may_save
                && new.previous == newest
                && (is_open || new.version.rebase_of.is_none())
                && record.is_none_or(|record| record.branch == new.version.base.branch())
        }
        DraftOperation::Queue { revision, .. } => {
            record.is_some_and(|record| record.revision == *revision && record.waiting.is_some())
        }
        DraftOperation::Wait { submit, .. }
            if is_strict(info) && !rights.may_end_submit && !submit.is_full_admin =>
        {
            false
        }
        DraftOperation::Wait { version, .. }
        | DraftOperation::RequestChecks { version, .. }
        | DraftOperation::Renew { version, .. } => is_open && newest == Some(*version),
        _ => record.is_some(),
    };
    if is_current { Ok(()) } else { Err(Refusal::DraftChanged) }
}

/// Changes one draft's record, and keeps its events and index rows in step.
pub(super) struct Edit<'a, 'b> {
    pub(super) state: &'a mut Transaction<'b>,
    pub(super) record: DraftRecord,
    pub(super) actor: Actor,
    /// The actor's token, unless the server acts by itself.
    pub(super) token: Option<TokenId>,
    /// Who is behind the actor's name, if events record that.
    pub(super) credential: Option<Box<Credential>>,
    /// Whether the events of the queue and of renewals take none of the draft's room.
    pub(super) has_free_upkeep: bool,
    pub(super) time: Timestamp,
    old_state_key: Option<Vec<u8>>,
    was_waiting: bool,
    /// When the entry in the queue had last changed, if there was one.
    entry_changed_at: Option<u64>,
}

impl<'a, 'b> Edit<'a, 'b> {
    pub(super) fn begin(
        state: &'a mut Transaction<'b>,
        record: DraftRecord,
        actor: Actor,
        time: Timestamp,
    ) -> Self {
        let old_state_key = record.versions.last().map(|newest| state_key(record.state, *newest));
        let was_waiting = record.waiting.is_some();
        let has_free_upkeep = state.info.feature_level >= UNDISTURBED_SUBMITS_FEATURE_LEVEL;
        let entry_changed_at = record.entry.as_ref().map(|entry| entry.changed_at);
        Edit {
            state,
            record,
            actor,
            token: None,
            credential: None,
            has_free_upkeep,
            time,
            old_state_key,
            was_waiting,
            entry_changed_at,
        }
    }

    pub(super) fn perform(&mut self, operation: DraftOperation) -> io::Result<()> {
        match operation {
            DraftOperation::Save(new) => {
                let number = next_version(&mut self.state.info, new.era, self.time);
                self.save(*new, number);
            }
            DraftOperation::Review { version, vote, comments, resolutions, .. } => {
                for comment in comments {
                    self.emit(version, DraftEventKind::Commented(comment));
                }
                for (thread, resolved) in resolutions {
                    self.emit(version, DraftEventKind::Resolved { thread, resolved });
                }
                // Comments leave the revision alone, so that they cannot make a submit start over.
                let Some(vote) = vote else { return Ok(()) };
                let name = &self.actor.name;
                if self.credential.is_some() && self.record.blockers().any(|it| it == name) {
                    self.record.former_blockers.get_or_insert_default().insert(name.clone());
                }
                self.record.reviews.retain(|review| review.actor.name != *name);
                self.record.reviews.push(Review { actor: self.actor.clone(), vote, version });
                if let Some(requested) = &mut self.record.requested_reviewers {
                    requested.remove(&self.actor.name);
                }
                self.note_token(None, vote == Vote::Approve);
                self.emit(version, DraftEventKind::Voted { vote });
            }
            DraftOperation::Check { version, result, is_required, full_name } => {
                let (actor, event) = (self.actor.clone(), DraftEventKind::Checked(result.clone()));
                let report = CheckReport { actor, result, version, full_name };
                if let Revision::Candidate(number) = report.result.at {
                    let is_first = is_required && self.report_on_candidate(number, report);
                    self.emit_with(version, event, is_first);
                } else {
                    self.report_on_version(report);
                    self.emit(version, event);
                }
            }
            DraftOperation::StartCheck { version, run, .. } => {
                self.emit(version, DraftEventKind::CheckStarted(run));
                return Ok(());
            }
            DraftOperation::RequestReview(reviewers) => {
                for reviewer in reviewers {
                    if self
                        .record
                        .requested_reviewers
                        .iter()
                        .all(|asked| !asked.contains(&reviewer))
                    {
                        self.request_review(reviewer);
                    }
                }
                return Ok(());
            }
            DraftOperation::RequestChecks { mut names, reporters, .. } => {
                if let Some(reporters) = reporters {
                    names.retain(|name| !self.record.has_requested(name, Some(&reporters)));
                    self.record.requested_checks.retain(|name| !names.contains(name));
                    self.record.requested_reporters.get_or_insert_default().extend(reporters);
                }
                self.request_checks(names);
                return Ok(());
            }
            DraftOperation::Renew { version, week } | DraftOperation::Keep { version, week } => {
                self.raise_week(version, week)?;
                self.emit(version, DraftEventKind::Renewed { week });
                return Ok(());
            }
            DraftOperation::Wait { version, submit, entry } => {
                let submitter = submit.actor.clone();
                self.record.waiting = Some(submit);
                self.emit(version, DraftEventKind::SubmitWaiting);
                if self.record.entry.is_none() {
                    (self.record.candidate_reports, self.record.ejection) = (None, None);
                }
                if let Some(entry) = self.record.entry.clone().or(entry) {
                    self.set_entry(QueueEntry { submitter, ..*entry });
                }
            }
            DraftOperation::Queue { step, .. } => self.take_step(*step),
            DraftOperation::CancelWait { submit, reason } => {
                if self.record.waiting.as_ref().is_some_and(|waiting| waiting.retry_id == submit) {
                    self.cancel_wait(&reason);
                }
            }
            DraftOperation::Refuse => return Ok(()),
            DraftOperation::Abandon if self.record.state == DraftState::Abandoned => {}
            DraftOperation::Abandon => {
                self.cancel_wait("the draft was abandoned");
                self.record.state = DraftState::Abandoned;
                self.emit(self.record.newest(), DraftEventKind::Abandoned);
            }
        }
        self.record.revision += 1;
        Ok(())
    }

    fn report_on_version(&mut self, report: CheckReport) {
        let is_same = |old: &CheckReport| is_same_check(old, &report);
        // A slow run on an old version must not replace the result for a newer version.
        if !self.record.checks.iter().any(|old| is_same(old) && old.version > report.version) {
            self.record.checks.retain(|old| !is_same(old));
            self.note_token(Some(report.result.name.clone()), report.result.passed);
            self.record.checks.push(report);
        }
    }

    fn raise_week(&mut self, number: VersionNumber, week: Week) -> io::Result<()> {
        let row: Option<VersionRow> = read(self.state, Table::History, &version_key(number))?;
        let mut row = row.ok_or_else(|| damaged(format!("the version {number} is lost")))?;
        if row.version.week < week {
            row.version.week = week;
            self.state.put(Table::History, &version_key(number), &row);
        }
        Ok(())
    }

    /// Remembers the token behind the actor's vote or result, if its revocation must void that.
    fn note_token(&mut self, check: Option<String>, is_in_favour: bool) {
        if !is_strict(&self.state.info) {
            return;
        }
        let key = (self.actor.name.clone(), check);
        match self.token.clone().filter(|_| is_in_favour) {
            Some(token) => self.record.endorsements.get_or_insert_default().insert(key, token),
            None => self.record.endorsements.as_mut().and_then(|all| all.remove(&key)),
        };
    }

    pub(super) fn save(&mut self, new: NewVersion, number: VersionNumber) {
        let NewVersion { mut version, pages, page_ends, checks, for_submit, reporters, .. } = new;
        if for_submit.is_none() {
            self.cancel_wait("the draft has a new version");
            (self.record.candidate_reports, self.record.ejection) = (None, None);
        }
        self.state.info.drafts.get_or_insert_default().last_version = number;
        version.number = number;
        crate::git_layers::index_pushed_commit(self.state, &version);
        let is_rebase = version.rebase_of.is_some();

        let record = &mut self.record;
        // A clean rebase adds nothing of the caller's own, so the caller may still approve.
        let savers = self.actor.names().filter(|_| !is_rebase);
        for name in savers.chain(version.merged_authors.iter().flatten()) {
            if !record.authors.contains(name) {
                record.authors.push(name.clone());
            }
        }
        record.branch = version.base.branch();
        record.is_rebased_for_submit = (for_submit.is_some()
            && self.state.info.feature_level >= crate::AUTHORITY_FEATURE_LEVEL)
            .then_some(true);
        if let Some(token) = self.token.clone().filter(|_| record.branch.is_some() && !is_rebase)
            && self.state.info.feature_level >= crate::AUTHORITY_FEATURE_LEVEL
        {
            record.note_save(&self.actor, token);
        }
        record.versions.push(number);
        record.requested_checks.clear();
        record.requested_reporters = reporters;
        (record.state, record.digest) = (DraftState::Open, version.digest);
        self.count_bytes(codec::encoded_len(&version));
        for (page, bytes) in pages.into_iter().enumerate() {
            self.state.set(Table::History, &page_key(number, page), Some(bytes));
        }
        self.state.put(Table::History, &version_key(number), &VersionRow { version, page_ends });
        self.emit(number, if is_rebase { DraftEventKind::Rebased } else { DraftEventKind::Saved });
        self.request_checks(checks);
        if let Some(entry) = self.record.entry.clone() {
            self.set_entry(*entry);
        }
    }

    pub(super) fn request_checks(&mut self, names: Vec<String>) {
        let version = self.record.newest();
        for run in names {
            if !self.record.requested_checks.contains(&run) {
                self.record.requested_checks.push(run.clone());
                self.emit(version, DraftEventKind::Run { run, at: Revision::Draft(version) });
            }
        }
    }

    pub(super) fn request_review(&mut self, reviewer: String) {
        self.record.requested_reviewers.get_or_insert_default().insert(reviewer.clone());
        self.emit(self.record.newest(), DraftEventKind::ReviewRequested { reviewer });
    }

    fn cancel_wait(&mut self, reason: &str) {
        self.end_submit(reason, None);
    }

    pub(super) fn end_submit(&mut self, reason: &str, cause: Option<EjectionCause>) {
        self.record.entry = None;
        if self.record.waiting.take().is_some() {
            self.emit(
                self.record.newest(),
                DraftEventKind::SubmitCancelled { reason: reason.into(), cause },
            );
        }
    }

    pub(super) fn emit(&mut self, version: VersionNumber, kind: DraftEventKind) {
        let is_upkeep = matches!(
            kind,
            DraftEventKind::Renewed { .. }
                | DraftEventKind::Queued { .. }
                | DraftEventKind::Candidate(_)
                | DraftEventKind::Run { at: Revision::Candidate(_), .. }
        );
        self.emit_with(version, kind, is_upkeep);
    }

    /// What others do to the queue decides how much upkeep a draft needs, so upkeep takes none of its room.
    pub(super) fn emit_with(
        &mut self,
        version: VersionNumber,
        kind: DraftEventKind,
        is_upkeep: bool,
    ) {
        /// An event counts as at least this much, which also bounds the record's list of events.
        const EVENT_BYTES_MIN: usize = 512;
        let totals = self.state.info.drafts.get_or_insert_default();
        totals.last_event += 1;
        let (number, draft, actor) =
            (totals.last_event, self.record.id.clone(), self.actor.clone());
        let mut administrators = self.record.administrators.iter().flatten();
        let is_by_administrator = administrators.any(|name| *name == actor.name).then_some(true);
        let has_weight = matches!(
            kind,
            DraftEventKind::Saved | DraftEventKind::Voted { .. } | DraftEventKind::Checked(_)
        );
        let event = DraftEvent {
            number,
            draft,
            version,
            actor,
            time: self.time,
            kind,
            is_by_administrator,
            credential: self.credential.clone().filter(|_| has_weight),
        };
        self.record.events.push(number);
        if !(is_upkeep && self.has_free_upkeep) {
            self.count_bytes(codec::encoded_len(&event).max(EVENT_BYTES_MIN));
        }
        self.state.put(Table::History, &event_key(number), &event);
    }

    fn count_bytes(&mut self, bytes: usize) {
        self.record.history_bytes += bytes as u64;
        if is_strict(&self.state.info) {
            let by_person = self.record.bytes_by_person.get_or_insert_default();
            *by_person.entry(self.actor.person().into()).or_default() += bytes as u64;
        }
    }

    pub(super) fn finish(self) -> DraftReceipt {
        let Edit { state, record, old_state_key, was_waiting, entry_changed_at, .. } = self;
        let (index_row, state_key) =
            (IndexRow(record.id.clone()), state_key(record.state, record.newest()));
        if old_state_key.as_ref() != Some(&state_key) {
            old_state_key.inspect(|key| state.set(Table::History, key, None));
            state.put(Table::History, &state_key, &index_row);
        }
        match (was_waiting, record.waiting.is_some()) {
            (false, true) => state.put(Table::History, &waiting_key(&record.id), &index_row),
            (true, false) => state.set(Table::History, &waiting_key(&record.id), None),
            _ => {}
        }
        // A new leader reads these copies, which are far smaller than the records.
        match &record.entry {
            Some(entry) if Some(entry.changed_at) != entry_changed_at => {
                state.put(Table::History, &entry_key(&record.id), entry);
            }
            None if entry_changed_at.is_some() => {
                state.set(Table::History, &entry_key(&record.id), None)
            }
            _ => {}
        }
        state.put(Table::History, &record_key(&record.id), &record);
        DraftReceipt { version: record.newest(), event: state.info.last_draft_event() }
    }
}

/// The records of the drafts whose change ids a land uses, if the land may use them.
pub(crate) fn drafts_of_land(
    tables: &dyn Tables,
    land: &PreparedLand,
    info: &StateInfo,
) -> io::Result<Result<Vec<DraftRecord>, Refusal>> {
    let mut records = Vec::new();
    if info.drafts.is_none() && land.draft_revisions.is_none() {
        return Ok(Ok(records));
    }
    for (at, changeset) in land.stack.iter().enumerate() {
        let record = DraftRecord::read(tables, &changeset.header.change_id)?;
        // A draft for another branch only shares the id.
        let record = record.filter(|record| record.branch == land.base.branch());
        if let Some(judged) = &land.draft_revisions {
            if record.as_ref().map(|record| &record.revision) != judged.get(at) {
                return Ok(Err(Refusal::DraftChanged));
            }
        } else if let Some(record) = &record
            // A draft's id is public, and whoever landed other files under it would end the draft.
            && record.digest != changeset.digest
            && (is_strict(info) || !record.authors.contains(&changeset.header.landed_by))
        {
            return Ok(Err(Refusal::ChangeIdOfDraft(record.id.clone())));
        }
        records.extend(record);
    }
    Ok(Ok(records))
}

/// Whether the proposer of a direct land knew of every block on the drafts whose change ids it uses.
///
/// Few lands use such an id, so a proposer reads no drafts until this has failed once.
pub(crate) fn blocks_were_judged(
    state: &Transaction<'_>,
    land: &PreparedLand,
    judged: Option<u64>,
) -> io::Result<bool> {
    let info = &state.info;
    let can_be_blocked = info.drafts.is_some() && info.policy_version.is_some();
    if !is_strict(info) || !can_be_blocked || land.draft_revisions.is_some() {
        return Ok(true);
    }
    let mut records = Vec::new();
    for changeset in &land.stack {
        records.extend(DraftRecord::read(state, &changeset.header.change_id)?);
    }
    let is_blocked =
        records.iter().any(|it| it.landed_as.is_none() && it.blockers().next().is_some());
    Ok(!is_blocked || judged == Some(DraftRecord::joint_revision(&records)))
}

/// Records that a draft's change id has just landed.
pub(crate) fn mark_landed(state: &mut Transaction<'_>, record: DraftRecord) -> io::Result<()> {
    let landed = history::change_id_row(state, record.branch, &record.id)?;
    let landed = landed.ok_or_else(|| damaged("a change id that has just landed is lost"))?;
    let header = LandRecord::read_existing(state, landed.seq)?.header;
    let override_reason = header.extensions.text(Extensions::POLICY_OVERRIDE);
    let actor = Actor { name: header.landed_by, acts_for: None };
    let branch = crate::branch_name(state, record.branch)?;
    let mut edit = Edit::begin(state, record, actor, header.time);
    let (record, seq) = (&mut edit.record, landed.seq);
    let newest = record.newest();
    record.landed_version = (record.digest == landed.digest).then_some(newest);
    (record.state, record.landed_as, record.waiting) = (DraftState::Landed, Some(seq), None);
    record.landed_from_queue = record.entry.take().map(|_| true);
    record.revision += 1;
    edit.emit(newest, DraftEventKind::Landed { seq, override_reason, branch });
    edit.finish();
    Ok(())
}
