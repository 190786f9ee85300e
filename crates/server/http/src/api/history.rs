//! The head, and what has landed.

use axum::Extension;
use axum::Json;
use axum::body::Body;
use axum::response::IntoResponse;
use bytes::Bytes;
use futures::{StreamExt, stream};
use http::Uri;
use http::header::CONTENT_TYPE;
use serde::{Deserialize, Serialize};
use trunkline_admission::{Budget, Permit, Refusal};
use trunkline_model::{Change, ChangeId, Extensions, Page, RefName, RepoPath, Seq};
use trunkline_protocol::{Error, Freshness, LogRequest, ReleaseQuery, Summary};
use trunkline_repo::Repo;
use utoipa::{IntoParams, ToSchema};

use super::{JSON_MEMORY_PER_BYTE, Kind, Number, text_or_base64, to_json, url};
use crate::api_error::ApiResult;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct HeadQuery {
    /// The highest number that you have seen. The answer is never lower.
    min: Option<u64>,
    /// Ask the quorum, so that the answer covers every land acknowledged before this request. This
    /// is the default unless you send `min`.
    fresh: Option<bool>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct ChangeQuery {
    /// Look on this release branch, and not on the trunk.
    branch: Option<String>,
    /// Ask the quorum, so that the answer covers every land acknowledged before this request.
    fresh: Option<bool>,
}

fn freshness(fresh: Option<bool>) -> Freshness {
    if fresh == Some(true) { Freshness::Confirmed } else { Freshness::Known }
}

/// Get the newest number
#[utoipa::path(get, path = "/v1/head", params(HeadQuery),
    responses((status = 200, description = "The head", body = Number)))]
pub(super) async fn head(Extension(repo): Extension<Repo>, uri: Uri) -> ApiResult<Json<Number>> {
    let HeadQuery { min, fresh } = url::query(&uri)?;
    // Without `min`, a node cannot know which head the client has seen on another node.
    let fresh = fresh.or(Some(min.is_none()));
    Number::of(&repo, repo.head(Seq::on_trunk(min.unwrap_or(0)), freshness(fresh)).await?).await
}

/// Find the number that a change id landed as
#[utoipa::path(get, path = "/v1/change/{change_id}",
    params(("change_id" = String, Path, example = "fix-parser-1"), ChangeQuery),
    responses((status = 200, description = "Its number", body = Number)))]
pub(super) async fn change(Extension(repo): Extension<Repo>, uri: Uri) -> ApiResult<Json<Number>> {
    let id = String::from_utf8(url::rest(&uri));
    let id = ChangeId::new(id.map_err(|_| Error::invalid("a change id is UTF-8 text"))?)?;
    let ChangeQuery { branch, fresh } = url::query(&uri)?;
    let found = match super::releases::base_on(&repo, branch, Seq::ZERO).await?.branch() {
        Some(branch) => repo.releases(ReleaseQuery::FindChange(branch, id)).await?.land,
        None => repo.find_change(id, freshness(fresh)).await?,
    };
    let unknown = || Error::not_found("no land that this node knows has that change id");
    Number::of(&repo, found.ok_or_else(unknown)?).await
}

/// A landed change without its files.
#[derive(Serialize, ToSchema)]
pub(super) struct Landed<'a> {
    /// The release branch that `seq` is on.
    #[serde(skip_serializing_if = "Option::is_none")]
    branch: Option<&'a str>,
    seq: u64,
    /// Its link in the hash chain.
    id: String,
    change_id: &'a str,
    /// The name on the token, unless the change was imported or is somebody else's draft.
    author: &'a str,
    /// The other people who saved a version of its draft.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    #[schema(required = false)]
    co_authors: Vec<&'a str>,
    /// The name on the token.
    landed_by: &'a str,
    /// Seconds since 1970.
    time: i64,
    message: &'a str,
    /// How many paths it touched.
    change_count: u64,
    /// The reason that an administrator gave for overriding the policy.
    #[serde(rename = "override", skip_serializing_if = "Option::is_none")]
    override_reason: Option<String>,
}

impl<'a> Landed<'a> {
    /// A land in the history of `branch`, which also has lands of the trunk.
    pub(super) fn in_history_of(branch: Option<&'a RefName>, summary: &'a Summary) -> Self {
        let branch = branch.filter(|_| summary.seq.is_on_branch()).map(RefName::as_str);
        Landed { branch, ..summary.into() }
    }

    /// Charges for encoding a long message, which takes far more memory than the result keeps.
    pub(super) fn reserve_for_encoding(
        budget: &Budget,
        summary: &Summary,
    ) -> Result<Option<Permit>, Refusal> {
        // A shorter message fits in what every open request is charged.
        const UNCHARGED_BYTES_MAX: usize = 512;
        let bytes = summary.header.variable_bytes();
        (bytes > UNCHARGED_BYTES_MAX)
            .then(|| budget.try_reserve(JSON_MEMORY_PER_BYTE * bytes))
            .transpose()
    }
}

