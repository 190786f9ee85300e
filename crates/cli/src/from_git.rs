//! What to tell someone who has typed a command of Git's or Jujutsu's.

use std::path::Path;

use clap::error::{ContextKind, ContextValue, ErrorKind};

use crate::error::{CommandError, Result};

/// A better error than "unrecognized subcommand", if it is a known habit.
pub fn explain(error: &clap::Error) -> Option<CommandError> {
    let ContextValue::String(typed) = error.get(ContextKind::InvalidSubcommand)? else {
        return None;
    };
    let is_top_level = std::env::args_os().nth(1).is_some_and(|first| first == **typed);
    if error.kind() != ErrorKind::InvalidSubcommand || !is_top_level {
        return None;
    }
    let hint = match typed.as_str() {
        "add" => "new files count without being added; for an ignored one, see `trunkline track`",
        "rm" | "mv" => "use the shell's; deletions and renames are noticed",
        "push" => "`trunkline land` puts your commits on the trunk",
        "clone" => {
            "`trunkline mount DIR` gives the whole tree, and `trunkline checkout DIR PATH...` a part"
        }
        "fetch" | "merge" | "rebase" => {
            "`trunkline pull` moves your work to the head, and merges it"
        }
        "stash" => {
            "`trunkline shelve` puts your work away, and `trunkline unshelve` brings it back"
        }
        "cherry-pick" | "graft" => "`trunkline pick REV` applies a landed change as a new commit",
        "reflog" => "`trunkline op log` lists what `trunkline undo` can take back",
        "switch" | "worktree" => {
            "for other work make another working copy, with `trunkline mount DIR`"
        }
        "reset" | "uncommit" | "abandon" => {
            "`trunkline drop` takes back the newest commit, and `trunkline revert` throws away changes"
        }
        "clean" => "`trunkline revert` throws away changes, new files included",
        "amend" | "squash" | "describe" => "`trunkline commit --amend` changes the newest commit",
        "bisect" => "`trunkline pull --to N` moves the working copy to any trunk number",
        "rev-parse" => "`trunkline root` prints the root, and `trunkline status` the base",
        "ls-files" | "ls-tree" => "`trunkline ls -R` lists the trunk's files",
        "annotate" => "see `trunkline blame`",
        "sparse" | "sparse-checkout" => "see `trunkline paths`",
        _ => return None,
    };
    Some(CommandError::usage(format!("there is no command `{typed}`")).hint(hint))
}

/// Keeps `checkout main` from writing the whole repository into a folder of that name.
pub fn refuse_branch_name(folder: &Path) -> Result {
    const BRANCHES: [&str; 5] = ["main", "master", "HEAD", "origin/main", "origin/master"];
    let Some(name) = BRANCHES.into_iter().find(|name| folder.as_os_str() == *name) else {
        return Ok(());
    };
    Err(CommandError::usage(format!("`checkout` takes a folder, and `{name}` looks like a branch"))
        .hint("`trunkline pull` moves a working copy to the head")
        .hint(format!("to write the whole repository into a folder of that name, say `./{name}`")))
}
