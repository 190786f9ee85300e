use serde_json::json;
use trunkline_working_copy::{Command, LogEntry};

use crate::context::Context;
use crate::error::Result;
use crate::working_copy::{CurrentWorkingCopy, command_text};

/// Take back the last command that changed this working copy
///
/// The base, the commits and the files go back to what that command found, and the edits that you have
/// made since are kept. Run it again to go further back. A land cannot be undone; see `trunkline backout`.
#[derive(clap::Args)]
pub struct Args {
    /// Go back to exactly what this operation of `trunkline op log` found, without your edits since
    #[arg(long, value_name = "N")]
    to: Option<u64>,
}

pub fn run(context: &Context, args: Args) -> Result {
    let current = CurrentWorkingCopy::here(context)?;
    let mut working_copy = current.open_to_change()?;
    let (number, text) = match args.to {
        Some(number) => (number, format!("Went back to before operation {number}.")),
        None => {
            let LogEntry { number, command, .. } = working_copy.next_to_undo()?;
            let command = command_text(command, working_copy.origin());
            (number, format!("Undid operation {number}, {command}."))
        }
    };
    let mut base = working_copy.base_before(number);
    let is_final = |command| matches!(command, Command::Undo(_));
    current.change_once(working_copy, is_final, |working_copy| {
        match args.to {
            Some(number) => working_copy.restore(number)?,
            None => drop(working_copy.undo()?),
        }
        base = working_copy.origin().base;
        current.note_hidden_files(working_copy)?;
        current.note_displaced(working_copy.just_displaced());
        current.note_conflicts(working_copy)
    })?;
    context.ui.result(&json!({"operation": number, "seq": base}), text)
}
