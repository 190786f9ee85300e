//! Asking for a commit's message in the user's editor.

use std::io::{self, IsTerminal};
use std::process::Command;

use crate::error::{CommandError, Result};
use crate::typed_text;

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
    message_in(&std::fs::read(&file)?)
}

fn message_in(saved: &[u8]) -> Result<String> {
    let unusable = |cause| CommandError::failed(format!("cannot use the message: {cause}"));
    let lines = typed_text::lines(saved).map_err(unusable)?.filter(|line| !line.starts_with(b"#"));
    let message = String::from_utf8(Vec::from_iter(lines).join(&b'\n'));
    let message = message.map_err(|_| unusable("save it as UTF-8"))?;
    match message.trim() {
        "" => Err(CommandError::failed("the message is empty, so nothing was committed")),
        message => Ok(message.to_owned()),
    }
}

#[cfg(test)]
mod tests {
    use super::message_in;

    #[test]
    fn a_message_is_the_same_however_the_editor_saves_it() {
        let clean = "# Say why.\nFix it\n\nIt was broken.\n#   a\n";
        let forms =
            [clean.replace('\n', "\r\n"), clean.replace('\n', "\r"), format!("\u{feff}{clean}")];
        for saved in forms {
            assert_eq!(message_in(saved.as_bytes()).ok().unwrap(), "Fix it\n\nIt was broken.");
        }
        assert!(message_in("\u{feff}\r\n# Say why.\r\n".as_bytes()).is_err());
    }
}
