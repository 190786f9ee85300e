//! Files and folders at a revision.

use axum::Extension;
use axum::Json;
use axum::body::Body;
use axum::response::IntoResponse;
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use http::Uri;
use http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use serde::{Deserialize, Serialize};
use trunkline_model::{Name, PathEntry, RepoPath};
use trunkline_protocol::{Error, Result};
use trunkline_repo::Repo;
use utoipa::{IntoParams, ToSchema};

use super::{Kind, text_or_base64, url};
use crate::api_error::ApiResult;

/// Tells the caller which trunk number `head` stood for.
const REVISION_HEADER: &str = "trunkline-revision";
const PAGE_ENTRIES: usize = 1000;

/// Read a file
///
/// A symlink's bytes are its target.
#[utoipa::path(get, path = "/v1/file/{revision}/{path}",
    params(("revision" = String, Path, example = "1", description = "A trunk number, `head`, `d7`, `41+d7` or `head+d7`"), ("path" = String, Path, example = "a/b.rs")),
    responses((status = 200, description = "The bytes", content_type = "application/octet-stream")))]
pub(super) async fn file(Extension(repo): Extension<Repo>, uri: Uri) -> ApiResult {
    let (revision, written) = url::revision_and_path(&repo, &uri).await?;
    let path = RepoPath::file_or_folder(&written)?;
    let file = match repo.find(revision, &path).await? {
        Some(PathEntry::File(file)) if !written.ends_with(b"/") => file,
        _ => {
            return Err(Error::not_found(format!("there is no file {path:?} at {revision}")).into());
        }
    };
    let body = Body::from_stream(repo.read_file(file).await?);
    let revision = [(REVISION_HEADER, revision.to_string())];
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
    params(("revision" = String, Path, example = "1", description = "A trunk number, `head`, `d7`, `41+d7` or `head+d7`"), ("path" = String, Path, example = "a"), TreeQuery),
    responses((status = 200, description = "A page of entries", body = Listing)))]
pub(super) async fn tree(Extension(repo): Extension<Repo>, uri: Uri) -> ApiResult {
    let (revision, path) = url::revision_and_path(&repo, &uri).await?;
    let path = RepoPath::file_or_folder(path)?;
    let after = url::query::<TreeQuery>(&uri)?.after.filter(|cursor| !cursor.is_empty());
    let after = after.map(read_cursor).transpose()?;
    let page = repo.list(revision, &path, after, PAGE_ENTRIES).await?;
    let page =
        page.ok_or_else(|| Error::not_found(format!("there is no folder {path:?} at {revision}")))?;
    let entries = page.items.into_iter().map(|(name, found)| {
        let (name, name_base64) = text_or_base64(name.as_bytes());
        let (mode, size) = match found {
            PathEntry::File(file) => (file.mode.into(), file.size),
            PathEntry::Folder => (Kind::Dir, 0),
        };
        Entry { name, name_base64, mode, size }
    });
    let next = page.next.map(|last| BASE64_URL_SAFE_NO_PAD.encode(last.as_bytes()));
    let listing = Json(Listing { entries: entries.collect(), next });
    Ok(([(REVISION_HEADER, revision.to_string())], listing).into_response())
}

/// A cursor is a name in URL-safe base64, so that any name fits in JSON and needs no escaping.
fn read_cursor(cursor: String) -> Result<Name> {
    let name = BASE64_URL_SAFE_NO_PAD.decode(cursor).ok().and_then(|bytes| Name::new(bytes).ok());
    name.ok_or_else(|| Error::invalid("`after` must be the `next` of an earlier page"))
}