impl<'a> From<&'a Summary> for Landed<'a> {
    fn from(Summary { seq, id, header, change_count }: &'a Summary) -> Self {
        Landed {
            branch: None,
            seq: seq.number(),
            id: id.to_string(),
            change_id: header.change_id.as_str(),
            author: &header.author,
            co_authors: header.co_authors(),
            landed_by: &header.landed_by,
            time: header.time.0,
            message: &header.message,
            override_reason: header.extensions.text(Extensions::POLICY_OVERRIDE),
            change_count: *change_count,
        }
    }
}

/// A landed change.
#[derive(Serialize, ToSchema)]
struct Changeset<'a> {
    #[serde(flatten)]
    landed: Landed<'a>,
    changes: Vec<ChangedPath>,
}

/// A path that was written, with its mode and size, or deleted.
#[derive(Serialize, ToSchema)]
struct ChangedPath {
    #[serde(skip_serializing_if = "Option::is_none")]
    path: Option<String>,
    /// In place of `path`, if that is not UTF-8.
    #[serde(skip_serializing_if = "Option::is_none")]
    path_base64: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    mode: Option<Kind>,
    #[serde(skip_serializing_if = "Option::is_none")]
    size: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    delete: Option<bool>,
}

impl From<&Change> for ChangedPath {
    fn from(Change { path, file, .. }: &Change) -> Self {
        let (path, path_base64) = text_or_base64(path.as_bytes());
        let (mode, size) = file.map(|file| (file.mode.into(), file.size)).unzip();
        ChangedPath { path, path_base64, mode, size, delete: file.is_none().then_some(true) }
    }
}

/// Get a landed change
#[utoipa::path(get, path = "/v1/changeset/{seq}", params(("seq" = String, Path, example = "1", description = "A trunk number, a number on a branch, or a tag")),
    responses((status = 200, description = "The change and all its paths", body = Changeset)))]
pub(super) async fn changeset(Extension(repo): Extension<Repo>, uri: Uri) -> ApiResult {
    url::refuse_query(&uri)?;
    let Some(seq) = url::revision_and_path(&repo, &uri).await?.0.landed() else {
        return Err(Error::invalid("a draft has not landed; ask `/v1/draft/{id}` for it").into());
    };
    let log = repo.log(LogRequest { from: seq, path: RepoPath::root(), limit: 1 }).await?;
    if log.is_empty() && seq.number() == 0 {
        return Err(Error::not_found("trunk 0 is the empty tree, and has no changeset").into());
    }
    let branch = repo.branch_of(seq).await?;
    let summary = log.first().filter(|summary| summary.seq == seq || seq.is_branch_start());
    let summary = summary.ok_or_else(|| Error::unavailable(format!("this node lacks {seq}")))?;
    let _json = Landed::reserve_for_encoding(&repo.context().budget, summary)?;
    let first_page = repo.changes(seq, RepoPath::root()).await?;

    // A land may have millions of paths, so the list is left open and written a page at a time.
    let mut text = to_json(&Changeset {
        landed: Landed::in_history_of(branch.as_ref(), summary),
        changes: Vec::new(),
    });
    text.truncate(text.len() - LIST_END.len());
    let mut list = OpenList { text, is_empty: true };
    let (start, next) = list.write(first_page);
    let body = match next {
        None => Body::from(start),
        next => {
            let rest = stream::try_unfold(
                (repo.clone(), list, next),
                move |(repo, mut list, next)| async move {
                    let Some(after) = next else { return Ok(None) };
                    let (text, next) = list.write(repo.changes(seq, after).await?);
                    Ok(Some((repo.context().budget.charge_until_sent(text)?, (repo, list, next))))
                },
            );
            let start = repo.context().budget.charge_until_sent(start)?;
            Body::from_stream(stream::iter([Ok(start)]).chain(repo.while_authorized(rest.boxed())))
        }
    };
    Ok(([(CONTENT_TYPE, "application/json")], body).into_response())
}

const LIST_END: &str = "]}";

/// The JSON of a changeset, up to somewhere in its list of changes.
struct OpenList {
    /// Not sent yet.
    text: String,
    is_empty: bool,
}

impl OpenList {
    /// Gives the text to send, and the cursor of the next page.
    fn write(&mut self, page: Page<Change, RepoPath>) -> (Bytes, Option<RepoPath>) {
        for change in &page.items {
            if !std::mem::take(&mut self.is_empty) {
                self.text.push(',');
            }
            self.text += &to_json(&ChangedPath::from(change));
        }
        if page.next.is_none() {
            self.text += LIST_END;
        }
        (std::mem::take(&mut self.text).into(), page.next)
    }
}
