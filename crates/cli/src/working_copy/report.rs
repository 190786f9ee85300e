//! How local commits, diffs and a working copy's errors look.

use std::collections::BTreeSet;

use base64::prelude::{BASE64_STANDARD, Engine};
use console::{Style, style};
use serde_json::{Value, json};
use trunkline_model::{ChangeId, Layer, RepoPath};
use trunkline_protocol::{ErrorCode, NewChangeset};
use trunkline_working_copy::{
    Command, Error, LaterChange, NeededConversion, Origin, UnfinishedPull, short_id,
};

use crate::error::{CommandError, Result};
use crate::render::{count, harmless};
use crate::ui::Ui;

/// A longer list would push the command's result off the screen.
pub(super) const NOTED_PATHS_MAX: usize = 20;

pub(super) const NEWLY_IGNORED_HINT: &str = "`trunkline track PATH` makes one count again, and `trunkline track --undo PATH` accepts the rule";

pub(super) const FORMERLY_IGNORED_HINT: &str = "`trunkline track PATH` makes one count as new; otherwise remove it, or name it in a `.gitignore`";

/// A path that is safe to show on a terminal.
pub fn path_text(path: &RepoPath) -> String {
    harmless(&path.to_string()).into_owned()
}

/// Each path as text, or as `{"path_base64": ...}` if it is not UTF-8.
pub fn paths_json(paths: &[RepoPath]) -> Value {
    let encoded = |path: &RepoPath| json!({"path_base64": BASE64_STANDARD.encode(path.as_bytes())});
    paths.iter().map(|path| path.as_str().map_or_else(|| encoded(path), Value::from)).collect()
}

/// A local commit on one line.
pub fn commit_line(commit: &NewChangeset) -> String {
    let subject = harmless(commit.message.lines().next().unwrap_or_default());
    let size = match commit.changes.len() {
        0 => "empty".to_owned(),
        file_count => count(file_count, "file"),
    };
    format!("{} {subject} ({size})", style(short_id(commit)).magenta())
}

/// A local commit without its files.
pub fn commit_json(commit: &NewChangeset) -> Value {
    json!({"change_id": commit.change_id, "message": commit.message, "change_count": commit.changes.len()})
}

/// Prints the diff of one file: its exact bytes, or in colour on a terminal.
pub fn print_patch(ui: &Ui, patch: &[u8]) -> Result {
    if !console::colors_enabled() {
        return ui.bytes(patch);
    }
    let mut is_header = true;
    for line in String::from_utf8_lossy(patch).split_terminator('\n') {
        is_header = line.starts_with("diff ") || is_header && !line.starts_with("@@");
        let style = match line.as_bytes().first() {
            _ if is_header => Style::new().bold(),
            Some(b'@') => Style::new().cyan(),
            Some(b'+') => Style::new().green(),
            Some(b'-') => Style::new().red(),
            _ => Style::new(),
        };
        ui.line(style.apply_to(harmless(line)))?;
    }
    Ok(())
}

/// The error, with exit code 3, for merges that the user has yet to finish.
pub fn conflicts(
    message: &str,
    paths: Vec<RepoPath>,
    pull: Option<&UnfinishedPull>,
) -> CommandError {
    let message = match pull.and_then(stopped_at) {
        Some(commit) => format!("{message} in {commit}"),
        None => message.to_owned(),
    };
    let mut error = listing(message, paths)
        .hint("edit each until no `<<<<<<<` or `>>>>>>>` line is left; remove or rename any `~local` one")
        .hint("or keep a file as it is with `trunkline resolve PATH`, adding `--keep-markers` if it has such lines")
        .hint("or take the landed one with `trunkline revert PATH`; after an uncommitted rename, move away whatever is at the old name, and revert that name too");
    error.lists_local_conflicts = true;
    if let Some(UnfinishedPull { set_aside, .. }) = pull {
        error = error
            .hint("then run `trunkline pull --continue`, or go back with `trunkline pull --abort`");
        if !set_aside.is_empty() {
            let files = count(set_aside.len(), "file");
            error =
                error.hint(format!("your uncommitted edits to {files} are set aside until then"));
        }
    }
    error
}

/// Names the commit that a pull has stopped at, as in `commit 2 of 3, "Fix the parser"`.
pub fn stopped_at(pull: &UnfinishedPull) -> Option<String> {
    let subject = harmless(pull.commit.as_ref()?.message.lines().next().unwrap_or_default());
    let total = pull.replayed_count + pull.waiting_count;
    Some(format!("commit {} of {total}, \"{subject}\"", pull.replayed_count))
}

