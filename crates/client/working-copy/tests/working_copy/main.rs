//! The workflow in a real folder, over a trunk that is held in memory.

mod formats;
mod interruptions;
mod own_versions;
mod rebasing;
mod resolutions;
mod sandbox;
mod trunk;
