use std::path::PathBuf;

use rustix::io::Errno;
use serde_json::json;
use trunkline_model::{Revision, Selection};
use trunkline_working_copy::{Error, unobeyed_attributes};

use crate::context::Context;
use crate::error::Result;
use crate::flags::AtRevision;
use crate::working_copy::{NodeHost, warn_of_unobeyed_attributes};

/// Mount the whole repository, and fetch each file on first use
///
/// The command needs FUSE, and either root or `fusermount3`. Your changes are stored beneath the
/// mount, in `.trunkline/upper`. After a reboot or `daemon stop`, run the same command to get the
/// mount back with all your changes.
///
/// Remove the mount with `trunkline release`.
#[derive(clap::Args)]
pub struct Args {
    /// Where to mount: a new or empty folder, or a folder that was mounted before
    dir: PathBuf,
    #[command(flatten)]
    at: AtRevision,
}

pub fn run(context: &Context, Args { dir, at }: Args) -> Result {
    let is_new = matches!(dir.try_exists(), Ok(false));
    let is_here = dir.canonicalize().is_ok_and(|it| std::env::current_dir().ok() == Some(it));
    let host = NodeHost::new(context);
    let (seq, fetched_bytes) =
        host.mount(&std::path::absolute(&dir)?, at.without_names(context)?)?;
    host.warn_of_mount();
    is_new.then(|| crate::daemon::apply_umask(&dir)).transpose().map_err(lost_if_io_failed)?;
    // A mount that is only brought back must not wait for the cluster.
    if is_new {
        warn_of_unobeyed_attributes(context, unobeyed_attributes(&dir, &Selection::everything()));
    }
    if is_here {
        context.ui.note("A shell that is in it must `cd \"$PWD\"` to see the files.");
    }
    // The folder may have held a mount already.
    let draft = trunkline_working_copy::origin(&dir).map_err(lost_if_io_failed)?.draft;
    let revision = context.named(Revision::with_layer(seq, draft))?.over(seq);
    context.ui.result(
        &revision.add_to(json!({"fetched_bytes": fetched_bytes})),
        format_args!("Mounted {revision} at {}.", dir.display()),
    )
}

/// The kernel gives EIO for a request that a dying daemon has half read, or half answered.
fn lost_if_io_failed(error: Error) -> Error {
    match error {
        Error::Io { cause, .. } if Errno::from_io_error(&cause) == Some(Errno::IO) => {
            Error::MountLost
        }
        other => other,
    }
}
