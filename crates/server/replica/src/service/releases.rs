//! Answers questions about release branches and tags, and proposes changes to them.

use std::io;
use std::time::Duration;

use tokio::time::timeout;
use trunkline_admission::{Budget, QuotaPurpose};
use trunkline_drafts::{Host, refuse_for_good};
use trunkline_git_format::commit::is_unfinished_import;
use trunkline_model::{RefName, ReleaseEvent, RetryId, Tag, codec};
use trunkline_protocol::{
    Caller, Error, ReleaseAction, ReleaseQuery, ReleaseUpdate, Releases, Result, Role,
};
use trunkline_repo::RequestContext;
use trunkline_state::{
    Command, Named, Refusal, ReleaseCommand, StateInfo, Tip, branch_name, branches_after,
    deleted_tags, find_change, find_name, has_release_receipt, release_events_after, tags_after,
};

use super::{Replica, branches, disk_error};
use crate::state::{LiveState, refusal_error, token_id};

const PAGE_ITEMS_MAX: usize = 1000;
const PAGE_BYTES: usize = 512 << 10;
/// Every list of tags carries their messages.
const TAG_MESSAGE_BYTES_MAX: usize = 64 << 10;
/// A Git tag holds the message, and perhaps a signature.
const GIT_TAG_BYTES_MAX: usize = 96 << 10;
/// The least that a name counts against its creator's quota, since it is kept for good.
const NAME_BYTES_MIN: usize = 1024;
/// A tag never moves, so a quorum can tell only that it has been deleted. A release must still build
/// while there is no quorum.
const TAG_CONFIRMATION_WAIT: Duration = Duration::from_secs(1);
/// How often the caller's right is checked again because the policies have changed meanwhile.
const JUDGEMENTS_MAX: usize = 8;

pub(super) async fn query(
    replica: &Replica,
    budget: &Budget,
    query: ReleaseQuery,
) -> Result<Releases> {
    replica.check_ready()?;
    let read = || {
        let query = query.clone();
        replica.compute(budget, move |_, live| answer(live, query))
    };
    match &query {
        ReleaseQuery::Numbered(branch) => {
            drop(branches::reach(replica, budget, branch.at(0)).await?)
        }
        ReleaseQuery::Named(_, number) => match read().await {
            Ok(found) if number.is_some() => return Ok(found),
            Ok(found) if !found.tags.is_empty() => {
                drop(timeout(TAG_CONFIRMATION_WAIT, replica.confirm()).await)
            }
            _ => replica.confirm().await?,
        },
        _ => replica.confirm().await?,
    }
    read().await
}

fn answer(live: &LiveState, query: ReleaseQuery) -> Result<Releases> {
    let mut found = Releases::default();
    match query {
        ReleaseQuery::Named(name, number) => match (holder(live, &name)?, number) {
            (Named::Branch(branch), Some(number)) if number > branch.head.number() => {
                return Err(branches::not_reached(&branch, number));
            }
            (Named::Branch(branch), _) => found.branches.push(branch),
            (Named::Tag(tag), _) => found.tags.push(tag),
            (Named::DeletedTag(_), _) => {
                return Err(Error::not_found(format!("the tag {name} has been deleted")));
            }
        },
        ReleaseQuery::Numbered(number) => {
            found.branches.extend(trunkline_state::read_branch(live, number).map_err(disk_error)?);
        }
        ReleaseQuery::Branches(after) => {
            found.branches = page(branches_after(live, after.as_ref()), codec::encoded_len)?
        }
        ReleaseQuery::Tags(after) => {
            found.tags = page(tags_after(live, after.as_ref()), codec::encoded_len)?
        }
        ReleaseQuery::Events(known) => {
            let info = StateInfo::read(live).map_err(disk_error)?;
            (found.event_count, found.land) = (info.releases().event_count, Some(info.head));
            // Gateways ask at each fetch, and nearly always there is nothing new to scan for.
            if let Some(count @ 1..) = found.event_count.checked_sub(known) {
                found.events = page(
                    release_events_after(live, known).take(count as usize),
                    codec::encoded_len,
                )?;
            }
        }
        ReleaseQuery::FindChange(branch, id) => {
            found.land = find_change(live, Some(branch), &id).map_err(disk_error)?
        }
        ReleaseQuery::FindImported(digits) => {
            found.land = super::imported_commits::find(live, &digits)?
        }
    }
    Ok(found)
}

