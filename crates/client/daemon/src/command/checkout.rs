//! Making, resuming and releasing working copies, which each take several calls.

use std::io::{self, Read};
use std::os::fd::{AsFd, BorrowedFd};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use bytes::{Buf, Bytes};
use nix::sys::signal::{SigSet, SigmaskHow, Signal};
use nix::sys::signalfd::{SfdFlags, SignalFd};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use trunkline_checkout::{
    DormantCheckout, Durability, EmptiedRoot, Error, Ids, Listing, Method, Supplier, Target,
    absent_paths, can_renew_folder, has_special_rights, is_covered, is_vacant, renew_empty_folder,
};
use trunkline_model::{FileChange, Layer, RepoPath, Revision, RevisionName, Selection, Seq};
use trunkline_protocol::ErrorCode;
use trunkline_working_copy::{Layout, Origin, STATE_FOLDER, mark_left_out};

use super::{Connection, DaemonClient, leftovers, offer_resources_once, real_path};
use crate::calls::{
    AttachOverlay, BeginCheckout, Call, CheckoutListing, ContentsPiece, DetachOverlay, FetchLayers,
    GetCluster, GetDraftBase, ProbeOverlay, SendContents, StopMount,
};
use crate::limits::PURGE_RESTARTS_MAX;
use crate::{Failure, Resources, Result};

/// A finished checkout.
#[derive(Debug)]
pub struct CheckedOut {
    /// The trunk number that it shows, and any draft over that number.
    pub revision: Revision,
    /// The number at or over which that revision lies.
    pub base: Seq,
    /// How many files it holds.
    pub files: u64,
    /// What crossed the wire for it, the manifest included.
    pub fetched_bytes: u64,
    /// How the files got there.
    pub method: Method,
    /// The selected paths at which that revision has nothing.
    pub absent: Vec<RepoPath>,
    /// The attributes in and above the checkout that would make Git convert files.
    pub conversions: Vec<String>,
    /// The files that were left out because they are purged.
    pub purged: Vec<RepoPath>,
}

/// What a checkout does if its folder is a working copy already.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum EarlierCheckout {
    /// It fails.
    Refuse,
    /// It removes that working copy first, as a forced release does.
    Reuse,
}

impl DaemonClient {
    /// Makes a working copy in `folder`, which must hold no other files. If that fails or a signal
    /// ends the process, nothing is left behind. Start other threads [`without_signals`]. After a
    /// success, this thread holds those signals back for good, so the process should soon exit.
    pub fn check_out(
        &mut self,
        folder: &Path,
        at: RevisionName,
        selection: &Selection,
        mut method: Method,
        earlier: EarlierCheckout,
    ) -> Result<CheckedOut> {
        let (at, draft) = self.split_revision(at)?;
        // The path may lead through a folder that is about to go, as `work/src/..` does.
        let real = real_path(folder);
        let folder = if earlier == EarlierCheckout::Reuse { &real } else { folder };
        if earlier == EarlierCheckout::Reuse {
            self.empty_for_reuse(folder, at, draft)?;
            // The caller's shell would stay behind in the old folder.
            if std::env::current_dir().ok().as_ref() != Some(&real) {
                renew_empty_folder(folder);
            }
        }
        // A daemon that is killed while it waits for one of its own FUSE mounts never ends, so it
        // must not be given a folder or a file in one.
        let is_on_fuse = trunkline_mount::is_on_fuse(folder);
        match method {
            Method::Overlay if is_on_fuse => {
                return Err(Failure::NoOverlay("the folder is inside a FUSE mount".to_owned()));
            }
            Method::Auto => method = Method::Plain,
            _ if is_on_fuse || has_special_rights(folder) => method = Method::Plain,
            _ => {}
        }
        let (mut offer, umask) = (offer_resources_once(), own_umask());
        self.retrying_after_purges(|this| {
            let connection = this.connection()?;
            let modified = SystemTime::now();
            let call = BeginCheckout {
                umask: Some(umask),
                modified: Some(modified),
                ..begin(at, draft, selection, method, offer())
            };
            connection.send(&call, &[])?;
            // The claim would wait as well, but no signal could end that wait.
            Target::wait_for_others(folder)?;
            // Declared before the target, so that a signal takes effect once the target is undone.
            let signals = DeferredSignals::new()?;
            let target = Target::claim(folder)?;
            let mut session = Session::new(connection, Some(signals.pending.as_fd()));
            let reply = session.receive_listing()?;
            let (revision, base) = (Revision::with_layer(reply.base, draft), reply.base);
            let layers_modified = reply.is_overlay.then_some(modified);
            let (origin, files) = origin_and_files(call, reply)?;
            let method = target.fill(&origin, &files, method, layers_modified, &mut session)?;
            let Session { fetched_bytes, conversions, purged, .. } = session;
            let (absent, files) = (absent_paths(selection, &files, &purged), files.len() as u64);
            // A process that a signal ended now would leave a checkout that it has not reported.
            std::mem::forget(signals);
            Ok(CheckedOut {
                revision,
                base,
                files,
                fetched_bytes,
                method,
                absent,
                purged,
                conversions,
            })
        })
        // A call that failed early may have left its reply unread.
        .inspect_err(|_| self.connection = None)
        .map_err(|failure| blame_dead_mount(folder, failure))
    }

