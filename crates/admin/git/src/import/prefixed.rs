//! An import into a folder of the trunk, beside other imports and other writers.
//!
//! Such an import cannot go by trunk numbers, because other lands come between its own. It goes by its
//! change ids and by the folder's history instead. The folder's files equal Git's for as long as
//! nothing but this import has touched the folder.

use trunkline_client::Client;
use trunkline_model::{ChangeId, RepoPath, Seq, resolve};
use trunkline_protocol::{Freshness, LogRequest};

use super::repository::GitId;
use super::resume::{ChangeIds, Position};
use crate::GitError;

const PAGE_LANDS: u32 = 1000;

/// Finds how many commits of `history` are in the folder. Fails if more are to land, and the folder
/// holds anything else.
pub(super) async fn find_position(
    client: &Client,
    ids: &ChangeIds,
    history: &[GitId],
    head: Seq,
) -> Result<Position, GitError> {
    let find = |id| client.find_change(id, Freshness::Confirmed);
    // Commits land in order, so those that have landed are the start of the history.
    let (mut position, mut unlanded) = (Position { commits: 0, seq: head }, history.len());
    while position.commits < unlanded {
        let middle = position.commits.midpoint(unlanded);
        match find(ids.of_commit(&history[middle])).await? {
            Some(seq) => position = Position { commits: middle + 1, seq },
            None => unlanded = middle,
        }
    }
    let Some(next) = history.get(position.commits) else {
        return match check_lands(client, &ids.prefix, (position.seq, head), |_, id| !ids.is_own(id))
            .await
        {
            Err(GitError::PrefixChanged(_, seq)) => Err(GitError::Ahead(seq)),
            checked => checked.map(|()| position),
        };
    };

    let first_land = match find(ids.of_part(&history[0], 1)).await? {
        None => find(ids.of_commit(&history[0])).await?,
        found => found,
    };
    let before_import = first_land.map_or(head, |first| Seq(first.0 - 1));
    let view = client.view(before_import).await?;
    if resolve(client, |trees| view.find(trees, &ids.prefix)).await?.is_some() {
        return Err(GitError::PrefixTaken(ids.prefix.clone()));
    }
    if position.commits == 0 {
        position.seq = before_import;
    }
    // After the last whole commit there may be only parts of the next. Any other land of this import
    // comes from a history that has been rewritten since.
    let is_expected = |seq, id: &ChangeId| match seq > position.seq {
        true => ids.is_part_of(id, next),
        false => ids.is_own(id),
    };
    let head = head.max(position.seq);
    check_lands(client, &ids.prefix, (before_import, head), is_expected).await?;
    Ok(position)
}

/// Fails if a land after `after`, up to `through`, touched the folder and was not expected.
pub(super) async fn check_lands(
    client: &Client,
    prefix: &RepoPath,
    (after, mut through): (Seq, Seq),
    is_expected: impl Fn(Seq, &ChangeId) -> bool,
) -> Result<(), GitError> {
    while through > after {
        let limit = u64::from(PAGE_LANDS).min(through.0 - after.0) as u32;
        let page = client.log(LogRequest { from: through, path: prefix.clone(), limit }).await?;
        through = page.last().map_or(after, |oldest| Seq(oldest.seq.0 - 1));
        let mut lands = page.iter().filter(|land| land.seq > after);
        if let Some(other) = lands.find(|land| !is_expected(land.seq, &land.header.change_id)) {
            return Err(GitError::PrefixChanged(prefix.clone(), other.seq));
        }
    }
    Ok(())
}
