//! Manifests on the wire. Paths are sorted, so each is sent as its difference from the one before.

use bytes::Bytes;
use minicbor::Decode;
use trunkline_model::{FileChange, RepoPath, codec};

use super::reader::{ListLength, Reader, check_count, malformed};
use super::{ManifestWriter, Wire};
use crate::land::list_bytes;
use crate::{Manifest, ManifestRequest, Result};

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
