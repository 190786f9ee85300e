//! Running different versions together, and bringing data over from older ones.

mod backups;
mod earlier_loss;
mod git_gateways;
mod mounts;
mod other_formats;
mod path_history;
mod refusals;
mod reviews;
mod rolling;
mod shelves;
mod stored_data;
pub mod version;
