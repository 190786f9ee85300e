use std::time::{Duration, SystemTime};

use serde_json::{Value, json};

use crate::context::Context;
use crate::error::Result;
use crate::working_copy::{CurrentWorkingCopy, command_text};

/// Look at the operations that `trunkline undo` can take back
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// List the commands that have changed this working copy, newest first
    Log,
}

pub fn run(context: &Context, Args { command: Command::Log }: Args) -> Result {
    let (ui, current) = (&context.ui, CurrentWorkingCopy::here(context)?);
    let working_copy = current.open_to_read()?;
    working_copy.unlock()?;
    let mut rows = working_copy.operations().iter().rev().map(|entry| {
        let time = SystemTime::UNIX_EPOCH + Duration::from_secs(entry.time_seconds);
        (
            entry.number,
            humantime::format_rfc3339_seconds(time).to_string(),
            command_text(entry.command, working_copy.origin()),
        )
    });
    if ui.is_json() {
        let describe =
            |(number, time, command)| json!({"number": number, "time": time, "command": command});
        return ui.json(&json!({"operations": rows.map(describe).collect::<Value>()}));
    }
    ui.page();
    rows.try_for_each(|(number, time, command)| {
        ui.line(format_args!("{number:>4}  {time}  {command}"))
    })
}
