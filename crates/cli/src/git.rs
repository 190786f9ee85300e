//! What the commands that work with Git share: running Git, and reporting progress and errors.

use std::io::Write;
use std::process::{Command, Stdio};

use indicatif::HumanCount;
use trunkline_git::{GitError, TransferProgress};

use crate::error::{CommandError, Result};
use crate::ui::Ui;

/// Runs Git with a short input, and gives its output.
pub fn run_git(arguments: &[&str], input: &str) -> Result<String> {
    let run = || {
        let mut command = Command::new("git");
        command.args(arguments).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut git = command.spawn()?;
        git.stdin.take().expect("the input is piped").write_all(input.as_bytes())?;
        git.wait_with_output()
    };
    let output = run().map_err(|cause| CommandError::failed(format!("cannot run Git: {cause}")))?;
    if !output.status.success() {
        let said = String::from_utf8_lossy(&output.stderr);
        return Err(CommandError::failed(format!(
            "`git {}` failed: {}",
            arguments[0],
            said.trim()
        )));
    }
    Ok(String::from_utf8_lossy(&output.stdout).into_owned())
}

/// A bar that counts commits, with the number of files beside it. Dropping it clears it.
pub fn progress_bar(ui: &Ui, label: &str) -> impl Fn(TransferProgress) + Sync + use<> {
    let bar = ui.progress(label, Some(0));
    move |progress| {
        bar.set_length(progress.commits);
        bar.set_position(progress.commits_done);
        bar.set_message(format!("{} files", HumanCount(progress.files_done)));
    }
}

impl From<GitError> for CommandError {
    fn from(error: GitError) -> Self {
        match error {
            GitError::Cluster(error) => error.into(),
            GitError::Output(cause) => CommandError::output(cause),
            other => CommandError::failed(other),
        }
    }
}
