//! Checks a land and proposes it to the log. The checks here do not depend on the order of lands,
//! so they run in parallel with other lands.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use metrics::{counter, histogram};
use tokio::time::timeout;
use trunkline_admission::{Budget, QuotaPurpose};
use trunkline_drafts::{
    CHANGE_MEMORY_BYTES, Judgement, PolicyGate, ReviewedVersion, withdraw_land,
};
use trunkline_model::{ChangesetId, Extensions, Header, LandCost, Object, Seq, codec};
use trunkline_protocol::{Authorship, Caller, Error, ErrorCode, LandRequest, NewChangeset, Result};
use trunkline_repo::RequestContext;
use trunkline_state::{
    Command, InlineObject, LandEntries, Outcome, Proposal, Refusal, changeset_id_at,
};

use super::check_batches::{compute_in_batch, may_share_batch};
use super::contents::{Contents, FoundContent, MOVE_BATCH_BYTES};
use super::pacing::{charge_until_caught_up, propose_verdict};
use super::quota::QuotaCharge;
use super::staging::{self, CopyProgress};
use super::validate::validate_stack;
use super::{Replica, disk_error, git_files, unexpected, uploads};
use crate::Limits;
use crate::state::{LiveState, proposal_error, refusal_error, token_id};

/// How long to wait for this replica to apply a land. A follower is seldom further behind than
/// this, and waiting is cheaper than asking the leader.
const CATCH_UP_TIMEOUT: Duration = Duration::from_millis(100);
/// How many entries of one long land are proposed at once. This keeps the log busy, and still lets
/// other lands in between.
const FRAGMENTS_AT_ONCE: usize = 2;
/// How often a land is judged before its writer is told to retry. A judgement is lost only if a
/// policy above one of the land's own files changes before the land's entry is applied.
const JUDGEMENTS_MAX: usize = 8;

/// A land that is well formed, and that its token is allowed to make.
struct Candidate {
    proposal: Proposal,
    /// The base's number, and the id of the changeset that the client has for that number.
    known_base: Option<(Seq, ChangesetId)>,
    contents: Contents,
    /// Staged contents that must get their permanent keys before the land is proposed.
    to_store: Vec<Object>,
}

impl Candidate {
    /// Decides how contents that are only staged, or in only one store, become durable for good.
    fn add_staged(&mut self, staged: Vec<FoundContent>, limits: &Limits) {
        let objects = staged.into_iter().map(|(_, object)| object).collect();
        // Uploads that take half of their room are moved to staging. A larger land would push its
        // own contents out of the log again, and never have all of them there.
        match self.contents.size_bytes() <= limits.upload_backlog_bytes_max / 4 {
            true => self.contents.add_inline(objects),
            false => self.to_store = objects,
        }
    }
}

/// A land as it goes into the log.
struct Ready {
    entries: LandEntries,
    has_contents: bool,
    /// False if the log is asked only for the wording of its refusal.
    may_be_accepted: bool,
}

impl Ready {
    fn logged_bytes(&self) -> u64 {
        let fragments = self.entries.ahead.iter().map(codec::encoded_len);
        (fragments.sum::<usize>() + self.entries.verdict.len()) as u64
    }
}

/// The log's verdict on a land that is on the trunk.
struct Accepted {
    seq: Seq,
    /// False if the log says that another copy of the land came first.
    is_first_copy: bool,
}

/// What to do next with a land, judging by this replica's state.
enum Step {
    /// The land was accepted earlier, with this number.
    Landed(Seq),
    /// The land can be proposed to the log, which decides its verdict.
    Ready(Box<Ready>),
    /// It names a base or a content that this replica does not know of.
    Unresolved(Box<Candidate>),
    /// It names contents that were stored earlier, and the blob store has not been asked for them.
    Unchecked(Box<Candidate>),
    /// Its inline contents are too large for its log entry, so they must be uploaded first. Or it
    /// has staged contents to store.
    Oversized(Box<Candidate>),
}

