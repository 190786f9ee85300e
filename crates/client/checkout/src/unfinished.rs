//! The record of the files that an unfinished checkout may have written.
//!
//! Its folder was empty when the checkout began, but the user may have saved files there since.

use std::borrow::Cow;
use std::io::Write;
use std::path::Path;
use std::{fs, io};

use minicbor::{Decode, Encode};
use trunkline_model::{FileEntry, RepoPath, codec};
use trunkline_working_copy::STATE_FOLDER;

use crate::layout::UNFINISHED;

#[derive(Encode, Decode)]
struct Record<'a> {
    #[n(0)]
    files: Cow<'a, [(RepoPath, FileEntry)]>,
}

/// Call this before the first of the files is written.
pub(crate) fn record(mut marker: &fs::File, files: &[(RepoPath, FileEntry)]) -> io::Result<()> {
    let record = codec::encode(&Record { files: files.into() });
    marker.write_all(&record)
}

/// The files, in path order. There are none if the record is missing or incomplete.
pub(crate) fn files(root: &Path) -> Vec<(RepoPath, FileEntry)> {
    let bytes = fs::read(root.join(STATE_FOLDER).join(UNFINISHED)).unwrap_or_default();
    codec::decode(&bytes).map(|Record { files }| files.into_owned()).unwrap_or_default()
}
