//! Saves new versions of drafts.

use std::collections::HashSet;

use trunkline_admission::Budget;
use trunkline_model::{
    Actor, Change, ChangeId, ChangesetId, DraftChange, DraftState, DraftVersion, FileEntry,
    LandCost, RetryId, Revision, Seq, VersionNumber, codec,
};
use trunkline_policy::{Check, Exemptions};
use trunkline_protocol::{Caller, Error, ErrorCode, NewChangeset, Result, SaveRequest};
use trunkline_repo::RequestContext;
use trunkline_state::{
    DraftOperation, DraftReceipt, DraftRecord, InvalidProposal, NewVersion, Refusal, Tables, Tip,
    Week, branch_name, changeset_id_at, disk_error, find_change, proposal_error, refusal_error,
};

use crate::base_tree::files_replaced_by_stack;
use crate::cancel::refuse_to_end_submits;
use crate::evidence::{carry_approvals, drop_lapsed_results};
use crate::policy_gate::read_edits;
use crate::queue::refuse_save_of_queued_draft;
use crate::records::{
    ATTEMPTS_MAX, MESSAGE_BYTES_MAX, STACK_DRAFTS_MAX, ancestry, begin_write, expired,
    has_lost_contents, keeps_changing, read_changes, read_existing_version, record,
};
use crate::renewal::keep_versions;
use crate::reviewed::touched_file;
use crate::run_requests::reporters;
use crate::stack::LoadedVersion;
use crate::{Host, refused_content};

/// How many checks one save asks CI to run. A submit asks for any others.
const REQUESTED_CHECKS_MAX: usize = 256;

/// How a version comes to be.
pub(crate) enum Origin {
    Save,
    Rebase { merged_authors: Option<Vec<String>>, for_submit: Option<(ChangeId, RetryId)> },
}

/// A version that is ready to be compared with its draft's newest version.
pub(crate) struct Unsaved<'a> {
    pub(crate) changeset: &'a NewChangeset,
    pub(crate) base: Seq,
    pub(crate) parent: Option<VersionNumber>,
    pub(crate) week: Week,
    /// As it was before the contents were staged.
    pub(crate) tombstone_count: Option<u64>,
}

/// Saves a version of each draft of a stack, and gives their numbers.
pub async fn save(
    host: &dyn Host,
    context: &RequestContext,
    request: SaveRequest,
) -> Result<Vec<VersionNumber>> {
    begin_write(host, context).await?;
    let SaveRequest {
        retry_id,
        base,
        base_id,
        parent,
        stack,
        replaces,
        objects,
        spares_other_saves,
        keeps_mode,
    } = request;
    let budget = &context.budget;
    let cost: LandCost = stack.iter().map(NewChangeset::cost).sum();
    budget.keep(
        budget.reserve(cost.memory_bytes().min(LandCost::MAX.memory_bytes()) as usize).await?,
    );
    let own_context = context.clone();
    let prepare = move |host: &dyn Host, live: &dyn Tables| {
        validate(host, &own_context, &stack)?;
        // A caller who reuses a retry id for other changes must not be told that they were saved.
        let retry_id =
            stack.iter().fold(retry_id.step(codec::encode(&(base, parent))), |id, it| {
                id.step(codec::encode(&(&it.change_id, &it.message, it.changes.digest())))
            });
        check_base(host, live, base, base_id)?;
        let beneath = Beneath::load(host, live, &own_context.budget, base, parent, &stack)?;
        let unnamed = if spares_other_saves { Replaces::OwnSave } else { Replaces::Anything };
        let replaced = replaced_versions(live, &stack, &replaces, unnamed)?;
        stack
            .iter()
            .try_for_each(|changeset| refuse_id_like_version(live, base, &changeset.change_id))?;
        Ok((stack, beneath, replaced, retry_id))
    };
    let (mut stack, beneath, replaced, retry_id) = host.compute(budget, prepare).await?;

    let befores = files_replaced_by_stack(host, budget, base, &beneath.changes, &stack).await?;
    let (actor, first_befores, own_replaced, own_budget) =
        (context.caller().actor(), befores[0].clone(), replaced.clone(), budget.clone());
    // A save that is sure to be refused must stage nothing.
    let own_context = context.clone();
    let check = move |host: &dyn Host, live: &dyn Tables| {
        if keeps_mode.contains(&true) {
            let modes = with_modes_of_draft(live, &own_budget, &stack[0], first_befores)?;
            stack[0].keep_modes(&keeps_mode, &modes)?;
        }
        for (changeset, replaced) in stack.iter().zip(own_replaced) {
            // The receipt is read last, so that a concurrent copy is not taken for another save.
            let (id, newest) = (&changeset.change_id, newest_of(live, base, &changeset.change_id));
            if DraftReceipt::read(live, id, &actor, retry_id).map_err(disk_error)?.is_none()
                && let Some((record, newest)) = newest?
                && newest.digest != changeset.changes.digest()
            {
                refuse_save_of_queued_draft(host, live, own_context.caller(), &record)?;
                replaced.check(
                    &newest,
                    &read_existing_version(live, newest.saved_as())?.actor,
                    &actor,
                )?;
                refuse_to_end_submits(live, &own_context, &record)?;
            }
        }
        Ok(stack)
    };
    let stack = host.compute(budget, check).await?;
    read_edits(host, context, base, &stack, &objects).await?;
    refused_content::refuse(host, context, &stack, &objects).await?;
    let tombstone_count = host.info().tombstone_count();
    let week = host.stage(context, &stack, objects).await?;
    if let Err(refusal) = keep_versions(host, context, beneath.versions, week).await {
        // Another copy of this request may have come before the cause. The log gives its receipt, or stops it.
        let (id, refuse) = (&stack[0].change_id, DraftOperation::Refuse);
        if refusal.is_retryable() || record(host, context, id, retry_id, refuse).await?.is_err() {
            return Err(refusal);
        }
    }

    let (mut parent, mut numbers) = (parent, Vec::new());
    for ((changeset, before), replaced) in stack.iter().zip(befores).zip(replaced) {
        let unsaved = Unsaved { changeset, base, parent, week, tombstone_count };
        let saved = save_one(host, context, retry_id, &unsaved, &before, replaced).await?;
        numbers.push(saved);
        parent = Some(saved);
    }
    Ok(numbers)
}