/// `drafts` holds the review of each changeset of a submit, and is empty for a direct land.
pub(super) async fn land(
    replica: &Replica,
    context: &RequestContext,
    request: LandRequest,
    drafts: Vec<Arc<ReviewedVersion>>,
) -> Result<Seq> {
    if request.is_clock_query() {
        // The refusal is the answer, and does not count as a land's verdict.
        replica.check_ready()?;
        request.check_arrival()?;
    }
    if let Some(retry_id) = request.withdrawn_attempt() {
        replica.check_ready()?;
        if Box::pin(withdraw_land(replica, context, retry_id)).await? {
            return Ok(Seq::ZERO);
        }
    }
    let start = Instant::now();
    let verdict = decide(replica, context, request, drafts).await;
    if let Ok(seq) = verdict {
        // The verdict may come from the leader before this replica has applied the land. Wait, so
        // that the client's next read from this replica sees the land.
        wait_for_trunk(replica, seq).await;
        charge_until_caught_up(replica, context);
        histogram!("trunkline_land_seconds").record(start.elapsed());
    }
    counter!("trunkline_lands_total", "verdict" => verdict_label(&verdict)).increment(1);
    verdict
}

/// Waits briefly for this replica to apply a trunk number, and tells whether it has. A read of a branch
/// catches up by itself.
async fn wait_for_trunk(replica: &Replica, seq: Seq) -> bool {
    let applied = replica.state.reach(move |info| info.head >= seq);
    !seq.is_on_branch() && timeout(CATCH_UP_TIMEOUT, applied).await.is_ok()
}

async fn decide(
    replica: &Replica,
    context: &RequestContext,
    mut request: LandRequest,
    drafts: Vec<Arc<ReviewedVersion>>,
) -> Result<Seq> {
    replica.check_ready()?;
    request.check_arrival()?;
    let budget = &context.budget;
    let cost = request.stack.iter().map(NewChangeset::cost).sum();
    // A submit has paid for its changes already, when it read them.
    let paid_bytes: usize = drafts.iter().map(|it| it.files.len() * CHANGE_MEMORY_BYTES).sum();
    budget.keep(budget.reserve(memory_bytes(&request, cost).saturating_sub(paid_bytes)).await?);
    let mut misfit = None;
    if request.base.is_on_branch() {
        misfit = Box::pin(super::branches::fit_to_base(replica, context, &mut request)).await?;
    } else if request.keeps_mode.contains(&true) {
        request = Box::pin(super::kept_modes::apply_to_land(replica, budget, request)).await?;
    }
    let gate = PolicyGate::new(replica, context, &mut request, drafts).await?;
    if git_files::is_needed(&request.stack) {
        let check = git_files::check(replica, context, &request.stack, &request.objects);
        // The land may be a retry from before the cluster made these checks.
        if let Err(error) = Box::pin(check).await
            && !Box::pin(gate.has_landed_id(replica, budget)).await?
        {
            return Err(error);
        }
    }
    let asserted_rows: usize = request.unchanged.iter().map(|path| path.elements().count()).sum();
    let is_batched = may_share_batch(budget, &request, cost);
    let (own_context, own_gate, base) = (context.clone(), gate.clone(), request.base);
    let first_step = move |replica: &Replica, live: &LiveState| {
        let mut candidate = validate(&own_context, request, &own_gate, &replica.limits)?;
        let tombstone_count = replica.state.info().tombstone_count();
        candidate.proposal =
            candidate.proposal.with_misfit_at_base(misfit).with_tombstone_count(tombstone_count);
        next_step(replica, live, candidate)
    };
    let mut step = match is_batched {
        true => compute_in_batch(replica, context, first_step).await?,
        false => replica.compute(budget, first_step).await?,
    };
    if let Step::Landed(seq) = step {
        return Ok(seq);
    }
    // The policy comes before the contents, so that a land which it forbids stores nothing.
    let judgement = gate.judge(replica, budget).await?;

    let (mut progress, mut is_confirmed) = (CopyProgress::start(), false);
    loop {
        let candidate = match step {
            Step::Landed(seq) => return Ok(seq),
            Step::Ready(ready) if ready.may_be_accepted && gate.is_unsearched() => {
                let message = "the contents can only now be searched; send the request again";
                return Err(Error { made_progress: Some(true), ..Error::unavailable(message) });
            }
            Step::Ready(ready) => {
                budget.charge_rows(cost.rows as usize + asserted_rows).await?;
                let bytes = ready.logged_bytes();
                let charge = QuotaCharge::spend(replica, budget, QuotaPurpose::Land, bytes)?;
                let entry = propose_ahead(replica, context, *ready).await?;
                // A writer that hangs up stays charged, because its land may still be accepted.
                charge.keep(bytes);
                let had_leader = replica.knows_leader();
                let verdict = propose_judged(replica, budget, &gate, judgement, entry, cost).await;
                // After `unavailable`, the land may still be accepted, unless no leader was there
                // to get it.
                let is_unknown = |error: &Error| error.code == ErrorCode::Unavailable;
                let is_charged = match &verdict {
                    Ok(accepted) => accepted.is_first_copy,
                    Err(error) => is_unknown(error) && (had_leader || replica.knows_leader()),
                };
                if !is_charged {
                    charge.refund(bytes);
                }
                return verdict.map(|accepted| accepted.seq);
            }
            Step::Unchecked(mut candidate) => {
                candidate.contents.check_reused(replica, budget).await?;
                candidate
            }
            Step::Oversized(mut candidate) => {
                let to_store = std::mem::take(&mut candidate.to_store);
                if to_store.is_empty() {
                    let objects = candidate.contents.take_inline();
                    let numbers = uploads::replicate(replica, context, objects).await?;
                    candidate.contents.uploads.extend(numbers);
                } else {
                    staging::store_for_good(replica, context, to_store).await?;
                }
                if !candidate.contents.are_all_found() {
                    progress.check()?;
                }
                candidate
            }
            Step::Unresolved(mut candidate) => {
                let has_base = wait_for_trunk(replica, base).await;
                if is_confirmed {
                    let staged =
                        find_in_store_or_refuse(replica, budget, &mut candidate, base).await?;
                    progress.add(&staged);
                    candidate.add_staged(staged, &replica.limits);
                } else if !has_base || !candidate.contents.are_all_found() {
                    // The missing base or contents may have reached another replica a moment ago.
                    // This very land may have done so too. Catching up is far quicker than asking
                    // the blob store.
                    replica.confirm().await?;
                    is_confirmed = true;
                }
                candidate
            }
        };
        step = replica
            .compute(budget, move |replica, live| next_step(replica, live, *candidate))
            .await?;
    }
}

