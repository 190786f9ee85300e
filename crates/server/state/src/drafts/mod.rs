//! Drafts: their versions, their review, and the feed of what happens to them.
//!
//! The state machine only keeps these records. The proposing replica checks a request against
//! facts that never stop being true, such as that a version exists or that the caller is an author,
//! and works out what the policy needs. The state machine checks what can race: the token, the retry
//! id, the draft's newest version, whether the draft has landed, and its limits.
//!
//! Every row is in [`Table::History`](crate::Table::History), under [`DRAFT_KEY_PREFIX`].

mod apply;
mod authority;
mod earlier_losses;
mod entries;
mod numbering;
pub(crate) mod queue;
mod queue_steps;
mod restore;
mod room;
mod rows;
mod standing;

pub(crate) use apply::{apply, blocks_were_judged, drafts_of_land, mark_landed};
pub(crate) use earlier_losses::follow_loss;
pub use earlier_losses::{DataLoss, KeptNumbers};
pub(crate) use numbering::skip_at_next_save;
pub(crate) use restore::{lapse_endorsements, restore};
pub use room::DraftRoom;
pub use rows::{
    DRAFT_KEY_PREFIX, DraftRecord, drafts_in_state, first_version_changes_under, read_candidate,
    read_draft_event, read_version, version_changes, version_landed_as, waiting_drafts,
};
pub use standing::DraftStanding;