    /// Removes all of the working copy at the real path `root`, if there is one. Nothing is kept for the
    /// next job, because the last one may have changed any file or record there, or may still hold it open.
    fn empty_for_reuse(
        &mut self,
        root: &Path,
        at: Option<Seq>,
        draft: Option<Layer>,
    ) -> Result<()> {
        let is_mount = is_covered(root) || trunkline_mount::is_mounted(root).unwrap_or(false);
        let current = std::env::current_dir().ok();
        let is_current = current.as_deref() == Some(root);
        if is_vacant(root) && (!is_mount || is_current) {
            return Ok(());
        }
        // A process keeps the mount or folder that it is in, so the next job would not see its files.
        let is_replaced =
            |current: PathBuf| current.starts_with(root) && (is_mount || current != root);
        if current.is_some_and(is_replaced) {
            return Err(Failure::local(
                format!(
                    "the current folder is in the {} that `--reuse` would replace",
                    if is_mount { "mount" } else { "checkout" }
                ),
                "run the command from outside that folder, and enter the folder afterwards",
            ));
        }
        // A process in a mount stays behind with that mount.
        if !is_mount && (is_current || !can_renew_folder(root)) {
            leftovers::refuse_if_any(root)?;
        }
        // A listing of nothing shows whether the cluster serves this token and this revision. The
        // real one must follow the release, so that a new overlay inherits the old one's files.
        let nothing = Selection::from(Vec::new());
        self.call_with_resources(|resources| begin(at, draft, &nothing, Method::Plain, resources))?;
        self.take_down(root, true, EmptiedRoot::Keep)
    }

    /// Like [`Self::retrying`]. It also starts over if a listed file turns out to be purged, because
    /// the next listing leaves that file out.
    fn retrying_after_purges<T>(
        &mut self,
        mut attempt: impl FnMut(&mut Self) -> Result<T>,
    ) -> Result<T> {
        for _ in 0..=PURGE_RESTARTS_MAX {
            match self.retrying(&mut attempt) {
                Err(Failure::Trunk(error)) if error.code == ErrorCode::Purged => {
                    self.connection = None
                }
                outcome => return outcome,
            }
        }
        let message = "files of this checkout are being purged; try again";
        Err(trunkline_protocol::Error::unavailable(message).into())
    }

    /// The trunk number of a revision, or `None` for the head, and the draft's version over it.
    pub fn split_revision(&mut self, name: RevisionName) -> Result<(Option<Seq>, Option<Layer>)> {
        Ok(match name {
            RevisionName::Named(name, ..) => {
                return Err(Failure::local(
                    format!("the node cache cannot look up {name}"),
                    "resolve the name first",
                ));
            }
            RevisionName::Head(draft) => (None, draft.map(Layer::Draft)),
            RevisionName::Fixed(at) if let (None, Some(draft)) = (at.stated_seq(), at.layer()) => {
                (Some(self.call(&GetDraftBase { draft })?.seq), Some(draft))
            }
            RevisionName::Fixed(revision) => (Some(revision.trunk_seq()), revision.layer()),
        })
    }