/// Looks in the blob store for the missing contents, or refuses the land if its base does not
/// exist. The replica must have caught up first.
async fn find_in_store_or_refuse(
    replica: &Replica,
    budget: &Budget,
    candidate: &mut Candidate,
    base: Seq,
) -> Result<Vec<FoundContent>> {
    // A land whose base is beyond the head must stay out of the log. A late duplicate of the entry
    // could be accepted once that base exists.
    let live = replica.state.live().map_err(disk_error)?;
    let has_base =
        candidate.proposal.check_base(&*live, &replica.state.info()).map_err(disk_error)?;
    drop(live);
    match has_base {
        Ok(()) => candidate.contents.find_in_store(replica, budget).await.map_err(|error| Error {
            needs_contents: error.is_retryable().then_some(true),
            ..error
        }),
        Err(_) if candidate.known_base.is_some() => Err(Error::lost_base(base)),
        Err(refusal) => Err(refusal_error(refusal)),
    }
}

fn validate(
    context: &RequestContext,
    request: LandRequest,
    gate: &PolicyGate,
    limits: &Limits,
) -> Result<Candidate> {
    let caller = context.caller();
    let LandRequest { base, base_id, mut stack, objects, unchanged, .. } = request;
    validate_stack(&stack, &caller.grant, limits)?;
    let contents = Contents::new(&stack, objects, &context.budget)?;
    let headers = stack.iter_mut().enumerate().map(|(at, changeset)| {
        Ok((gate.complete_header(at, header(caller, changeset))?, &changeset.changes))
    });
    let changesets = headers.collect::<Result<Vec<_>>>()?;
    let known_base = base_id.filter(|_| base > Seq::ZERO).map(|id| (base, id));
    let proposal = Proposal::new(token_id(caller), base, changesets).map_err(proposal_error)?;
    let proposal = proposal.proposed_at(trunkline_auth::now());
    let proposal = gate.bind_drafts(proposal.with_unchanged(unchanged));
    Ok(Candidate { proposal, known_base, contents, to_store: Vec::new() })
}

