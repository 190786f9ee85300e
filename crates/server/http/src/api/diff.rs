//! How the files of two revisions differ.

use axum::Extension;
use futures::TryStreamExt;
use http::Uri;
use serde::{Deserialize, Serialize};
use trunkline_model::{FileEntry, FilePatch, RepoPath};
use trunkline_protocol::Result;
use trunkline_repo::{DIFF_BYTES_PER_TEXT_BYTE, FileDifference, Repo, diff_lines, unless_purged};
use utoipa::{IntoParams, ToSchema};

use super::log::respond;
use super::{JSON_MEMORY_PER_BYTE, Kind, text_or_base64, to_json, url};
use crate::api_error::ApiResult;

const PAGE_FILES: usize = 1000;
/// The files of a page are read one after another, and each may have to be fetched.
const PAGE_PATCHES: usize = 100;
/// A page takes no further file once it has compared this many bytes.
const PAGE_TEXT_BYTES: u64 = 4 << 20;
/// The JSON of the longest patch must fit in a caller's memory for history queries.
const TEXT_BYTES_MAX: u64 = 2 << 20;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct DiffQuery {
    /// With `false`, the files are only listed.
    patch: Option<bool>,
    /// The `next` of the page before.
    after: Option<String>,
}

/// A page of the files that differ, sorted by path.
#[derive(Serialize, ToSchema)]
struct Diff {
    /// The old revision, with `head` replaced by its number.
    from: String,
    /// The new revision, with `head` replaced by its number.
    to: String,
    changes: Vec<ChangedFile>,
    /// Unless it is null, pass it as `after` for more, with these `from` and `to`.
    #[schema(required)]
    next: Option<String>,
}

/// A file that differs. A renamed file is a deleted and an added one.
#[derive(Serialize, ToSchema)]
struct ChangedFile {
    #[serde(skip_serializing_if = "Option::is_none")]
    path: Option<String>,
    /// In place of `path`, if that is not UTF-8.
    #[serde(skip_serializing_if = "Option::is_none")]
    path_base64: Option<String>,
    kind: ChangeKind,
    /// Of the new file, unless it was deleted.
    #[serde(skip_serializing_if = "Option::is_none")]
    mode: Option<Kind>,
    /// Of the new file in bytes, unless it was deleted.
    #[serde(skip_serializing_if = "Option::is_none")]
    size: Option<u64>,
    /// A diff for `git apply`. It has no lines if a side is binary, is purged or has over 2 MiB.
    #[serde(skip_serializing_if = "Option::is_none")]
    patch: Option<String>,
    /// In place of `patch`, if that is not UTF-8.
    #[serde(skip_serializing_if = "Option::is_none")]
    patch_base64: Option<String>,
}

/// What happened to a file.
#[derive(Serialize, ToSchema)]
#[serde(rename_all = "lowercase")]
enum ChangeKind {
    Added,
    Modified,
    Deleted,
}

/// Compare two revisions
///
/// Only files at or beneath the path are compared. The root's path is empty.
#[utoipa::path(get, path = "/v1/diff/{from}/{to}/{path}",
    params(("from" = String, Path, example = "0", description = "Any revision"),
        ("to" = String, Path, example = "head", description = "Any revision, also an older one"),
        ("path" = String, Path, example = "a"), DiffQuery),
    responses((status = 200, description = "A page of files", body = Diff)))]
pub(super) async fn diff(Extension(repo): Extension<Repo>, uri: Uri) -> ApiResult {
    let ([from, to], path) = url::two_revisions_and_path(&repo, &uri).await?;
    let (path, DiffQuery { patch, after }) = (RepoPath::file_or_folder(path)?, url::query(&uri)?);
    let after = url::read_cursor(after, |bytes| RepoPath::new(bytes).ok())?.unwrap_or_default();
    let has_patches = patch != Some(false);
    let limit = if has_patches { PAGE_PATCHES } else { PAGE_FILES };
    let page = repo.differences([from, to], path, after, limit).await?;

    let (mut files, mut next) = (Vec::<(FileDifference, _)>::new(), page.next);
    let (mut text_bytes, mut answer_bytes) = (0, 0);
    for file in page.items {
        if text_bytes >= PAGE_TEXT_BYTES {
            next = files.last().map(|(last, _)| last.path.clone());
            break;
        }
        let mut patch = None;
        if has_patches {
            patch = Some(write_patch(&repo, &file, &mut text_bytes).await?);
        }
        answer_bytes += file.path.as_bytes().len() + patch.as_ref().map_or(0, Vec::len);
        files.push((file, patch));
    }
    let (old, new) = (repo.revision_text(from).await?, repo.revision_text(to).await?);
    respond(&repo, to, JSON_MEMORY_PER_BYTE * answer_bytes, move || {
        let changes = files.into_iter().map(|(file, patch)| changed_file(file, patch)).collect();
        let next = next.map(|last| url::cursor(last.as_bytes()));
        to_json(&Diff { from: old, to: new, changes, next })
    })
    .await
}

/// Adds the size of the texts that it has compared to `text_bytes`.
async fn write_patch(repo: &Repo, file: &FileDifference, text_bytes: &mut u64) -> Result<Vec<u8>> {
    let FileDifference { path, old, new } = file.clone();
    let (budget, mut texts) = (repo.context().budget.clone(), None);
    let tombstones = repo.tombstones()?;
    let is_purged = tombstones.covers_file(old) || tombstones.covers_file(new);
    if !is_purged && (FilePatch { from: &path, to: &path, old, new }).needs_texts(TEXT_BYTES_MAX) {
        let bytes: u64 = [old, new].iter().flatten().map(|file| file.size).sum();
        *text_bytes += bytes;
        budget.keep(budget.reserve(DIFF_BYTES_PER_TEXT_BYTE * bytes as usize).await?);
        texts = unless_purged(futures::try_join!(read(repo, old), read(repo, new)))?;
    }
    let write = move || {
        let changed_lines = |old: &[u8], new: &[u8]| {
            let hunks = diff_lines(old, new, &budget)?.into_iter();
            Ok(hunks.map(|hunk| (hunk.before, hunk.after)).collect())
        };
        let texts = texts.as_ref().map(|(old, new)| [&old[..], new]);
        FilePatch { from: &path, to: &path, old, new }.write(texts, &changed_lines)
    };
    repo.context().compute(write).await
}

async fn read(repo: &Repo, file: Option<FileEntry>) -> Result<Vec<u8>> {
    let Some(file) = file else { return Ok(Vec::new()) };
    Ok(repo.read_file(file).await?.try_collect::<Vec<_>>().await?.concat())
}

fn changed_file(
    FileDifference { path, old, new }: FileDifference,
    patch: Option<Vec<u8>>,
) -> ChangedFile {
    let kind = match (old, new) {
        (None, _) => ChangeKind::Added,
        (_, None) => ChangeKind::Deleted,
        _ => ChangeKind::Modified,
    };
    let (path, path_base64) = text_or_base64(path.as_bytes());
    let (patch, patch_base64) = patch.map(|patch| text_or_base64(&patch)).unwrap_or_default();
    let (mode, size) = new.map(|file| (file.mode.into(), file.size)).unzip();
    ChangedFile { path, path_base64, kind, mode, size, patch, patch_base64 }
}
