//! Puts an overlay together, out of sight, while its contents are still on the wire.
//!
//! The network leaves the cores half idle, and making images, mounting them and loading inodes need
//! no contents. If the fetch does not go as planned, the draft is dropped unread and made again.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;

use trunkline_model::Selection;
use trunkline_nodecache::{Contents, Held};

use super::lower::{Job, Lower};
use super::preload::Preload;
use super::{Bases, Durability, Layers, kernel, pieces};
use crate::chores::{Chores, blocking};
use crate::crowd::Crowd;
use crate::{Error, Listing, Result};

/// One is lost if its fetch is tried again, or a shared image loses a segment meanwhile.
const DRAFTS_MAX: usize = 4;
/// Preloading spends CPU to save time. A job that lacks fewer of its files is quick enough.
const COLD_IF_ONE_AWAITED_IN: usize = 10;

/// What all of a machine's overlays are made with.
#[derive(Clone, Copy)]
pub(crate) struct Drafter<'a> {
    pub bases: &'a Bases,
    pub chores: &'a Chores,
    pub crowd: &'a Crowd,
}

/// An overlay that no path reaches yet.
pub(crate) struct Draft {
    /// Taken only on drop.
    mounts: Option<(Arc<OwnedFd>, Lower)>,
    preload: Option<Arc<Preload>>,
    chores: Chores,
}

impl Drafter<'_> {
    /// Fetches the files, and gives an overlay that is fit to be read. `prepare` must leave the
    /// layers ready for mounting; it too runs during the fetch.
    pub async fn draft<T>(
        self,
        layers: &Arc<Layers>,
        (selection, files): (&Selection, &Listing),
        contents: &Contents,
        durability: Durability,
        prepare: impl Future<Output = Result<T>>,
    ) -> Result<(Draft, Held, T)> {
        let pieces: Arc<[_]> = pieces::cut(selection, files).into();
        let starts: Vec<_> = pieces.iter().skip(1).map(|piece| piece.files.start).collect();
        let entries: Vec<_> = files.iter().map(|(_, file)| *file).collect();
        let job = |placement| Job { files: files.clone(), pieces: pieces.clone(), placement };

        let holding = contents.start_holding(&entries, &starts);
        let placement = holding.placement();
        let awaited = (0..files.len()).filter(|index| placement.is_awaited(*index)).count();
        let prepared = prepare.await?;
        let mut draft = self.mount(layers, job(placement), durability).await?;
        if awaited * COLD_IF_ONE_AWAITED_IN > files.len() {
            draft.start_preloading(files, self.crowd);
        }
        let held = holding.finish().await?;
        for drafts in 1.. {
            if draft.mounts().1.is_readable().await {
                break;
            }
            if drafts == DRAFTS_MAX {
                return Err(refusal(
                    layers,
                    io::Error::other("the node cache keeps losing its files"),
                ));
            }
            let used = layers.clone();
            blocking(move || used.clear_work()).await?;
            draft = self.mount(layers, job(held.placement()), durability).await?;
        }
        Ok((draft, held, prepared))
    }

    async fn mount(self, layers: &Arc<Layers>, job: Job, durability: Durability) -> Result<Draft> {
        let (layers, bases, chores) = (layers.clone(), self.bases.clone(), self.chores.clone());
        blocking(move || {
            let mounts = job.lower(&bases).and_then(|lower| {
                let (upper, work) = (layers.upper(), layers.work());
                Ok((kernel::mount_overlay(&lower.mounts, &upper, &work, durability)?.into(), lower))
            });
            let mounts = mounts.map_err(|cause| refusal(&layers, cause))?;
            Ok(Draft { mounts: Some(mounts), preload: None, chores })
        })
        .await
    }
}

impl Draft {
    /// Puts it in sight.
    pub fn attach(self, layers: &Layers) -> Result<()> {
        kernel::attach(&self.mounts().0, layers.root()).map_err(|cause| refusal(layers, cause))?;
        if let Some(preload) = self.preload.clone() {
            preload.stop_looking_ahead();
            let root = layers.root().to_owned();
            self.chores.start_optional(move || preload.load_pages(&root));
        }
        Ok(())
    }

    fn mounts(&self) -> &(Arc<OwnedFd>, Lower) {
        self.mounts.as_ref().expect("it has not been dropped")
    }

    fn start_preloading(&mut self, files: &Listing, crowd: &Crowd) {
        let (mount, lower) = self.mounts();
        let preload = Arc::new(Preload::new(files, &lower.is_unloaded, crowd));
        let (mount, shared) = (mount.clone(), preload.clone());
        self.chores.start_optional(move || shared.look_ahead(&mount));
        self.preload = Some(preload);
    }
}

impl Drop for Draft {
    /// Unmounting one that was never attached syncs the disk, which no caller should wait for.
    fn drop(&mut self) {
        self.preload.iter().for_each(|preload| preload.stop_looking_ahead());
        let mounts = self.mounts.take();
        self.chores.start(move || drop(mounts));
    }
}

fn refusal(layers: &Layers, cause: io::Error) -> Error {
    Error::CannotMount { root: layers.root().to_owned(), cause }
}