fn header(caller: &Caller, draft: &mut NewChangeset) -> Header {
    // An administrator who is limited to some paths can create a token with any name. So `landed_by`
    // records that administrator, and the author is `CREATOR/NAME`.
    let landed_by = caller.account().to_owned();
    let own = || Authorship {
        author: caller.actor().name,
        time: trunkline_auth::now(),
        merged_commits: None,
    };
    let Authorship { author, time, merged_commits } = draft.authorship.take().unwrap_or_else(own);
    let (change_id, message) = (draft.change_id.clone(), std::mem::take(&mut draft.message));
    let mut extensions = Extensions::default();
    if let Some(git_commit) = draft.git_commit.take() {
        extensions.insert(Extensions::GIT_COMMIT, git_commit);
    }
    if let Some(ids) = merged_commits {
        extensions.insert(Extensions::MERGED_COMMITS, ids.into());
    }
    Header { change_id, author, landed_by, time, message, extensions }
}

fn next_step(replica: &Replica, live: &LiveState, mut candidate: Candidate) -> Result<Step> {
    let ready = |proposal: Proposal, objects: Option<Vec<InlineObject>>| {
        let (may_be_accepted, objects) = (objects.is_some(), objects.unwrap_or_default());
        let has_contents = !objects.is_empty();
        let entries = proposal.into_entries_of(objects, replica.entry_bytes);
        Step::Ready(Box::new(Ready { entries, has_contents, may_be_accepted }))
    };
    match candidate.proposal.settled_by_ids(live).map_err(disk_error)? {
        Some(Ok(seq)) => return Ok(Step::Landed(seq)),
        // One of the change ids has landed already, so this stack cannot be accepted as new, and
        // its base and contents do not matter. The log must still give the verdict, because the
        // rest of the stack may be landing right now.
        Some(Err(_)) => return Ok(ready(candidate.proposal, None)),
        None => {}
    }
    let has_base =
        candidate.proposal.check_base(live, &replica.state.info()).map_err(disk_error)?.is_ok();
    if let Some((base, id)) = candidate.known_base.filter(|_| has_base)
        && changeset_id_at(live, base).map_err(disk_error)? != id
    {
        return Err(Error::lost_base(base));
    }
    let are_all_found = candidate.contents.find_nearby(replica, live)?;
    if !has_base {
        return Ok(Step::Unresolved(Box::new(candidate)));
    }
    // A waiver would let the next attempt bring a purged secret back, although nothing lands.
    if candidate.contents.may_need_waiver() && is_sure_to_be_refused(&candidate.proposal, live) {
        return Ok(ready(candidate.proposal, None));
    }
    if are_all_found && candidate.contents.has_unchecked_reuse() {
        return Ok(Step::Unchecked(Box::new(candidate)));
    }
    let Candidate { contents, to_store, .. } = &mut candidate;
    if are_all_found {
        contents.settle_uploads(live).map_err(disk_error)?;
    }
    // While contents are still sought, only a full batch is worth an upload.
    let inline_bytes_max = if are_all_found { replica.entry_bytes } else { MOVE_BATCH_BYTES / 8 };
    if contents.inline_bytes() > inline_bytes_max || !to_store.is_empty() {
        return Ok(match is_sure_to_be_refused(&candidate.proposal, live) {
            true => ready(candidate.proposal, None),
            false => Step::Oversized(Box::new(candidate)),
        });
    }
    if !are_all_found {
        return Ok(Step::Unresolved(Box::new(candidate)));
    }
    let Candidate { proposal, mut contents, .. } = candidate;
    assert!(!contents.has_unsettled_uploads(), "settling stops early only with a full batch");
    let inline = contents.take_inline().into_iter().map(InlineObject::from).collect();
    Ok(ready(proposal.with_uploads(Vec::from_iter(contents.uploads)), Some(inline)))
}

/// Whether the log will refuse a land whose base exists, so that its contents need not be sent.
///
/// These refusals are permanent, as [`Command::Land`] explains. The dry run may read some rows
/// before a concurrent land is applied and some after. If that changes the outcome, the concurrent
/// land has touched the same paths, so this land conflicts anyway. But the list of conflicts may
/// then be wrong for every head, so the client must get its refusal from the log.
fn is_sure_to_be_refused(proposal: &Proposal, live: &LiveState) -> bool {
    matches!(
        proposal.dry_run(live),
        Ok(Err(Refusal::Conflict(_)
            | Refusal::Stale(_)
            | Refusal::Misfit(..)
            | Refusal::MisfitAtBase(_)
            | Refusal::BranchClosed
            | Refusal::BranchFull
            | Refusal::TokenRevoked))
    )
}

