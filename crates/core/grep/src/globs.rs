//! Chooses files by their paths, as ripgrep's arguments and its `--glob` do.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use ignore::overrides::{Override, OverrideBuilder};
use trunkline_model::{RepoPath, Selection};
use trunkline_protocol::{Error, Result, SearchQuery};

const GLOBS_BYTES_MAX: usize = 16 << 10;

pub(crate) struct PathFilter {
    selection: Selection,
    globs: Override,
    glob_folder: RepoPath,
}

impl PathFilter {
    pub(crate) fn new(query: &SearchQuery) -> Result<Self> {
        Ok(PathFilter {
            selection: query.selection.clone(),
            globs: compile(&query.globs, Path::new("."))?,
            glob_folder: query.glob_folder.clone(),
        })
    }

    pub(crate) fn allows(&self, path: &RepoPath) -> bool {
        let selected = self.selection.paths();
        let before = &selected[..selected.partition_point(|selected| selected <= path)];
        let Some(root) = before.last().filter(|root| root.covers(path)) else { return false };
        // Globs apply to what a walk finds, and not to the path at which it starts.
        if self.globs.is_empty() || root == path {
            return true;
        }
        let mut walked = path.folders_above().filter(|folder| folder.len() > root.as_bytes().len());
        !self.excludes(path.as_bytes(), false) && !walked.any(|folder| self.excludes(folder, true))
    }

    fn excludes(&self, path: &[u8], is_folder: bool) -> bool {
        let beneath = path.strip_prefix(self.glob_folder.as_bytes());
        let relative = beneath.and_then(|rest| rest.strip_prefix(b"/")).unwrap_or(path);
        self.globs.matched(OsStr::from_bytes(relative), is_folder).is_ignore()
    }
}

/// Globs that are matched against paths as a user types them, such as `../lib/a`.
pub struct TypedPathFilter(Override);

impl TypedPathFilter {
    /// An absolute path inside `current_folder` counts as relative to that folder.
    pub fn new(globs: &[String], current_folder: &Path) -> Result<Self> {
        compile(globs, current_folder).map(TypedPathFilter)
    }

    /// Whether a walk from `start` reaches the file at `path`.
    pub fn allows(&self, start: &Path, path: &Path) -> bool {
        let mut walked = path.ancestors().take_while(|above| *above != start);
        !walked.any(|step| self.0.matched(step, step != path).is_ignore())
    }
}

fn compile(globs: &[String], folder: &Path) -> Result<Override> {
    if globs.iter().map(|glob| glob.len() + 1).sum::<usize>() > GLOBS_BYTES_MAX {
        return Err(Error::invalid("the globs have over 16 KiB together; give fewer"));
    }
    let invalid = |cause: ignore::Error| Error::invalid(cause.to_string());
    let mut builder = OverrideBuilder::new(folder);
    for glob in globs {
        builder.add(glob).map_err(invalid)?;
    }
    builder.build().map_err(invalid)
}
