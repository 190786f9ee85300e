//! Making an overlay. All but the last mount happens while the contents are still arriving.

use std::io;
use std::os::fd::OwnedFd;
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{SyncSender, sync_channel};

use trunkline_model::FileEntry;
use trunkline_nodecache::{Contents, Held, Placement};
use trunkline_workspace::Origin;

use super::preload::preload;
use super::{Durability, Image, Layers, kernel};
use crate::chores::{Chores, blocking};
use crate::error::At;
use crate::{Error, Listing, Result, Target};

/// Preloading spends CPU to save time. A job that lacks less than this share is quick enough.
const PRELOAD_IF_ONE_MISSING_IN: usize = 10;

/// An image made from a forecast.
struct Early {
    image: Arc<Image>,
    /// Hands the overlay's root to the preloader. Dropping it stops that.
    preloader: Option<SyncSender<OwnedFd>>,
}

/// Mounts the files at the target and keeps it. After [`Error::CannotMount`] it is as it was.
pub(crate) async fn make(
    target: &Arc<Target>,
    origin: &Origin,
    files: &Listing,
    contents: &Contents,
    durability: Durability,
    chores: &Chores,
) -> Result<Held> {
    let entries = entries(files);
    let holding = contents.start_holding(&entries);
    let (target, origin, files, chores) =
        (target.clone(), origin.clone(), files.clone(), chores.clone());
    let forecast = holding.forecast();
    let prepare = blocking(move || {
        let early = Early::start(&files, forecast, &chores);
        let layers = Layers::of_unmounted(target.root().to_owned());
        let unsynced = layers.write(&origin, &files).at(target.root())?;
        Ok(move |held: Held| {
            if let Err(cause) = mount(&layers, early, &files, &held, durability) {
                layers.erase()?;
                return Err(cannot_mount(target.root(), cause));
            }
            if durability == Durability::Synced {
                chores.start(move || unsynced.sync());
            }
            target.keep().map(|()| held)
        })
    });
    let (finish, held) = tokio::join!(biased; prepare, holding.finish());
    let (finish, held) = (finish?, held?);
    blocking(move || finish(held)).await
}

/// Mounts a dormant checkout.
pub(crate) async fn make_again(
    layers: Layers,
    files: Listing,
    contents: &Contents,
) -> Result<Held> {
    let held = contents.hold(&entries(&files)).await?;
    blocking(move || {
        layers.clear_work_folder()?;
        let mounted = mount(&layers, None, &files, &held, Durability::Synced);
        mounted.map(|()| held).map_err(|cause| cannot_mount(layers.root(), cause))
    })
    .await
}

impl Early {
    /// `None` if it fails, as it does if a segment has been dropped since the forecast.
    fn start(files: &Listing, forecast: Placement, chores: &Chores) -> Option<Self> {
        let missing = (0..files.len()).filter(|index| !forecast.has_arrived(*index)).count();
        let image = Arc::new(Image::mount(files, forecast).ok()?);
        let (sender, overlay_root) = sync_channel(1);
        let (shared, listing) = (image.clone(), files.clone());
        let preloads = missing * PRELOAD_IF_ONE_MISSING_IN > files.len()
            && chores.try_start(move || preload(&shared, &listing, &overlay_root)).is_ok();
        Some(Early { image, preloader: preloads.then_some(sender) })
    }
}

fn mount(
    layers: &Layers,
    early: Option<Early>,
    files: &Listing,
    held: &Held,
    durability: Durability,
) -> io::Result<()> {
    let placement = held.placement();
    let Some(early) = early.filter(|early| early.image.placement == placement) else {
        return layers.mount(&Image::mount(files, placement)?, durability);
    };
    layers.mount(&early.image, durability)?;
    if let Some(preloader) = early.preloader
        && let Ok(root) = kernel::open_folder(layers.root())
    {
        let _ = preloader.send(root);
    }
    Ok(())
}

fn entries(files: &Listing) -> Vec<FileEntry> {
    files.iter().map(|(_, file)| *file).collect()
}

fn cannot_mount(root: &Path, cause: io::Error) -> Error {
    Error::CannotMount { root: root.to_owned(), cause }
}
