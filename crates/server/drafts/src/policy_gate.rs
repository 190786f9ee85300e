//! Judges a land by the policies in force. Every land passes through here, whichever way it came.
//!
//! The judgement is made outside the log, from policies that the replica holds in memory. The log
//! entry names the version of those policies, and the state machine refuses the entry if a policy
//! that concerns the land has changed since. The replica then judges again.
//!
//! A submit under a merge queue must also [prove](Terms::prove) that its very tree was tested.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use bytes::Bytes;
use metrics::counter;
use trunkline_admission::{Budget, QuotaPurpose};
use trunkline_model::{
    Actor, BranchNumber, ChangeId, Extensions, FileEntry, Header, Mode, RepoPath, RetryId, Seq,
};
use trunkline_policy::{
    DraftReview, Evidence, Exemptions, InvalidPolicy, NEEDS_MAX, POLICY_BYTES_MAX, Policies,
    Policy, PolicySource, TouchedFile, Writer, policy_folder,
};
use trunkline_protocol::{
    Caller, Error, ErrorCode, LandRequest, Need, NewChangeset, PackedObject, Result,
};
use trunkline_repo::RequestContext;
use trunkline_state::{
    CHECKED_INPUTS_FEATURE_LEVEL, Command, DraftRecord, EntryHeader, PolicyEdit, Proposal, Tables,
    disk_error, find_change, refusal_error,
};

use crate::authorship::name_authors;
use crate::blocks::{follow_renamed_blockers, unknown_blockers};
use crate::conditions::validate_conditions;
use crate::contents::read_blobs;
use crate::policy_mistakes;
use crate::queue::terms::Terms;
use crate::reviewed::{ReviewedVersion, touched_file};
use crate::{Host, refuse_patterns, refused_content};

/// A land of up to this many files is judged in less time than a hop to another thread takes.
const INLINE_FILES_MAX: usize = 256;
/// That holds only if no more than this many policies govern the files.
const INLINE_POLICIES_MAX: usize = 16;
/// The `POLICY` files of one changeset, with their paths. They share 1 MiB with its message.
const CHANGESET_POLICY_BYTES_MAX: usize = 768 << 10;
/// The `POLICY` files of one whole stack.
const STACK_POLICY_BYTES_MAX: u64 = 16 << 20;
/// What a refusal counts against the caller's quota, since it is kept for good.
const REFUSAL_BYTES: u64 = 1024;

/// One changeset of the land.
enum Subject {
    Direct { id: ChangeId, files: Vec<TouchedFile>, is_imported: bool },
    Draft(Arc<ReviewedVersion>),
}

/// A `POLICY` file that a changeset writes or deletes.
pub(crate) struct ParsedEdit {
    /// The changeset's place in the stack.
    changeset: usize,
    edit: PolicyEdit,
    policy: Option<Policy>,
}

/// What a land was judged by. The log refuses the land if that is out of date.
#[derive(Clone, Copy)]
pub struct Judgement {
    policy_version: Option<u64>,
    drafts_revision: Option<u64>,
    attempt: Option<RetryId>,
}

impl Judgement {
    /// A land's last entry, marked with this judgement.
    pub fn mark(self, entry: &Bytes) -> Result<Bytes> {
        EntryHeader::judged_by(entry, self.policy_version)
            .and_then(|entry| EntryHeader::judged_with_drafts(&entry, self.drafts_revision))
            .and_then(|entry| EntryHeader::of_attempt(&entry, self.attempt))
            .map_err(disk_error)
    }
}

/// The drafts with the change ids of a direct land, by the place of the changeset in the stack.
/// Each comes with its [`unknown_blockers`].
type DraftsOfLand = BTreeMap<usize, (DraftRecord, Vec<String>)>;

