//! Finds the attributes that would make Git convert a checkout's files.

use std::collections::{BTreeSet, HashSet};

use futures::future::try_join_all;
use trunkline_git_format::attributes::{ATTRIBUTES_FILE, checkout_conversions};
use trunkline_model::{FileChange, FileEntry, Mode};
use trunkline_node_cache::CachedContents;
use trunkline_protocol::Result;

use crate::limits::{ATTRIBUTE_FILES_AT_ONCE, REPORTED_ATTRIBUTES_MAX};

/// The distinct `.gitattributes` files among these.
pub(super) fn attribute_files<'a>(items: impl Iterator<Item = &'a FileChange>) -> Vec<FileEntry> {
    let mut seen = HashSet::new();
    items
        .filter(|item| item.path.elements().next_back() == Some(ATTRIBUTES_FILE.as_bytes()))
        .filter_map(|item| item.file)
        .filter(|file| matches!(file.mode, Mode::File | Mode::Exec) && !file.is_chunked())
        .filter(|file| seen.insert(file.content))
        .collect()
}

/// The attributes in these files that ask for a conversion, in order.
pub(super) async fn conversions(
    files: &[FileEntry],
    contents: &CachedContents,
) -> Result<Vec<String>> {
    let mut found = BTreeSet::new();
    for files in files.chunks(ATTRIBUTE_FILES_AT_ONCE) {
        let texts = try_join_all(files.iter().map(|file| contents.read(file, 0, usize::MAX)));
        found.extend(texts.await?.iter().flat_map(|text| checkout_conversions(text)));
        found = found.into_iter().take(REPORTED_ATTRIBUTES_MAX).collect();
    }
    Ok(found.into_iter().collect())
}
