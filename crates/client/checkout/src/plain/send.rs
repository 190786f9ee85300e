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
        match copy(&pinned, count, sink) {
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

fn copy(pinned: &PinnedFiles, count: usize, sink: &mut impl Write) -> io::Result<()> {
    let mut copier = pinned.copier();
    (0..count).try_for_each(|index| copier.copy(index, sink))
}