fn check_base(
    host: &dyn Host,
    live: &dyn Tables,
    base: Seq,
    base_id: Option<ChangesetId>,
) -> Result<()> {
    let tip = Tip::above(live, &host.info(), base).map_err(disk_error)?;
    if let Some(id) = base_id.filter(|_| base > Seq::ZERO)
        && (tip.is_err() || changeset_id_at(live, base).map_err(disk_error)? != id)
    {
        return Err(Error::lost_base(base));
    }
    match tip.map_err(refusal_error)?.is_closed {
        true => Err(refusal_error(Refusal::BranchClosed)),
        false => Ok(()),
    }
}

fn validate(host: &dyn Host, context: &RequestContext, stack: &[NewChangeset]) -> Result<()> {
    if stack.is_empty() {
        return Err(proposal_error(InvalidProposal::EmptyStack));
    }
    if stack.iter().any(NewChangeset::is_imported) {
        return Err(Error::invalid("a draft cannot name another author or time; leave them out"));
    }
    if stack.iter().any(|changeset| changeset.message.len() > MESSAGE_BYTES_MAX) {
        let kib = MESSAGE_BYTES_MAX >> 10;
        return Err(Error::too_large(format!("a draft's message may have {kib} KiB; shorten it")));
    }
    host.validate_stack(stack, &context.caller().grant)
}

/// Commands take a name such as `d7` or `c12` for a revision, so they could not name a new draft with that id.
fn refuse_id_like_version(live: &dyn Tables, base: Seq, id: &ChangeId) -> Result<()> {
    let kind = match id.as_str().parse() {
        Ok(Revision::Draft(_)) => "version",
        Ok(Revision::Candidate(_)) => "candidate",
        _ => return Ok(()),
    };
    if newest_of(live, base, id)?.is_none() {
        return Err(Error::invalid(format!("{id} is the name of a {kind}; choose another id")));
    }
    Ok(())
}

/// The saved versions on which a stack is built.
struct Beneath {
    versions: Vec<DraftVersion>,
    /// Their changes, oldest first.
    changes: Vec<Change>,
}