/// All that is needed to judge one land, again and again if need be.
pub struct PolicyGate {
    branch: Option<BranchNumber>,
    subjects: Vec<Subject>,
    edits: Vec<ParsedEdit>,
    lander: Actor,
    is_admin: bool,
    /// The paths to which the token is limited.
    token_paths: Vec<RepoPath>,
    override_reason: Option<String>,
    attempt: Option<RetryId>,
    /// Of a direct land. It takes the place of `attempt` once the land can be withdrawn, so that a
    /// user whose token has changed can still do that.
    secret_attempt: Option<RetryId>,
    /// What a submit under a queue has proved.
    proved: Option<Box<Terms>>,
    /// Stands for the patterns for which the land's files were searched.
    content_rules_digest: u64,
    /// What that search has found.
    refused_content: Option<Need>,
    is_unsearched: bool,
}

impl PolicyGate {
    /// Reads the land's own `POLICY` files. `drafts` holds the review of each changeset of a submit,
    /// and is empty for a direct land. A submit under a queue gets its guards as `unchanged`.
    pub async fn new(
        host: &dyn Host,
        context: &RequestContext,
        request: &mut LandRequest,
        drafts: Vec<Arc<ReviewedVersion>>,
    ) -> Result<Arc<Self>> {
        let caller = context.caller();
        validate_conditions(&request.unchanged, request.override_reason.as_deref(), &caller.grant)?;
        let direct = |changeset: &NewChangeset| Subject::Direct {
            id: changeset.change_id.clone(),
            files: changeset.changes.iter().map(touched_file).collect(),
            is_imported: changeset.is_imported(),
        };
        let (_, policies) = host.policies();
        let mut gate = PolicyGate {
            branch: request.base.branch(),
            secret_attempt: request.retry_id.filter(|id| id.is_secret() && drafts.is_empty()),
            subjects: match drafts.is_empty() {
                true => request.stack.iter().map(direct).collect(),
                false => drafts.into_iter().map(Subject::Draft).collect(),
            },
            edits: Vec::new(),
            lander: caller.actor(),
            is_admin: caller.grant.is_full_admin(),
            token_paths: caller.grant.paths.clone(),
            override_reason: request.override_reason.clone(),
            attempt: request.retry_id.map(|retry_id| attempt_of(caller, retry_id)),
            proved: None,
            content_rules_digest: policies.content_rules_digest(),
            refused_content: None,
            is_unsearched: false,
        };
        if !request.unchanged.is_empty() {
            let (budget, problem) = (&context.budget, "`unchanged` would guard nothing");
            let check = refuse_patterns(host, budget, request.base, &request.unchanged, problem);
            if let Err(error) = Box::pin(check).await
                && !Box::pin(gate.has_landed_id(host, budget)).await?
            {
                return Err(error);
            }
        }
        if matches!(gate.subjects[..], [Subject::Draft(_), ..])
            && gate.override_reason.is_none()
            && let Some(terms) = gate.queue_terms(&host.policies().1)
        {
            let stated = terms.clone();
            let cover = move |_: &dyn Host, live: &dyn Tables| {
                stated.with_absent_inputs_covered(live).map(Box::new)
            };
            let covering = Box::pin(host.compute(&context.budget, cover)).await?;
            Box::pin(covering.prove(host, &context.budget, request)).await?;
            gate.proved = Some(terms);
        }
        // Boxed, so that the rare case does not enlarge the future of every land.
        if policy_files(&request.stack).next().is_some()
            || policy_mistakes::lookalikes(&request.stack).next().is_some()
        {
            match Box::pin(read_landing_edits(host, context, request)).await {
                Ok(edits) => gate.edits = edits,
                // The land may be a retry from before the cluster knew of policies.
                Err(_) if Box::pin(gate.has_landed_id(host, &context.budget)).await? => {}
                Err(error) => return Err(error),
            }
        }
        if gate.override_reason.is_none() {
            let needs_waiver = refused_content::needs_waiver(
                host,
                context,
                &policies,
                &request.stack,
                &request.objects,
            );
            // The search meets any other failure again.
            if Box::pin(needs_waiver).await == Ok(true) {
                gate.is_unsearched = true;
                return Ok(Arc::new(gate));
            }
            let search =
                refused_content::find(host, context, policies, &request.stack, &request.objects);
            match search.await {
                Ok(found) => gate.refused_content = found,
                // A retry of a land need not bring the contents again.
                Err(_) if Box::pin(gate.has_landed_id(host, &context.budget)).await? => {}
                Err(error) => return Err(error),
            }
        }
        Ok(Arc::new(gate))
    }

