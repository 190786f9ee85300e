//! The lower layers of an overlay. A job that resembles a recent one shares that job's image, and
//! with it the inodes and pages that the kernel has loaded; only its differences get an image of
//! their own. Loading and freeing those is half of what a warm job would cost.

use std::collections::VecDeque;
use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use rustix::process::{getegid, geteuid};
use trunkline_nodecache::{Held, Witness};

use super::difference::{Step, difference};
use super::image::{self, Attributes, Item};
use super::kernel;
use crate::Listing;

const BASES_MAX: usize = 4;
/// A base keeps its listing in memory.
const BASE_FILES_MAX: usize = 250_000;
const UNUSED_MAX: Duration = Duration::from_secs(600);

/// The image of a whole job, kept mounted for later ones.
struct Base {
    mount: Arc<OwnedFd>,
    files: Listing,
    /// Files that a later job had in another version. Should this one return, it must look newer
    /// than what was built from that, so it is not served from here with its old time.
    superseded: Vec<bool>,
    /// The image is good while its segments are as they were, and keeps no evicted one on the disk.
    segments: Witness,
    used: Instant,
}

/// Recent jobs' images, the last used first.
#[derive(Clone, Default)]
pub(crate) struct Bases(Arc<Mutex<VecDeque<Base>>>);

impl Bases {
    /// Mounts, the topmost first, that together show exactly `files`, which are held.
    pub fn lower_layers(&self, files: &Listing, held: &Held) -> io::Result<Vec<Arc<OwnedFd>>> {
        let show = |index: usize| {
            let (path, file) = &files[index];
            Item { path: path.as_bytes(), file: Some((file.mode, file.size, held.extent(index))) }
        };
        if let Some((base, old, steps)) = self.closest(files) {
            let item = |step| match step {
                Step::Show(index) => show(index),
                Step::Hide { index, bytes } => {
                    Item { path: &old[index].0.as_bytes()[..bytes], file: None }
                }
            };
            let items: Vec<_> = steps.into_iter().map(item).collect();
            return Ok(vec![mount(&items, held)?, base]);
        }
        let segments = held.witness();
        let mount = mount(&Vec::from_iter((0..files.len()).map(show)), held)?;
        if files.len() <= BASE_FILES_MAX {
            let (mount, files, superseded) =
                (mount.clone(), files.clone(), vec![false; files.len()]);
            self.0.lock().push_front(Base {
                mount,
                files,
                superseded,
                segments,
                used: Instant::now(),
            });
        }
        Ok(vec![mount])
    }

    /// Unmounts the bases that are stale or too many, which takes a while.
    pub fn prune(&self) {
        let mut bases = self.0.lock();
        let is_good = |base: &Base| base.used.elapsed() < UNUSED_MAX && base.segments.is_intact();
        let (good, mut stale): (VecDeque<_>, _) = bases.drain(..).partition(is_good);
        *bases = good;
        let kept = bases.len().min(BASES_MAX);
        stale.extend(bases.drain(kept..));
        drop(bases);
    }

    /// The base that takes the fewest steps, if that is at most half of making a new image.
    fn closest(&self, files: &Listing) -> Option<(Arc<OwnedFd>, Listing, Vec<Step>)> {
        let mut bases = self.0.lock();
        let compare = |(at, base): (usize, &mut Base)| {
            let steps = difference(&base.files, &mut base.superseded, files)?;
            (steps.len() <= files.len() / 2).then_some((at, steps))
        };
        let mut close: Vec<_> = bases.iter_mut().enumerate().filter_map(compare).collect();
        close.sort_by_key(|(_, steps)| steps.len());
        let (at, steps) = close.into_iter().find(|(at, _)| bases[*at].segments.is_intact())?;
        let base = bases.remove(at)?;
        let found = (base.mount.clone(), base.files.clone(), steps);
        bases.push_front(Base { used: Instant::now(), ..base });
        Some(found)
    }
}

fn mount(items: &[Item], held: &Held) -> io::Result<Arc<OwnedFd>> {
    let segments = held.segments();
    if segments.len() > image::SEGMENTS_MAX {
        return Err(io::Error::other("its files lie in too many segments of the cache"));
    }
    let attributes = Attributes {
        uid: geteuid().as_raw(),
        gid: getegid().as_raw(),
        modified: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(),
        uuid: rand::random(),
    };
    let image = image::build(items, segments.len(), attributes)
        .ok_or_else(|| io::Error::other("its list of files names a path twice"))?;
    kernel::mount_image(&image, held.nameless_file()?, segments).map(Arc::new)
}
