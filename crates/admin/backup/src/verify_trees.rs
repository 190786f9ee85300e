//! Checks a replica's trees against its lands.
//!
//! The tree at 0 is empty. So if each run of lands changes the tree just as those lands say, every tree
//! is right, and no check needs the files from before its own lands.

use trunkline_client::Client;
use trunkline_model::{Changeset, FileChange, RepoPath, Selection, Seq, net_changes};

use crate::BackupError;

/// Keeps a request under 1 MiB, even with the longest paths.
const PATHS_PER_REQUEST: usize = 200;

/// The replica's trees must differ by exactly the changes of `run`, which follows the land `since`.
pub(crate) async fn compare_trees(
    client: &Client,
    since: Seq,
    run: &[Changeset],
) -> Result<(), BackupError> {
    let at = Seq(since.0 + run.len() as u64);
    let misfit = |path: &RepoPath| {
        Err(BackupError::Damaged(format!(
            "its trees at {since} and {at} do not fit the history at {path:?}; delete `derived` in its data folder"
        )))
    };
    let landed = net_changes(run.iter().flat_map(|changeset| changeset.changes.iter()));
    let derived = client.manifest(at, since, &Selection::everything()).await?.items;
    if let Some(wrong) = derived.iter().find(|change| find(&landed, &change.path) != Some(change)) {
        return misfit(&wrong.path);
    }
    // The trees rightly show no difference at a path that the lands have left as it was.
    let unchanged =
        Vec::from_iter(landed.iter().filter(|change| find(&derived, &change.path).is_none()));
    for changes in unchanged.chunks(PATHS_PER_REQUEST) {
        let paths = changes.iter().map(|change| change.path.clone()).collect();
        let files = client.manifest(at, Seq::ZERO, &paths).await?.items;
        let file_at = |path| find(&files, path).and_then(|found| found.file);
        if let Some(wrong) = changes.iter().find(|change| file_at(&change.path) != change.file) {
            return misfit(&wrong.path);
        }
    }
    Ok(())
}

fn find<'a>(sorted: &'a [FileChange], path: &RepoPath) -> Option<&'a FileChange> {
    sorted.binary_search_by(|change| change.path.cmp(path)).ok().map(|index| &sorted[index])
}
