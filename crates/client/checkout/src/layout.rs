//! The names of the files and folders that show what state a checkout is in.

use std::io;
use std::path::{Path, PathBuf};

use trunkline_model::{FileEntry, Mode, RepoPath, pack_content};
use trunkline_working_copy::{OpenFolder, RELEASED_MARKER};

pub(crate) const LAYERS: &str = ".trunkline/layers";
/// The last element of [`LAYERS`].
pub(crate) const LAYERS_NAME: &str = "layers";
pub(crate) const UPPER: &str = "upper";
pub(crate) const WORK: &str = "work";

/// The only file beneath an overlay, apart from the state folder.
pub(crate) const README: &str = "README";
pub(crate) const README_TEXT: &str = "\
This is a Trunkline checkout that is not mounted, as happens at a reboot. Nothing is lost.
To bring it back, run `trunkline checkout --resume` with this folder, and enter the folder anew.
Files that were changed here can also be read in .trunkline/layers/upper.
";

/// In the state folder while a checkout is being made, so that one cut short can be released.
pub(crate) const UNFINISHED: &str = "unfinished";

/// A folder with the state folder's name belongs to a working copy only if it holds one of these files.
pub(crate) const MARKER_FILES: [&str; 3] = ["state", UNFINISHED, RELEASED_MARKER];

/// Whether `root` is an overlay checkout that is not mounted.
pub fn is_dormant(root: &Path) -> bool {
    root.join(LAYERS).is_dir()
}

/// The upper folder of the dormant checkout at `root`.
pub(crate) fn upper(root: &Path) -> PathBuf {
    root.join(LAYERS).join(UPPER)
}

/// What a checkout writes beneath its overlay.
pub(crate) fn readme_listing() -> Vec<(RepoPath, FileEntry)> {
    let path = RepoPath::new(README.as_bytes()).expect("it is a valid name");
    vec![(path, pack_content(README_TEXT.as_bytes(), Mode::File).0)]
}

/// Opens the folder at the relative path `inner`, and follows no symlink beneath `root`. Root may work in
/// a job's folder while that job renames what is in it, so every write and removal goes through here.
pub(crate) fn open_beneath(root: &Path, inner: impl AsRef<Path>) -> io::Result<OpenFolder> {
    let top = OpenFolder::open(&root.join("."))?;
    inner.as_ref().iter().try_fold(top, |folder, name| OpenFolder::open(&folder.join(name)))
}
