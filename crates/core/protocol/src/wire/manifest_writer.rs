//! Encodes the files of a manifest one at a time, or a folder at a time from an earlier encoding.

use bytes::Bytes;
use trunkline_model::{ChangesetId, FileEntry, RepoPath, codec, shared_prefix_len};

use super::reader::put;
use super::reused_buffer::ReusedBuffer;
use crate::Manifest;

/// The fields precede the files, and are known only after them. This holds two ids, a path of 4,096
/// bytes and a count, so that the files need not be moved.
const HEADER_BYTES_MAX: usize = 4352;
/// A content id, a size and a mode.
const ENTRY_BYTES_MAX: usize = 64;

/// Builds the binary form of a [`Manifest`] from files that arrive in path order.
pub struct ManifestWriter {
    out: ReusedBuffer,
    /// The last path, or after a piece only the path of its folder.
    previous: Vec<u8>,
    files: usize,
    path_bytes: usize,
}

/// How much a writer has written.
#[derive(Debug, Clone, Copy)]
pub struct ManifestPosition {
    /// The number of files.
    pub files: usize,
    /// Their size on the wire.
    pub encoded_bytes: usize,
    /// The total length of their paths, once decoded.
    pub path_bytes: usize,
}

/// The encoded files of one folder. They fit any folder whose path has the same length.
pub struct ManifestPiece {
    /// The length of the first file's path within the folder.
    first_path_len: usize,
    /// Begins with that path.
    encoded: Box<[u8]>,
    files: usize,
    path_bytes: usize,
}

impl ManifestPiece {
    /// The number of its files.
    pub fn files(&self) -> usize {
        self.files
    }

    /// Its size in bytes.
    pub fn encoded_len(&self) -> usize {
        self.encoded.len()
    }

    /// About where a writer at `start` would be after this piece.
    pub fn end_from(&self, start: ManifestPosition) -> ManifestPosition {
        ManifestPosition {
            files: start.files + self.files,
            encoded_bytes: start.encoded_bytes + self.encoded.len(),
            path_bytes: start.path_bytes + self.path_bytes,
        }
    }
}

impl Default for ManifestWriter {
    fn default() -> Self {
        let mut out = ReusedBuffer::take();
        out.bytes.resize(HEADER_BYTES_MAX, 0);
        ManifestWriter { out, previous: Vec::new(), files: 0, path_bytes: 0 }
    }
}

impl ManifestWriter {
    /// How much has been written.
    pub fn position(&self) -> ManifestPosition {
        let encoded_bytes = self.out.bytes.len() - HEADER_BYTES_MAX;
        ManifestPosition { files: self.files, encoded_bytes, path_bytes: self.path_bytes }
    }

    /// Adds a file, or with `None` its deletion.
    pub fn push(&mut self, path: &[u8], file: Option<FileEntry>) {
        self.start_path(path, path.len());
        put_small(&mut self.out.bytes, &file);
        self.files += 1;
        self.path_bytes += path.len();
    }

    /// Adds all files of the folder whose path, with its final `/`, is `prefix`.
    pub fn push_piece(&mut self, prefix: &[u8], piece: &ManifestPiece) {
        self.start_path(prefix, prefix.len() + piece.first_path_len);
        self.out.bytes.extend_from_slice(&piece.encoded);
        self.files += piece.files;
        self.path_bytes += piece.path_bytes;
    }

    /// Writes the `start` of a path that has `path_len` bytes in all.
    fn start_path(&mut self, start: &[u8], path_len: usize) {
        let shared = shared_prefix_len(&self.previous, start);
        put_small(&mut self.out.bytes, &(shared, path_len - shared));
        self.out.bytes.extend_from_slice(&start[shared..]);
        self.previous.truncate(shared);
        self.previous.extend_from_slice(&start[shared..]);
    }

    /// Copies the files between two positions. They must be all files of one folder, whose path has
    /// `prefix_len` bytes with its final `/`.
    pub fn piece(&self, [start, end]: [ManifestPosition; 2], prefix_len: usize) -> ManifestPiece {
        let files = &self.out.bytes[HEADER_BYTES_MAX..][start.encoded_bytes..end.encoded_bytes];
        let ((shared, rest_len), rest): ((usize, usize), _) =
            postcard::take_from_bytes(files).expect("a file begins at every position");
        ManifestPiece {
            first_path_len: shared + rest_len - prefix_len,
            encoded: rest[prefix_len - shared..].into(),
            files: end.files - start.files,
            path_bytes: end.path_bytes - start.path_bytes,
        }
    }

    /// The manifest of all files at the land `at_id`. If more pages follow, the last file must have
    /// been added by [`Self::push`].
    pub fn finish(self, at_id: ChangesetId, has_next_page: bool) -> Bytes {
        let last_path = || RepoPath::new(&self.previous).expect("it is a file's path");
        let next = has_next_page.then(last_path);
        self.finish_with(&Manifest { at_id, next, ..Manifest::default() })
    }

    /// The items of `fields` must be empty, because the files are packed by hand after the fields.
    pub(super) fn finish_with(mut self, fields: &Manifest) -> Bytes {
        let mut header = codec::encode(fields);
        put(&mut header, &self.files);
        let start = HEADER_BYTES_MAX - header.len();
        self.out.bytes[start..HEADER_BYTES_MAX].copy_from_slice(&header);
        self.out.freeze().slice(start..)
    }
}

/// Like [`put`], which checks the buffer's capacity for every byte of an id.
fn put_small(out: &mut Vec<u8>, value: &impl serde::Serialize) {
    let mut buffer = [0; ENTRY_BYTES_MAX];
    out.extend_from_slice(postcard::to_slice(value, &mut buffer).expect("the value is small"));
}
