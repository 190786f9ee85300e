//! The kernel's requests, as operations on the tree.
//!
//! `open`, `opendir`, `create`, `flush` and extended attributes are answered with `ENOSYS`, after
//! which the kernel does without them. The removal of one attribute stands in for `syncfs`, which the
//! kernel does not pass on.
//!
//! A request from the loopback thread never changes the tree. It replays a change for file watchers,
//! as `watch_events` explains.

use std::ffi::OsStr;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use fuser::{
    Errno, FallocateFlags, FileAttr, FileHandle, Filesystem, FopenFlags, Generation, INodeNo,
    InitFlags, KernelConfig, LockOwner, Mode, OpenFlags, Owner, RenameFlags, ReplyAttr,
    ReplyCreate, ReplyData, ReplyDirectoryPlus, ReplyEmpty, ReplyEntry, ReplyOpen, ReplyStatfs,
    ReplyWrite, Request, SecurityContext, SetAttr, WriteFlags,
};
use rustix::fs::FileType;
use trunkline_working_copy::SYNC_ATTRIBUTE;

use crate::limits::{BACKGROUND_REQUESTS_MAX, NAME_BYTES_MAX, WRITE_BYTES_MAX};
use crate::server::MountServer;
use crate::tree::{NewEntry, fuse_kind};
use crate::watch_events::{NameChange, Replay, STAND_IN_INODE};
use crate::{loopback, mapped_writes};

/// Nothing expires, because a move of the base invalidates what it changes.
const CACHE_TIME: &Duration = &Duration::from_secs(1 << 30);
const GENERATION: Generation = Generation(0);

/// Unlike `ENOENT`, this answer to a lookup lets the kernel cache that the name does not exist.
const NO_INODE: INodeNo = INodeNo(0);

pub(crate) struct FuseAdapter {
    pub server: Arc<MountServer>,
    pub replay: Arc<Replay>,
}

fn reply_done(reply: ReplyEmpty, outcome: Result<(), Errno>) {
    match outcome {
        Ok(()) => reply.ok(),
        Err(errno) => reply.error(errno),
    }
}

fn reply_entry(reply: ReplyEntry, outcome: Result<FileAttr, Errno>) {
    match outcome {
        Ok(attributes) => reply.entry(CACHE_TIME, &attributes, GENERATION),
        Err(errno) => reply.error(errno),
    }
}

/// The loopback thread must be able to look up an executable's name again, to get a stand-in for it.
fn reply_entry_to(is_loopback: bool, reply: ReplyEntry, outcome: Result<FileAttr, Errno>) {
    match outcome {
        Ok(it)
            if is_loopback && it.kind == fuser::FileType::RegularFile && it.perm & 0o111 != 0 =>
        {
            reply.entry_with_ttls(CACHE_TIME, &Duration::ZERO, &it, GENERATION);
        }
        other => reply_entry(reply, other),
    }
}

fn reply_attributes(reply: ReplyAttr, outcome: Result<FileAttr, Errno>) {
    match outcome {
        Ok(attributes) => reply.attr(CACHE_TIME, &attributes),
        Err(errno) => reply.error(errno),
    }
}

impl FuseAdapter {
    fn make(
        &self,
        request: &Request,
        (folder, name): (INodeNo, &OsStr),
        new: NewEntry,
        reply: ReplyEntry,
    ) {
        let (name, is_replay) = (name.to_owned(), loopback::has_sent(request));
        self.server.serve(
            reply,
            move |tree, fetched, _| match is_replay {
                false => tree.make(fetched, folder, &name, &new),
                true => {
                    let NewEntry::Node(kind, _) = new else {
                        return tree.look_up_kind(fetched, folder, &name, FileType::Symlink);
                    };
                    tree.look_up_kind(fetched, folder, &name, kind)
                }
            },
            move |reply, outcome| reply_entry_to(is_replay, reply, outcome),
        );
    }

    /// Shows a name as it was before the change that is being replayed, since the kernel creates only
    /// what is missing and deletes only what exists. The answer expires at once, so no other program
    /// can see it.
    fn look_up_before_change(&self, folder: INodeNo, change: NameChange, reply: ReplyEntry) {
        let (ino, kind) = match change {
            NameChange::Deleted(kind) => (STAND_IN_INODE, kind),
            NameChange::Created(_) | NameChange::Modified => (NO_INODE, FileType::RegularFile),
        };
        match self.server.tree.lock().attributes(folder) {
            Ok(like) => {
                let attributes = FileAttr { ino, kind: fuse_kind(kind), size: 0, ..like };
                reply.entry_with_ttls(CACHE_TIME, &Duration::ZERO, &attributes, GENERATION);
            }
            Err(cause) => reply.error(cause.into()),
        }
    }

    /// Shows a folder's own inode again, since its watchers hang on that. The answer expires at once.
    fn look_up_deleted_folder(&self, number: INodeNo, reply: ReplyEntry) {
        let mut tree = self.server.tree.lock();
        match tree.attributes(number) {
            Ok(attributes) => {
                tree.inodes.count_lookup(number);
                reply.entry_with_ttls(CACHE_TIME, &Duration::ZERO, &attributes, GENERATION);
            }
            Err(cause) => reply.error(cause.into()),
        }
    }
}

