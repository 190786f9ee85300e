//! The id that a tree has in place of a file that was crafted for a SHA-1 collision.
//!
//! Git refuses such a file, and nothing can be taken off the trunk. The blob of this id is
//! [withheld](crate::withheld). Its text decides Git ids, so it can never change.

use trunkline_git_format::{GitId, GitKind};
use trunkline_model::FileEntry;

pub(crate) fn id(file: FileEntry) -> GitId {
    let text = format!(
        "This text stands in for the content {}, which was crafted for a SHA-1 collision.\n\
         Git refuses that content. Read it with `trunkline cat`.\n",
        file.content
    );
    GitId::of(GitKind::Blob, text.as_bytes()).unwrap_or_else(|collision| collision.safe_id)
}
