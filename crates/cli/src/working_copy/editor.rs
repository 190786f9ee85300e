//! Asking for a commit's message in the user's editor.

use std::io::{self, IsTerminal};
use std::process::Command;

use crate::error::{CommandError, Result};

/// `about` is shown in the editor as comments.
pub fn ask_for_message(about: impl Iterator<Item = String>) -> Result<String> {
    // A script that forgets `-m` must not wait for an editor that nobody sees.
    if !io::stdin().is_terminal() {
        return Err(
            CommandError::usage("a commit needs a message").hint("give one with `-m MESSAGE`")
        );
    }
    let chosen = ["VISUAL", "EDITOR"].into_iter().flat_map(std::env::var).find(|it| !it.is_empty());
    let editor = chosen.unwrap_or_else(|| "vi".to_owned());
    let file = tempfile::Builder::new().prefix("trunkline-message-").tempfile()?;
    let about: String = about.map(|line| format!("#   {line}\n")).collect();
    std::fs::write(&file, format!("\n# Say why. Lines that start with # are left out.\n{about}"))?;
    // Through the shell, since the variable may hold flags.
    let script = format!("{editor} \"$1\"");
    if !Command::new("sh").args(["-c", &script, "sh"]).arg(file.path()).status()?.success() {
        return Err(CommandError::failed(format!("{editor} failed, so nothing was committed")));
    }
    let text = std::fs::read_to_string(&file)?;
    let message: String = text.split_inclusive('\n').filter(|it| !it.starts_with('#')).collect();
    match message.trim() {
        "" => Err(CommandError::failed("the message is empty, so nothing was committed")),
        message => Ok(message.to_owned()),
    }
}
