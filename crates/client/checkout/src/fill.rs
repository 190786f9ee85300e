//! Making a claimed folder a working copy.

use std::time::SystemTime;

use trunkline_model::{RepoPath, Selection};
use trunkline_working_copy::Origin;

use crate::error::At;
use crate::{
    Durability, Error, Listing, Method, Result, Supplier, Target, layers, plain, unfinished,
};

impl Target {
    /// Makes the folder a working copy that holds `files`, and says by which method. If the supplier
    /// is making the lower layers of an overlay, `layers_modified` is the time that it gives their files.
    pub fn fill(
        self,
        origin: &Origin,
        files: &Listing,
        method: Method,
        layers_modified: Option<SystemTime>,
        supplier: &mut impl Supplier,
    ) -> Result<Method> {
        let (root, is_volatile) = (self.root(), method == Method::Volatile);
        if let Some(modified) = layers_modified {
            let durability = if is_volatile { Durability::Volatile } else { Durability::Synced };
            // All that can fail comes before the mount, which cannot be undone here.
            layers::prepare(root, origin, files, modified).at(root)?.sync().at(root)?;
            match layers::mount(root, self.lock(), durability, supplier) {
                Ok(()) => {
                    self.keep_mounted();
                    return Ok(if is_volatile { Method::Volatile } else { Method::Overlay });
                }
                Err(Error::CannotMount(_)) if method != Method::Overlay => {
                    layers::undo_prepare(root).at(root)?;
                }
                Err(error) => return Err(error),
            }
        }
        self.write_files(origin, files, supplier)?;
        self.keep().map(|()| Method::Plain)
    }

    /// Makes the folder a working copy with no files on disk, for a FUSE mount to cover.
    pub fn fill_with_state_only(self, origin: Origin) -> Result<()> {
        trunkline_working_copy::create(self.root(), origin, []).at(self.root())?;
        self.keep()
    }

    fn write_files(
        &self,
        origin: &Origin,
        files: &Listing,
        supplier: &mut impl Supplier,
    ) -> Result<()> {
        let root = self.root();
        let contents = supplier.contents()?;
        unfinished::record(&self.open_marker().at(root)?, files).at(root)?;
        plain::write(self, files, contents)?;
        trunkline_working_copy::mark_unsynced(root).at(root)?;
        let files = files.iter().map(|(path, file)| (path, file));
        let unsynced = trunkline_working_copy::create(root, origin.clone(), files).at(root)?;
        // Writing goes on long after the last contents have arrived.
        supplier.check_not_interrupted()?;
        // Without its state, the edits that a user has synced could not be told from the other files.
        unsynced.sync().at(root)
    }
}

/// The selected paths at which a revision has nothing: none of a checkout's `files`, and none of the
/// `purged` files that the checkout leaves out.
pub fn absent_paths(selection: &Selection, files: &Listing, purged: &[RepoPath]) -> Vec<RepoPath> {
    let is_absent = |selected: &&RepoPath| {
        let first = files.get(files.partition_point(|(path, _)| path < *selected));
        !selected.is_root()
            && first.is_none_or(|(path, _)| !selected.covers(path))
            && !purged.iter().any(|path| selected.covers(path))
    };
    selection.paths().iter().filter(is_absent).cloned().collect()
}
