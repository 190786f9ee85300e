//! Keeps a replica with its blob store while a volume is unmounted, or is mounted over the folder.
//!
//! A seal cannot tell two folders apart that were equal a moment ago. Two rules cover that time:
//!
//! - A replica that finds the store on a volume leaves a *label* there, an empty file with a random name.
//!   It notes the label and the mount point in its data folder. While nothing is mounted at that point,
//!   it refuses a folder that lacks the label, unless an operator has made the store anew since then.
//! - A replica holds its folder open. If a volume with a copy of the store is mounted over it, the replica
//!   can still read the covered folder, and gives the volume every file that it lacks.
//!
//! A copy that lacks the newest seal may be the intended volume, or a snapshot that will go again. So the
//! replica then stays with the covered folder, and keeps the copy fit to take over at the next start.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;

use super::folder::{TEMPORARY, Visit, if_present, names_in, write_named};
use super::single::SingleStore;
use super::{BlobStore, Error, FOUNDERS, keys};

const LABELS: &str = "volumes";
/// How the name of a file among the labels begins that says that the store was made anew. The number of
/// the new folder's first seal follows.
const MADE_ANEW: &str = "made-anew-";

/// What a replica knows about the volume of one folder.
#[derive(Default)]
pub(super) struct Volume {
    data_dir: Mutex<Option<PathBuf>>,
    /// The note, once it has been read.
    note: Mutex<Option<Option<Arc<Note>>>>,
    /// The folder that last passed for the store, with its mount point.
    held: Mutex<Option<(Arc<File>, PathBuf)>>,
    /// The held folder, while an older copy covers it.
    covered: Mutex<Option<Arc<File>>>,
}

struct Note {
    label: String,
    mount_point: PathBuf,
}

impl Note {
    /// What [`made_anew_at`] gave when the label was written. It follows a dash in the label.
    fn made_anew_at(&self) -> u64 {
        self.label.split_once('-').and_then(|(_, seal)| seal.parse().ok()).unwrap_or(0)
    }
}

/// The name of the file that says that this seal is the first in a folder which an operator has made anew.
pub(super) fn made_anew_name(seal: u64) -> String {
    format!("{LABELS}/{MADE_ANEW}{seal}")
}

/// The first seal since the store was last made anew, or 0.
fn made_anew_at(folder: &Path) -> io::Result<u64> {
    let mut newest = None;
    for entry in if_present(fs::read_dir(folder.join(LABELS)))?.into_iter().flatten() {
        let name = entry?.file_name();
        newest = newest.max(name.to_str().and_then(|it| it.strip_prefix(MADE_ANEW)?.parse().ok()));
    }
    Ok(newest.unwrap_or(0))
}

impl Volume {
    /// Fails if this is what lies beneath the store's volume.
    pub(super) fn check(&self, folder: &Path) -> io::Result<()> {
        let Some(note) = self.note(folder)? else { return Ok(()) };
        let label = folder.join(&note.label);
        // Only an operator makes the subfolder empty, in order to replace a store that is lost.
        if label.try_exists()?
            || mount_point_of(folder)?.starts_with(&note.mount_point)
            || fs::read_dir(folder.join(FOUNDERS))?.next().is_none()
            || made_anew_at(folder)? > note.made_anew_at()
        {
            return Ok(());
        }
        Err(io::Error::other(format!(
            "the blob store was on a volume at {}, and none is mounted there now: mount the volume. \
             If this folder is to replace it, create the empty file {} and run `trunkline verify`",
            note.mount_point.display(),
            label.display()
        )))
    }

    /// The folder to use in place of the one that its path leads to, with a path that lasts while it is open.
    pub(super) fn covered_folder(&self) -> Option<(Arc<File>, PathBuf)> {
        self.covered.lock().clone().map(|folder| (folder.clone(), path_through(&folder)))
    }

    fn note_file(&self, folder: &Path) -> Option<PathBuf> {
        let hash = xxhash_rust::xxh3::xxh3_64(folder.as_os_str().as_bytes());
        Some(self.data_dir.lock().as_ref()?.join(format!("store-volume-{hash:016x}")))
    }

    fn note(&self, folder: &Path) -> io::Result<Option<Arc<Note>>> {
        let Some(file) = self.note_file(folder) else { return Ok(None) };
        let mut known = self.note.lock();
        if known.is_none() {
            let bytes = if_present(fs::read(file))?.unwrap_or_default();
            let parse = |at: usize| Note {
                label: String::from_utf8_lossy(&bytes[..at]).into(),
                mount_point: OsStr::from_bytes(&bytes[at + 1..]).into(),
            };
            // A damaged note counts as none, and is written again.
            let note = bytes.iter().position(|byte| *byte == b' ').map(parse);
            *known = Some(note.filter(|note| folder.starts_with(&note.mount_point)).map(Arc::new));
        }
        Ok(known.clone().flatten())
    }

