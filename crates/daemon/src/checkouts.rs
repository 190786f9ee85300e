//! Making and releasing checkouts.

use std::path::{Path, PathBuf};

use trunkline_checkout::{Error, Listing, Target};
use trunkline_model::{FileChange, RepoPath, Selection, Seq};
use trunkline_protocol::Freshness;
use trunkline_workspace::{Layout, Origin};

use crate::node::Remote;
use crate::{CheckedOut, CheckoutRequest, Failure, Result};

pub(crate) async fn create(remote: &Remote, request: CheckoutRequest) -> Result<CheckedOut> {
    let CheckoutRequest { folder, at, selection } = request;
    let target = Target::claim(Path::new(&folder))?;
    // Beside the manifest, so that a cold machine's first fetch finds its connections open.
    let client = remote.client.clone();
    tokio::spawn(async move { client.connect_to_owners().await });
    let base = match at {
        Some(seq) => seq,
        None => remote.client.head(Freshness::Confirmed).await?,
    };
    let manifest = remote.client.manifest(base, Seq::ZERO, &selection).await?;
    let present = |change: FileChange| Some((change.path, change.file?));
    let files: Listing = manifest.into_iter().filter_map(present).collect();
    let (count, absent) = (files.len() as u64, absent(&selection, &files));
    let origin = Origin { trunk: remote.client.trunk(), base, selection, layout: Layout::Checkout };
    trunkline_checkout::fill(target, origin, files, &remote.contents).await?;
    Ok(CheckedOut { seq: base, files: count, fetched_bytes: remote.fetched_bytes(), absent })
}

pub(crate) async fn release(root: PathBuf, force: bool) -> Result<()> {
    let released = tokio::task::spawn_blocking(move || trunkline_checkout::release(&root, force));
    Ok(released.await.map_err(|_| Failure::Lost)??)
}

fn absent(selection: &Selection, files: &Listing) -> Vec<RepoPath> {
    let is_absent = |selected: &&RepoPath| {
        let first = files.get(files.partition_point(|(path, _)| path < *selected));
        !selected.is_root() && first.is_none_or(|(path, _)| !selected.covers(path))
    };
    selection.paths().iter().filter(is_absent).cloned().collect()
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        let hint = match error {
            Error::Trunk(error) => return error.into(),
            Error::Occupied(_) => "name a new folder, or `trunkline release` the one that is there",
            Error::NotAWorkingCopy(_) => "name the folder that was given to `checkout` or `mount`",
            Error::UnlandedWork(_) => "see it with `trunkline status`; land it, or pass --force",
            Error::State(_) => "`trunkline release --force` removes it regardless",
            Error::Io { .. } => "",
        };
        Failure::local(error, hint)
    }
}
