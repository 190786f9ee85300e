//! The daemon's half of a plain checkout: reading the files out of the cache.

use std::io::{self, Write};

use trunkline_model::{FileEntry, RepoPath};
use trunkline_node_cache::{CachedContents, PinnedFiles};

use crate::Result;

/// How much of a plain checkout is pinned in the cache at a time, so that a huge one is not on the
/// disk twice. A larger file is pinned as a whole.
pub const PINNED_BYTES_MAX: u64 = 1 << 30;

/// Writes the verified bytes of all files to `sink`, back to back. It blocks while it writes, so it
/// must have a thread of its own. The inner error is the sink's.
pub async fn send_contents(
    mut files: &[(RepoPath, FileEntry)],
    contents: &CachedContents,
    sink: &mut impl Write,
) -> Result<io::Result<()>> {
    while !files.is_empty() {
        let mut bytes = 0;
        let has_room = |file: &&FileEntry| {
            bytes = file.size.saturating_add(bytes);
            bytes <= PINNED_BYTES_MAX
        };
        let entries = files.iter().map(|(_, file)| file);
        let count = contents.pinnable_count(entries.clone().take_while(has_room)).max(1);
        let entries = Vec::from_iter(entries.take(count).copied());
        let (pinned, count) = contents.pin_first(&entries).await?;
        files = &files[count..];
        match copy(&pinned, &entries[..count], sink) {
            Ok(()) => {}
            Err(cause) if cause.kind() == io::ErrorKind::InvalidData => {
                let message = format!("{cause}; try again");
                return Err(trunkline_protocol::Error::unavailable(message).into());
            }
            Err(cause) => return Ok(Err(cause)),
        }
    }
    Ok(Ok(()))
}

/// The stream has no frames, so a file of another size than its entry's would shift all later files.
fn copy(pinned: &PinnedFiles, files: &[FileEntry], sink: &mut impl Write) -> io::Result<()> {
    let mut copier = pinned.copier();
    for (index, file) in files.iter().enumerate() {
        let mut counted = CountingWriter { sink: &mut *sink, bytes: 0 };
        copier.copy(index, &mut counted)?;
        if counted.bytes != file.size {
            let message =
                format!("a cached file has {} bytes, and not {}", counted.bytes, file.size);
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
    }
    Ok(())
}

struct CountingWriter<W> {
    sink: W,
    bytes: u64,
}

impl<W: Write> Write for CountingWriter<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.sink.write(bytes).inspect(|count| self.bytes += *count as u64)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.sink.flush()
    }
}