    fn follow(&self, visit: &Visit, store: &SingleStore) -> io::Result<()> {
        // An earlier call may still be copying.
        let Some(mut held) = self.held.try_lock() else { return Ok(()) };
        let (opened, mount_point) = (File::open(visit.path)?, mount_point_of(visit.path)?);
        if let Some((covered, earlier)) = &*held
            && mount_point != *earlier
            && mount_point.starts_with(earlier)
            && covers_the_store(visit, &path_through(covered))?
        {
            let is_older = visit.mark.check_seal(visit.path).is_err();
            if is_older && self.covered.lock().replace(covered.clone()).is_none() {
                tracing::warn!(
                    "an older copy is mounted over the blob store; restart the replicas to move to it"
                );
            }
            let stays = self.covered.lock().is_some();
            if is_older || !stays {
                bring_up_to_date(visit, store, &path_through(covered))?;
            }
            if stays {
                return Ok(());
            }
        }
        *self.covered.lock() = None;
        visit.check_mark()?;
        if identity(&opened.metadata()?) != identity(&fs::metadata(visit.path)?) {
            return Ok(());
        }
        self.label(visit.path, &mount_point)?;
        // A volume whose root is held cannot be unmounted, and no deeper mount can cover that root.
        *held = (mount_point != visit.path).then_some((Arc::new(opened), mount_point));
        Ok(())
    }

    fn label(&self, folder: &Path, mount_point: &Path) -> io::Result<()> {
        let made_anew_at = made_anew_at(folder)?;
        let is_noted = match self.note(folder)? {
            Some(note) => {
                note.mount_point == mount_point
                    && note.made_anew_at() == made_anew_at
                    && folder.join(&note.label).try_exists()?
            }
            None => mount_point.parent().is_none(),
        };
        let Some(file) = self.note_file(folder).filter(|_| !is_noted) else { return Ok(()) };
        let label = format!("{LABELS}/{:016x}-{made_anew_at}", rand::random::<u64>());
        write_named(folder, Path::new(&label), b"")?;
        // If the volume has just gone, the label may be beneath it.
        if mount_point_of(folder)? == mount_point {
            let text = [label.as_bytes(), b" ", mount_point.as_os_str().as_bytes()].concat();
            trunkline_durable::replace(&file, &file.with_extension("new"), &text)?;
            *self.note.lock() =
                Some(Some(Arc::new(Note { label, mount_point: mount_point.into() })));
        }
        Ok(())
    }
}

impl BlobStore {
    /// From now on, a node's folder is unavailable while the volume is away that a replica with this
    /// data folder has noted.
    pub fn require_volumes_of(&self, data_dir: &Path) {
        for folder in self.folders() {
            *folder.mark.volume.data_dir.lock() = Some(data_dir.to_owned());
            *folder.mark.volume.note.lock() = None;
        }
    }

    /// Notes the volume of a replica's folder, and brings a newly mounted copy up to date. Call it often.
    pub async fn follow_volumes(&self) -> Result<(), Error> {
        for store in self.members.iter().map(|member| &member.store) {
            if let Some(folder) = &store.folder {
                let store = store.clone();
                let follow = move |visit: &Visit| visit.mark.volume.follow(visit, &store);
                folder.visit_path(&folder.checks, follow).await?;
            }
        }
        Ok(())
    }
}

/// Whether the covered folder is the blob store, and the visited one is a copy of it.
fn covers_the_store(visit: &Visit, covered: &Path) -> io::Result<bool> {
    let mut is_copy = false;
    for records in [FOUNDERS, "positions"] {
        let trunks = names_in(visit, &visit.path.join(records))?;
        is_copy |= trunks.iter().any(|trunk| covered.join(records).join(trunk).is_dir());
    }
    Ok(is_copy && visit.mark.check_seal(covered).is_ok())
}

fn bring_up_to_date(visit: &Visit, store: &SingleStore, covered: &Path) -> io::Result<()> {
    // A seal vouches for the files that are older. So the seals are listed first, and copied last.
    let seals = names_in(visit, &covered.join(FOUNDERS))?;
    let mut names = names_in(visit, covered)?;
    names.retain(|name| ![TEMPORARY, FOUNDERS, "lost+found"].contains(&name.as_str()));
    names.extend(seals.iter().map(|name| format!("{FOUNDERS}/{name}")));
    names.iter().try_for_each(|name| copy_missing(visit, store, covered, Path::new(name)))
}

fn copy_missing(visit: &Visit, store: &SingleStore, from: &Path, name: &Path) -> io::Result<()> {
    let source = from.join(name);
    visit.advance();
    if source.is_dir() {
        let inner = names_in(visit, &source)?;
        return inner.iter().try_for_each(|it| copy_missing(visit, store, from, &name.join(it)));
    }
    let object = name.file_name().and_then(OsStr::to_str).and_then(keys::parse_name);
    let is_purged = object.is_some_and(|(id, _)| store.tombstones().covers(id));
    match is_purged || visit.path.join(name).try_exists()? {
        true => Ok(()),
        false => if_present(fs::read(source))?
            .map_or(Ok(()), |bytes| write_named(visit.path, name, &bytes)),
    }
}

/// A path to an open folder that no later mount can divert.
fn path_through(folder: &File) -> PathBuf {
    format!("/proc/self/fd/{}", folder.as_raw_fd()).into()
}

fn identity(metadata: &fs::Metadata) -> (u64, u64) {
    (metadata.dev(), metadata.ino())
}

/// The deepest mount point at or above a canonical path.
fn mount_point_of(folder: &Path) -> io::Result<PathBuf> {
    for (path, parent) in folder.ancestors().zip(folder.ancestors().skip(1)) {
        if is_mount_root(path) || fs::metadata(path)?.dev() != fs::metadata(parent)?.dev() {
            return Ok(path.to_owned());
        }
    }
    Ok("/".into())
}

/// This also recognises a bind mount, which has the device of its parent.
fn is_mount_root(path: &Path) -> bool {
    use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};
    statx(CWD, path, AtFlags::empty(), StatxFlags::empty())
        .is_ok_and(|found| found.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
}
