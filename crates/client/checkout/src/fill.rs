//! Making a claimed folder a working copy.

use std::time::SystemTime;

use trunkline_model::{RepoPath, Selection};
use trunkline_working_copy::{Origin, Unsynced};

use crate::error::At;
use crate::reuse::Stamps;
use crate::{
    Durability, Error, Listing, Method, Result, Supplier, Target, layers, plain, unfinished,
};

impl Target {
    /// Makes the folder a working copy that holds `files`, and says by which method. If the supplier
    /// is making the lower layers of an overlay, `layers_modified` is the time that it gives their files.
    pub fn fill(
        mut self,
        origin: &Origin,
        files: &Listing,
        method: Method,
        layers_modified: Option<SystemTime>,
        supplier: &mut impl Supplier,
    ) -> Result<Method> {
        let has_layers = layers_modified.is_some();
        // An overlay would hide any file that was kept.
        let wanted = if has_layers { &[] } else { &files[..] };
        let clear = self.reuse_umask.map(|umask| Stamps::clear_all_but(&mut self, wanted, umask));
        let stamps = clear.transpose()?.filter(|_| !has_layers);
        let (root, is_volatile) =
            (self.root(), matches!(method, Method::Volatile | Method::Memory));
        let mut filled = None;
        if let Some(modified) = layers_modified {
            let durability = if is_volatile { Durability::Volatile } else { Durability::Synced };
            let unsynced = layers::prepare(root, origin, files, modified).at(root)?;
            match layers::mount(root, self.lock(), durability, supplier) {
                Ok(()) => {
                    filled = Some((
                        if is_volatile { Method::Volatile } else { Method::Overlay },
                        unsynced,
                    ))
                }
                Err(Error::CannotMount(_)) if method != Method::Overlay => {
                    layers::undo_prepare(root).at(root)?;
                }
                Err(error) => return Err(error),
            }
        }
        let (used, unsynced) = match filled {
            Some(filled) => filled,
            None => {
                let unsynced = self.write_files(origin, files, stamps, supplier)?;
                supplier.finish_contents()?;
                // Writing goes on long after the last contents have arrived.
                supplier.check_not_interrupted()?;
                (Method::Plain, unsynced)
            }
        };
        // Without its state, the edits that a user has synced could not be told from the other files.
        unsynced.sync().at(root)?;
        self.keep()?;
        Ok(used)
    }

    /// Covers the folder with the working copy that the supplier has made in its memory. Only an empty
    /// state folder stays beneath it, which the next checkout or release there takes for nothing.
    pub fn cover(mut self, supplier: &mut impl Supplier) -> Result<()> {
        if let Some(umask) = self.reuse_umask {
            Stamps::clear_all_but(&mut self, &[], umask)?;
        }
        layers::attach(self.root(), self.lock(), Durability::Volatile, supplier)?;
        self.keep()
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
        stamps: Option<Stamps>,
        supplier: &mut impl Supplier,
    ) -> Result<Unsynced> {
        let root = self.root();
        let kept = stamps.as_ref().map(Stamps::kept).unwrap_or_default();
        let contents = supplier.contents(&kept)?;
        // A folder with files that were kept has this record already.
        if !kept.contains(&true) {
            unfinished::record(root, files).at(root)?;
        }
        plain::write(self, &plain::without_kept(files, &kept), contents)?;
        stamps.map_or(Ok(()), |stamps| stamps.record(self, files))?;
        trunkline_working_copy::mark_unsynced(root).at(root)?;
        let files = files.iter().map(|(path, file)| (path, file));
        trunkline_working_copy::create(root, origin.clone(), files).at(root)
    }
}

/// The selected paths at which a checkout of `files` has nothing.
pub fn absent_paths(selection: &Selection, files: &Listing) -> Vec<RepoPath> {
    let is_absent = |selected: &&RepoPath| {
        let first = files.get(files.partition_point(|(path, _)| path < *selected));
        !selected.is_root() && first.is_none_or(|(path, _)| !selected.covers(path))
    };
    selection.paths().iter().filter(is_absent).cloned().collect()
}
