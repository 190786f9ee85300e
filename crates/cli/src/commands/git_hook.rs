use std::fs;
use std::io::{ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;

use serde_json::json;

use crate::context::Context;
use crate::error::{CommandError, Result};
use crate::git::run_git;

const HOOK: &str = include_str!("git_hook.sh");

/// Install a hook that gives each new Git commit a `Change-Id:` line
///
/// Run this inside a Git clone. A push to `refs/for/main` uses that line to find a commit's draft
/// after an amend or a rebase. Jujutsu needs no hook.
#[derive(clap::Args)]
pub struct Args {
    /// Print the hook instead, so that you can call it from a hook of your own
    #[arg(long)]
    print: bool,
}

pub fn run(context: &Context, Args { print }: Args) -> Result {
    if print {
        return context.ui.result(&json!({"hook": HOOK}), HOOK.trim_end());
    }
    let folder = run_git(&["rev-parse", "--git-path", "hooks"], "")
        .map_err(|error| error.hint("run this command inside a Git clone"))?;
    let folder = PathBuf::from(folder.trim_end_matches('\n'));
    let path = folder.join("commit-msg");
    let install = || {
        fs::create_dir_all(&folder)?;
        let mut file = fs::File::options().write(true).create_new(true).mode(0o755).open(&path)?;
        file.write_all(HOOK.as_bytes())
    };
    match install() {
        Ok(()) => {}
        Err(_) if fs::read(&path).is_ok_and(|text| text == HOOK.as_bytes()) => {}
        Err(cause) if cause.kind() == ErrorKind::AlreadyExists => {
            return Err(CommandError::failed(format!("{} holds another hook", path.display()))
                .hint(
                    "save the output of `trunkline git-hook --print`, and call it from that hook",
                ));
        }
        Err(cause) => {
            return Err(CommandError::failed(format!("cannot write {}: {cause}", path.display())));
        }
    }
    context.ui.result(&json!({"path": path}), format!("Installed {}.", path.display()))
}
