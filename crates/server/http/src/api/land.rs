//! Landing with JSON alone.

use std::fmt;
use std::sync::Arc;

use axum::Extension;
use axum::Json;
use axum::extract::State;
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use http::Uri;
use serde::de::{self, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use trunkline_model::{
    Change, ChangeId, Changes, ChangesetId, Mode, RepoPath, RetryId, Seq, pack_content,
};
use trunkline_protocol::{Error, LandRequest, NewChangeset, PackedObject, Result};
use trunkline_repo::Repo;
use utoipa::ToSchema;

use super::Number;
use super::strict_json::{Name, Object};
use crate::api_error::ApiResult;
use crate::app::App;

pub(super) const BODY_BYTES_MAX: usize = 16 << 20;
/// A body up to this size is packed in about the time that a hop to another thread takes.
const INLINE_BYTES_MAX: usize = 4 << 10;

/// A change to put on the trunk, or on a release branch.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Land {
    /// Any text of 1 to 128 bytes. It lands at most once, so the request is safe to send again.
    #[schema(min_length = 1, max_length = 128, example = "fix-parser-1")]
    change_id: String,
    /// The release branch to land on. `base` is then a number on that branch.
    branch: Option<String>,
    /// The number that the change was written against.
    #[schema(example = 0)]
    base: u64,
    /// The `id` of the changeset `base`. The answer is `wrong_trunk` if the trunk has another.
    #[schema(pattern = "^[0-9a-f]{64}$")]
    base_id: Option<String>,
    /// Why the change was made.
    #[serde(default)]
    message: String,
    #[schema(value_type = Vec<FileChange>)]
    changes: Vec<CheckedChange>,
    /// Up to 1,000 files, absent files or folders that the change relies on. If a land after `base`
    /// has touched one of them, the answer is `stale`.
    #[serde(default, deserialize_with = "unchanged_paths")]
    #[schema(value_type = Vec<String>, max_items = 1000)]
    unchanged: Vec<RepoPath>,
    /// Land it even if the policy forbids it, and record this reason. Only an administrator may.
    #[serde(rename = "override")]
    override_reason: Option<String>,
    /// Any text. Once the policy has refused a body, the same body is always refused, so that no
    /// delayed copy can land. Send another text here to try again.
    #[expect(dead_code, reason = "it only makes the body's hash differ")]
    retry_id: Option<String>,
}

/// Stops at the limit, so that millions of short paths cannot pile up first.
fn unchanged_paths<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<RepoPath>, D::Error> {
    struct PathList;

    impl<'de> Visitor<'de> for PathList {
        type Value = Vec<RepoPath>;

        fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            f.write_str("a list of paths")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut list: A) -> Result<Vec<RepoPath>, A::Error> {
            let mut paths = Vec::new();
            while let Some(path) = list.next_element::<String>()? {
                // One path too many is kept, so that the land is refused as too large.
                if paths.len() <= LandRequest::UNCHANGED_MAX {
                    paths.push(RepoPath::file_or_folder(path).map_err(de::Error::custom)?);
                }
            }
            Ok(paths)
        }
    }

    deserializer.deserialize_seq(PathList)
}

/// One path: `path` or `path_base64`, with one of `text`, `base64` and `delete`.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(example = json!({"path": "a/b.rs", "text": "fn main() {}\n"}))]
pub(super) struct FileChange {
    path: Option<String>,
    /// For a path that is not UTF-8.
    path_base64: Option<String>,
    /// The new content.
    text: Option<String>,
    /// The new content, for one that is not text.
    base64: Option<String>,
    #[serde(default)]
    delete: bool,
    /// Without it, an executable stays executable, and any other file is a plain file. A change of a
    /// symlink needs it.
    #[schema(value_type = Option<FileMode>)]
    mode: Option<Name<FileMode>>,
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
#[serde(try_from = "Object<FileChange>")]
pub(super) struct CheckedChange {
    path: RepoPath,
    content: Option<(Vec<u8>, Mode)>,
    keeps_mode: bool,
}

impl TryFrom<Object<FileChange>> for CheckedChange {
    type Error = Error;