fn holder(live: &LiveState, name: &RefName) -> Result<Named> {
    find_name(live, name).map_err(disk_error)?.ok_or_else(|| {
        Error::not_found(format!("there is no branch or tag {name}; `trunkline branch list` and `trunkline tag list` show them"))
    })
}

fn page<T>(items: impl Iterator<Item = io::Result<T>>, size_of: fn(&T) -> usize) -> Result<Vec<T>> {
    let (mut page, mut bytes) = (Vec::new(), 0);
    for item in items.take(PAGE_ITEMS_MAX) {
        let item = item.map_err(disk_error)?;
        bytes += size_of(&item);
        page.push(item);
        if bytes >= PAGE_BYTES {
            break;
        }
    }
    Ok(page)
}

pub(super) async fn update(
    replica: &Replica,
    context: &RequestContext,
    update: ReleaseUpdate,
) -> Result<Releases> {
    let (ReleaseUpdate { retry_id, action }, caller, budget) =
        (update, context.caller(), &context.budget);
    replica.confirm().await?;
    let (verb, name) = match &action {
        ReleaseAction::CreateBranch(name, _) => ("create a branch", name.clone()),
        ReleaseAction::CloseBranch(name) => ("close a branch", name.clone()),
        ReleaseAction::CreateTag { name, .. } => ("create a tag", name.clone()),
        ReleaseAction::DeleteTag(name) if caller.grant.is_full_admin() => {
            ("delete a tag", name.clone())
        }
        ReleaseAction::DeleteTag(_) => {
            return Err(Error::forbidden(
                "only an admin token with no path limit may delete a tag",
            ));
        }
    };
    // The id leaves out the revision, because a retry of a request for "the head" may find a newer one.
    let retry_id = retry_id.step(caller.actor().name).step(verb).step(name.as_str());
    let created_by = caller.actor().name;
    let prepare = move |replica: &Replica, live: &LiveState| {
        event_of(live, &replica.state.info(), action, created_by)
    };
    let event = replica.compute(budget, prepare).await?;
    propose(replica, context, retry_id, event, verb).await?;
    replica.confirm().await?;
    Ok(match replica.compute(budget, move |_, live| holder(live, &name)).await? {
        Named::Branch(branch) => Releases { branches: vec![branch], ..Releases::default() },
        Named::Tag(tag) | Named::DeletedTag(tag) => {
            Releases { tags: vec![tag], ..Releases::default() }
        }
    })
}

/// Succeeds if this or an earlier copy of the request has taken effect.
async fn propose(
    replica: &Replica,
    context: &RequestContext,
    retry_id: RetryId,
    event: ReleaseEvent,
    verb: &str,
) -> Result<()> {
    let (caller, budget) = (context.caller(), &context.budget);
    for _ in 0..JUDGEMENTS_MAX {
        let policy_version = match check_release_owner(replica, caller, verb) {
            Ok(version) => version,
            // The policy may have allowed an earlier copy, or may come to allow a delayed one.
            Err(refusal) if caller.grant.role >= Role::Land => {
                refuse_for_good(replica, budget, retry_id).await?;
                let read = move |_: &Replica, live: &LiveState| {
                    has_release_receipt(live, retry_id).map_err(disk_error)
                };
                return replica.compute(budget, read).await?.then_some(()).ok_or(refusal);
            }
            Err(refusal) => return Err(refusal),
        };
        let command = ReleaseCommand {
            token: token_id(caller),
            retry_id,
            policy_version,
            event: event.clone(),
            time: trunkline_auth::now(),
        };
        let entry = Command::ChangeReleases(Box::new(command)).encode();
        replica.charge(budget, QuotaPurpose::Land, entry.len().max(NAME_BYTES_MIN) as u64)?;
        match replica.propose_for(budget, entry, Duration::ZERO).await? {
            Ok(_) => return Ok(()),
            Err(Refusal::PolicyChanged) => replica.confirm().await?,
            Err(refusal) => return Err(refusal_error(refusal)),
        }
    }
    Err(refusal_error(Refusal::PolicyChanged))
}

