//! A working copy: its state, what changed in it, local commits, landing and pulling.

mod disk;
mod error;
mod files;
mod ignores;
mod parallel;
mod scan;
mod stat_cache;
mod state;
mod touched;

use std::path::Path;

pub use error::{Error, Result};
pub use state::{Layout, Origin, STATE_FOLDER, create, origin};
pub use touched::Touched;

/// Whether a checkout holds local commits or changed files. Needs no network.
pub fn has_unlanded_work(root: &Path, touched: &Touched) -> Result<bool> {
    let folder = root.join(STATE_FOLDER);
    let state = state::State::load(&folder)?;
    let base = state.load_base(&folder)?;
    let disk = disk::Disk::open(root)?;
    let roots = touched.roots(&base)?;
    Ok(!scan::Scan::new(&disk, &base).run(&roots)?.is_empty())
}
