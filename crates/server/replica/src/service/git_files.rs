//! Refuses the names and texts for which `git fsck` would refuse the whole history.
//!
//! Like the checks in `validate`, these apply only to new lands and drafts. Deletions always pass.

use std::collections::{HashMap, HashSet};

use futures::TryStreamExt;
use trunkline_git_format::{Malformed, fsck};
use trunkline_model::{CheckedByGit, Chunk, Content, FileEntry, ObjectId, RepoPath};
use trunkline_protocol::{Error, ErrorCode, NewChangeset, ObjectRequester, PackedObject, Result};
use trunkline_repo::RequestContext;

use super::validate::validate_stack;
use super::{Replica, objects};

/// Texts are read and checked in batches of about this size.
const BATCH_BYTES: u64 = 4 << 20;
const BATCH_FILES: usize = 256;
/// A small request can name contents that landed earlier. This bounds what is read for it.
const STACK_BYTES_MAX: u64 = 256 << 20;

/// Whether a stack writes a file that [`check`] may refuse. Few do.
pub(super) fn is_needed(stack: &[NewChangeset]) -> bool {
    written_files(stack).any(|(path, file)| !matches!(path.check_for_fsck(file.mode), Ok(None)))
}

fn written_files(stack: &[NewChangeset]) -> impl Iterator<Item = (&RepoPath, FileEntry)> {
    let changes = stack.iter().flat_map(|changeset| changeset.changes.iter());
    changes.filter_map(|change| Some((&change.path, change.file?)))
}

struct Text {
    path: RepoPath,
    kind: CheckedByGit,
    file: FileEntry,
}

pub(super) async fn check(
    replica: &Replica,
    context: &RequestContext,
    stack: &[NewChangeset],
    inline: &[PackedObject],
) -> Result<()> {
    validate_stack(stack, &context.caller().grant, &replica.limits)?;
    let inline = HashMap::from_iter(inline.iter().map(|object| (object.id, object)));
    let reader = TextReader { replica, context, inline };
    let mut texts = distinct_texts(stack)?;
    while !texts.is_empty() {
        let (mut batch, mut bytes) = (Vec::new(), 0);
        while bytes < BATCH_BYTES
            && batch.len() < BATCH_FILES
            && let Some(text) = texts.pop()
        {
            bytes += text.file.size;
            batch.push(text);
        }
        // Each text is held packed, unpacked, and once more while it is parsed.
        let _memory = context.budget.reserve(3 * bytes as usize).await?;
        let contents = reader.open(batch.iter().map(|text| text.file).collect()).await?;
        for (text, content) in batch.iter().zip(contents) {
            let bytes = reader.whole(content).await?;
            let kind = text.kind;
            let judge = move |_: &Replica, _: &_| Ok(fsck::check_text(kind, &bytes));
            let verdict = replica.compute(&context.budget, judge).await?;
            verdict.map_err(|reason| refusal(&text.path, reason))?;
        }
    }
    Ok(())
}

fn distinct_texts(stack: &[NewChangeset]) -> Result<Vec<Text>> {
    let (mut seen, mut texts) = (HashSet::new(), Vec::new());
    for (path, file) in written_files(stack) {
        let Some(kind) = path.check_for_fsck(file.mode)? else { continue };
        fsck::check_size(file.size).map_err(|reason| refusal(path, reason))?;
        if seen.insert((kind, file)) {
            texts.push(Text { path: path.clone(), kind, file });
        }
    }
    let bytes: u64 = texts.iter().map(|text| text.file.size).sum();
    if bytes > STACK_BYTES_MAX && !stack.iter().all(NewChangeset::is_imported) {
        return Err(Error::too_large(format!(
            "the .gitmodules and .gitattributes files of one land may have {} MiB in all; land \
             them in parts",
            STACK_BYTES_MAX >> 20
        )));
    }
    Ok(texts)
}

fn refusal(path: &RepoPath, reason: Malformed) -> Error {
    Error::invalid(format!("Git would refuse {path:?}, because {reason}; correct that file"))
}

/// Reads contents from the request, or else from wherever the cluster has them.
struct TextReader<'a> {
    replica: &'a Replica,
    context: &'a RequestContext,
    inline: HashMap<ObjectId, &'a PackedObject>,
}

impl TextReader<'_> {
    async fn open(&self, files: Vec<FileEntry>) -> Result<Vec<Content>> {
        let ids = HashSet::<ObjectId>::from_iter(files.iter().map(|file| file.content.into()));
        let mut found =
            Vec::from_iter(ids.iter().filter_map(|id| self.inline.get(id).copied().cloned()));
        let others = ids.into_iter().filter(|id| !self.inline.contains_key(id)).collect();
        let (replica, context) = (self.replica.clone(), self.context.clone());
        let fetched = objects::objects(replica, context, others, ObjectRequester::Client);
        found.extend(fetched.try_concat().await.map_err(|error| match error.code {
            ErrorCode::NotFound => Error::invalid(format!("{error}; send that content again")),
            _ => error,
        })?);

        let found = HashMap::<_, _>::from_iter(found.into_iter().map(|object| (object.id, object)));
        let open = move |file: FileEntry| {
            let object = found.get(&file.content.into()).cloned();
            let object = object.ok_or_else(|| Error::unavailable("a content was not read"))?;
            let object = object
                .unpack()
                .map_err(|cause| Error::invalid(format!("{cause}; pack it again")))?;
            Ok(file.open(object)?)
        };
        let open_all = move |_: &Replica, _: &_| files.into_iter().map(open).collect();
        self.replica.compute(&self.context.budget, open_all).await
    }

    async fn whole(&self, content: Content) -> Result<Vec<u8>> {
        let list = match content {
            Content::Whole(bytes) => return Ok(bytes.into()),
            Content::Chunked(list) => list,
        };
        let mut bytes = Vec::new();
        for chunks in list.0.chunks(BATCH_FILES) {
            for chunk in self.open(chunks.iter().copied().map(Chunk::as_file).collect()).await? {
                let Content::Whole(chunk) = chunk else {
                    return Err(Error::invalid("a chunk is too large; pack the file again"));
                };
                bytes.extend(chunk);
            }
        }
        Ok(bytes)
    }
}
