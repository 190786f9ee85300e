//! The text that Git gets in place of a file that was crafted for a SHA-1 collision.
//!
//! Git refuses such a file, and nothing can be taken off the trunk. With a stand-in, the history can
//! be cloned again once the file has been deleted. The text decides Git ids, so it can never change.

use trunkline_git_format::{GitId, GitKind};
use trunkline_model::FileEntry;

pub(crate) fn text(file: FileEntry) -> String {
    format!(
        "This text stands in for the content {}, which was crafted for a SHA-1 collision.\n\
         Git refuses that content. Read it with `trunkline cat`.\n",
        file.content
    )
}

pub(crate) fn id(file: FileEntry) -> GitId {
    GitId::of(GitKind::Blob, text(file).as_bytes()).unwrap_or_else(|collision| collision.safe_id)
}
