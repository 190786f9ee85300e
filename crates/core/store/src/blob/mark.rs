//! Tells a trunk's folder from whatever lies beneath its mount point while the volume is away.
//!
//! A bare mount point lacks the subfolder [`FOUNDERS`]. An older copy of the store, or another
//! trunk's store, has that subfolder but lacks the newest *seal* in it. A seal is an empty file with
//! a trunk id and a number in its name.

use std::path::Path;
use std::sync::Arc;
use std::{fs, io};

use bytes::Bytes;
use parking_lot::Mutex;
use trunkline_model::TrunkId;
use trunkline_protocol::Seal;

use super::folder::Folder;
use super::partners::id_note;
use super::volume::{Volume, made_anew_name};
use super::{BlobStore, Error, FOUNDERS};

/// What a folder must hold in order to be used. The default requires nothing.
#[derive(Default)]
pub(super) struct Mark {
    is_required: bool,
    seal: Mutex<Option<(TrunkId, u64)>>,
    /// The id of a store that has missed seals, and the number that is enough for that store.
    left_out: Mutex<Option<(u64, u64)>>,
    /// A trunk that has succeeded the one of the required seal, so that all its seals are later.
    successor: Mutex<Option<TrunkId>>,
    pub(super) volume: Volume,
}

impl Mark {
    pub(super) fn of_node() -> Self {
        Mark { is_required: true, ..Mark::default() }
    }

    /// Whether this is a node's folder, which may be a volume that comes and goes.
    pub(super) fn is_required(&self) -> bool {
        self.is_required
    }

    pub(super) fn check(&self, folder: &Path) -> io::Result<()> {
        if !self.is_required {
            return Ok(());
        }
        self.check_seal(folder)?;
        self.volume.check(folder)
    }

    pub(super) fn check_seal(&self, folder: &Path) -> io::Result<()> {
        let founders = &folder.join(FOUNDERS);
        if !founders.is_dir() {
            return Err(io::Error::other(format!(
                "{} is missing, so the volume seems not to be mounted",
                founders.display()
            )));
        }
        let Some((trunk, number)) = *self.seal.lock() else { return Ok(()) };
        let left_out = *self.left_out.lock();
        let number = match left_out {
            Some((id, last)) if founders.with_file_name(id_note(trunk, id)).try_exists()? => last,
            _ => number,
        };
        if number == 0 {
            return Ok(());
        }
        let seal = founders.join(seal_name(trunk, number));
        if seal.try_exists()? {
            return Ok(());
        }
        let names = fs::read_dir(founders)?.map(|entry| Ok(entry?.file_name()));
        let names: Vec<_> = names.collect::<io::Result<_>>()?;
        let successor = *self.successor.lock();
        let is_late_enough = |name: &str| {
            seal_number(trunk, name) >= Some(number)
                || successor.is_some_and(|later| seal_number(later, name).is_some())
        };
        // Only an operator makes the subfolder empty, in order to replace a store that is lost.
        if names.is_empty() || names.iter().filter_map(|name| name.to_str()).any(is_late_enough) {
            return Ok(());
        }
        Err(io::Error::other(format!(
            "{} is missing, so the folder is an older copy or another trunk's store: mount the \
             volume. If the cluster has run without it, copy the files from beneath its mount point \
             to it. If this folder is to replace it, create that empty file and run `trunkline verify`",
            seal.display()
        )))
    }
}

pub(super) fn seal_name(trunk: TrunkId, number: u64) -> String {
    format!("seal-{trunk}-{number}")
}

pub(super) fn seal_number(trunk: TrunkId, name: &str) -> Option<u64> {
    name.strip_prefix(&format!("seal-{trunk}-"))?.parse().ok()
}

impl BlobStore {
    pub(super) fn folders(&self) -> impl Iterator<Item = &Arc<Folder>> {
        self.members.iter().filter_map(|member| member.store.folder.as_ref())
    }

    /// Fails if a node's folder is not the trunk's blob store at the moment.
    pub async fn check_mounted(&self) -> Result<(), Error> {
        for folder in Vec::from_iter(self.folders()) {
            folder.check_mark().await?;
        }
        Ok(())
    }

    /// From now on, a node's folder is unavailable unless it holds this seal or a later one. The
    /// number 0 requires no seal.
    pub fn require_seal(&self, trunk: TrunkId, number: u64) {
        for folder in self.folders() {
            *folder.mark.seal.lock() = (number > 0).then_some((trunk, number));
        }
    }

    /// Like [`Self::require_seal`], for what the log of `trunk` has recorded. After a loss of data, that
    /// is an earlier trunk's seal.
    pub fn require_recorded_seal(&self, trunk: TrunkId, recorded: Option<Seal>) {
        let (sealed_by, number) = recorded.map_or((trunk, 0), |seal| (seal.trunk, seal.number));
        for folder in self.folders() {
            *folder.mark.left_out.lock() = recorded.and_then(|seal| seal.left_out);
            *folder.mark.successor.lock() = (sealed_by != trunk).then_some(trunk);
        }
        self.require_seal(sealed_by, number);
    }

    /// Durably adds a seal to every store. Each folder must hold the `previous` seal. A folder that
    /// was left out would count as an older copy from then on, unless it is excused.
    pub async fn put_seal(&self, trunk: TrunkId, previous: u64, number: u64) -> Result<(), Error> {
        if previous > 0 {
            self.require_seal(trunk, previous);
        }
        for store in self.each() {
            if !store.is_folder() {
                // A backup refuses a destination that has a seal.
                store.check_is_no_backup().await?;
            }
            // A replica that is down now will never see the empty subfolder.
            if store.is_folder() && store.list_named(FOUNDERS).await?.is_empty() {
                store.put_named(&made_anew_name(number), Bytes::new()).await?;
            }
            store
                .put_named(&format!("{FOUNDERS}/{}", seal_name(trunk, number)), Bytes::new())
                .await?;
            // Other replicas still require the previous seal, and find it without a listing. Older ones
            // do no harm, so a store that refuses deletions is sealed all the same.
            store.delete_seals_before(trunk, previous).await.ok();
            store.check_mounted().await?;
        }
        Ok(())
    }

    async fn delete_seals_before(&self, trunk: TrunkId, number: u64) -> Result<(), Error> {
        for name in self.list_named(FOUNDERS).await? {
            if seal_number(trunk, &name).is_some_and(|older| older < number) {
                self.delete_named(&format!("{FOUNDERS}/{name}")).await?;
            }
        }
        Ok(())
    }
}
