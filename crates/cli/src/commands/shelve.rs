use serde_json::json;

use crate::context::Context;
use crate::error::Result;
use crate::working_copy::CurrentWorkingCopy;

/// The name of a shelf that the user has not named.
pub const DEFAULT_SHELF: &str = "default";

/// Put your commits and changes away, to work on something else
///
/// The files go back to the base. Ignored files, such as build outputs, stay. `trunkline unshelve`
/// brings the work back.
#[derive(clap::Args)]
pub struct Args {
    /// A name for the shelf
    #[arg(default_value = DEFAULT_SHELF)]
    name: String,
    /// List the shelves instead
    #[arg(long, conflicts_with = "name")]
    list: bool,
}

pub fn run(context: &Context, Args { name, list }: Args) -> Result {
    let (ui, current) = (&context.ui, CurrentWorkingCopy::here(context)?);
    let mut working_copy = if list { current.open_to_read()? } else { current.open_to_change()? };
    if list && ui.is_json() {
        return ui.json(&json!({"shelves": Vec::from_iter(working_copy.shelves())}));
    } else if list {
        return working_copy.shelves().try_for_each(|name| ui.line(name.escape_debug()));
    }
    working_copy.shelve(&name)?;
    current.note_hidden_files(&working_copy)?;
    current.note_conflicts(&working_copy)?;
    ui.result(&json!({"shelf": name}), format!("Shelved your work as {name:?}."))
}