    /// Whether the search for refused contents had to be left out, because a land must pass its other checks
    /// before the chunks of a purged file are waived for it. This attempt must then not be accepted.
    pub fn is_unsearched(&self) -> bool {
        self.is_unsearched
    }

    /// Whether the land changes a policy, and so can make other lands be judged again.
    pub fn edits_policies(&self) -> bool {
        !self.edits.is_empty()
    }

    /// Adds to the header of the changeset at this place what the history must record.
    pub fn complete_header(&self, at: usize, mut header: Header) -> Result<Header> {
        let from = self.edits.partition_point(|it| it.changeset < at);
        let own = self.edits[from..].iter().take_while(|it| it.changeset == at);
        let edits = Vec::from_iter(own.map(|it| it.edit.clone()));
        if !edits.is_empty() {
            let edits = PolicyEdit::encode_all(edits);
            if edits.len() > CHANGESET_POLICY_BYTES_MAX {
                return Err(too_many_policy_files());
            }
            header.extensions.insert(Extensions::POLICY_EDITS, edits);
        }
        if let Some(reason) = &self.override_reason {
            header.extensions.insert(Extensions::POLICY_OVERRIDE, reason.clone().into_bytes());
        }
        if let Some(Subject::Draft(draft)) = self.subjects.get(at) {
            name_authors(&mut header, &draft.record.authors, &draft.saved_by);
        }
        Ok(header)
    }

    /// Makes a submit depend on the records that are judged.
    pub fn bind_drafts(&self, proposal: Proposal) -> Proposal {
        let revisions = self.subjects.iter().map(|subject| match subject {
            Subject::Draft(draft) => Some(draft.record.revision),
            Subject::Direct { .. } => None,
        });
        proposal.with_draft_revisions(revisions.collect())
    }

    /// Judges the land, and tells what let it pass.
    ///
    /// A refusal comes only from state that a quorum has confirmed. A land that uses a change id
    /// which has landed always passes, because the log cannot accept it as new, and a retry must
    /// get its original number whatever the policy says now.
    pub async fn judge(self: &Arc<Self>, host: &dyn Host, budget: &Budget) -> Result<Judgement> {
        match self.judge_now(host, budget, false).await? {
            (judgement, Ok(())) => Ok(judgement),
            _ => Box::pin(self.judge_confirmed(host, budget)).await,
        }
    }

    /// Judges again after the log has found the policies or the blocks changed.
    pub async fn judge_again(
        self: &Arc<Self>,
        host: &dyn Host,
        budget: &Budget,
    ) -> Result<Judgement> {
        counter!("trunkline_lands_judged_again_total").increment(1);
        self.judge_confirmed(host, budget).await
    }

    async fn judge_confirmed(
        self: &Arc<Self>,
        host: &dyn Host,
        budget: &Budget,
    ) -> Result<Judgement> {
        host.confirm().await?;
        let reads_drafts = host.info().drafts.is_some();
        let (judgement, verdict) = self.judge_now(host, budget, reads_drafts).await?;
        // A submit is planned again instead, and that plan may find nothing lacking.
        if let (Some(attempt), [Subject::Direct { .. }, ..]) = (self.attempt, &self.subjects[..])
            && verdict.as_ref().is_err_and(|refusal| refusal.code == ErrorCode::Policy)
            && !self.has_landed_id(host, budget).await?
        {
            // The level may rise before another copy is judged.
            let by_name = self.attempt_in_log().filter(|named| *named == attempt);
            for attempt in by_name.into_iter().chain(self.secret_attempt) {
                refuse_for_good(host, budget, attempt).await?;
            }
        }
        // The ids are read after the policies, because this very land may have changed the policies.
        if verdict.is_err() && !self.has_landed_id(host, budget).await? {
            verdict?;
        }
        Ok(judgement)
    }