/// Proposes all of a land but its last entry, and returns that entry.
async fn propose_ahead(replica: &Replica, context: &RequestContext, ready: Ready) -> Result<Bytes> {
    let Ready { entries, has_contents, .. } = ready;
    if has_contents {
        check_backlog(replica, context.caller())?;
    }
    propose_fragments(replica, &context.budget, entries.ahead).await?;
    Ok(entries.verdict)
}

/// A token may add to the backlog only while it holds less than is free, so room stays for others.
fn check_backlog(replica: &Replica, caller: &Caller) -> Result<()> {
    let used_bytes = replica.state.info().backlog.bytes;
    let free_bytes = replica.limits.backlog_bytes_max.saturating_sub(used_bytes);
    let held_bytes = match caller.grant.is_full_admin() {
        true => 0,
        false => replica.state.backlog_bytes_of(caller.account()),
    };
    if held_bytes >= free_bytes {
        return Err(Error::overloaded("the blob store is down or far behind; retry shortly"));
    }
    Ok(())
}

/// Stages the fragments of a long land, or of a long save of a draft.
pub(super) async fn propose_fragments(
    replica: &Replica,
    budget: &Budget,
    fragments: Vec<Command>,
) -> Result<()> {
    let send = |command: Command| async move {
        let reply = replica.propose_for(budget, command.encode(), Duration::ZERO).await?;
        reply.map(drop).map_err(refusal_error)
    };
    stream::iter(fragments).map(Ok).try_for_each_concurrent(FRAGMENTS_AT_ONCE, send).boxed().await
}

/// Proposes a land's last entry, and judges the land again whenever its policies have changed.
async fn propose_judged(
    replica: &Replica,
    budget: &Budget,
    gate: &Arc<PolicyGate>,
    mut judgement: Judgement,
    entry: Bytes,
    cost: LandCost,
) -> Result<Accepted> {
    // An edit that has itself been refused does not wait again, because the pause may be for its own sake.
    if gate.edits_policies() {
        Box::pin(replica.state.policy_pause().wait()).await;
    }
    for _ in 0..JUDGEMENTS_MAX {
        match propose_verdict(replica, budget, judgement.mark(&entry)?, cost).await? {
            Ok(Outcome::Landed(seq)) => return Ok(Accepted { seq, is_first_copy: true }),
            Ok(Outcome::LandedEarlier(seq)) => return Ok(Accepted { seq, is_first_copy: false }),
            Ok(other) => return Err(unexpected(other)),
            Err(Refusal::PolicyChanged) => {
                judgement = Box::pin(gate.judge_again(replica, budget)).await?
            }
            Err(refusal) => return Err(refusal_error(refusal)),
        }
    }
    Err(refusal_error(Refusal::PolicyChanged))
}

/// About how much memory a land takes on this replica, beside the request itself.
fn memory_bytes(request: &LandRequest, cost: LandCost) -> usize {
    // A land above the maximum is refused before it takes this memory, with a better message.
    let judging = cost.memory_bytes().min(LandCost::MAX.memory_bytes());
    let copy_for_the_log: usize = request.objects.iter().map(|object| object.packed.len()).sum();
    request.refusal_bytes().max(judging as usize) + copy_for_the_log
}

fn verdict_label(verdict: &Result<Seq>) -> &'static str {
    match verdict.as_ref().map_err(|refusal| refusal.code) {
        Ok(_) => "accepted",
        Err(ErrorCode::Conflict) => "conflict",
        Err(ErrorCode::Stale) => "stale",
        Err(ErrorCode::Policy) => "policy",
        Err(ErrorCode::ChangeIdReused) => "change_id_reused",
        Err(ErrorCode::Unauthenticated | ErrorCode::Forbidden) => "denied",
        Err(ErrorCode::Overloaded) => "overloaded",
        Err(ErrorCode::Unavailable) => "unavailable",
        Err(_) => "invalid",
    }
}
