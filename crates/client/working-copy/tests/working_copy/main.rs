//! The workflow in a real folder, over a trunk that is held in memory.

mod attributes;
mod formats;
mod going_back;
mod identity;
mod interruptions;
mod moves;
mod own_versions;
mod private_files;
mod rebasing;
mod repeated_lands;
mod resolutions;
mod reverting;
mod sandbox;
mod trunk;
mod undoing;
mod waiting;
mod withdrawing;
