//! Commands that do more if they are run twice, such as `undo` and `drop`.
//!
//! Exit code 75 tells the user to run a command again. These commands must not give it once they may
//! have taken effect.

use trunkline_working_copy::{Command, WorkingCopy};

use super::CurrentWorkingCopy;
use crate::error::{CommandError, Result};

impl CurrentWorkingCopy<'_> {
    /// Runs `change`, which ends with an operation that `is_final` accepts. If a temporary failure comes
    /// after that operation, this opens the working copy again, which finishes the operation.
    pub fn change_once(
        &self,
        mut working_copy: WorkingCopy<'_>,
        is_final: fn(Command) -> bool,
        change: impl FnOnce(&mut WorkingCopy<'_>) -> Result,
    ) -> Result {
        let error = match change(&mut working_copy) {
            Err(error) if error.is_temporary() => error,
            other => return other,
        };
        let attempts = working_copy.just_attempted();
        let Some(entry) = attempts.iter().copied().find(|entry| is_final(entry.command)) else {
            return Err(error);
        };
        drop(working_copy);
        let reopened = CurrentWorkingCopy::at(self.context, &self.root);
        let Some(working_copy) = reopened.as_ref().ok().and_then(|it| it.open().ok()) else {
            // A released working copy cannot run anything twice.
            let is_gone = matches!(self.root.try_exists(), Ok(false))
                || trunkline_working_copy::is_released(&self.root);
            return Err(if is_gone { error } else { not_to_be_repeated(error) });
        };
        if !working_copy.operations().contains(&entry) {
            return Err(error);
        }
        let noted = self.note_hidden_files(&working_copy);
        noted.and_then(|()| self.note_conflicts(&working_copy)).map_err(not_to_be_repeated)
    }
}

/// Runs `resolve` or `revert`. If edits wait for a conflict, a second run would meet those edits.
pub fn end_conflicts_once<'w, T>(
    working_copy: &mut WorkingCopy<'w>,
    end: impl FnOnce(&mut WorkingCopy<'w>) -> trunkline_working_copy::Result<T>,
) -> Result<T> {
    let is_repeatable = working_copy.waiting_paths().is_empty();
    end(working_copy).map_err(|error| {
        match is_repeatable || working_copy.just_attempted().is_empty() {
            true => error.into(),
            false => not_to_be_repeated(error.into()),
        }
    })
}

fn not_to_be_repeated(error: CommandError) -> CommandError {
    if !error.is_temporary() {
        return error;
    }
    CommandError::failed(error.message)
        .hint("the command may have taken effect; look at `trunkline op log` before you repeat it")
}
