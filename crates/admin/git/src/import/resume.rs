//! Finds how much of a Git history is on the trunk already.

use futures::{TryStreamExt, future};
use trunkline_client::Client;
use trunkline_model::{ChangeId, Header, Seq};
use trunkline_protocol::{Authorship, FeedEvent, NewChangeset};

use super::commit::read_metadata;
use super::repository::{GitId, ObjectReader, Repository};
use crate::GitError;

/// The point at which an import goes on.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Position {
    /// How many commits have landed whole.
    pub(super) commits: usize,
    /// The trunk number of the last of those commits.
    pub(super) seq: Seq,
}

/// The change id of the land that completes a commit.
pub(super) fn commit_change_id(commit: &GitId) -> ChangeId {
    ChangeId::new(format!("{}{commit}", NewChangeset::GIT_ID_PREFIX)).expect("a hash is short")
}

/// The change id of an earlier part of a commit that takes several lands. Parts count from 1.
pub(super) fn part_change_id(commit: &GitId, part: u64) -> ChangeId {
    ChangeId::new(format!("{}:{part}", commit_change_id(commit))).expect("a hash is short")
}

/// Compares every land from number 1 with the history. Fails if the history has more commits to
/// land and the trunk holds a land that did not come from this history.
///
/// A change id alone proves nothing, because older servers let any writer use the `git:` prefix.
/// Only an administrator could ever set the author and the time, so those are compared too.
pub(super) async fn find_position(
    client: &Client,
    repository: &Repository,
    history: &[GitId],
    head: Seq,
) -> Result<Position, GitError> {
    let mut objects = ObjectReader::new(repository)?;
    let mut lands = client.feed(Seq(1)).try_filter_map(|event| {
        future::ok(if let FeedEvent::Landed(landed) = event { Some(landed) } else { None })
    });
    let mut position = Position::default();
    for seq in (1..=head.0).map(Seq) {
        let Some(commit) = history.get(position.commits) else { break };
        let landed = lands.try_next().await?.expect("the feed ends only with an error");
        let Header { change_id, author, time, .. } = &landed.summary.header;
        let (authorship, ..) = tokio::task::block_in_place(|| read_metadata(&mut objects, commit))?;
        let is_by_author = authorship == Authorship { author: author.clone(), time: *time };
        if is_by_author && *change_id == commit_change_id(commit) {
            position = Position { commits: position.commits + 1, seq };
        } else if !is_by_author || *change_id != part_change_id(commit, seq.0 - position.seq.0) {
            return Err(GitError::Diverged { agreed: Seq(seq.0 - 1), head });
        }
    }
    // The parts of an unfinished commit are sent again, and get the numbers that they have.
    Ok(position)
}