impl Beneath {
    /// Also checks that the whole stack could land at once.
    fn load(
        host: &dyn Host,
        live: &dyn Tables,
        budget: &Budget,
        base: Seq,
        parent: Option<VersionNumber>,
        stack: &[NewChangeset],
    ) -> Result<Self> {
        let versions = ancestry(live, parent).map_err(as_invalid)?;
        if versions.len() + stack.len() > STACK_DRAFTS_MAX {
            return Err(Error::too_large(format!(
                "a stack may hold {STACK_DRAFTS_MAX} drafts; land some first"
            )));
        }
        let mut ids =
            versions.iter().map(|it| &it.draft).chain(stack.iter().map(|it| &it.change_id));
        let mut seen = HashSet::new();
        if let Some(id) = ids.find(|id| !seen.insert(*id)) {
            return Err(proposal_error(InvalidProposal::RepeatedChangeId(id.clone())));
        }
        let (mut changes, mut cost) =
            (Vec::new(), stack.iter().map(NewChangeset::cost).sum::<LandCost>());
        for version in &versions {
            let start = changes.len();
            changes.extend(read_changes(live, budget, version)?.into_iter().map(|it| it.change));
            cost = cost + LandCost::of(&version.message, &changes[start..]);
        }
        cost.check().map_err(|cause| proposal_error(cause.into()))?;

        let Some(top) = versions.last() else { return Ok(Beneath { versions, changes }) };
        if top.base != base {
            return Err(Error::invalid(format!(
                "the parent {} has the base {}, and a stack has one base; send that base",
                top.number, top.base
            )));
        }
        for version in &versions {
            if has_lost_contents(live, &host.info(), version)? {
                return Err(expired(&version.draft));
            }
        }
        Ok(Beneath { versions, changes })
    }
}

/// A version that a request names in its body is part of a malformed request if it does not exist.
fn as_invalid(error: Error) -> Error {
    if error.code == ErrorCode::NotFound { Error::invalid(error.message) } else { error }
}

/// For each changeset of the stack, the version that it must replace.
fn replaced_versions(
    live: &dyn Tables,
    stack: &[NewChangeset],
    replaces: &[VersionNumber],
    unnamed: Replaces,
) -> Result<Vec<Replaces>> {
    let mut replaced = vec![unnamed; stack.len()];
    for &number in replaces {
        let version = trunkline_state::read_version(live, number).map_err(disk_error)?;
        match version.and_then(|version| stack.iter().position(|it| it.change_id == version.draft))
        {
            Some(at) => replaced[at] = Replaces::Version(number),
            None => {
                let message = format!("{number} is not a version of the draft that is being saved");
                return Err(Error::new(ErrorCode::Stale, message));
            }
        }
    }
    Ok(replaced)
}

/// Which newest version of its draft a save may supersede.
#[derive(Clone, Copy)]
enum Replaces {
    Version(VersionNumber),
    /// One that the caller has saved, or a rebase of that.
    OwnSave,
    Anything,
}

impl Replaces {
    /// `saved_by` made the save of which `newest` may be a rebase.
    fn check(self, newest: &DraftVersion, saved_by: &Actor, caller: &Actor) -> Result<()> {
        let (number, id) = (newest.number, newest.draft.as_str());
        let message = match self {
            Replaces::Version(known) if known != number => format!(
                "{} has saved {number} of the draft {id:?} since {known}; take that version, then \
                 save again",
                newest.actor.name
            ),
            Replaces::OwnSave if saved_by.name != caller.name => format!(
                "{} has saved the draft {id:?}; to save over that work, read {number} and send it as \
                 `replaces`, or else use another id",
                saved_by.name
            ),
            _ => return Ok(()),
        };
        Err(Error::new(ErrorCode::Stale, message))
    }
}

/// Saving replaces the draft's files. So a token that is limited to some paths
/// may take over only a draft that it could have saved itself.
fn check_takeover(caller: &Caller, newest: &LoadedVersion) -> Result<()> {
    let draft = &newest.reviewed;
    match draft.files.iter().find(|file| !caller.grant.may_touch(&file.path)) {
        Some(outside) if !draft.review().is_author(&caller.actor()) => {
            Err(Error::forbidden(format!(
                "the draft {:?} changes {:?}, where this token may not land; save under another id",
                draft.record.id.as_str(),
                outside.path
            )))
        }
        _ => Ok(()),
    }
}

/// A draft's record and newest version, if the draft exists. Fails if the change id has landed
/// where `base` is, or if the draft is for another branch.
fn newest_of(
    live: &dyn Tables,
    base: Seq,
    id: &ChangeId,
) -> Result<Option<(DraftRecord, DraftVersion)>> {
    if let Some(seq) = find_change(live, base.branch(), id).map_err(disk_error)? {
        return Err(refusal_error(Refusal::DraftLanded(seq)));
    }
    let Some(record) = DraftRecord::read(live, id).map_err(disk_error)? else { return Ok(None) };
    if record.branch != base.branch() {
        let branch = branch_name(live, record.branch).map_err(disk_error)?;
        let place = branch.map_or("the trunk".to_owned(), |name| format!("the branch {name}"));
        return Err(Error::invalid(format!(
            "the draft {:?} is for {place}; save this change under another id",
            id.as_str()
        )));
    }
    let newest = read_existing_version(live, record.newest())?;
    Ok(Some((record, newest)))
}

