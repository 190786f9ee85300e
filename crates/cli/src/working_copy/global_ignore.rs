//! Git's global ignore file, found as Git finds it, but without running Git.

use std::env::var_os;
use std::io::ErrorKind::{NotADirectory, NotFound, PermissionDenied};
use std::path::{Path, PathBuf};

use gix_config::file::{Metadata, includes, init};
use gix_config::{File, Source};
use trunkline_working_copy::{Error, Result};

use crate::error::CommandError;

/// The user's own ignore rules, for the working copy at `root`.
pub(super) fn read(root: &Path) -> Result<Vec<u8>> {
    let Some(path) = locate(root)? else { return Ok(Vec::new()) };
    match std::fs::read(&path) {
        // A job that runs as another user may have inherited a home folder that is closed to it.
        Err(cause) if matches!(cause.kind(), NotFound | NotADirectory | PermissionDenied) => {
            Ok(Vec::new())
        }
        other => other.map_err(|cause| Error::io(&path, cause)),
    }
}

fn locate(root: &Path) -> Result<Option<PathBuf>> {
    let home = std::env::home_dir();
    let includes = includes::Options::follow_without_conditional(home.as_deref());
    let includes = includes::Options { err_on_missing_config_path: false, ..includes };
    let options = init::Options { includes, ignore_io_errors: true, ..Default::default() };
    // Later files override earlier ones.
    let files = [Source::System, Source::Git, Source::User].into_iter().filter_map(|source| {
        Some(Metadata::from(source).at(source.storage_location(&mut |name| var_os(name))?))
    });
    let settings = File::from_paths_metadata(files, options).map_err(unreadable)?;
    match settings.as_ref().and_then(|it| it.path("core.excludesFile")) {
        Some(path) if path.is_empty() => Ok(None),
        Some(path) => {
            Ok(Some(root.join(path.interpolate(includes.interpolate).map_err(unreadable)?)))
        }
        None => {
            let folder = var_os("XDG_CONFIG_HOME").filter(|it| !it.is_empty()).map(PathBuf::from);
            Ok(folder.or_else(|| Some(home?.join(".config"))).map(|it| it.join("git/ignore")))
        }
    }
}

/// Going on without the rules could land the files that they are meant to hide.
fn unreadable(cause: impl std::fmt::Display) -> Error {
    let message = format!("cannot find Git's global ignore file in Git's settings: {cause:#}");
    let hint = "`git config --get core.excludesFile` shows what is wrong with them";
    Error::Host(Box::new(CommandError::failed(message).hint(hint)))
}
