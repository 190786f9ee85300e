//! Files and folders as they are named on the command line.
//!
//! In a working copy a path starts at the current folder, as in Git, unless `:/` says that it
//! starts at the root. Outside one it always starts at the root.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Component, Path, PathBuf};

use trunkline_model::{RepoPath, Selection};

use super::current_folder::current_folder;
use crate::error::{CommandError, Result};

/// The selected paths; everything if there are none.
pub fn select(paths: &[PathBuf]) -> Result<Selection> {
    if paths.is_empty() {
        return Ok(Selection::everything());
    }
    let place = Place::here()?;
    paths.iter().map(|path| place.locate(path)).collect()
}

/// The path in the repository.
pub fn locate(path: &Path) -> Result<RepoPath> {
    Place::here()?.locate(path)
}

/// The way to an absolute path from the folder `here`.
pub fn from_here(path: &Path, here: &Path) -> PathBuf {
    let climb = |(levels, above): (usize, &Path)| {
        let rest = path.strip_prefix(above).ok()?;
        Some(std::iter::repeat_n(Component::ParentDir, levels).chain(rest.components()).collect())
    };
    let way: PathBuf = here.ancestors().enumerate().find_map(climb).unwrap_or_else(|| path.into());
    if way.as_os_str().is_empty() { ".".into() } else { way }
}

/// The current folder and the root of its working copy, if it is in one.
struct Place(Option<(&'static Path, &'static Path)>);

impl Place {
    fn here() -> Result<Self> {
        let here = current_folder()?;
        let live = || trunkline_working_copy::find_root(here).ok();
        Ok(Place(trunkline_mount::dead_mount_above(here).or_else(live).map(|root| (here, root))))
    }

    fn locate(&self, path: &Path) -> Result<RepoPath> {
        let inside = match (path.as_os_str().as_bytes().strip_prefix(b":/"), &self.0) {
            (Some(from_root), _) => plain(Path::new(OsStr::from_bytes(from_root))),
            (_, Some((here, root))) => {
                let absolute = plain(&here.join(path));
                // An absolute path may reach the root through a symlink.
                let is_root = |folder: &&Path| folder.canonicalize().is_ok_and(|it| it == *root);
                let top = match absolute.starts_with(root) {
                    true => Some(*root),
                    false => absolute.ancestors().filter(is_root).last(),
                };
                let inside = top.and_then(|top| absolute.strip_prefix(top).ok());
                let outside = || format!("{} is outside the working copy", absolute.display());
                inside.ok_or_else(|| CommandError::usage(outside()))?.to_owned()
            }
            (_, None) => plain(path),
        };
        Ok(RepoPath::new(inside.as_os_str().as_bytes())?)
    }
}

/// Without `.` and `..`, by the names alone, since the file may be deleted, or a symlink.
fn plain(path: &Path) -> PathBuf {
    let mut plain = PathBuf::new();
    for component in path.components() {
        match component {
            Component::CurDir => {}
            Component::ParentDir if plain.file_name().is_some() => drop(plain.pop()),
            other => plain.push(other),
        }
    }
    plain
}
