//! The words for what a working copy tells its user about work that may land.

use trunkline_working_copy::{Notice, short_id};

use super::report::{NOTED_PATHS_MAX, path_text};

pub(super) fn text(notice: &Notice) -> String {
    match notice {
        Notice::LandHasHappened => {
            "warning: these commits have already landed as they were; run `trunkline pull`"
                .to_owned()
        }
        Notice::LandWithdrawn => {
            "Withdrew the land that was cut short. It has not landed.".to_owned()
        }
        Notice::EarlierLandFinished(seq) => {
            format!("The land that was cut short has landed as {seq}.")
        }
        Notice::SubmitCancelled(version) => format!(
            "Cancelled the waiting submit of {version}. To let it land after all, run `trunkline submit {version} --wait`."
        ),
        Notice::SubmitHasLanded(version) => {
            format!("warning: {version} was submitted, and has landed already")
        }
        Notice::DraftStays(version) => {
            format!("The draft {version} is unchanged, and a submit can still land it.")
        }
        Notice::Reopened(version) => format!("Reopened the abandoned draft {version}."),
        Notice::Remainder(commit, paths) => {
            let lines = paths.iter().take(NOTED_PATHS_MAX).map(path_text);
            let left_out = paths.len().saturating_sub(NOTED_PATHS_MAX);
            let lines = lines.chain((left_out > 0).then(|| format!("and {left_out} more")));
            format!(
                "Your commit differs from what has landed. The new commit {} holds the difference:\n  {}",
                short_id(commit),
                Vec::from_iter(lines).join("\n  ")
            )
        }
    }
}
