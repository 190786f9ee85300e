//! Keeps the Git index, from which a new gateway starts.

use std::collections::BTreeSet;
use std::io;

use trunkline_admission::Budget;
use trunkline_git_format::commit::{name_of_person, person};
use trunkline_model::{VersionNumber, codec};
use trunkline_protocol::{
    Error, GitIndexReply, GitIndexRequest, IndexedCommit, Result, Summary, VersionSearch,
};
use trunkline_repo::RequestContext;
use trunkline_state::git_boundaries::{self};
use trunkline_state::git_layers::{self};
use trunkline_state::{Command, LandRecord, git_index, summary, versions_from};

use super::git_heads::check_is_gateway;
use super::{Replica, disk_error};
use crate::state::LiveState;

/// A list of commits ends once it has this size. One more commit may add as much again.
const REPLY_BYTES: usize = 1 << 20;

pub(super) async fn answer(
    replica: &Replica,
    context: &RequestContext,
    request: GitIndexRequest,
) -> Result<GitIndexReply> {
    // A gateway takes a commit that is missing for a loss, so no answer may be old.
    replica.confirm().await?;
    let object_count = match &request {
        GitIndexRequest::AddLayerObjects(objects) => objects.len(),
        GitIndexRequest::FindLayerObjects(ids) => ids.len(),
        _ => 0,
    };
    if object_count > GitIndexRequest::LAYER_OBJECTS_MAX {
        return Err(Error::too_large("the call names too many objects; send it in parts"));
    }
    let command = match request {
        GitIndexRequest::Add(page) => Command::AddToGitIndex(Box::new(page)),
        GitIndexRequest::Clear(epoch) => Command::ClearGitIndex(epoch),
        GitIndexRequest::AddLayerObjects(objects) => {
            check_is_gateway(context)?;
            // Many jobs fetch one draft, and only the first needs an entry in the log.
            let find_new = move |_: &Replica, live: &LiveState| {
                let mut new = Vec::new();
                for object in objects {
                    if !git_layers::find(live, object.id).map_err(disk_error)?.contains(&object) {
                        new.push(object);
                    }
                }
                Ok(new)
            };
            let new = replica.compute(&context.budget, find_new).await?;
            if new.is_empty() {
                return Ok(GitIndexReply::default());
            }
            Command::AddLayerObjects(new)
        }
        GitIndexRequest::SetKnownBoundaries(name, count) => {
            Command::SetKnownBoundaries(name, count)
        }
        GitIndexRequest::FindVersions(search) => {
            let budget = context.budget.clone();
            let find = move |_: &Replica, live: &LiveState| find_versions(live, &search, &budget);
            let versions = Some(replica.compute(&context.budget, find).await?);
            return Ok(GitIndexReply { versions, ..GitIndexReply::default() });
        }
        GitIndexRequest::Find(ranges) if ranges.len() > GitIndexRequest::RANGES_MAX => {
            return Err(Error::too_large("the search names too many objects; send it in parts"));
        }
        query => {
            let _memory = context.budget.reserve(2 * REPLY_BYTES).await?;
            let read = |_: &Replica, live: &LiveState| read(live, query).map_err(disk_error);
            return replica.compute(&context.budget, read).await;
        }
    };
    check_is_gateway(context)?;
    replica.propose(command.encode()).await.map(|_| GitIndexReply::default())
}

fn read(live: &LiveState, query: GitIndexRequest) -> io::Result<GitIndexReply> {
    let (mut reply, mut bytes) = (GitIndexReply::default(), 0);
    // If the index is emptied during this read, the reply must not count against the new epoch.
    reply.epoch = git_index::epoch(live)?;
    match query {
        GitIndexRequest::Find(ranges) => reply.positions = git_index::find(live, ranges)?,
        GitIndexRequest::Commits(positions) => {
            for position in positions {
                let item = commit_with_context(live, position)?;
                bytes += codec::encoded_len(&item);
                reply.commits.push(item);
                if bytes >= REPLY_BYTES {
                    break;
                }
            }
        }
        GitIndexRequest::FindLayerObjects(ids) => {
            for id in ids {
                let found = reply.layer_objects.get_or_insert_default();
                found.extend(git_layers::find(live, *id)?);
                found.extend(git_layers::find_pushed(live, *id)?);
            }
        }
        GitIndexRequest::KnownBoundaries(name) => {
            reply.known_boundaries = git_boundaries::known(live, &name)?;
        }
        _ => reply.positions = git_index::tips(live)?,
    }
    Ok(reply)
}

fn find_versions(
    live: &LiveState,
    search: &VersionSearch,
    budget: &Budget,
) -> Result<Vec<VersionNumber>> {
    let start = search.earliest.0.saturating_sub(VersionSearch::CLOCK_SKEW_SECONDS);
    // The numbers have gaps, so each step of this binary search takes the next version that exists.
    let (mut low, mut high) = (u64::MIN, u64::MAX);
    while low < high {
        let middle = low.midpoint(high);
        match versions_from(live, VersionNumber(middle)).next().transpose().map_err(disk_error)? {
            Some(version) if version.time.0 < start => low = version.number.0 + 1,
            _ => high = middle,
        }
    }
    let subjects = search.pushed_subjects.as_ref();
    let subjects = subjects.map(|all| BTreeSet::from_iter(all.iter().map(String::as_str)));
    let mut found = Vec::new();
    for version in versions_from(live, VersionNumber(low)) {
        budget.check_cancelled()?;
        let version = version.map_err(disk_error)?;
        let is_too_late = match subjects {
            Some(_) => version.marks_git_commit.is_some() || version.pushed_commit.is_some(),
            None => {
                version.time.0 > search.latest.0.saturating_add(VersionSearch::CLOCK_SKEW_SECONDS)
            }
        };
        if is_too_late || found.len() == GitIndexRequest::LAYER_OBJECTS_MAX {
            break;
        }
        if let Some(subjects) = &subjects {
            if subjects.contains(VersionSearch::short_subject_of(&version.message)) {
                found.push(version.number);
            }
            continue;
        }
        let subject = VersionSearch::subject_of(&version.message);
        if (search.earliest..=search.latest).contains(&version.time)
            // After a conflict, Git removes such a line as a comment.
            && (subject == search.subject || subject.starts_with('#'))
            && name_of_person(&person(&version.actor.name)) == search.author
        {
            found.push(version.number);
        }
    }
    Ok(found)
}

fn commit_with_context(
    live: &LiveState,
    position: u64,
) -> io::Result<Option<(IndexedCommit, Option<IndexedCommit>, Summary)>> {
    let Some(commit) = git_index::commit(live, position)? else { return Ok(None) };
    let parent = git_index::commit(live, commit.parent_position())?;
    Ok(LandRecord::read(live, commit.seq)?.map(|land| (commit, parent, summary(land))))
}
