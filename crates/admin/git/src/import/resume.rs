//! Finds how much of a Git history is on the trunk already.

use futures::{TryStreamExt, future};
use trunkline_client::Client;
use trunkline_model::{ChangeId, Header, InvalidPath, RepoPath, Seq};
use trunkline_protocol::{Authorship, FeedEvent, NewChangeset};

use super::commit::read_metadata;
use super::repository::{GitId, ObjectReader, Repository};
use crate::GitError;

/// The point at which an import goes on.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Position {
    /// How many commits have landed whole.
    pub(super) commits: usize,
    /// The trunk number of the last of those commits, or the number before the import.
    pub(super) seq: Seq,
}

/// Names the lands of one import.
pub(super) struct ChangeIds {
    /// The folder that is imported into. It is the root for a plain import.
    pub(super) prefix: RepoPath,
    /// Follows a commit's hash, so that one commit can be imported into several folders.
    suffix: String,
}

impl ChangeIds {
    pub(super) fn new(prefix: RepoPath) -> Self {
        // A path can be longer than a change id.
        let hash = blake3::hash(prefix.as_bytes()).to_hex();
        let suffix = if prefix.is_root() { String::new() } else { format!("@{}", &hash[..32]) };
        ChangeIds { prefix, suffix }
    }

    /// The path on the trunk of a path in the repository.
    pub(super) fn place(&self, path: RepoPath) -> Result<RepoPath, InvalidPath> {
        match self.prefix.is_root() {
            true => Ok(path),
            false => RepoPath::new([self.prefix.as_bytes(), b"/", path.as_bytes()].concat()),
        }
    }

    /// The change id of the land that completes a commit.
    pub(super) fn of_commit(&self, commit: &GitId) -> ChangeId {
        let id = format!("{}{commit}{}", NewChangeset::GIT_ID_PREFIX, self.suffix);
        ChangeId::new(id).expect("two hashes are short")
    }

    /// The change id of an earlier part of a commit that takes several lands. Parts count from 1.
    pub(super) fn of_part(&self, commit: &GitId, part: u64) -> ChangeId {
        let id = format!("{}{}{part}", self.of_commit(commit), self.part_separator());
        ChangeId::new(id).expect("two hashes are short")
    }

    /// A Git gateway joins the parts of a plain import into one commit again. It must not do that for
    /// a folder, where other lands may come between the parts.
    fn part_separator(&self) -> char {
        if self.prefix.is_root() { ':' } else { '.' }
    }

    pub(super) fn is_part(&self, id: &ChangeId) -> bool {
        let rest = id.as_str().strip_prefix(NewChangeset::GIT_ID_PREFIX);
        rest.is_some_and(|rest| rest.contains(self.part_separator()))
    }

    pub(super) fn is_part_of(&self, id: &ChangeId, commit: &GitId) -> bool {
        self.is_part(id) && id.as_str().starts_with(self.of_commit(commit).as_str())
    }

    pub(super) fn is_own(&self, id: &ChangeId) -> bool {
        let id = id.as_str();
        id.starts_with(NewChangeset::GIT_ID_PREFIX)
            && if self.prefix.is_root() { !id.contains('@') } else { id.contains(&self.suffix) }
    }
}

/// Compares every land from number 1 with the history. Fails if the history has more commits to
/// land and the trunk holds a land that did not come from this history, or if an earlier import went further.
///
/// A change id alone proves nothing, because older servers let any writer use the `git:` prefix.
/// Only an administrator could ever set the author and the time, so those are compared too.
pub(super) async fn find_position(
    client: &Client,
    ids: &ChangeIds,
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
        let landed = lands.try_next().await?.expect("the feed ends only with an error");
        let Header { change_id, author, time, .. } = &landed.summary.header;
        let Some(commit) = history.get(position.commits) else {
            return if ids.is_own(change_id) { Err(GitError::Ahead(seq)) } else { Ok(position) };
        };
        let (authorship, ..) = tokio::task::block_in_place(|| read_metadata(&mut objects, commit))?;
        let is_by_author =
            authorship == Authorship { author: author.clone(), time: *time, merged_commits: None };
        if is_by_author && *change_id == ids.of_commit(commit) {
            position = Position { commits: position.commits + 1, seq };
        } else if !is_by_author || *change_id != ids.of_part(commit, seq.0 - position.seq.0) {
            return Err(GitError::Diverged { agreed: Seq(seq.0 - 1), head });
        }
    }
    // The parts of an unfinished commit are sent again, and get the numbers that they have.
    Ok(position)
}
