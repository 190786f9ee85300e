//! How node caches tell a regional cache what jobs read, and ask it what to prewarm with.

use minicbor::{Decode, Encode};
use trunkline_model::{FileEntry, Name, RepoPath};

/// What one checkout reads. A regional cache cannot see that in the requests for objects, because
/// most machines hold the most popular files already.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct ReadReport {
    /// Each folder, with the number of files that are read directly in it.
    #[n(0)]
    pub folders: Vec<(RepoPath, u32)>,
}

impl ReadReport {
    /// A checkout that needs a longer report reads too much to say anything about popularity.
    pub const BYTES_MAX: usize = 4 << 20;

    /// The report of a checkout of these files, which are in path order.
    pub fn of<'a>(files: impl IntoIterator<Item = &'a RepoPath>) -> Self {
        let mut folders: Vec<(RepoPath, u32)> = Vec::new();
        // Subfolders interrupt a folder's files, so the folders above the last file stay open.
        let mut open: Vec<usize> = Vec::new();
        for file in files {
            let folder = file.folders_above().next_back().unwrap_or_default();
            while open.pop_if(|last| !folders[*last].0.covers(file)).is_some() {}
            match open.last().filter(|last| folders[**last].0.as_bytes() == folder) {
                Some(last) => folders[*last].1 += 1,
                None => {
                    open.push(folders.len());
                    folders.push((file.parent().unwrap_or_else(RepoPath::root), 1));
                }
            }
        }
        ReadReport { folders }
    }
}

/// A folder's place in the order of popularity. It is valid on every cache of a region.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct PopularityRank {
    /// With each level, the share of jobs that read the folder falls by the square root of 2.
    #[n(0)]
    pub level: u32,
    /// Within a level, folders are in path order, so that neighbours are fetched together.
    #[n(1)]
    pub folder: RepoPath,
}

/// Asks a regional cache how many jobs its counts stand for. A cache that has restarted knows few.
#[derive(Debug, Encode, Decode)]
pub struct CountedJobsCall;

/// Asks for the head's files in the next most popular folders.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct PopularFilesRequest {
    /// The last page's `next`, or `None` for the first page.
    #[n(0)]
    pub after: Option<PopularityRank>,
}

/// A page of the head's files, the most popular first. Each item is a folder with its own files.
pub type PopularFiles = trunkline_model::Page<(RepoPath, Vec<(Name, FileEntry)>), PopularityRank>;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_report_counts_each_folders_own_files_once() {
        let path = |text: &str| RepoPath::file_or_folder(text).unwrap_or_else(|_| RepoPath::root());
        let files = ["a/b/1", "a/c", "a/d/1", "a/d/2", "a/e", "ab/1", "top"].map(path);
        let expected = [("a/b", 1), ("a", 2), ("a/d", 2), ("ab", 1), ("", 1)];
        assert_eq!(
            ReadReport::of(&files).folders,
            expected.map(|(folder, count)| (path(folder), count))
        );
    }
}
