//! What a working copy remembers, under `.trunkline` at its root.

use std::fs;
use std::io;
use std::path::Path;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use trunkline_model::{FileEntry, RepoPath, Selection, Seq, TrunkId};

use crate::error::At;
use crate::files::Files;
use crate::{Error, Result};

/// The folder at a working copy's root that holds its own state.
pub const STATE_FOLDER: &str = ".trunkline";

/// Opens every state file. The last byte is the version of the encoding.
const MAGIC: &[u8] = b"trunkline\x01";

/// How the base's files reach the folder.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Layout {
    /// They are all there, as plain files or through overlayfs, and the state lists them.
    Checkout,
    /// The node cache serves them on first use, and is asked what the base holds.
    Mount,
}

/// What a working copy is a copy of.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// The history that `base` belongs to.
    pub trunk: TrunkId,
    /// The number that local work is written against.
    pub base: Seq,
    /// The files and folders that it holds.
    pub selection: Selection,
    /// How it holds them.
    pub layout: Layout,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct State {
    pub(crate) origin: Origin,
    /// Names the file that lists a checkout's base, so that a new list takes effect with the state.
    pub(crate) generation: u64,
}

/// Makes `root` a working copy whose base holds `files`, given in path order.
///
/// This is on every CI job's clock: it makes one folder and two files, and syncs nothing.
pub fn create<'a>(
    root: &Path,
    origin: Origin,
    files: impl IntoIterator<Item = (&'a RepoPath, &'a FileEntry)>,
) -> io::Result<()> {
    let folder = root.join(STATE_FOLDER);
    fs::create_dir_all(&folder)?;
    let state = State { origin, generation: 0 };
    fs::write(folder.join(state.base_name()), encode(&Vec::from_iter(files)))?;
    fs::write(folder.join("state"), encode(&state))
}

/// What the working copy at `root` is a copy of.
pub fn origin(root: &Path) -> Result<Origin> {
    Ok(State::load(&root.join(STATE_FOLDER))?.origin)
}

impl State {
    pub(crate) fn load(folder: &Path) -> Result<Self> {
        let root = folder.parent().unwrap_or(folder);
        read(&folder.join("state"))?.ok_or_else(|| Error::NotAWorkingCopy(root.to_owned()))
    }

    pub(crate) fn load_base(&self, folder: &Path) -> Result<Files> {
        let path = folder.join(self.base_name());
        read(&path)?.map(Files::from_sorted).ok_or(Error::Damaged(path))
    }

    fn base_name(&self) -> String {
        format!("base-{}", self.generation)
    }
}

pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, MAGIC.to_vec()).expect("the state always serialises into memory")
}

/// `None` if there is no such file.
pub(crate) fn read<T: DeserializeOwned>(path: &Path) -> Result<Option<T>> {
    let bytes = match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        other => other.at(path)?,
    };
    let value = bytes.strip_prefix(MAGIC).and_then(|rest| postcard::from_bytes(rest).ok());
    value.map(Some).ok_or_else(|| Error::Damaged(path.to_owned()))
}