    fn try_from(Object(change): Object<FileChange>) -> Result<Self> {
        let path = one_of(change.path, change.path_base64, "`path` and `path_base64`")?;
        let path = RepoPath::new(path.ok_or_else(|| Error::invalid("a change needs a `path`"))?)?;
        if change.delete && change.mode.is_some() {
            return Err(Error::invalid(format!("{path:?} is deleted, so it cannot have a `mode`")));
        }
        let keeps_mode = change.mode.is_none() && !change.delete;
        let mode = match change.mode.map(|Name(mode)| mode) {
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
        Ok(CheckedChange { path, content: content.map(|bytes| (bytes, mode)), keeps_mode })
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

/// Checks the body of `POST /v1/land`, and packs its files to ride in the request. Also gives the branch
/// that the body names, on which the request's base must then be looked up.
pub fn parse_json_land(body: &[u8]) -> Result<(LandRequest, Option<String>)> {
    let Object::<Land>(land) = serde_json::from_slice(body).map_err(|cause| {
        Error::invalid(format!("the land is malformed: {:.1000}", cause.to_string()))
    })?;
    let Land { change_id, base, base_id, message, changes, unchanged, override_reason, .. } = land;
    let PackedChangeset { changeset, objects, keeps_mode } =
        pack_changeset(ChangeId::new(change_id)?, message, changes)?;
    let (base, stack) = (Seq::on_trunk(base), vec![changeset]);
    let base_id = parse_base_id(base_id)?;
    let retry_id = Some(RetryId::of(body));
    let request = LandRequest {
        base,
        base_id,
        stack,
        objects,
        unchanged,
        override_reason,
        retry_id,
        keeps_mode,
        arrival_window_ms: None,
    };
    Ok((request, land.branch))
}

pub(super) fn parse_base_id(text: Option<String>) -> Result<Option<ChangesetId>> {
    let malformed = |_| Error::invalid("`base_id` must be the `id` that /v1/changeset gives");
    text.map(|text| text.parse().map_err(malformed)).transpose()
}

pub(super) struct PackedChangeset {
    pub(super) changeset: NewChangeset,
    pub(super) objects: Vec<PackedObject>,
    /// For each of the changeset's changes, whether the caller has left out its mode.
    pub(super) keeps_mode: Vec<bool>,
}

pub(super) fn pack_changeset(
    change_id: ChangeId,
    message: String,
    mut changes: Vec<CheckedChange>,
) -> Result<PackedChangeset> {
    // The flags must be in the order in which `Changes` keeps its paths.
    changes.sort_by(|one, other| one.path.cmp(&other.path));
    let keeps_mode = changes.iter().map(|change| change.keeps_mode).collect();
    let mut objects = Vec::new();
    let changes = changes.into_iter().map(|CheckedChange { path, content, .. }| match content {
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
    let changeset =
        NewChangeset { change_id, message, authorship: None, changes, git_commit: None };
    Ok(PackedChangeset { changeset, objects, keeps_mode })
}

/// Parses a body that holds contents, and charges the memory that this takes.
pub(super) async fn parse_body<T: Send + 'static>(
    repo: &Repo,
    body: Bytes,
    parse: impl FnOnce(&[u8]) -> Result<T> + Send + 'static,
) -> Result<T> {
    // The contents are held once more as parsed text, and once more packed.
    let budget = &repo.context().budget;
    budget.keep(budget.reserve(2 * body.len()).await?);
    match body.len() {
        ..=INLINE_BYTES_MAX => parse(&body),
        _ => repo.context().compute(move || parse(&body)).await,
    }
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
    super::url::refuse_query(&uri)?;
    let ((mut request, branch), budget) =
        (parse_body(&repo, body, parse_json_land).await?, &repo.context().budget);
    budget.keep(budget.reserve(request.list_bytes()).await?);
    request.base = super::releases::base_on(&repo, branch, request.base).await?;
    Number::of(&repo, app.service.land(repo.context(), request).await?).await
}
