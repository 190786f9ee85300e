//! Files and folders at a revision.

use axum::Extension;
use axum::Json;
use axum::body::Body;
use axum::response::IntoResponse;
use http::Uri;
use http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use serde::{Deserialize, Serialize};
use trunkline_model::{Name, PathEntry, RepoPath, Revision};
use trunkline_protocol::{Error, Result};
use trunkline_repo::Repo;
use utoipa::{IntoParams, ToSchema};

use super::{Kind, text_or_base64, url};
use crate::api_error::ApiResult;

const PAGE_ENTRIES: usize = 1000;

/// Read a file
///
/// A symlink's bytes are its target.
#[utoipa::path(get, path = "/v1/file/{revision}/{path}",
    params(("revision" = String, Path, example = "1", description = "A trunk number, `head`, `d7`, `41+d7`, `head+d7`, a tag, a branch or `BRANCH@2`"), ("path" = String, Path, example = "a/b.rs")),
    responses((status = 200, description = "The bytes", content_type = "application/octet-stream")))]
pub(super) async fn file(Extension(repo): Extension<Repo>, uri: Uri) -> ApiResult {
    url::refuse_query(&uri)?;
    let (revision, written) = url::revision_and_path(&repo, &uri).await?;
    let (path, text) = (RepoPath::file_or_folder(&written)?, repo.revision_text(revision).await?);
    let file = match repo.find(revision, &path).await? {
        Some(PathEntry::File(file)) if !written.ends_with(b"/") => file,
        _ => {
            return Err(Error::not_found(format!("there is no file {path:?} at {text}")).into());
        }
    };
    let body = Body::from_stream(repo.read_file(file).await?);
    let revision = url::revision_header(&text);
    Ok((
        revision,
        [(CONTENT_TYPE, "application/octet-stream")],
        [(CONTENT_LENGTH, file.size)],
        body,
    )
        .into_response())
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct TreeQuery {
    /// With `true`, every file beneath the folder is listed, named by its path from there.
    recursive: Option<bool>,
    /// The `next` of the page before.
    after: Option<String>,
}

/// A page of a folder's entries, sorted by name.
#[derive(Serialize, ToSchema)]
pub(super) struct Listing {
    entries: Vec<Entry>,
    /// Unless it is null, pass it as `after` for more.
    #[schema(required)]
    next: Option<String>,
}

/// A name in a folder.
#[derive(Serialize, ToSchema)]
struct Entry {
    #[serde(skip_serializing_if = "Option::is_none")]
    name: Option<String>,
    /// In place of `name`, if that is not UTF-8.
    #[serde(skip_serializing_if = "Option::is_none")]
    name_base64: Option<String>,
    mode: Kind,
    /// In bytes; 0 for a folder.
    size: u64,
}

/// List a folder
///
/// The root's path is empty.
#[utoipa::path(get, path = "/v1/tree/{revision}/{path}",
    params(("revision" = String, Path, example = "1", description = "A trunk number, `head`, `d7`, `41+d7`, `head+d7`, a tag, a branch or `BRANCH@2`"), ("path" = String, Path, example = "a"), TreeQuery),
    responses((status = 200, description = "A page of entries", body = Listing)))]
pub(super) async fn tree(Extension(repo): Extension<Repo>, uri: Uri) -> ApiResult {
    let (revision, path) = url::revision_and_path(&repo, &uri).await?;
    let (path, text) = (RepoPath::file_or_folder(path)?, repo.revision_text(revision).await?);
    let TreeQuery { recursive, after } = url::query(&uri)?;
    let page = match recursive {
        Some(true) => list_files(&repo, revision, &path, after).await?,
        _ => list_entries(&repo, revision, &path, after).await?,
    };
    let page =
        page.ok_or_else(|| Error::not_found(format!("there is no folder {path:?} at {text}")))?;
    Ok((url::revision_header(&text), Json(page)).into_response())
}

async fn list_entries(
    repo: &Repo,
    revision: Revision,
    folder: &RepoPath,
    after: Option<String>,
) -> Result<Option<Listing>> {
    let after = url::read_cursor(after, |bytes| Name::new(bytes).ok())?;
    Ok(repo.list(revision, folder, after, PAGE_ENTRIES).await?.map(|page| Listing {
        entries: page.items.iter().map(|(name, found)| entry(name.as_bytes(), *found)).collect(),
        next: page.next.map(|last| url::cursor(last.as_bytes())),
    }))
}

async fn list_files(
    repo: &Repo,
    revision: Revision,
    folder: &RepoPath,
    after: Option<String>,
) -> Result<Option<Listing>> {
    let after = url::read_cursor(after, |bytes| RepoPath::new(bytes).ok())?.unwrap_or_default();
    if repo.find(revision, folder).await? != Some(PathEntry::Folder) {
        return Ok(None);
    }
    let page = repo.differences([Revision::EMPTY, revision], folder.clone(), after, PAGE_ENTRIES);
    let (page, name_start) =
        (page.await?, folder.as_bytes().len() + usize::from(!folder.is_root()));
    let files = page.items.iter().filter_map(|file| {
        Some(entry(file.path.as_bytes().get(name_start..)?, PathEntry::File(file.new?)))
    });
    let next = page.next.map(|last| url::cursor(last.as_bytes()));
    Ok(Some(Listing { entries: files.collect(), next }))
}

fn entry(name: &[u8], found: PathEntry) -> Entry {
    let (name, name_base64) = text_or_base64(name);
    let (mode, size) = match found {
        PathEntry::File(file) => (file.mode.into(), file.size),
        PathEntry::Folder => (Kind::Dir, 0),
    };
    Entry { name, name_base64, mode, size }
}