/// Returns the version of the policies by which the caller may change branches and tags.
fn check_release_owner(replica: &Replica, caller: &Caller, verb: &str) -> Result<Option<u64>> {
    let (version, policies) = replica.state.policies();
    let is_owner =
        caller.grant.role >= Role::Land && policies.is_release_owner(&caller.actor().name);
    if is_owner && !caller.grant.may_touch(&trunkline_model::RepoPath::root()) {
        return Err(Error::forbidden(format!(
            "branches and tags cover every path, so only a token with no path limit may {verb}"
        )));
    }
    if is_owner || caller.grant.is_full_admin() {
        return Ok(version);
    }
    Err(Error::forbidden(format!(
        "only an administrator or one of the `release_owners` in the root's POLICY may {verb}"
    )))
}

/// The rules for names that may change from one version to the next, and so cannot be applied by the log.
fn check_new_name(live: &LiveState, name: &RefName) -> Result<()> {
    name.check_new()?;
    if name.as_str().is_ascii() {
        return Ok(());
    }
    // The log compares lowercase names, but some letters have two lowercase forms, such as σ and ς.
    let folded = |name: &RefName| name.as_str().to_lowercase().to_uppercase();
    let (own, branches) = (folded(name), branches_after(live, None).map(|it| it.map(|it| it.name)));
    let tags = tags_after(live, None).chain(deleted_tags(live));
    for other in branches.chain(tags.map(|it| it.map(|it| it.name))) {
        let other = other.map_err(disk_error)?;
        if other != *name && folded(&other) == own {
            let message =
                format!("{name} differs from {other} only in letter case; choose another name");
            return Err(Error::new(trunkline_protocol::ErrorCode::Conflict, message));
        }
    }
    Ok(())
}

/// A command about something that does not exist yet must stay out of the log, where a late copy could succeed.
fn event_of(
    live: &LiveState,
    info: &StateInfo,
    action: ReleaseAction,
    created_by: String,
) -> Result<ReleaseEvent> {
    let check_exists = |seq| match Tip::above(live, info, seq).map_err(disk_error)? {
        Ok(_) => Ok(()),
        Err(_) => Err(Error::invalid(format!(
            "the number {seq} does not exist yet; name one that has landed"
        ))),
    };
    Ok(match action {
        ReleaseAction::CreateBranch(name, base) => {
            check_new_name(live, &name)?;
            check_exists(base)?;
            // Git has no commit for such a land, and so would get the branch without the land's files.
            if base.number() > 0
                && is_unfinished_import(&live.record(base).map_err(disk_error)?.header)
            {
                return Err(Error::invalid(format!(
                    "land {base} holds only a part of an imported commit; name the land of its last part"
                )));
            }
            ReleaseEvent::BranchCreated(name, base)
        }
        ReleaseAction::CloseBranch(name) => {
            holder(live, &name).map(|_| ReleaseEvent::BranchClosed(name))?
        }
        ReleaseAction::DeleteTag(name) => {
            holder(live, &name).map(|_| ReleaseEvent::TagDeleted(name))?
        }
        ReleaseAction::CreateTag { name, at, message, git_tag } => {
            check_new_name(live, &name)?;
            check_exists(at)?;
            if message.len() > TAG_MESSAGE_BYTES_MAX
                || git_tag.as_ref().map_or(0, Vec::len) > GIT_TAG_BYTES_MAX
            {
                let kib = TAG_MESSAGE_BYTES_MAX >> 10;
                return Err(Error::too_large(format!(
                    "a tag's message may have {kib} KiB; shorten it"
                )));
            } else if message.contains('\0') {
                return Err(Error::invalid("a message may not contain NUL; remove it"));
            }
            let branch = branch_name(live, at.branch()).map_err(disk_error)?;
            ReleaseEvent::TagCreated(Tag {
                name,
                at,
                branch,
                message,
                created_by,
                time: trunkline_auth::now(),
                git_tag,
            })
        }
    })
}
