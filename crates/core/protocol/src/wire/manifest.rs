//! Manifests on the wire. Paths are sorted, so each is sent as its difference from the one before.

use bytes::Bytes;
use minicbor::{Decode, Encode};
use trunkline_model::{FileChange, RepoPath, codec};

use super::reader::{ListLength, Reader, check_count, malformed};
use super::{Call, ManifestWriter, Wire};
use crate::land::list_bytes;
use crate::{Error, Manifest, ManifestRequest, Result};

const PATHS_MAX: usize = 1 << 20;

/// Reads only the length of the selection in a [`ManifestRequest`].
#[derive(Decode)]
struct RequestCounts {
    #[n(2)]
    selection: ListLength,
}

impl Wire for ManifestRequest {
    fn encode(&self) -> Bytes {
        codec::encode(self).into()
    }

    fn decode(bytes: Bytes) -> Result<Self> {
        // Counting enforces the limit before anything is allocated.
        Self::decoded_bytes(&bytes)?;
        Reader::all(&bytes, Reader::fields)
    }

    fn decoded_bytes(bytes: &Bytes) -> Result<usize> {
        let RequestCounts { selection } = Reader::all(bytes, Reader::fields)?;
        check_count("paths", selection.0, PATHS_MAX)?;
        Ok(bytes.len() + list_bytes(selection.0))
    }
}

/// A [`ManifestRequest`], encoded and then compressed with zstd. A long list of paths shrinks to a tenth.
#[derive(Debug, Encode, Decode)]
pub struct CompressedManifestCall(#[cbor(n(0), with = "minicbor::bytes")] pub Vec<u8>);

impl CompressedManifestCall {
    /// Encodes and compresses a request.
    pub fn new(request: &ManifestRequest) -> Result<Self> {
        let failed = |cause| Error::unavailable(format!("cannot compress a request: {cause}"));
        zstd::bulk::compress(&Wire::encode(request), 1).map(Self).map_err(failed)
    }

    /// The size of the encoded request, which is within the limit of an uncompressed one.
    pub fn encoded_bytes(&self) -> Result<usize> {
        let stated = zstd::zstd_safe::get_frame_content_size(&self.0).map_err(malformed)?;
        let bytes = stated.ok_or_else(|| malformed("it states no size"))? as usize;
        check_count("bytes of paths", bytes, ManifestRequest::BYTES_MAX).map(|()| bytes)
    }

    /// The encoded request.
    pub fn decompress(&self) -> Result<Bytes> {
        Ok(zstd::bulk::decompress(&self.0, self.encoded_bytes()?).map_err(malformed)?.into())
    }
}

impl Wire for Manifest {
    fn encode(&self) -> Bytes {
        let mut writer = ManifestWriter::default();
        self.items.iter().for_each(|item| writer.push(item.path.as_bytes(), item.file));
        writer.finish_with(&Manifest { items: Vec::new(), next: self.next.clone(), ..*self })
    }

    fn decode(bytes: Bytes) -> Result<Self> {
        Reader::all(&bytes, |reader| {
            let manifest = reader.fields()?;
            let mut path = Vec::new();
            let items = reader.list("files", PATHS_MAX, |reader| {
                let (shared, rest, file): (usize, &[u8], _) = reader.take()?;
                if shared > path.len() {
                    return Err(malformed("a path shares more than the one before holds"));
                }
                path.truncate(shared);
                path.extend_from_slice(rest);
                Ok(FileChange { path: RepoPath::new(&path)?, file })
            })?;
            Ok(Manifest { items, ..manifest })
        })
    }
}