/// The files whose modes a save keeps. They are the files `beneath` it, except where the draft's
/// newest version has chosen a mode of its own.
fn with_modes_of_draft(
    live: &dyn Tables,
    budget: &Budget,
    changeset: &NewChangeset,
    mut beneath: Vec<Option<FileEntry>>,
) -> Result<Vec<Option<FileEntry>>> {
    let Some(record) = DraftRecord::read(live, &changeset.change_id).map_err(disk_error)? else {
        return Ok(beneath);
    };
    let newest = read_existing_version(live, record.newest())?;
    for DraftChange { change, before, .. } in read_changes(live, budget, &newest)? {
        if let Some(file) = change.file
            && before.is_none_or(|before| before.mode != file.mode)
            && let Ok(at) = changeset.changes.binary_search_by(|other| other.path.cmp(&change.path))
        {
            beneath[at] = Some(file);
        }
    }
    Ok(beneath)
}

/// What a save finds of its draft.
enum Found {
    /// The same request has already saved this version.
    Receipt(VersionNumber),
    Newest(LoadedVersion),
    Nothing,
}

async fn save_one(
    host: &dyn Host,
    context: &RequestContext,
    retry_id: RetryId,
    unsaved: &Unsaved<'_>,
    before: &[Option<FileEntry>],
    replaces: Replaces,
) -> Result<VersionNumber> {
    let base = unsaved.base;
    for _ in 0..ATTEMPTS_MAX {
        let (id, actor, budget) =
            (unsaved.changeset.change_id.clone(), context.caller().actor(), context.budget.clone());
        let own_context = context.clone();
        let find = move |host: &dyn Host, live: &dyn Tables| {
            // The receipt is read last, so that a concurrent copy of this request is not taken for
            // somebody else's save.
            let newest = newest_of(live, base, &id);
            if let Some(receipt) =
                DraftReceipt::read(live, &id, &actor, retry_id).map_err(disk_error)?
            {
                return Ok(Found::Receipt(receipt.version));
            }
            let Some((record, newest)) = newest? else { return Ok(Found::Nothing) };
            refuse_save_of_queued_draft(host, live, own_context.caller(), &record)?;
            Ok(Found::Newest(LoadedVersion::of(live, &budget, record, newest)?))
        };
        let previous = match host.compute(&context.budget, find).await? {
            Found::Receipt(version) => return Ok(version),
            Found::Newest(previous) if unsaved.equals(host, &previous) => {
                if let Some(kept) = unsaved.renew(host, context, Some(retry_id), &previous).await? {
                    return Ok(kept);
                }
                host.confirm().await?;
                continue;
            }
            Found::Newest(previous) => Some(previous),
            Found::Nothing => None,
        };
        if let Some(previous) = &previous {
            let (caller, newest) = (context.caller(), &previous.reviewed);
            check_takeover(caller, previous)?;
            replaces.check(&newest.version, &newest.saved_by, &caller.actor())?;
            let (own_context, newest) = (context.clone(), newest.clone());
            let check =
                move |live: &dyn Tables| refuse_to_end_submits(live, &own_context, &newest.record);
            host.compute(&context.budget, move |_, live| check(live)).await?;
        }
        let changes = unsaved
            .changeset
            .changes
            .iter()
            .zip(before)
            .map(|(change, &before)| DraftChange::new(change.clone(), before));
        let changes = changes.collect();
        match unsaved
            .propose(host, context, retry_id, previous.as_ref(), changes, Origin::Save)
            .await?
        {
            Some(saved) => return Ok(saved),
            None => host.confirm().await?,
        }
    }
    Err(keeps_changing())
}

