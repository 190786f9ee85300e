//! What the commands of a working copy ask, to use the daemon's warm connections, its cache and its
//! mounts. The workflow itself runs in the command, with the user's own rights to the files.

use std::ffi::OsString;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use trunkline_model::{FileChange, FileEntry, RepoPath, Selection, Seq};
use trunkline_protocol::Freshness;

use crate::mounts::Mounts;
use crate::node::Remote;
use crate::{Failure, Result};

/// One step of a working copy's command. The roots of mounts are real paths.
#[derive(Debug, Serialize, Deserialize)]
pub enum Work {
    /// A head that is at least this. Answered by [`Worked::Seq`].
    Head(Seq, Freshness),
    /// Answered by [`Worked::Files`].
    Manifest {
        /// The number to read.
        at: Seq,
        /// The number to compare it with.
        since: Seq,
        /// The files and folders of interest.
        selection: Selection,
    },
    /// Brings contents into the cache. Answered by [`Worked::Done`].
    Prefetch(Vec<FileEntry>),
    /// A file's bytes from an offset, up to a length. Answered by [`Worked::Bytes`], also while the
    /// cluster cannot be reached if they are cached: to name them is to have been told of them.
    Read(FileEntry, u64, usize),
    /// Makes a mount, or brings back the one in that folder. Answered by [`Worked::Mounted`].
    Mount(OsString, Option<Seq>),
    /// Where a mount differs from its base. Answered by [`Worked::Paths`].
    Touched(OsString),
    /// The selected files of a mount's base. Answered by [`Worked::Files`].
    MountedFiles(OsString, Selection),
    /// Moves a mount to a base that differs by these files. Answered by [`Worked::Done`].
    MoveMount(OsString, Seq, Vec<FileChange>),
    /// Whether a folder of a mount goes around FUSE. Answered by [`Worked::Done`].
    Bypass(OsString, RepoPath, bool),
}

/// The answer to a [`Work`].
#[derive(Debug, Serialize, Deserialize)]
pub enum Worked {
    /// It has been done.
    Done,
    /// A trunk number.
    Seq(Seq),
    /// A mount's base, and the bytes that crossed the wire to make it usable.
    Mounted(Seq, u64),
    /// In path order.
    Files(Vec<FileChange>),
    /// A part of a file.
    Bytes(Bytes),
    /// Files and folders.
    Paths(Selection),
}

pub(crate) async fn answer(remote: Remote, mounts: &Arc<Mounts>, work: Work) -> Result<Worked> {
    let mount_at = |root: &OsString| mounts.get(Path::new(root));
    Ok(match work {
        Work::Head(min, freshness) => {
            Worked::Seq(remote.client.head_at_least(min, freshness).await?)
        }
        Work::Manifest { at, since, selection } => {
            Worked::Files(remote.client.manifest(at, since, &selection).await?)
        }
        Work::Prefetch(files) => remote.contents.hold(&files).await.map(|_| Worked::Done)?,
        Work::Read(file, offset, length) => {
            Worked::Bytes(remote.contents.read(&file, offset, length).await?)
        }
        Work::Touched(root) => Worked::Paths(mount_at(&root)?.touched().await?),
        Work::MountedFiles(root, selection) => {
            Worked::Files(mount_at(&root)?.files(&selection).await?)
        }
        Work::Mount(folder, at) => {
            let mounts = mounts.clone();
            to_the_end(async move {
                let base = mounts.mount(&remote, Path::new(&folder), at).await?;
                Ok(Worked::Mounted(base, remote.fetched_bytes()))
            })
            .await?
        }
        Work::Bypass(root, folder, is_on) => {
            mount_at(&root)?.set_bypass(&folder, is_on).map(|()| Worked::Done)?
        }
        Work::MoveMount(root, base, changes) => {
            let mount = mount_at(&root)?;
            to_the_end(async move { Ok(mount.move_base(base, &changes).await?) }).await?;
            Worked::Done
        }
    })
}

/// Goes on even if the command hangs up.
async fn to_the_end<T: Send + 'static>(
    work: impl Future<Output = Result<T>> + Send + 'static,
) -> Result<T> {
    tokio::spawn(work).await.map_err(|_| Failure::Lost)?
}
