//! A file for each page.

pub(crate) mod change;
pub(crate) mod cluster;
pub(crate) mod drafts;
pub(crate) mod file;
pub(crate) mod history;
pub(crate) mod queue;
pub(crate) mod releases;
pub(crate) mod review;
pub(crate) mod search;
pub(crate) mod tree;

use trunkline_model::{FileEntry, RepoPath, Revision};
use trunkline_protocol::Result;
use trunkline_repo::Repo;

/// The file at each of these paths, if there is one.
async fn files_at(
    repo: &Repo,
    at: impl Into<Revision> + Copy,
    paths: &[&RepoPath],
) -> Result<Vec<Option<FileEntry>>> {
    let finds = Vec::from_iter(paths.iter().map(|path| repo.find(at, path)));
    Ok(futures::future::try_join_all(finds).await?.into_iter().map(|found| found?.file()).collect())
}
