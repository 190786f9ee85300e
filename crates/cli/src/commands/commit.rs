use std::path::PathBuf;

use trunkline_working_copy::{WorkingCopy, WorkingCopyStatus};

use crate::context::Context;
use crate::drafts::find_commit;
use crate::error::{CommandError, Result};
use crate::working_copy::{
    CurrentWorkingCopy, ask_for_message, commit_json, commit_line, path_text, select,
};

/// Save your changes as a local commit
///
/// Local commits form a stack, which stays on this machine until you run `trunkline land`. Renames
/// are detected and recorded. A new file of over 100 MiB is committed only if you name the file. In
/// a script, such a file is also committed if it is the only change, with a warning.
#[derive(clap::Args)]
pub struct Args {
    /// Commit only these files and folders, relative to the current folder [default: all changes]
    #[arg(value_name = "PATH")]
    paths: Vec<PathBuf>,
    /// The commit message; repeat the flag to add a paragraph [default: ask in $EDITOR]
    #[arg(short, long)]
    message: Vec<String>,
    /// Add the changes to the newest local commit; with -m, also replace its message
    #[arg(long)]
    amend: bool,
    /// Amend this commit of the stack instead, and replay those above it. Name it by the start of its
    /// change id, or by its draft's version, such as d4
    #[arg(long, value_name = "COMMIT", requires = "amend")]
    into: Option<String>,
    /// Flags from Git that ask for the default behaviour, and are ignored.
    #[arg(short = 'a', long = "all", alias = "no-edit", hide = true, overrides_with = "as_in_git")]
    as_in_git: bool,
}

pub fn run(context: &Context, args: Args) -> Result {
    let current = CurrentWorkingCopy::here(context)?;
    let mut working_copy = current.open_to_commit()?;
    let selection = select(&args.paths)?;
    // Going on would commit less than was asked for, or give the wrong commit a new message.
    if let Some(unknown) = working_copy.unknown_paths(&selection)?.first() {
        let error = format!("there is no file or folder {}", current.path_writer()?(unknown));
        let hint = "to change an older commit, add `--into COMMIT`";
        return Err(args
            .amend
            .then_some(hint)
            .into_iter()
            .fold(CommandError::failed(error), CommandError::hint));
    }
    let mut message = (!args.message.is_empty()).then(|| args.message.join("\n\n"));
    if message.is_none() && !args.amend {
        let WorkingCopyStatus { edits, unresolved, resolutions, .. } =
            working_copy.status(&selection)?;
        // Otherwise no commit would be added, and what the user wrote would go to waste.
        let set_aside = working_copy.unfinished_pull().map_or(0, |pull| pull.set_aside.len());
        if unresolved.is_empty() && edits.len() + set_aside > resolutions.len() {
            drop(working_copy);
            message = Some(ask_for_message(edits.iter().map(|edit| path_text(&edit.path)))?);
            working_copy = current.open_to_commit()?;
        }
    }
    let commit_count = working_copy.stack().len();
    let into = args.into.map(|name| index_of(&working_copy, &name)).transpose()?;
    let commit = &match (args.amend, into) {
        (_, Some(index)) => working_copy.amend_into(index, message.as_deref(), &selection)?,
        (true, None) => working_copy.amend(message.as_deref(), &selection)?,
        (false, None) => working_copy.commit(message.as_deref().unwrap_or_default(), &selection)?,
    }
    .clone();
    let (stack, ui) = (working_copy.stack(), &context.ui);
    let text = match (args.amend, stack.len() > commit_count) {
        (true, _) => format!("Amended {}.", commit_line(commit)),
        (false, true) => format!("Committed {}.", commit_line(commit)),
        (false, false) => "The conflicts are settled, and there is nothing more to commit.".into(),
    };
    ui.result(&commit_json(commit), text)
}

/// The place in the stack of the commit with this draft version, or whose change id starts like this.
fn index_of(working_copy: &WorkingCopy<'_>, name: &str) -> Result<usize> {
    let stack = working_copy.stack();
    let has_version = |commit| {
        working_copy.draft_status(commit).is_some_and(|draft| draft.version.to_string() == name)
    };
    let index = match stack.iter().copied().position(has_version) {
        None => find_commit(&stack, name)?,
        found => found,
    };
    let unknown = || CommandError::failed(format!("no local commit is called {name:?}"));
    index.ok_or_else(|| unknown().hint("`trunkline status` lists the local commits"))
}
