//! Reads the few contents that a policy or a merge must look into.

use std::collections::HashMap;

use bytes::Bytes;
use trunkline_model::{Content, ContentId, FileEntry, ObjectId};
use trunkline_protocol::{Error, ErrorCode, PackedObject, Result};
use trunkline_repo::RequestContext;

use crate::Host;

/// Reads files of one blob each, from the request or else from wherever the cluster has them.
pub(crate) async fn read_blobs(
    host: &dyn Host,
    context: &RequestContext,
    files: &[FileEntry],
    inline: &[PackedObject],
) -> Result<HashMap<ContentId, Bytes>> {
    let whole = |(id, content)| match content {
        Content::Whole(bytes) => Ok((id, bytes)),
        Content::Chunked(_) => Err(Error::too_large("a file is too large to read at once")),
    };
    read_contents(host, context, files, inline).await?.into_iter().map(whole).collect()
}

/// Like [`read_blobs`], but joins the chunks of a large file. A large binary file reads as empty.
pub(crate) async fn read_texts(
    host: &dyn Host,
    context: &RequestContext,
    files: &[FileEntry],
    inline: &[PackedObject],
) -> Result<Vec<(ContentId, Bytes)>> {
    let mut texts = Vec::new();
    for (id, content) in read_contents(host, context, files, inline).await? {
        let text = match content {
            Content::Whole(bytes) => bytes,
            Content::Chunked(list) => {
                let chunks = Vec::from_iter(list.0.iter().map(|chunk| chunk.as_file()));
                let mut text = Vec::new();
                // Most binary files show it in their first chunk.
                for part in <[_; 2]>::from(chunks.split_at(chunks.len().min(1))) {
                    let blobs = read_blobs(host, context, part, inline).await?;
                    if blobs.values().any(|blob| blob.contains(&0)) {
                        text.clear();
                        break;
                    }
                    let in_order = part.iter().filter_map(|chunk| blobs.get(&chunk.content));
                    in_order.for_each(|blob| text.extend_from_slice(blob));
                }
                text.into()
            }
        };
        texts.push((id, text));
    }
    Ok(texts)
}

/// Like [`read_blobs`], but a large file gives the list of its chunks.
pub(crate) async fn read_contents(
    host: &dyn Host,
    context: &RequestContext,
    files: &[FileEntry],
    inline: &[PackedObject],
) -> Result<Vec<(ContentId, Content)>> {
    let mut sought =
        HashMap::<ObjectId, _>::from_iter(files.iter().map(|file| (file.content.into(), *file)));
    let mut found =
        Vec::from_iter(inline.iter().filter_map(|it| Some((sought.remove(&it.id)?, it.clone()))));
    let ids = sought.keys().copied().collect();
    let fetched = host.read_objects(context, ids).await.map_err(|error| match error.code {
        ErrorCode::NotFound => Error::invalid(format!("{error}; send that content again")),
        _ => error,
    })?;
    found.extend(fetched.into_iter().filter_map(|it| Some((sought.remove(&it.id)?, it))));
    let open = |(file, object): (FileEntry, PackedObject)| {
        let object =
            object.unpack().map_err(|cause| Error::invalid(format!("{cause}; pack it again")))?;
        Ok((file.content, file.open(object)?))
    };
    host.compute(&context.budget, move |_, _| found.into_iter().map(open).collect()).await
}
