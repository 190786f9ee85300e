//! A file for each page.

pub(crate) mod change;
pub(crate) mod cluster;
pub(crate) mod file;
pub(crate) mod history;
pub(crate) mod tree;

use trunkline_model::{FileEntry, Found, RepoPath, Seq, resolve};
use trunkline_protocol::Result;
use trunkline_server::Pass;

/// The file at each of these paths, if there is one.
async fn files_at(pass: &Pass, at: Seq, paths: &[&RepoPath]) -> Result<Vec<Option<FileEntry>>> {
    let (view, trees) = (pass.service().view(at).await?, pass.trees());
    let find = async |path: &RepoPath| -> Result<_> {
        Ok(match resolve(&trees, |trees| view.find(trees, path)).await? {
            Some(Found::File(file)) => Some(file),
            _ => None,
        })
    };
    let finds = Vec::from_iter(paths.iter().map(|path| find(path)));
    futures::future::try_join_all(finds).await
}
