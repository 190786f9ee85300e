//! The files that `restore` leaves in a folder, from which `up` or `init` then creates a cluster.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use tempfile::NamedTempFile;
use trunkline_store as store;

use crate::files::{ignore_not_found, read_toml, replace_file};
use crate::store_file::{StoreFile, is_same_store};

/// Tells the blob store's file from one of the same name that an operator has written.
const HEADING: &str =
    "# Written by `trunkline restore`, and deleted when the cluster is created.\n";
/// Holds the name of the note that the restore leaves in the blob store.
const RECEIPT: &str = "receipt";
const PARTIAL_HISTORY: &str = "history.partial";

/// A restored history, and the configuration of the blob store that holds its contents. The
/// history file is written last, so it marks the restore as complete.
pub struct RestoredHistory(PathBuf);

impl RestoredHistory {
    pub fn in_folder(dir: &Path) -> Self {
        RestoredHistory(dir.join("restored"))
    }

    /// Marks the folder, so that no empty cluster is made in it if the restore is interrupted.
    /// Returns the file to write the history to.
    pub fn begin(&self, store: store::Config, receipt: &str) -> Result<NamedTempFile> {
        self.check_is_own()?;
        self.remove()?;
        let settings = toml::to_string(&StoreFile { store })?;
        replace_file(&self.store_file(), format!("{HEADING}{settings}"))?;
        replace_file(&self.0.join(RECEIPT), receipt)?;
        Ok(tempfile::Builder::new().prefix(PARTIAL_HISTORY).rand_bytes(0).tempfile_in(&self.0)?)
    }

    /// Fails if the folder holds files, and no restore has made it.
    fn check_is_own(&self) -> Result<()> {
        let is_own =
            fs::read_to_string(self.store_file()).is_ok_and(|text| text.starts_with(HEADING));
        let mut entries = fs::read_dir(&self.0).into_iter().flatten().flatten();
        // A restore that was killed at its very start has left only a temporary file.
        let is_hidden =
            |entry: fs::DirEntry| entry.file_name().as_encoded_bytes().starts_with(b".");
        ensure!(
            is_own || entries.all(is_hidden),
            "{} holds other files, and a restore needs that name; rename it, or give another `--dir`",
            self.0.display()
        );
        Ok(())
    }

    /// Moves the history file into place and syncs it, which marks the restore as complete.
    pub fn finish(&self, history: NamedTempFile) -> Result<()> {
        history.persist(self.history())?.sync_all()?;
        Ok(File::open(&self.0)?.sync_all()?)
    }

    /// The blob store that was restored into, or `None` if nothing was restored here.
    pub fn store(&self) -> Result<Option<store::Config>> {
        if !self.store_file().exists() {
            return Ok(None);
        }
        ensure!(
            self.history().exists(),
            "the restore into this folder did not finish; run it again"
        );
        Ok(Some(read_toml::<StoreFile>(&self.store_file())?.store))
    }

    /// Fails if the backup was restored into a blob store other than `described`.
    pub(super) fn check_store(&self, dir: &Path, described: &store::Config) -> Result<()> {
        ensure!(
            self.store()?.is_none_or(|restored| is_same_store(dir, &restored, described)),
            "the backup was restored into another blob store; give `restore` this one with `--store`"
        );
        Ok(())
    }

    /// The name of the note by which the store shows that it has the restored contents.
    pub(super) fn receipt(&self) -> Option<String> {
        fs::read_to_string(self.0.join(RECEIPT)).ok().filter(|_| self.store_file().exists())
    }

    pub(crate) fn history(&self) -> PathBuf {
        self.0.join("history")
    }

    /// Removes the files that a restore writes, and the folder if nothing else is in it.
    pub(super) fn remove(&self) -> Result<()> {
        if self.store_file().exists() {
            let [receipt, partial] = [RECEIPT, PARTIAL_HISTORY].map(|name| self.0.join(name));
            for file in [receipt, self.store_file(), self.history(), partial] {
                ignore_not_found(fs::remove_file(file))?;
            }
            fs::remove_dir(&self.0).ok();
        }
        Ok(())
    }

    fn store_file(&self) -> PathBuf {
        self.0.join("store.toml")
    }
}