    fn attempt_in_log(&self) -> Option<RetryId> {
        self.secret_attempt.or(self.attempt)
    }

    async fn judge_now(
        self: &Arc<Self>,
        host: &dyn Host,
        budget: &Budget,
        reads_drafts: bool,
    ) -> Result<(Judgement, Result<()>)> {
        let (policy_version, policies) = host.policies();
        let attempt = self.attempt_in_log();
        if !reads_drafts && self.is_quick_to_judge(&policies) {
            let judgement = Judgement { policy_version, drafts_revision: None, attempt };
            return Ok((judgement, self.verdict(&policies, &DraftsOfLand::new())));
        }
        let gate = self.clone();
        let judge = move |_: &dyn Host, live: &dyn Tables| {
            // Later lands beneath a check can then be judged without a hop to this thread.
            policies.index_checks();
            let mut drafts =
                if reads_drafts { gate.read_drafts(live)? } else { DraftsOfLand::new() };
            let drafts_revision = (!drafts.is_empty())
                .then(|| DraftRecord::joint_revision(drafts.values().map(|(draft, _)| draft)));
            // A draft for another branch only shares the id.
            drafts.retain(|_, (draft, _)| draft.branch == gate.branch);
            Ok((
                Judgement { policy_version, drafts_revision, attempt },
                gate.verdict(&policies, &drafts),
            ))
        };
        host.compute(budget, judge).await
    }

    fn is_quick_to_judge(&self, policies: &Policies) -> bool {
        let files = || self.subjects.iter().map(Subject::files);
        let policy_count = |files| policies.count_above(files);
        self.edits.is_empty()
            && (policies.is_empty()
                || files().map(<[_]>::len).sum::<usize>() <= INLINE_FILES_MAX
                    && files()
                        .map(policy_count)
                        .sum::<Option<usize>>()
                        .is_some_and(|count| count <= INLINE_POLICIES_MAX))
    }

    fn read_drafts(&self, live: &dyn Tables) -> Result<DraftsOfLand> {
        let mut drafts = DraftsOfLand::new();
        for (at, subject) in self.subjects.iter().enumerate() {
            if let Subject::Direct { id, .. } = subject
                && let Some(mut draft) = DraftRecord::read(live, id).map_err(disk_error)?
            {
                follow_renamed_blockers(live, &mut draft)?;
                let unknown = unknown_blockers(live, &draft).map_err(disk_error)?;
                drafts.insert(at, (draft, unknown));
            }
        }
        Ok(drafts)
    }

    fn verdict(&self, policies: &Policies, drafts: &DraftsOfLand) -> Result<()> {
        self.check_edits(policies)?;
        if self.override_reason.is_some() {
            return Ok(());
        }
        if policies.content_rules_digest() != self.content_rules_digest {
            return Err(Error::unavailable(
                "`refuse_content` has just changed; send the land again",
            ));
        }
        match &self.refused_content {
            Some(need) => Err(trunkline_policy::Suspect::refusal(need.clone())),
            None => self.check_needs(policies, drafts),
        }
    }

    fn queue_terms(&self, policies: &Policies) -> Option<Box<Terms>> {
        let drafts = self.subjects.iter().map(Subject::draft).collect::<Option<Vec<_>>>()?;
        let exemptions = |draft: &ReviewedVersion| draft.exemptions(&self.lander, self.is_admin);
        Terms::of(policies, &drafts, exemptions).map(Box::new)
    }

