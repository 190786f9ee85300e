//! The kernel's reads and writes of files.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use fuser::{INodeNo, ReplyData, ReplyWrite};
use rustix::io::Errno;

use crate::error::{AttemptError, Error, Result};
use crate::limits::READ_AHEAD_BYTES;
use crate::server::MountServer;
use crate::tree::{MergedTree, ReadSource};

/// A request of the kernel for a part of a file.
struct Read {
    number: INodeNo,
    offset: u64,
    length: usize,
    /// The held pages that lie over that part, each run with its offset.
    held: Vec<(u64, Vec<u8>)>,
    reply: ReplyData,
}

impl MountServer {
    /// Answers with a part of a file, or with a symlink's target.
    pub fn read(self: &Arc<Self>, number: INodeNo, offset: u64, length: usize, reply: ReplyData) {
        if self.refuses_reads.load(Ordering::SeqCst) {
            return reply.error(io::Error::from(Errno::NOTCONN).into());
        }
        let server = self.clone();
        let find = move |tree: &mut MergedTree, _: &mut _, _: &mut _| {
            Ok((tree.start_read(number, length)?, tree.held_pages(number, offset, length)?))
        };
        self.serve(reply, find, move |reply, found| match found {
            Err(errno) => reply.error(errno),
            Ok((source, held)) => {
                server.read_from(source, Read { number, offset, length, held, reply })
            }
        });
    }

    fn read_from(self: Arc<Self>, source: ReadSource, read: Read) {
        let Read { number, offset, length, .. } = read;
        match source {
            ReadSource::SymlinkTarget(target) => read.reply.data(&target),
            ReadSource::UpperFile(file) => {
                self.answer_read(read, read_upper(&file, offset, length).map_err(Error::from));
            }
            ReadSource::BaseFile { file, is_read_ahead_due } => {
                if let Err(refused) = self.check_access() {
                    return read.reply.error(refused.errno());
                }
                let source = self.source();
                if let Some(bytes) = source.read_cached(&file, offset, length) {
                    return self.answer_read(read, Ok(bytes));
                } else if !file.is_chunked() {
                    self.prefetch_siblings(number);
                } else if is_read_ahead_due {
                    let source = source.clone();
                    self.spawn_prefetch(async move {
                        source.read(&file, offset, READ_AHEAD_BYTES).await
                    });
                }
                self.waiting_reads.fetch_add(1, Ordering::Relaxed);
                self.runtime.clone().spawn(async move {
                    let bytes = source.read(&file, offset, length).await.map_err(Error::from);
                    self.answer_read(read, bytes);
                    self.waiting_reads.fetch_sub(1, Ordering::Relaxed);
                });
            }
        }
    }

    /// `data` is copied only if the write must wait for a file of the base.
    pub fn write(self: &Arc<Self>, number: INodeNo, offset: u64, data: &[u8], reply: ReplyWrite) {
        let at_once =
            |tree: &mut MergedTree, fetched: &mut _| tree.write(fetched, number, offset, data);
        match self.attempt(&mut self.nothing_fetched(), at_once) {
            Ok(length) => reply.written(length),
            Err(AttemptError::Failed(cause)) => reply.error(cause.into()),
            Err(AttemptError::NeedsTrees(_) | AttemptError::NeedsCopy(_)) => {
                let data = data.to_vec();
                return self.serve(
                    reply,
                    move |tree, fetched, _| tree.write(fetched, number, offset, &data),
                    |reply, outcome: Result<u32, fuser::Errno>| match outcome {
                        Ok(length) => reply.written(length),
                        Err(errno) => reply.error(errno),
                    },
                );
            }
        }
        self.poll_for_next_request();
    }

    fn answer_read(&self, read: Read, bytes: Result<Bytes>) {
        let Read { number, offset, length, held, reply } = read;
        let bytes = match bytes {
            Ok(bytes) => held.iter().fold(bytes, |bytes, run| lay_over(bytes, offset, run)),
            Err(error) => return reply.error(error.errno()),
        };
        reply.data(&bytes);
        let is_at_end = bytes.len() < length;
        if is_at_end {
            self.refresh_attributes(number);
        }
    }

    fn prefetch_siblings(&self, missed: INodeNo) {
        let (source, fetched) = (self.source(), self.nothing_fetched());
        let siblings = self.tree.lock().siblings_to_fetch(&fetched, missed).unwrap_or_default();
        if !siblings.is_empty() {
            self.spawn_prefetch(async move { source.prefetch(&siblings).await });
        }
    }
}

/// Lays a run of pages over `bytes`, which start at `offset` in their file.
fn lay_over(bytes: Bytes, offset: u64, (run_offset, pages): &(u64, Vec<u8>)) -> Bytes {
    let mut bytes = Vec::from(bytes);
    let covered = bytes.iter_mut().skip(run_offset.saturating_sub(offset) as usize);
    let covering = pages.iter().skip(offset.saturating_sub(*run_offset) as usize);
    covered.zip(covering).for_each(|(old, new)| *old = *new);
    bytes.into()
}

/// Reads until the buffer is full, because the kernel takes a short answer for the end of the file.
fn read_upper(file: &File, offset: u64, length: usize) -> io::Result<Bytes> {
    let (mut bytes, mut filled) = (vec![0; length], 0);
    while filled < length {
        match file.read_at(&mut bytes[filled..], offset + filled as u64)? {
            0 => break,
            count => filled += count,
        }
    }
    bytes.truncate(filled);
    Ok(bytes.into())
}
