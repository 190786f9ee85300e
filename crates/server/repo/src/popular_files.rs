//! The calls with which node caches report what they read, and list what to prewarm with.

use trunkline_model::{FileEntry, MissingNodes, Name, Page, RepoPath, Seq, View};
use trunkline_protocol::{Error, Freshness, PopularFiles, PopularFilesRequest, ReadReport, Result};

use crate::popularity::RankedFolder;
use crate::request_trees::RequestTrees;
use crate::{Popularity, Repo};

/// A page ends with the folder that brings it to about this many files.
const PAGE_FILES: usize = 4096;
/// A folder is left out unless some job has read one in this many of its entries. Otherwise one
/// popular file would bring in all the files of a huge folder.
const READ_SHARE_DIVISOR: usize = 8;
/// A smaller folder is never left out. It may hold little but subfolders.
const SMALL_FOLDER_ENTRIES: usize = 256;
/// A larger folder is always left out. This bounds a page, whatever clients have reported.
const FOLDER_ENTRIES_MAX: usize = 1 << 16;
/// The memory for one entry while a page is built and encoded.
const ENTRY_BYTES: usize = 192;

type FolderFiles = (RepoPath, Vec<(Name, FileEntry)>);

impl Repo {
    /// Counts a checkout's folders as popular.
    pub async fn report_reads(&self, report: ReadReport) -> Result<()> {
        self.with_popularity(|popularity| popularity.count(report)).await
    }

    /// How many jobs this node's counts stand for.
    pub async fn counted_jobs(&self) -> Result<u64> {
        self.with_popularity(Popularity::counted_jobs).await
    }

    /// The head's files in the next most popular folders.
    pub async fn popular_files(&self, request: PopularFilesRequest) -> Result<PopularFiles> {
        let ranking = self.with_popularity(Popularity::ranking).await?;
        let start = ranking.partition_point(|folder| Some(&folder.rank) <= request.after.as_ref());
        let (mut end, mut files, mut entries_max) = (start, 0, 0);
        while let Some(folder) = ranking.get(end).filter(|_| files < PAGE_FILES) {
            (end, files) = (end + 1, files + folder.files_max as usize);
            entries_max = entries_max.max(entry_limit(folder));
        }
        let _memory =
            self.context().budget.reserve((4 * PAGE_FILES + entries_max) * ENTRY_BYTES).await?;
        let view = self.view(self.head(Seq::ZERO, Freshness::Known).await?).await?;
        let list = move |trees: &RequestTrees| {
            let (items, count) = list_folders(&view, trees, &ranking[start..end])?;
            let is_last = start + count == ranking.len();
            Ok(Page { items, next: (!is_last).then(|| ranking[start + count - 1].rank.clone()) })
        };
        self.resolve_on_thread(list).await
    }

    async fn with_popularity<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Popularity) -> T + Send + 'static,
    ) -> Result<T> {
        let repo = self.clone();
        let no_counts = || Error::unsupported("only a regional cache counts what its clients read");
        self.context()
            .compute(move || repo.service().popularity().map(work).ok_or_else(no_counts))
            .await
    }
}

/// The folders' own files, and how many of the folders were listed before the page was full.
fn list_folders(
    view: &View,
    trees: &RequestTrees,
    folders: &[RankedFolder],
) -> Result<(Vec<FolderFiles>, usize), MissingNodes> {
    let (mut files, mut missing, mut count, mut file_count) = (Vec::new(), Vec::new(), 0, 0);
    // Jobs may have read only a part of each folder, so the page can fill sooner than planned.
    while let Some(folder) = folders.get(count).filter(|_| file_count < 2 * PAGE_FILES) {
        match view.list(trees, &folder.rank.folder, None, entry_limit(folder)) {
            Ok(Some(Page { items, next: None })) => {
                let own = Vec::from_iter(
                    items.into_iter().filter_map(|(name, entry)| Some((name, entry.file()?))),
                );
                file_count += own.len();
                files.push((folder.rank.folder.clone(), own));
            }
            Ok(_) => {}
            // All folders' missing nodes are fetched together.
            Err(MissingNodes(ids)) => missing.extend(ids),
        }
        count += 1;
    }
    missing.sort_unstable();
    missing.dedup();
    if missing.is_empty() { Ok((files, count)) } else { Err(MissingNodes(missing)) }
}

fn entry_limit(folder: &RankedFolder) -> usize {
    (folder.files_max as usize * READ_SHARE_DIVISOR).clamp(SMALL_FOLDER_ENTRIES, FOLDER_ENTRIES_MAX)
}