    fn check_needs(&self, policies: &Policies, drafts: &DraftsOfLand) -> Result<()> {
        if policies.is_empty() && self.edits.is_empty() {
            return Ok(());
        } else if self.queue_terms(policies) != self.proved {
            let message = "the queue's policies have changed meanwhile; submit again";
            return Err(Error::new(ErrorCode::Stale, message));
        }
        let needs = self.subjects.iter().enumerate().flat_map(|(at, subject)| {
            let (evidence, exemptions) = match subject {
                Subject::Direct { is_imported, .. } => (
                    Evidence::Direct(
                        &self.lander,
                        drafts.get(&at).map_or(&[], |(draft, _)| &draft.reviews),
                        drafts.get(&at).map_or(&[], |(_, unknown_blockers)| unknown_blockers),
                    ),
                    Exemptions { policy_files: self.is_admin, imported_policies: *is_imported },
                ),
                Subject::Draft(draft) => {
                    let review =
                        DraftReview { is_tested_by_queue: self.proved.is_some(), ..draft.review() };
                    (Evidence::Draft(review), draft.exemptions(&self.lander, self.is_admin))
                }
            };
            let needs = policies.govern(subject.files(), exemptions).needs(subject.id(), evidence);
            needs.into_iter().chain(match self.branch {
                Some(_) => self.release_need(policies, subject),
                None => policies.first_policy_need(subject.id(), subject.files(), exemptions),
            })
        });
        let needs = Vec::from_iter(needs.take(NEEDS_MAX));
        if needs.is_empty() {
            return Ok(());
        }
        let advice = "the policy does not allow this land; save the change as a draft with \
                      `trunkline draft save`, and submit the draft once it has what it needs";
        Err(Error::policy(advice, needs))
    }

    fn release_need(&self, policies: &Policies, subject: &Subject) -> Option<Need> {
        match subject {
            Subject::Direct { .. }
                if self.is_admin || policies.is_release_owner(&self.lander.name) =>
            {
                None
            }
            Subject::Direct { id, files, .. } => policies.release_need(id, files),
            Subject::Draft(draft) => draft.release_need(policies),
        }
    }

    /// Checks the land's `POLICY` files against the other policies.
    fn check_edits(&self, policies: &Policies) -> Result<()> {
        if self.edits.is_empty() {
            return Ok(());
        }
        let (mut after, mut root) = (policies.clone(), policies.root());
        for ParsedEdit { edit, policy, .. } in &self.edits {
            let source = PolicySource { writer: edit.writer.clone(), ..PolicySource::default() };
            after.set_from(source, &edit.folder, edit.text.as_deref());
            root = if edit.folder.is_root() { policy.as_ref() } else { root };
        }
        for ParsedEdit { edit, policy, .. } in self.edits.iter().filter(|it| !it.edit.is_imported) {
            let checked = policy.as_ref().map_or(Ok(()), |policy| policy.check_groups(root));
            checked.map_err(|cause| malformed(&edit.folder, &cause))?;
        }
        if self.edits.iter().any(|it| !it.edit.is_imported) {
            after.check_groups_stay_used(policies).map_err(Error::invalid)?;
        }
        let written = self.edits.iter().filter(|it| it.edit.text.is_some());
        let folders = Vec::from_iter(written.map(|it| &it.edit.folder));
        let writer = match self.is_admin {
            true => Writer::Administrator,
            false => Writer::Other { token_paths: &self.token_paths },
        };
        after
            .check_growth(policies, &folders, writer)
            .map_err(|it| Error::too_large(it.to_string()))
    }

    /// Whether one of the land's change ids has landed, as it has if the land is a retry.
    pub async fn has_landed_id(&self, host: &dyn Host, budget: &Budget) -> Result<bool> {
        let ids = Vec::from_iter(self.subjects.iter().map(|subject| subject.id().clone()));
        let branch = self.branch;
        let find = move |_: &dyn Host, live: &dyn Tables| {
            let landed = ids.iter().find_map(|id| find_change(live, branch, id).transpose());
            landed.transpose().map(|seq| seq.is_some()).map_err(disk_error)
        };
        host.compute(budget, find).await
    }
}

