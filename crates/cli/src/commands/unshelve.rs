use serde_json::json;

use super::shelve::DEFAULT_SHELF;
use crate::context::Context;
use crate::error::Result;
use crate::working_copy::{CurrentWorkingCopy, conflicts};

/// Bring back the commits and changes that `trunkline shelve` put away
///
/// They are replayed on the present base, as in a pull, and the shelf is removed.
#[derive(clap::Args)]
pub struct Args {
    /// The shelf's name
    #[arg(default_value = DEFAULT_SHELF)]
    name: String,
}

pub fn run(context: &Context, Args { name }: Args) -> Result {
    let current = CurrentWorkingCopy::here(context)?;
    let mut working_copy = current.open_to_change()?;
    let unresolved = working_copy.unshelve(&name)?;
    current.note_followed(&working_copy);
    current.note_hidden_files(&working_copy)?;
    if !unresolved.is_empty() {
        return Err(conflicts("unshelved, but these files did not merge", unresolved, None));
    }
    context.ui.result(&json!({"shelf": name}), format!("Unshelved {name:?}."))
}