    /// Mounts a dormant overlay checkout again, with all its local work. It accepts any other working
    /// copy as it is, so a script can resume all of its folders after a reboot.
    /// Gives the files that the new lower layer lacks because they are purged.
    pub fn resume(&mut self, root: &Path) -> Result<Vec<FileChange>> {
        let mut offer = offer_resources_once();
        self.retrying_after_purges(|this| {
            let Some(dormant) = DormantCheckout::lock(root)? else {
                let origin = trunkline_working_copy::origin(root);
                return Ok(origin
                    .map(|_| Vec::new())
                    .map_err(|_| Error::NotAWorkingCopy(root.to_owned()))?);
            };
            if trunkline_mount::is_on_fuse(root) {
                return Err(Failure::NoOverlay("the folder is inside a FUSE mount".to_owned()));
            }
            let refuse = |what: &str| {
                let root = root.display();
                let message = format!(
                    "{root} is a checkout of {what}; its README says where its changed files are"
                );
                Err(trunkline_protocol::Error::new(ErrorCode::WrongTrunk, message).into())
            };
            let saved = dormant.origin()?;
            let token = this.access.as_ref().map_or("", |access| &access.token);
            if trunkline_auth::claimed_trunk(token)? != saved.trunk {
                return refuse("another trunk");
            }
            let call = BeginCheckout {
                umask: Some(dormant.umask()?),
                modified: Some(dormant.modified()?),
                ..begin(Some(saved.base), saved.draft, &saved.selection, Method::Overlay, offer())
            };
            let connection = this.connection()?;
            connection.send(&call, &[])?;
            let mut session = Session::new(connection, None);
            let listing = session.receive_listing()?;
            let purged = listing.manifest.purged.clone().unwrap_or_default();
            if origin_and_files(call, listing)?.0.base_id != saved.base_id {
                return refuse("a land that the trunk has lost");
            }
            let state_folder = dormant.upper_folder().join(STATE_FOLDER);
            mark_left_out(&state_folder, purged.iter().filter_map(|it| it.file))
                .map_err(Error::from)?;
            dormant.resume(&mut session)?;
            Ok(purged)
        })
    }

    /// Removes a working copy of any kind. Without `force`, it must have been marked as released.
    /// The daemon is asked only to unmount.
    pub fn release(&mut self, folder: &Path, force: bool) -> Result<()> {
        self.take_down(folder, force, EmptiedRoot::Remove)
    }

    fn take_down(&mut self, folder: &Path, force: bool, emptied: EmptiedRoot) -> Result<()> {
        let (mut was_unmounting, mut offer) = (false, offer_resources_once());
        self.retrying(|this| {
            let root = real_path(folder);
            // Every CI job's release comes here, so the mount table is read only for a FUSE folder.
            if trunkline_mount::is_on_fuse(&root) && trunkline_mount::is_mounted(&root)? {
                was_unmounting = true;
                this.connection()?.call(&StopMount { root, force }, &[])?;
            }
            let detach = |root: BorrowedFd| {
                was_unmounting = true;
                let connection = this.connection()?;
                connection.call(&GetCluster {}, &[])?;
                Ok(connection.call(&DetachOverlay { resources: offer() }, &[root]).map(drop)?)
            };
            match trunkline_checkout::release(folder, force, emptied, detach) {
                // The checkout that follows says what is wrong with the folder.
                Err(Error::NotAWorkingCopy(_)) if emptied == EmptiedRoot::Keep => Ok(()),
                // Another release has finished the work meanwhile.
                Err(Error::NotAWorkingCopy(_)) if was_unmounting && !folder.exists() => Ok(()),
                other => Ok(other?),
            }
        })
        .map_err(|failure| blame_dead_mount(folder.parent().unwrap_or(folder), failure))
    }
}

/// A mount whose daemon has ended fails every call, so any failure on this machine may be due to it.
fn blame_dead_mount(folder: &Path, failure: Failure) -> Failure {
    let Failure::Local { .. } = failure else { return failure };
    let Some(mount) = trunkline_mount::dead_mount_above(folder) else { return failure };
    let message = format!(
        "the mount {} has stopped; bring it back with `trunkline mount`, and try again",
        mount.display()
    );
    trunkline_protocol::Error::unavailable(message).into()
}

fn begin(
    at: Option<Seq>,
    draft: Option<Layer>,
    selection: &Selection,
    method: Method,
    resources: Option<Resources>,
) -> BeginCheckout {
    BeginCheckout {
        at,
        selection: selection.clone(),
        method,
        resources,
        draft,
        umask: None,
        modified: None,
    }
}

fn origin_and_files(call: BeginCheckout, reply: CheckoutListing) -> Result<(Origin, Listing)> {
    let BeginCheckout { selection, draft, .. } = call;
    let CheckoutListing { trunk, base, manifest, branch, .. } = reply;
    let (manifest, layout) = (manifest.decode()?, Layout::Checkout);
    let origin = Origin { trunk, base, selection, layout, base_id: manifest.at_id, draft, branch };
    let present = |change: FileChange| Some((change.path, change.file?));
    Ok((origin, manifest.items.into_iter().filter_map(present).collect()))
}

/// This process's umask. It can be read only by setting it.
pub fn own_umask() -> u32 {
    let umask = rustix::process::umask(0o077.into());
    rustix::process::umask(umask);
    umask.bits()
}