impl Filesystem for FuseAdapter {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        let needed = InitFlags::FUSE_DO_READDIRPLUS
            | InitFlags::FUSE_NO_OPEN_SUPPORT
            | InitFlags::FUSE_NO_OPENDIR_SUPPORT;
        config
            .add_capabilities(needed)
            .map_err(|_| io::Error::other("Linux 5.1 or later is needed"))?;
        let wanted = InitFlags::FUSE_PARALLEL_DIROPS | InitFlags::FUSE_CACHE_SYMLINKS;
        let _ = config.add_capabilities(wanted & config.capabilities());
        let _ = config.set_max_write(WRITE_BYTES_MAX);
        let _ = config.set_max_background(BACKGROUND_REQUESTS_MAX);
        Ok(())
    }

    fn destroy(&self) {
        self.server.stop();
    }

    fn lookup(&self, request: &Request, folder: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let is_loopback = loopback::has_sent(request);
        if is_loopback && let Some(deleted) = self.replay.deleted_folder(folder, name) {
            return self.look_up_deleted_folder(deleted, reply);
        } else if is_loopback && let Some(change) = self.replay.change_of(folder, name) {
            return self.look_up_before_change(folder, change, reply);
        }
        let (name, replay) = (name.to_owned(), self.replay.clone());
        self.server.serve(
            reply,
            move |tree, fetched, _| match tree.look_up(fetched, folder, &name)? {
                Some(attributes) => Ok(attributes),
                None => Ok(FileAttr { ino: NO_INODE, ..tree.attributes(folder)? }),
            },
            move |reply, outcome| match outcome {
                Ok(missing) if missing.ino == NO_INODE && replay.has_pending_events() => {
                    reply.error(Errno::ENOENT);
                }
                other => reply_entry_to(is_loopback, reply, other),
            },
        );
    }

    fn forget(&self, _: &Request, number: INodeNo, lookups: u64) {
        self.server.tree.lock().forget(number, lookups);
    }

    fn getattr(&self, _: &Request, number: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        self.server.serve(reply, move |tree, _, _| Ok(tree.attributes(number)?), reply_attributes);
    }

    fn setattr(
        &self,
        request: &Request,
        number: INodeNo,
        to: SetAttr,
        _: Option<FileHandle>,
        _: bool,
        reply: ReplyAttr,
    ) {
        let to = if loopback::has_sent(request) { SetAttr::default() } else { to };
        self.server.serve(
            reply,
            move |tree, fetched, _| tree.set_attributes(fetched, number, &to),
            reply_attributes,
        );
    }

    fn readlink(&self, _: &Request, number: INodeNo, reply: ReplyData) {
        self.server.read(number, 0, WRITE_BYTES_MAX as usize, reply);
    }

    fn mknod(
        &self,
        request: &Request,
        folder: INodeNo,
        name: &OsStr,
        kind: fuser::FileType,
        mode: Mode,
        _: Mode,
        _: u32,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        let kind = match kind {
            fuser::FileType::RegularFile => FileType::RegularFile,
            fuser::FileType::NamedPipe => FileType::Fifo,
            fuser::FileType::Socket => FileType::Socket,
            _ => FileType::Unknown,
        };
        self.make(request, (folder, name), NewEntry::Node(kind, mode.bits().into()), reply);
    }

    fn mkdir(
        &self,
        request: &Request,
        folder: INodeNo,
        name: &OsStr,
        mode: Mode,
        _: Mode,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        self.make(
            request,
            (folder, name),
            NewEntry::Node(FileType::Directory, mode.bits().into()),
            reply,
        );
    }

    fn symlink(
        &self,
        request: &Request,
        folder: INodeNo,
        name: &OsStr,
        target: &Path,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        self.make(request, (folder, name), NewEntry::Symlink(target.to_owned()), reply);
    }

    fn tmpfile(
        &self,
        _: &Request,
        folder: INodeNo,
        mode: Mode,
        _: Mode,
        _: OpenFlags,
        _: bool,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyCreate,
    ) {
        self.server.serve(
            reply,
            move |tree, _, _| Ok(tree.make_nameless(folder, mode.bits().into())?),
            |reply, outcome| match outcome {
                Ok(attributes) => {
                    let flags = FopenFlags::FOPEN_KEEP_CACHE;
                    reply.created(CACHE_TIME, &attributes, GENERATION, FileHandle(0), flags);
                }
                Err(errno) => reply.error(errno),
            },
        );
    }

    fn link(
        &self,
        request: &Request,
        number: INodeNo,
        folder: INodeNo,
        name: &OsStr,
        reply: ReplyEntry,
    ) {
        self.make(request, (folder, name), NewEntry::HardLink(number), reply);
    }

    fn unlink(&self, request: &Request, folder: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let (name, is_replay) = (name.to_owned(), loopback::has_sent(request));
        self.server.serve(
            reply,
            move |tree, fetched, _| match is_replay {
                false => tree.remove(fetched, folder, &name),
                // After a success the kernel caches that the name is gone, which must be true.
                true if tree.has_entry(fetched, folder, &name)? => {
                    Err(rustix::io::Errno::EXIST.into())
                }
                true => Ok(()),
            },
            reply_done,
        );
    }

    fn rmdir(&self, request: &Request, folder: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        self.unlink(request, folder, name, reply);
    }

    fn rename(
        &self,
        _: &Request,
        folder: INodeNo,
        name: &OsStr,
        new_folder: INodeNo,
        new_name: &OsStr,
        flags: RenameFlags,
        _: Option<Owner>,
        reply: ReplyEmpty,
    ) {
        // The kernel enforces `RENAME_NOREPLACE` itself. `RENAME_WHITEOUT` is not supported.
        let is_exchange = flags == RenameFlags::RENAME_EXCHANGE;
        if !is_exchange && !flags.difference(RenameFlags::RENAME_NOREPLACE).is_empty() {
            return reply.error(Errno::EINVAL);
        }
        let (name, new_name) = (name.to_owned(), new_name.to_owned());
        self.server.serve(
            reply,
            move |tree, fetched, _| {
                let (from, to) = ((folder, &*name), (new_folder, &*new_name));
                match is_exchange {
                    true => tree.exchange(fetched, from, to),
                    false => tree.rename(fetched, from, to),
                }
            },
            reply_done,
        );
    }

    fn open(&self, _: &Request, _: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        reply.error(Errno::ENOSYS);
    }

    fn opendir(&self, _: &Request, _: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        reply.error(Errno::ENOSYS);
    }

    fn read(
        &self,
        _: &Request,
        number: INodeNo,
        _: FileHandle,
        offset: u64,
        length: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        self.server.read(number, offset, length as usize, reply);
    }

    fn write(
        &self,
        _: &Request,
        number: INodeNo,
        _: FileHandle,
        offset: u64,
        data: &[u8],
        flags: WriteFlags,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        match flags.contains(WriteFlags::FUSE_WRITE_CACHE) {
            true => mapped_writes::receive(&self.server, number, offset, data, reply),
            false => self.server.write(number, offset, data, reply),
        }
    }

    fn fallocate(
        &self,
        _: &Request,
        number: INodeNo,
        _: FileHandle,
        offset: u64,
        length: u64,
        mode: FallocateFlags,
        reply: ReplyEmpty,
    ) {
        let mode = rustix::fs::FallocateFlags::from_bits_retain(mode.bits() as u32);
        self.server.serve(
            reply,
            move |tree, fetched, _| {
                let file = tree.writable(fetched, number)?;
                Ok(rustix::fs::fallocate(file, mode, offset, length)?)
            },
            reply_done,
        );
    }

    fn fsync(&self, _: &Request, number: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        let server = self.server.clone();
        self.server.serve(
            reply,
            move |tree, fetched, _| tree.save_held(fetched, number),
            move |reply, saved| {
                server.runtime.clone().spawn_blocking(move || {
                    reply_done(reply, saved.and_then(|()| Ok(server.sync(number)?)));
                });
            },
        );
    }

    fn fsyncdir(
        &self,
        request: &Request,
        number: INodeNo,
        handle: FileHandle,
        data_only: bool,
        reply: ReplyEmpty,
    ) {
        self.fsync(request, number, handle, data_only, reply);
    }

    fn removexattr(&self, _: &Request, _: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        if name != SYNC_ATTRIBUTE {
            return reply.error(Errno::EOPNOTSUPP);
        }
        let server = self.server.clone();
        self.server.runtime.spawn_blocking(move || {
            server.tree.lock().unsynced.everything = true;
            reply_done(reply, server.sync(INodeNo::ROOT).map_err(Errno::from));
        });
    }

    fn readdirplus(
        &self,
        _: &Request,
        folder: INodeNo,
        _: FileHandle,
        offset: u64,
        reply: ReplyDirectoryPlus,
    ) {
        let server = self.server.clone();
        self.server.serve(
            reply,
            move |tree, fetched, reply| {
                let add = |at, name: &OsStr, entry: &FileAttr| {
                    reply.add(at, name, CACHE_TIME, entry, GENERATION)
                };
                tree.read_folder(fetched, folder, offset, add)
            },
            move |reply, outcome| match outcome {
                Ok(is_at_end) => {
                    reply.ok();
                    if is_at_end {
                        server.refresh_attributes(folder);
                    }
                }
                Err(errno) => reply.error(errno),
            },
        );
    }

    fn statfs(&self, request: &Request, _: INodeNo, reply: ReplyStatfs) {
        if loopback::has_sent(request) {
            self.replay.note_probe();
        }
        match rustix::fs::fstatvfs(&self.server.upper) {
            Ok(disk) => {
                let (block, fragment) = (disk.f_bsize as u32, disk.f_frsize as u32);
                reply.statfs(
                    disk.f_blocks,
                    disk.f_bfree,
                    disk.f_bavail,
                    disk.f_files,
                    disk.f_ffree,
                    block,
                    NAME_BYTES_MAX as u32,
                    fragment,
                );
            }
            Err(cause) => reply.error(io::Error::from(cause).into()),
        }
    }
}
