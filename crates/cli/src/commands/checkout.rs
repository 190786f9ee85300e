use std::io::Read;
use std::path::{Path, PathBuf};
use std::{fs, io};

use clap::builder::{PossibleValuesParser, TypedValueParser};
use serde_json::json;
use trunkline_checkout::Method;
use trunkline_daemon::{CheckedOut, EarlierCheckout};
use trunkline_model::{RepoPath, Selection};

use crate::context::Context;
use crate::daemon;
use crate::error::{CommandError, Result};
use crate::flags::{AtRevision, repo_path};
use crate::render::{count, harmless};
use crate::typed_text;
use crate::working_copy::{CurrentWorkingCopy, paths_json};

const WARNINGS_MAX: usize = 10;

/// Create a working copy that holds the files and folders you name
///
/// Only the files that this machine has not cached are fetched. A path that does not exist on the
/// trunk is skipped with a warning.
///
/// A working copy of a draft's version is for reading and testing. It refuses `commit`, `land` and
/// `pull`.
///
/// Remove the working copy with `trunkline release` rather than `rm`, because it may be a mount.
#[derive(clap::Args)]
pub struct Args {
    /// Where to create the working copy: a new or empty folder
    dir: PathBuf,
    /// Files and folders, from the root of the repository [default: everything]
    #[arg(value_name = "PATH", value_parser = repo_path())]
    paths: Vec<RepoPath>,
    #[command(flatten)]
    at: AtRevision,
    /// Also check out the paths in this file, one per line; `-` is standard input
    ///
    /// Spaces around a path and empty lines are left out.
    #[arg(long, value_name = "FILE")]
    paths_from: Option<PathBuf>,
    /// How the files are put in place
    ///
    /// `auto` and `plain` write an ordinary folder. `volatile` is for CI jobs: if there are 256 or
    /// more files and the system allows it, it mounts an overlay that ignores fsync. An overlay takes
    /// far less CPU than writing the files. `overlay` mounts one that obeys fsync, or fails.
    /// `memory` is another name for `volatile`.
    #[arg(long, env = "TRUNKLINE_CHECKOUT_METHOD", default_value = "auto", value_parser = method())]
    method: Method,
    /// If DIR is a working copy, replace it, and discard all its changes and other files
    ///
    /// This is `release --force` followed by `checkout`, for a CI runner that keeps one path for
    /// all jobs. DIR keeps its owner and mode. End the last job's processes first, because one that
    /// opens DIR by its path would write into the new checkout.
    #[arg(long)]
    reuse: bool,
    /// Mount the overlay checkout in DIR again after a reboot, with all its local work
    #[arg(long, conflicts_with_all = ["paths", "at", "paths_from", "reuse"])]
    resume: bool,
}

pub fn run(context: &Context, args: Args) -> Result {
    let Args { dir, mut paths, at, paths_from, mut method, reuse, resume } = args;
    if resume {
        return run_resume(context, &dir);
    }
    if paths.is_empty() && paths_from.is_none() {
        crate::from_git::refuse_branch_name(&dir)?;
    }
    // A shell that is in the folder would go on seeing what a mount hides.
    if method != Method::Overlay && dir.canonicalize().ok() == std::env::current_dir().ok() {
        method = Method::Plain;
    }
    match paths_from {
        Some(list) => paths.extend(read_paths(&list)?),
        None if paths.is_empty() => paths.push(RepoPath::root()),
        None => {}
    }
    let at = at.without_names(context)?.unwrap_or_default();
    let (folder, mut daemon) = (std::path::absolute(&dir)?, daemon::client(context.settings()?)?);
    let spinner = trunkline_daemon::without_signals(|| context.ui.progress("Checking out", None));
    let selection = Selection::from(paths);
    let earlier = if reuse { EarlierCheckout::Reuse } else { EarlierCheckout::Refuse };
    let wants_overlay = method == Method::Overlay;
    let CheckedOut { revision, base, files, fetched_bytes, method, absent, conversions, purged } =
        daemon.check_out(&folder, at, &selection, method, earlier)?;
    drop(spinner);
    if wants_overlay && method == Method::Plain {
        context.ui.note(
            "warning: wrote plain files, because an overlay's would not get this folder's group or ACL",
        );
    }
    let revision = context.named(revision)?.over(base);
    crate::working_copy::warn_of_unobeyed_attributes(context, conversions);

    for path in absent.iter().take(WARNINGS_MAX) {
        let path = path.to_string();
        context.ui.note(format_args!("warning: {revision} has no {}", harmless(&path)));
    }
    if let Some(more @ 1..) = absent.len().checked_sub(WARNINGS_MAX) {
        context.ui.note(format_args!("warning: {more} more paths are left out too"));
    }
    let mut body = json!({"files": files, "fetched_bytes": fetched_bytes, "method": method});
    report_purged(context, &purged, &mut body);
    if !absent.is_empty() {
        body["absent"] = paths_json(&absent);
    }
    context.ui.result(
        &revision.add_to(body),
        format_args!("Checked out {} of {revision} into {}.", count(files, "file"), dir.display()),
    )
}

fn report_purged(context: &Context, purged: &[RepoPath], body: &mut serde_json::Value) {
    for path in purged {
        let path = path.to_string();
        context.ui.note(format_args!(
            "warning: left out {}, which an administrator has purged",
            harmless(&path)
        ));
    }
    if !purged.is_empty() {
        body["purged"] = paths_json(purged);
    }
}

fn run_resume(context: &Context, dir: &Path) -> Result {
    let (root, mut body) = (std::path::absolute(dir)?, json!({"resumed": true}));
    let has_purged = trunkline_mount::dead_mount_above(&root).is_none()
        && !daemon::client(context.settings()?)?.resume(&root)?.is_empty();
    // This brings back a mount that has stopped.
    let current = CurrentWorkingCopy::at(context, &root)?;
    if has_purged {
        report_purged(context, &current.open()?.left_out()?, &mut body);
    }
    context.ui.result(
        &body,
        format_args!("Resumed {}. A shell that is in it must `cd` there anew.", dir.display()),
    )
}

fn method() -> impl TypedValueParser<Value = Method> {
    PossibleValuesParser::new(["auto", "plain", "overlay", "volatile", "memory"]).map(|name| {
        match name.as_str() {
            "plain" => Method::Plain,
            "overlay" => Method::Overlay,
            "volatile" | "memory" => Method::Volatile,
            _ => Method::Auto,
        }
    })
}

fn read_paths(list: &Path) -> Result<Vec<RepoPath>> {
    let mut text = Vec::new();
    let read = match list == Path::new("-") {
        true => io::stdin().read_to_end(&mut text),
        false => fs::File::open(list).and_then(|mut file| file.read_to_end(&mut text)),
    };
    let unreadable = |cause: &dyn std::fmt::Display| {
        CommandError::usage(format!("cannot read {}: {cause}", list.display()))
    };
    read.map_err(|cause| unreadable(&cause))?;
    let lines = typed_text::lines(&text).map_err(|cause| unreadable(&cause))?;
    let lines = lines.map(<[u8]>::trim_ascii).filter(|line| !line.is_empty());
    Ok(lines.map(RepoPath::file_or_folder).collect::<Result<_, _>>()?)
}