impl Subject {
    fn draft(&self) -> Option<&Arc<ReviewedVersion>> {
        match self {
            Subject::Direct { .. } => None,
            Subject::Draft(draft) => Some(draft),
        }
    }

    fn id(&self) -> &ChangeId {
        match self {
            Subject::Direct { id, .. } => id,
            Subject::Draft(draft) => &draft.record.id,
        }
    }

    fn files(&self) -> &[TouchedFile] {
        match self {
            Subject::Direct { files, .. } => files,
            Subject::Draft(draft) => &draft.files,
        }
    }
}

/// The name of an attempt in the log. It covers the caller, so nobody can refuse another's attempt.
pub(crate) fn attempt_of(caller: &Caller, retry_id: RetryId) -> RetryId {
    retry_id.step(caller.actor().name)
}

/// Keeps every later copy of an attempt from taking effect. Afterwards this replica's state shows
/// whether an earlier copy has.
pub async fn refuse_for_good(host: &dyn Host, budget: &Budget, attempt: RetryId) -> Result<()> {
    host.charge(budget, QuotaPurpose::Land, REFUSAL_BYTES)?;
    let command = Command::RefuseAttempt(attempt).encode();
    host.propose_entry(budget, command).await?.map_err(refusal_error)?;
    host.confirm().await
}

/// Refuses the later copies of the land with this `retry_id`. Says whether that is sure to stop them all.
pub async fn withdraw_land(
    host: &dyn Host,
    context: &RequestContext,
    retry_id: RetryId,
) -> Result<bool> {
    let is_sure = retry_id.is_secret();
    let attempt = if is_sure { retry_id } else { attempt_of(context.caller(), retry_id) };
    refuse_for_good(host, &context.budget, attempt).await.map(|()| is_sure)
}

/// For each `POLICY` file of a stack: its changeset's place, its folder, and its new entry.
fn policy_files(
    stack: &[NewChangeset],
) -> impl Iterator<Item = (usize, RepoPath, Option<FileEntry>)> {
    stack.iter().enumerate().flat_map(|(at, changeset)| {
        changeset.changes.iter().filter_map(move |it| Some((at, policy_folder(&it.path)?, it.file)))
    })
}

/// Like [`read_edits`], and also makes sure that the inputs of the new policies exist.
async fn read_landing_edits(
    host: &dyn Host,
    context: &RequestContext,
    LandRequest { base, stack, objects, .. }: &LandRequest,
) -> Result<Vec<ParsedEdit>> {
    let mut edits = read_edits(host, context, *base, stack, objects).await?;
    let can_record = host.info().feature_level >= CHECKED_INPUTS_FEATURE_LEVEL;
    let (mut inputs, mut folders) = (Vec::new(), HashSet::new());
    // Only the stack's last edit of a policy comes to govern anything.
    for ParsedEdit { edit, policy, .. } in edits.iter_mut().rev() {
        let own = policy.as_ref().map_or(&[][..], Policy::inputs);
        if folders.insert(edit.folder.clone()) && !edit.is_imported && !own.is_empty() {
            inputs.extend(own.iter().map(|input| (edit.folder.clone(), input.clone())));
            edit.has_checked_inputs = can_record.then_some(true);
        }
    }
    policy_mistakes::refuse_absent_inputs(host, context, stack, inputs).await?;
    Ok(edits)
}

