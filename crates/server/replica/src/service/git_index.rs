//! Keeps the Git index, from which a new gateway starts.

use std::io;

use trunkline_model::codec;
use trunkline_protocol::{Error, GitIndexReply, GitIndexRequest, IndexedCommit, Result, Summary};
use trunkline_repo::RequestContext;
use trunkline_state::{Command, LandRecord, git_boundaries, git_index, git_layers, summary};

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
                reply.layer_objects.get_or_insert_default().extend(git_layers::find(live, *id)?);
            }
        }
        GitIndexRequest::KnownBoundaries(name) => {
            reply.known_boundaries = git_boundaries::known(live, &name)?;
        }
        _ => reply.positions = git_index::tips(live)?,
    }
    Ok(reply)
}

fn commit_with_context(
    live: &LiveState,
    position: u64,
) -> io::Result<Option<(IndexedCommit, Option<IndexedCommit>, Summary)>> {
    let Some(commit) = git_index::commit(live, position)? else { return Ok(None) };
    let parent = git_index::commit(live, commit.parent_position())?;
    Ok(LandRecord::read(live, commit.seq)?.map(|land| (commit, parent, summary(land))))
}