/// The command that takes a draft by its id, which may be any text.
pub fn take_command(id: &ChangeId) -> String {
    let id = harmless(id.as_str());
    let separator = if id.starts_with('-') { "-- " } else { "" };
    format!("trunkline draft take {separator}{}", shlex::try_quote(&id).unwrap_or_default())
}

fn unconverted(
    message: String,
    files: &[(RepoPath, NeededConversion)],
    commit: Option<String>,
) -> CommandError {
    let line = |(path, conversion): &(RepoPath, NeededConversion)| {
        format!("{} {}", path_text(path), harmless(&conversion.to_string()))
    };
    let hint = |(_, conversion): &(RepoPath, NeededConversion)| match conversion {
        NeededConversion::Filter(_) => {
            "commit a filtered file in a Git clone that has the filter, and push it; `trunkline git-url` gives the URL"
        }
        NeededConversion::LeaveFilter(_) => {
            "give the new name the same filter in `.gitattributes`, or move the file in a Git clone that has the filter"
        }
        NeededConversion::Encoding(_) => "convert the encoding with `iconv -f ENCODING -t UTF-8`",
        NeededConversion::Ident => r"shorten the ids with `sed -i 's/\$Id:[^$]*\$/$Id$/g' FILE`",
        NeededConversion::LineEnds => r"convert the line ends with `sed -i 's/\r$//' FILE`",
    };
    let hints = BTreeSet::from_iter(files.iter().map(hint));
    let error =
        hints.into_iter().fold(with_lines(message, files.iter().map(line)), CommandError::hint);
    match commit {
        Some(subject) => error.hint(format!(
            "they are in your commit \"{}\"; `trunkline drop` turns the newest commit back into edits",
            harmless(&subject)
        )),
        None => error,
    }
}

/// An error that has a line for each of some files.
fn with_lines(message: String, lines: impl ExactSizeIterator<Item = String>) -> CommandError {
    let left_out = lines.len().saturating_sub(NOTED_PATHS_MAX);
    let last = (left_out > 0).then(|| format!("and {left_out} more"));
    let lines = lines.take(NOTED_PATHS_MAX).chain(last).map(|line| format!("\n- {line}"));
    CommandError::failed(format!("{message}:{}", String::from_iter(lines)))
}

fn listing(message: impl Into<String>, paths: Vec<RepoPath>) -> CommandError {
    let error = trunkline_protocol::Error::new(ErrorCode::Conflict, message);
    trunkline_protocol::Error { paths, ..error }.into()
}

fn naming(message: String, paths: &[RepoPath]) -> CommandError {
    let paths: Vec<_> = paths.iter().map(path_text).collect();
    CommandError::failed(format!("{message}: {}", paths.join(", ")))
}