impl Unsaved<'_> {
    /// Whether the newest version can stand for this one, once it has been [renewed](Self::renew).
    pub(crate) fn equals(&self, host: &dyn Host, newest: &LoadedVersion) -> bool {
        let info = host.info();
        let (record, version) = (&newest.reviewed.record, &newest.reviewed.version);
        record.state == DraftState::Open
            && (version.base, version.parent) == (self.base, self.parent)
            && (version.week >= self.week || !info.has_expired(version.week))
            && version.message == self.changeset.message
            && newest.changes.iter().map(|it| &it.change).eq(self.changeset.changes.iter())
    }

    /// Makes an equal version last as long as this one would. The result is `None` if it has been
    /// replaced, abandoned or has expired meanwhile.
    ///
    /// A request that gives its retry id leaves a receipt even if nothing changes. Otherwise a late
    /// copy of it would replace the next version.
    pub(crate) async fn renew(
        &self,
        host: &dyn Host,
        context: &RequestContext,
        retry_id: Option<RetryId>,
        newest: &LoadedVersion,
    ) -> Result<Option<VersionNumber>> {
        let (version, week) = (&newest.reviewed.version, self.week);
        if retry_id.is_none() && version.week >= week {
            return Ok(Some(version.number));
        }
        let retry_id = retry_id
            .unwrap_or_else(|| RetryId::of(codec::encode(&("renewal", version.number, week))));
        let operation = DraftOperation::Renew { version: version.number, week };
        match record(host, context, &version.draft, retry_id, operation).await? {
            Ok(receipt) => Ok(Some(receipt.version)),
            Err(Refusal::DraftChanged | Refusal::DraftLanded(_)) => Ok(None),
            Err(refusal) => Err(refusal_error(refusal)),
        }
    }

    /// Records the version. The result is `None` if `previous` is no longer the newest version.
    pub(crate) async fn propose(
        &self,
        host: &dyn Host,
        context: &RequestContext,
        retry_id: RetryId,
        previous: Option<&LoadedVersion>,
        mut changes: Vec<DraftChange>,
        origin: Origin,
    ) -> Result<Option<VersionNumber>> {
        if let Some(previous) = previous {
            carry_approvals(&previous.changes, previous.reviewed.version.number, &mut changes);
        }
        let (id, previous) = (&self.changeset.change_id, previous.map(|it| it.reviewed.clone()));
        let (rebased, merged_authors, for_submit) = match origin {
            Origin::Save => (None, None, None),
            Origin::Rebase { merged_authors, for_submit } => {
                (previous.clone(), merged_authors, for_submit)
            }
        };
        let version = DraftVersion {
            number: VersionNumber::default(),
            draft: id.clone(),
            base: self.base,
            parent: self.parent,
            message: self.changeset.message.clone(),
            actor: context.caller().actor(),
            time: trunkline_auth::now(),
            change_count: changes.len() as u64,
            rebase_of: rebased.as_ref().map(|it| it.version.saved_as()),
            digest: self.changeset.changes.digest(),
            week: self.week,
            merged_authors,
            omits_landed_parents: self.parent.map(|_| true),
            marks_git_commit: Some(true),
            pushed_commit: None,
        };
        let tombstone_count = self.tombstone_count;
        let prepare = move |host: &dyn Host, live: &dyn Tables| {
            let (_, policies) = host.policies();
            let files = Vec::from_iter(changes.iter().map(|it| touched_file(&it.change)));
            let mut results = Vec::new();
            if let Some(rebased) = rebased {
                // The log has yet to number the version, which will be later than every other.
                let version = DraftVersion { number: VersionNumber(u64::MAX), ..version.clone() };
                let mut record = rebased.record.clone();
                drop_lapsed_results(live, &mut record, &version)?;
                results = record.checks;
            }
            let has_passed = |check: &Check<'_>| {
                results.iter().any(|report| report.result.passed && check.is_answered_by(report))
            };
            let checks = policies.govern(&files, Exemptions::default()).checks().into_iter();
            // The queue has tested the merged files on a candidate.
            let checks = checks.filter(|check| for_submit.is_none() && !has_passed(check));
            let checks = checks.take(REQUESTED_CHECKS_MAX).map(|check| check.name().into_owned());
            let checks = Vec::from_iter(checks);
            let reporters = reporters(&policies, &checks, &results);
            let mut new =
                NewVersion::new(previous.map(|it| it.version.number), version, &changes, checks);
            new.for_submit = for_submit;
            new.reporters = reporters;
            new.tombstone_count = tombstone_count;
            Ok(new)
        };
        let new = host.compute(&context.budget, prepare).await?;
        let operation = DraftOperation::Save(Box::new(new));
        match record(host, context, id, retry_id, operation).await? {
            Ok(receipt) => Ok(Some(receipt.version)),
            Err(Refusal::DraftChanged) => Ok(None),
            Err(refusal) => Err(refusal_error(refusal)),
        }
    }
}
