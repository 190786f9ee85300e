use std::path::{Path, PathBuf};
use std::time::Duration;

use serde_json::json;
use trunkline_model::{RepoPath, Seq};
use trunkline_protocol::ErrorCode;
use trunkline_working_copy::{Error, LandConditions, LandOutcome, LandStatus, WorkingCopy};

use crate::context::Context;
use crate::error::{CommandError, Result};
use crate::named_paths;
use crate::named_revision::NamedRevision;
use crate::render::count;
use crate::working_copy::{CurrentWorkingCopy, locate, path_text};

/// A file that conflicts this often in a row changes too fast for one more attempt to help.
const PULLS_MAX: u32 = 20;
/// The longest pause before a pull grows by this much with each conflict.
const PULL_PAUSE: Duration = Duration::from_millis(100);

/// Add your local commits to the trunk, like `git push`
///
/// Either all commits land or none does. If another change has touched the same paths since your
/// last pull, the command exits with code 3: run `trunkline pull`, then land again,
/// or pass `--pull`.
///
/// If the command is interrupted or gets no answer, run it again. The commits land only once.
/// Afterwards the working copy is based on the last landed commit.
#[derive(clap::Args)]
pub struct Args {
    /// First commit all changes with this message; repeat the flag to add a paragraph
    #[arg(short, long)]
    message: Vec<String>,
    /// After a conflict, pull and land again, for as long as the files merge cleanly
    ///
    /// The merged files land without being built or tested. The command gives up after 20 pulls.
    #[arg(long)]
    pull: bool,
    /// Also send the contents that the cluster already has, which repairs any that it has lost
    #[arg(long)]
    upload_all: bool,
    /// Land only if no change since your last pull has touched this file or folder; may be repeated
    // A pull would move the base past the very change that this flag is meant to catch.
    #[arg(long, value_name = "PATH", conflicts_with = "pull")]
    unchanged: Vec<PathBuf>,
    /// Land even if the policy forbids it, and record this reason; only for administrators
    #[arg(long = "override", value_name = "REASON")]
    override_reason: Option<String>,
}

pub fn run(context: &Context, args: Args) -> Result {
    let (ui, mut current) = (&context.ui, CurrentWorkingCopy::here(context)?);
    current.host.uploads_all = args.upload_all;
    let mut working_copy = current.open_to_change()?;
    let branch = context.branch_of(working_copy.origin().base)?;
    let message = (!args.message.is_empty()).then(|| args.message.join("\n\n"));
    let guarded = |typed: &PathBuf| guarded_path(context, working_copy.origin().base, typed);
    let mut unchanged = args.unchanged.iter().map(guarded).collect::<Result<Vec<_>>>()?;
    unchanged.extend(args.unchanged.iter().flat_map(|typed| links_and_target(typed)));
    let conditions = LandConditions { unchanged, override_reason: args.override_reason };
    let mut landed = working_copy.land_with(message.as_deref(), conditions.clone());
    current.note_paths("New files in this commit:", working_copy.just_added())?;
    current.note_paths("Deleted files in this commit:", working_copy.just_deleted())?;
    let mut pull_count = 0;
    while args.pull && pull_count < PULLS_MAX && is_conflict(&landed) {
        // Writers that keep colliding on one file would otherwise all come back at the same moment.
        std::thread::sleep(PULL_PAUSE.mul_f64(rand::random::<f64>() * f64::from(pull_count)));
        pull_count += 1;
        landed = pull_and_land(context, &mut working_copy, conditions.clone());
    }
    if pull_count > 0 {
        current.note_followed(&working_copy);
    }
    let has_given_up = args.pull && is_conflict(&landed);
    let landed = landed.map_err(CommandError::from);
    current.note_displaced(working_copy.just_displaced());
    let LandOutcome { seq, commit_count, base_move } =
        landed.map_err(|error| match working_copy.land_status() {
            LandStatus::Unanswered => error
                .hint("it may have landed; run `trunkline land` again, which lands it only once"),
            _ if has_given_up => error.hint(
                "others keep changing these files; with `queue = true` in a `POLICY` above them, `trunkline draft save` and `trunkline submit --wait` land them in turn through the merge queue",
            ),
            _ if error.code() == Some(ErrorCode::Policy) => {
                error.hint("your commits are still in this working copy")
            }
            _ if error.code() == Some(ErrorCode::ChangeIdReused) => {
                error.hint("if the commit has landed as a draft, `trunkline pull` keeps what you have added to it")
            }
            _ => error,
        })?;
    // The land has happened, so a failure to give this warning must not hide its number.
    let _ = current.note_hidden_files(&working_copy);
    let set_aside = Vec::from_iter(working_copy.waiting_paths().into_iter().cloned());
    drop(working_copy);
    // Moving the base fails if the mount's process has died. A restarted mount can finish the move.
    match base_move.map_err(CommandError::from).or_else(|cause| current.finish_land().ok_or(cause))
    {
        Ok(unresolved) => unresolved.iter().for_each(|path| {
            ui.note(format_args!(
                "warning: your uncommitted {} conflicts with another land",
                path_text(path)
            ));
        }),
        Err(cause) => ui.note(format_args!(
            "warning: the stack has landed, but the working copy is still on its old base; run `trunkline pull`: {cause}"
        )),
    }
    let title = "Your edits to these files are set aside until you resolve the conflicts:";
    let _ = current.note_paths(title, &set_aside);
    let (first, land) =
        (Seq(seq.0 + 1 - commit_count as u64), NamedRevision::new(seq, branch.as_ref()));
    let seq = land.text();
    let text = match commit_count {
        0 => format!("Nothing to land: the last commit has landed as {seq}."),
        1 => format!("Landed as {seq}."),
        _ => format!(
            "Landed {} as {} to {seq}.",
            count(commit_count, "commit"),
            NamedRevision::new(first, branch.as_ref()).text()
        ),
    };
    let mut body = land.add_to(if args.pull { json!({"pulls": pull_count}) } else { json!({}) });
    if commit_count == 0 {
        body["already_landed"] = json!(true);
    }
    ui.result(&body, text)
}