/// Reads and parses the `POLICY` files of a stack, and refuses a malformed one.
///
/// In imported history the name may mean anything, so there a malformed file is an ordinary file.
pub(crate) async fn read_edits(
    host: &dyn Host,
    context: &RequestContext,
    base: Seq,
    stack: &[NewChangeset],
    inline: &[PackedObject],
) -> Result<Vec<ParsedEdit>> {
    // On a release branch, such a file has no effect.
    if base.is_on_branch() {
        return Ok(Vec::new());
    }
    policy_mistakes::refuse_misnamed_files(host, context, stack, inline).await?;
    let files = Vec::from_iter(
        policy_files(stack).map(|(at, folder, file)| (at, folder, file, stack[at].is_imported())),
    );
    if files.is_empty() {
        return Ok(Vec::new());
    }
    let Caller { grant, .. } = context.caller();
    host.validate_stack(stack, grant)?;
    let writer = (!grant.is_full_admin()).then(|| context.caller().account().to_string());
    let can_be_policy = |file: &FileEntry| {
        matches!(file.mode, Mode::File | Mode::Exec) && file.size <= POLICY_BYTES_MAX
    };
    let readable =
        Vec::from_iter(files.iter().filter_map(|(_, _, file, _)| *file).filter(can_be_policy));
    let bytes: u64 = readable.iter().map(|file| file.size).sum();
    if bytes > STACK_POLICY_BYTES_MAX {
        return Err(too_many_policy_files());
    }
    // Each text is held as read, in its edit, parsed, and in the header.
    context.budget.keep(context.budget.reserve(8 * bytes as usize).await?);
    let texts = read_blobs(host, context, &readable, inline).await?;

    let parse = move |(changeset, folder, file, is_imported): (
        usize,
        RepoPath,
        Option<FileEntry>,
        bool,
    )| {
        let parse_file = |file: FileEntry| {
            let bytes = texts.get(&file.content).filter(|_| can_be_policy(&file));
            let text = bytes.and_then(|bytes| str::from_utf8(bytes).ok()).ok_or_else(|| {
                let what = format!(
                    "it must be a plain file of at most {} KiB, in UTF-8",
                    POLICY_BYTES_MAX >> 10
                );
                malformed(&folder, &what)
            })?;
            let parse = if is_imported { Policy::parse_stored } else { Policy::parse };
            let policy = parse(text, folder.is_root());
            Ok((
                text.to_owned(),
                policy.map_err(|cause: InvalidPolicy| malformed(&folder, &cause))?,
            ))
        };
        let parsed: Result<Option<_>> = file.map(parse_file).transpose();
        let (text, policy) = if is_imported { parsed.ok().flatten() } else { parsed? }.unzip();
        Ok(ParsedEdit {
            changeset,
            edit: PolicyEdit {
                folder,
                text,
                is_imported,
                writer: writer.clone(),
                has_checked_inputs: None,
            },
            policy,
        })
    };
    let parse_all = move |host: &dyn Host, live: &dyn Tables| {
        let edits = files.into_iter().map(parse).collect::<Result<Vec<_>>>()?;
        let own = edits.iter().filter(|parsed| !parsed.edit.is_imported);
        let policies =
            own.filter_map(|parsed| Some((&parsed.edit.folder, parsed.policy.as_ref()?)));
        policy_mistakes::refuse_misspelt_names(host, live, policies)?;
        Ok(edits)
    };
    let edits = host.compute(&context.budget, parse_all).await?;
    for ParsedEdit { edit, policy, .. } in edits.iter().filter(|parsed| !parsed.edit.is_imported) {
        let inputs = policy.as_ref().map_or(&[][..], Policy::inputs);
        policy_mistakes::refuse_patterns_as_inputs(
            host,
            context,
            base,
            stack,
            &edit.folder,
            inputs,
        )
        .await?;
    }
    Ok(edits)
}

fn malformed(folder: &RepoPath, cause: &impl std::fmt::Display) -> Error {
    let separator = if folder.is_root() { "" } else { "/" };
    Error::invalid(format!("the policy {folder}{separator}POLICY is malformed: {cause}"))
}

fn too_many_policy_files() -> Error {
    Error::too_large(format!(
        "the POLICY files of one change may have {} KiB in all, and those of a stack {} MiB; land \
         them in parts",
        CHANGESET_POLICY_BYTES_MAX >> 10,
        STACK_POLICY_BYTES_MAX >> 20
    ))
}
