//! Finds the versions of a file under all the names that it has had.

use std::collections::BTreeSet;

use trunkline_client::Client;
use trunkline_model::RepoPath;
use trunkline_protocol::{HistoryPosition, PurgeRequest, Result, WrittenFile};

use crate::scan;

/// A path has at most 4 KiB, and a request at most 2 MiB.
const PATHS_PER_SCAN: usize = 400;

/// Every file that was written at these paths, or at any path that copies and renames connect them with.
pub(crate) async fn under_all_names(
    client: &Client,
    mut names: BTreeSet<RepoPath>,
) -> Result<Vec<WrittenFile>> {
    let (mut unscanned, mut versions) = (Vec::from_iter(names.clone()), Vec::new());
    while !unscanned.is_empty() {
        let paths = unscanned.split_off(unscanned.len().saturating_sub(PATHS_PER_SCAN));
        let mut next = Some(HistoryPosition::default());
        while let Some(after) = next {
            let page =
                scan(client, PurgeRequest::ScanPaths { after, paths: paths.clone() }).await?;
            next = (!page.is_complete).then_some(page.next);
            for written in page.files {
                let linked = written.copied_from.iter().chain([&written.path]).cloned();
                unscanned.extend(linked.filter(|path| names.insert(path.clone())));
                versions.push(written);
            }
        }
    }
    Ok(versions)
}
