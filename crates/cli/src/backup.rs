//! Progress and errors of `backup`, `restore` and `verify`.

use indicatif::HumanCount;
use trunkline_backup::{BackupError, BackupProgress};

use crate::error::CommandError;
use crate::ui::Ui;

/// A bar that counts lands, with the objects beside it. Dropping it clears it.
pub fn progress_bar(ui: &Ui, label: &str) -> impl Fn(BackupProgress) + Sync + use<> {
    let bar = ui.progress(label, Some(0));
    move |BackupProgress { lands_done, lands, objects_done }| {
        bar.update(|state| {
            state.set_len(lands);
            state.set_pos(lands_done);
        });
        bar.set_message(format!("{} objects", HumanCount(objects_done)));
    }
}

impl From<BackupError> for CommandError {
    fn from(error: BackupError) -> Self {
        match error {
            BackupError::Cluster(error) => error.into(),
            BackupError::Store(error) => trunkline_protocol::Error::from(error).into(),
            BackupError::Damaged(_) => {
                CommandError::failed(error).hint("`trunkline verify` names all damage")
            }
            other => CommandError::failed(other),
        }
    }
}

/// Tells the user which files the backup lacks.
pub fn note_lost_files(ui: &Ui, backup: &trunkline_backup::Backup) {
    for file in backup.lost_files() {
        ui.note(format_args!(
            "The backup lacks {file}, because its content was lost or could not be copied."
        ));
    }
}
