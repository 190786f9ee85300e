//! Ties the place of a backup to one trunk, and names that place to the trunk's log.

use trunkline_model::{Tombstones, TrunkId, codec};
use trunkline_protocol::{BackupPlace, PlaceId};
use trunkline_state::PlaceRecord;

use crate::drafts::hash_of;
use crate::tombstones::holds_any;
use crate::{Backup, BackupError};

impl Backup {
    /// Gives the backup to `trunk`. That takes effect when the index is saved.
    pub(crate) async fn claim(
        &mut self,
        trunk: TrunkId,
        take_over: bool,
    ) -> Result<(), BackupError> {
        // Until a run has finished, the place belongs to the trunk that has begun one.
        let owners = match self.index.trunk {
            Some(owner) => vec![owner],
            None => self.writers().await?,
        };
        match owners.into_iter().find(|owner| *owner != trunk) {
            Some(other) if !take_over => return Err(BackupError::OtherTrunk(other)),
            Some(_) => self.index.take_overs += 1,
            None => {}
        }
        self.index.trunk = Some(trunk);
        Ok(())
    }

    /// Fails if a run of another trunk has overlapped this one, and its index is the one that counts.
    pub(crate) async fn check_is_still_of(&self, trunk: TrunkId) -> Result<(), BackupError> {
        match crate::index::Index::load(&self.store).await?.0.trunk {
            Some(other) if other != trunk => Err(BackupError::OtherTrunk(other)),
            _ => Ok(()),
        }
    }

    /// Makes the purges of a cluster that is restored from this backup wait for it, as after a run to this location.
    pub fn found_at(self, location: String) -> Self {
        Backup { location: Some(location), ..self }
    }

    /// What a restored cluster, which starts with these tombstones, knows about this place.
    pub(crate) async fn first_record(
        &self,
        restored: &Tombstones,
    ) -> Result<Option<PlaceRecord>, BackupError> {
        let Some(location) = &self.location else { return Ok(None) };
        let own = self.tombstones().await?;
        let erased_count = match holds_any(&self.store, &own).await? {
            true => 0,
            false => restored.iter().take_while(|it| own.get(it.content).is_some()).count() as u64,
        };
        Ok(Some(PlaceRecord { place: self.place_at(location), erased_count }))
    }

    /// The id covers the location, so that a copy cannot confirm a purge for the original. It also covers
    /// the backup's start, so that two disks which take turns at one path are two places.
    pub(crate) fn place_at(&self, location: &str) -> BackupPlace {
        let hash = hash_of(&codec::encode(&(location, self.created_at_us())));
        let id = PlaceId(u64::from_le_bytes(*hash.0.first_chunk().expect("a hash has 32 bytes")));
        BackupPlace::new(id, location)
    }
}