/// Runs `start` so that the threads which it starts leave signals to [`DaemonClient::check_out`].
pub fn without_signals<T>(start: impl FnOnce() -> T) -> T {
    let _signals = DeferredSignals::new();
    start()
}

/// Holds back the signals that ask a process to end, until it is dropped.
struct DeferredSignals {
    /// Readable once one of them has arrived. It is never read, so the signal stays pending.
    pending: SignalFd,
    previous_mask: SigSet,
}

impl DeferredSignals {
    fn new() -> io::Result<Self> {
        let signals = SigSet::from_iter([Signal::SIGINT, Signal::SIGTERM, Signal::SIGHUP]);
        let previous_mask = signals.thread_swap_mask(SigmaskHow::SIG_BLOCK)?;
        // Whoever started this process may have blocked some for good.
        let fatal = SigSet::from_iter(signals.iter().filter(|it| !previous_mask.contains(*it)));
        Ok(DeferredSignals {
            pending: SignalFd::with_flags(&fatal, SfdFlags::SFD_CLOEXEC)?,
            previous_mask,
        })
    }
}

impl Drop for DeferredSignals {
    fn drop(&mut self) {
        let _ = self.previous_mask.thread_set_mask();
    }
}

/// The calls of one checkout.
struct Session<'a> {
    connection: &'a mut Connection,
    interrupt: Option<BorrowedFd<'a>>,
    fetched_bytes: u64,
    conversions: Vec<String>,
    purged: Vec<RepoPath>,
    unread: Bytes,
    has_all_contents: bool,
}

impl<'a> Session<'a> {
    fn new(connection: &'a mut Connection, interrupt: Option<BorrowedFd<'a>>) -> Self {
        let (fetched_bytes, conversions, purged, unread, has_all_contents) = Default::default();
        Session {
            connection,
            interrupt,
            fetched_bytes,
            conversions,
            purged,
            unread,
            has_all_contents,
        }
    }

    fn receive<C: Call>(&mut self) -> Result<C::Reply> {
        self.connection.receive::<C>(self.interrupt)
    }

    fn receive_listing(&mut self) -> Result<CheckoutListing> {
        let mut reply = self.receive::<BeginCheckout>()?;
        self.fetched_bytes = reply.fetched_bytes;
        self.purged =
            reply.manifest.purged.iter().flatten().map(|file| file.path.clone()).collect();
        self.conversions = reply.conversions.take().unwrap_or_default();
        Ok(reply)
    }

    fn receive_piece(&mut self) -> Result<(), Error> {
        let ContentsPiece { bytes, end } = self.receive::<SendContents>()?;
        self.unread = bytes;
        if let Some(end) = end {
            (self.fetched_bytes, self.has_all_contents) = (end.fetched_bytes, true);
        }
        Ok(())
    }
}

impl Supplier for Session<'_> {
    fn wait_for_layers(&mut self) -> Result<(), Error> {
        self.connection.send(&FetchLayers {}, &[])?;
        self.fetched_bytes = self.receive::<FetchLayers>()?.fetched_bytes;
        Ok(())
    }

    fn is_in_use(&mut self, root: BorrowedFd) -> Result<bool, Error> {
        Ok(self.connection.call(&ProbeOverlay {}, &[root])?.is_in_use)
    }

    fn attach(
        &mut self,
        root: BorrowedFd,
        lock: BorrowedFd,
        durability: Durability,
    ) -> Result<(), Error> {
        let (Ids { uid, gid }, is_volatile) = (Ids::own(), durability == Durability::Volatile);
        // No signal interrupts this call, or the overlay might arrive after its folder was removed.
        self.connection
            .call(&AttachOverlay { is_volatile, inner_uid: uid, inner_gid: gid }, &[lock, root])?;
        Ok(())
    }

    fn contents(&mut self) -> Result<&mut dyn Read, Error> {
        self.connection.send(&SendContents {}, &[])?;
        Ok(self)
    }

    fn check_not_interrupted(&mut self) -> Result<(), Error> {
        let Some(interrupt) = self.interrupt else { return Ok(()) };
        let mut pending = [PollFd::from_borrowed_fd(interrupt, PollFlags::IN)];
        match poll(&mut pending, Some(&Timespec::default())) {
            Ok(1) => Err(Failure::Lost.into()),
            _ => Ok(()),
        }
    }
}

impl Read for Session<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.unread.is_empty() && !self.has_all_contents {
            self.receive_piece().map_err(io::Error::other)?;
        }
        let count = buffer.len().min(self.unread.len());
        self.unread.copy_to_slice(&mut buffer[..count]);
        Ok(count)
    }
}