impl From<Error> for CommandError {
    fn from(error: Error) -> Self {
        let message = error.to_string();
        let hint = match error {
            Error::Trunk(error) => return error.into(),
            Error::ResentLandRefused(refusal) => {
                return CommandError::from(refusal).hint(
                    "the land that was cut short had `--unchanged`; pass that again when you land",
                );
            }
            Error::SubmitMayWait(_, cause) => {
                return CommandError::from(trunkline_protocol::Error { message, ..cause })
                    .hint("your commits are unchanged");
            }
            Error::LandMayArrive(cause) => {
                return CommandError::from(trunkline_protocol::Error { message, ..cause })
                    .hint("your commits are unchanged; try again when the cluster answers, with a token that may land");
            }
            Error::Abandoned(_) => {
                return CommandError::failed(message)
                    .hint("to leave it out, run `trunkline drop` until the commit is gone, and `trunkline revert` its files")
                    .hint("to go on with it, run `trunkline draft save --committed --reopen`");
            }
            Error::Host(cause) => {
                return cause.downcast().map_or_else(CommandError::failed, |ours| *ours);
            }
            Error::Unresolved(paths, pull) => return conflicts(&message, paths, pull.as_deref()),
            Error::NoUnfinishedPull => "`trunkline status` shows the state of the working copy",
            Error::Markers(paths) => {
                return listing(message, paths).hint(
                    "edit them until no `<<<<<<<` or `>>>>>>>` line is left, or pass --keep-markers",
                );
            }
            Error::UnclearRenames { files, gone } => {
                let gone = Vec::from_iter(gone.iter().map(path_text)).join(", ");
                return listing(message, files)
                    .hint(format!("these conflicted files are gone: {gone}"))
                    .hint("confirm a deletion with `trunkline resolve PATH`")
                    .hint(
                        "or give the file its old name back, run `trunkline pull --continue`, and \
                         rename it afterwards",
                    );
            }
            Error::NoSuchOperation(_) | Error::NothingToUndo => {
                "`trunkline op log` lists the operations"
            }
            Error::UndoOfLand(Some(seq)) => {
                let branch = if seq.is_on_branch() { "BRANCH" } else { "" };
                let hint =
                    format!("`trunkline backout {branch}{seq}` makes a commit that reverses it");
                return CommandError::failed(message).hint(hint);
            }
            Error::UndoOfLand(None) => {
                "`trunkline land` finishes it, and `trunkline drop` withdraws it unless it has landed"
            }
            Error::NoSuchShelf(_) => "`trunkline shelve --list` lists the shelves",
            Error::ShelfExists(_) => "choose another name, as in `trunkline shelve NAME`",
            Error::WorkInTheWay => "put them away first with `trunkline shelve NAME`",
            Error::IgnoredInTheWay(paths) => {
                let lines = paths.iter().map(path_text);
                return with_lines(message, lines).hint("move them elsewhere, and try again");
            }
            Error::LocalChanges(paths) => {
                return naming(message, &paths)
                    .hint("land them, or undo them with `trunkline revert`");
            }
            Error::NewlyIgnored(paths) => {
                return naming(message, &paths).hint(NEWLY_IGNORED_HINT).hint("or pass --force");
            }
            Error::FormerlyIgnored(paths) => {
                return naming(message, &paths).hint(FORMERLY_IGNORED_HINT).hint("or pass --force");
            }
            Error::UpperFolder => {
                "work in the checkout's own folder; `trunkline checkout --resume DIR` mounts it again"
            }
            Error::PartialCopy(_, marker) => {
                return CommandError::failed(message)
                    .hint("resume the checkout itself, or copy your edits to a new working copy")
                    .hint(format!("if you copied the mounted checkout, and have deleted the missing files yourself, remove {}", marker.display()));
            }
            Error::GloballyIgnored(paths) => {
                return naming(message, &paths).hint("move or remove them, or pass --force");
            }
            Error::LargeNewFiles(paths) => {
                return naming(message, &paths)
                    .hint("if they are not meant to land, remove them or name them in a `.gitignore`")
                    .hint("otherwise commit them by name first: `trunkline commit -m MESSAGE PATH...`");
            }
            Error::Unconverted { files, commit } => return unconverted(message, &files, commit),
            Error::UnlandedWork(_) => "see it with `trunkline status`; land it, or pass --force",
            Error::HoldsSoleCopies(_) => {
                "it may exist nowhere else; copy what you need and remove that folder, or pass --force"
            }
            Error::NoRoomToRelease => {
                "no unlanded work was found; free a little space, or pass --force if no program is saving files there"
            }
            Error::HoldsShelf(_) => "bring it back with `trunkline unshelve NAME`, or pass --force",
            Error::HoldsWorkingCopy(_) => "release that one first, or pass --force",
            Error::HoldsGitRepository(_) => {
                "it may hold commits that exist nowhere else; move or remove it, or pass --force"
            }
            Error::Released(_) => "`trunkline release` with that folder finishes it",
            Error::RulesTooLarge(_) => {
                "shorten or remove it; until then no new file can be judged by it"
            }
            Error::NotAWorkingCopy(_) => {
                "make one with `trunkline mount DIR` or `trunkline checkout DIR PATH...`"
            }
            Error::Damaged(_) => "your files are intact: copy your edits to a new working copy",
            Error::NewerVersion(_) => "upgrade trunkline; nothing in the working copy was changed",
            Error::BaseNotOnTrunk(_, copies) | Error::BranchNotOnTrunk(_, copies) => {
                let error = CommandError::failed(message).hint(
                    "your files are intact: make a new working copy, and copy your edits to it",
                );
                return match copies {
                    Some(folder) => error.hint(format!(
                        "the files of each local commit are in {}",
                        folder.display()
                    )),
                    None => error,
                };
            }
            Error::Unwritten(_) => {
                "the files may be damaged too: save only those that you wrote, `trunkline release --force` it, and check out again"
            }
            Error::NotOurs(_) => "work in it as that user; or, if you trust them, `chown -R` it",
            Error::RulesUnknown(_) => {
                return CommandError::from(trunkline_protocol::Error::unavailable(message))
                    .hint("name or `trunkline track` the new files that you mean, or wait for the cluster");
            }
            Error::ShowsDraft(Layer::Candidate(_)) => {
                "to work on its draft, run `trunkline draft take` in a working copy of the trunk"
            }
            Error::ShowsDraft(Layer::Draft(version)) => {
                return CommandError::failed(message)
                    .hint(format!("to work on the draft, run `trunkline draft take {version}` in a working copy of the trunk"))
                    .hint("`trunkline diff` shows the edits that you have made here");
            }
            Error::SavedElsewhere { newest, above } => {
                let version = newest.number;
                let remedy = match above {
                    Some(id) => format!(
                        "`{}` puts the drafts above it onto that version",
                        take_command(&id)
                    ),
                    None => format!("`trunkline draft take {version}` continues from it"),
                };
                return CommandError::from(trunkline_protocol::Error::new(ErrorCode::Stale, message))
                    .hint(format!("`trunkline draft diff {version}` shows that version, and {remedy}"))
                    .hint("if you have unsaved work here, take the draft in another working copy, and copy your edits there");
            }
            Error::UnsavedWork => {
                "save it with `trunkline draft save`, land it, or take the draft in another working copy"
            }
            Error::Busy => "wait for it, and try again",
            Error::MountLost => {
                return CommandError::from(trunkline_protocol::Error::unavailable(message))
                    .hint("run the command again, which also finishes what it had begun");
            }
            Error::NoCommit => "`trunkline commit -m MESSAGE` makes one of your edits",
            Error::OnlyEmptyCommits => {
                "add to the newest with `trunkline commit --amend`, or `trunkline drop` it"
            }
            Error::LinkConflict(_) => {
                "links cannot be merged: abort the pull if it has stopped, and `trunkline drop` that commit, which keeps its other changes as edits"
            }
            Error::RenamedOntoAnother(_) => "back out the rename first, or make the change by hand",
            Error::WorkingCopyInTheWay(_) => "move or release that working copy, and try again",
            Error::MountInTheWay(_) => {
                "unmount it, or run `trunkline bypass --undo` if it is a bypassed folder; nothing was changed"
            }
            Error::UnsafeFileSystem(_) => {
                "changing its files could lose a save, so nothing was changed; move the working copy to another disk"
            }
            Error::KeepsChanging(_) => {
                return CommandError::from(trunkline_protocol::Error::unavailable(message))
                    .hint("stop that program, and run the command again");
            }
            Error::PlanBlocked(_) => {
                "make room, allow the write, or end the mount there (`trunkline bypass --undo`); the next command then finishes"
            }
            Error::NotInBase { .. } => "`trunkline pull` brings in newer lands",
            Error::LostGoingBack(_, LaterChange::LandAfter(_)) => {
                "to look at that number, run `trunkline mount DIR --at N`"
            }
            Error::LostGoingBack(_, LaterChange::Operation(_)) => {
                "`trunkline undo --to N` goes back without your edits, and `trunkline undo` then returns to them"
            }
            Error::LostGoingBack(_, LaterChange::Commit) => {
                "nothing was changed; amend that later commit with this file, and name only the other files here"
            }
            Error::NotSelected(_) => "`trunkline paths` lists them",
            Error::Io { .. }
            | Error::BeyondHead { .. }
            | Error::NothingChanged
            | Error::NotSparse => {
                return CommandError::failed(message);
            }
        };
        CommandError::failed(message).hint(hint)
    }
}

/// Names what made an operation.
pub fn command_text(command: Command, origin: &Origin) -> String {
    let text = match command {
        Command::Start => "start of the log",
        Command::Commit => "commit",
        Command::Amend => "commit --amend",
        Command::Drop => "drop",
        Command::Revert => "revert",
        Command::Resolve => "resolve",
        Command::Pull => "pull",
        Command::Backout => "backout",
        Command::Pick => "pick",
        Command::Landed(seq) => return format!("land as {}", origin.number_text(seq)),
        Command::Shelve => "shelve",
        Command::Unshelve => "unshelve",
        Command::Undo(number) => return format!("undo of {number}"),
        Command::Restore(number) => return format!("undo --to {number}"),
        Command::LateEdits => "merge of edits that were made meanwhile",
        Command::Track => "track",
        Command::Paths => "paths",
        Command::Take => "draft take",
        Command::Repair => "repair",
        Command::Renames => "search for renames",
        Command::Snapshot => "snapshot",
    };
    text.to_owned()
}