/// The path that `--unchanged` names.
fn guarded_path(context: &Context, base: Seq, typed: &Path) -> Result<RepoPath> {
    let path = locate(typed)?;
    if typed.symlink_metadata().is_ok() {
        return Ok(path);
    }
    let client = context.client()?;
    let exists = |path: &RepoPath| context.block_on(named_paths::exists(&client, base, path));
    if let Ok(from_root) = RepoPath::file_or_folder(typed.as_os_str().as_encoded_bytes())
        && !exists(&path)?
        && exists(&from_root)?
    {
        return Err(CommandError::usage(format!(
            "`--unchanged` counts from the current folder, and there is no {:?}; write {:?} for the \
             path from the root",
            path.to_string(),
            format!(":/{from_root}")
        )));
    }
    context.block_on(named_paths::check(context, &client, base, &path))?;
    Ok(path)
}

/// The symlinks that `typed` leads through, and where it ends, as far as they are in the working copy.
/// A change to any of them changes what a program reads there.
fn links_and_target(typed: &Path) -> Vec<RepoPath> {
    /// Linux follows no more.
    const LINKS_MAX: usize = 40;
    let names = |path: &Path| Vec::from_iter(path.iter().rev().map(PathBuf::from));
    let (mut left, mut found) = (names(typed), Vec::new());
    let mut place = std::env::current_dir().unwrap_or_default();
    while let Some(name) = left.pop() {
        let next = place.join(&name);
        match next.read_link() {
            Ok(target) if found.len() < LINKS_MAX => {
                left.extend(names(&target));
                found.push(next);
            }
            _ if name == Path::new("..") => _ = place.pop(),
            _ => place = next,
        }
    }
    found.extend((!found.is_empty()).then_some(place));
    found.iter().filter_map(|path| locate(path).ok()).collect()
}

fn is_conflict(landed: &Result<LandOutcome, Error>) -> bool {
    matches!(landed, Err(Error::Trunk(refusal)) if refusal.code == ErrorCode::Conflict)
}

fn pull_and_land(
    context: &Context,
    working_copy: &mut WorkingCopy<'_>,
    conditions: LandConditions,
) -> Result<LandOutcome, Error> {
    let seq = working_copy.pull()?.seq;
    let place = if seq.is_on_branch() { "" } else { "trunk " };
    context.ui.note(format_args!("Pulled to {place}{seq}, because the land conflicted."));
    // If the pull has left markers, this fails and names their files.
    working_copy.land_with(None, conditions)
}
