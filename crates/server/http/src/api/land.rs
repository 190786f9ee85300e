//! Landing with JSON alone.

use std::sync::Arc;

use axum::Extension;
use axum::Json;
use axum::extract::State;
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use http::Uri;
use serde::Deserialize;
use trunkline_model::{Change, ChangeId, Changes, Mode, RepoPath, Seq, pack_content};
use trunkline_protocol::{Error, LandRequest, NewChangeset, PackedObject, Result};
use trunkline_repo::Repo;
use utoipa::ToSchema;

use super::Number;
use crate::api_error::ApiResult;
use crate::app::App;

pub(super) const BODY_BYTES_MAX: usize = 16 << 20;
/// A body up to this size is packed in about the time that a hop to another thread takes.
const INLINE_BYTES_MAX: usize = 4 << 10;

/// A change to put on the trunk.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Land {
    /// Any text of 1 to 128 bytes. It lands at most once, so the request is safe to send again.
    #[schema(min_length = 1, max_length = 128, example = "fix-parser-1")]
    change_id: String,
    /// The number that the change was written against.
    #[schema(example = 0)]
    base: u64,
    /// Why the change was made.
    #[serde(default)]
    message: String,
    #[schema(value_type = Vec<FileChange>)]
    changes: Vec<CheckedChange>,
}

/// One path: `path` or `path_base64`, with one of `text`, `base64` and `delete`.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(example = json!({"path": "a/b.rs", "text": "fn main() {}\n"}))]
struct FileChange {
    path: Option<String>,
    /// For a path that is not UTF-8.
    path_base64: Option<String>,
    /// The new content.
    text: Option<String>,
    /// The new content, for one that is not text.
    base64: Option<String>,
    #[serde(default)]
    delete: bool,
    mode: Option<FileMode>,
}

/// What kind of file to write.
#[derive(Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
enum FileMode {
    File,
    Exec,
    Symlink,
}

/// Checked as it is parsed, so that millions of empty entries cannot pile up first.
#[derive(Deserialize)]
#[serde(try_from = "FileChange")]
struct CheckedChange {
    path: RepoPath,
    content: Option<(Vec<u8>, Mode)>,
}

impl TryFrom<FileChange> for CheckedChange {
    type Error = Error;

    fn try_from(change: FileChange) -> Result<Self> {
        let path = one_of(change.path, change.path_base64, "`path` and `path_base64`")?;
        let path = RepoPath::new(path.ok_or_else(|| Error::invalid("a change needs a `path`"))?)?;
        if change.delete && change.mode.is_some() {
            return Err(Error::invalid(format!("{path:?} is deleted, so it cannot have a `mode`")));
        }
        let mode = match change.mode {
            None | Some(FileMode::File) => Mode::File,
            Some(FileMode::Exec) => Mode::Exec,
            Some(FileMode::Symlink) => Mode::Symlink,
        };
        let content = one_of(change.text, change.base64, "`text` and `base64`")?;
        if content.is_some() == change.delete {
            let message = format!("{path:?} needs exactly one of `text`, `base64` and `delete`");
            return Err(Error::invalid(message));
        }
        if mode == Mode::Symlink && content.as_ref().is_some_and(|target| target.contains(&0)) {
            return Err(Error::invalid(format!("the target of the symlink {path:?} contains NUL")));
        }
        Ok(CheckedChange { path, content: content.map(|bytes| (bytes, mode)) })
    }
}

fn one_of(text: Option<String>, base64: Option<String>, fields: &str) -> Result<Option<Vec<u8>>> {
    match (text, base64) {
        (text, None) => Ok(text.map(String::into_bytes)),
        (None, Some(base64)) => (BASE64_STANDARD.decode(base64).map(Some))
            .map_err(|cause| Error::invalid(format!("the base64 is malformed ({cause})"))),
        (Some(_), Some(_)) => Err(Error::invalid(format!("give only one of {fields}"))),
    }
}

/// Checks the body of `POST /v1/land`, and packs its files to ride in the request.
pub fn parse_json_land(body: &[u8]) -> Result<LandRequest> {
    let land: Land = serde_json::from_slice(body).map_err(|cause| {
        Error::invalid(format!("the land is malformed: {:.1000}", cause.to_string()))
    })?;
    let change_id = ChangeId::new(land.change_id)?;
    let mut objects = Vec::new();
    let changes = land.changes.into_iter().map(|CheckedChange { path, content }| match content {
        None => Change::delete(path),
        Some((bytes, mode)) => {
            let (file, packed) = pack_content(&bytes, mode);
            objects.extend(packed.into_iter().map(PackedObject::from));
            Change::write(path, file)
        }
    });
    let changes = Changes::new(changes.collect())?;
    let mut seen = std::collections::HashSet::new();
    objects.retain(|object| seen.insert(object.id));
    let draft = NewChangeset {
        change_id,
        message: land.message,
        authorship: None,
        changes,
        git_commit: None,
    };
    Ok(LandRequest {
        base: Seq(land.base),
        base_id: None,
        stack: vec![draft],
        objects,
        ..Default::default()
    })
}

/// Land a change
///
/// It is rebased onto the head, unless a land after its base touched the same paths. After a
/// retryable error it may or may not have landed: send it again. The body may have 16 MiB.
#[utoipa::path(post, path = "/v1/land", request_body = Land,
    responses((status = 200, description = "It has landed", body = Number)))]
pub(super) async fn land(
    State(app): State<Arc<App>>,
    Extension(repo): Extension<Repo>,
    uri: Uri,
    body: Bytes,
) -> ApiResult<Json<Number>> {
    // A caller who adds `?dry_run=true` must not land by accident.
    if uri.query().is_some_and(|query| !query.is_empty()) {
        return Err(Error::invalid("a land takes no query parameters; remove them").into());
    }
    // The contents are held once more as parsed text, and once more packed.
    let budget = &repo.context().budget;
    budget.keep(budget.reserve(2 * body.len()).await?);
    let request = match body.len() {
        ..=INLINE_BYTES_MAX => parse_json_land(&body)?,
        _ => repo.context().compute(move || parse_json_land(&body)).await?,
    };
    budget.keep(budget.reserve(request.list_bytes()).await?);
    Ok(Json(app.service.land(repo.context(), request).await?.into()))
}
