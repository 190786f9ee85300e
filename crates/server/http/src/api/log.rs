//! The history of a file or folder, and of each line of a file.

use std::collections::HashSet;

use axum::Extension;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use http::Uri;
use http::header::CONTENT_TYPE;
use serde::{Deserialize, Serialize};
use trunkline_model::{RefName, RepoPath, Revision, Seq};
use trunkline_protocol::{BlameRequest, Error, LogRequest, Result, Summary};
use trunkline_repo::Repo;
use utoipa::{IntoParams, ToSchema};

use super::history::Landed;
use super::{to_json, url};
use crate::api_error::ApiResult;

const PAGE_LANDS: u32 = 100;
const PAGE_LANDS_MAX: u32 = 1000;
/// A range of lines takes this much memory as a value and as JSON, whose buffer doubles as it grows.
const BYTES_PER_RANGE: usize = 128;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct LogQuery {
    /// List only the lands after this number.
    #[param(minimum = 0)]
    since: Option<i64>,
    /// The most lands on one page. The default is 100, and more than 1,000 are never given.
    #[param(minimum = 1)]
    limit: Option<u16>,
    /// The `next` of the page before.
    after: Option<String>,
}

/// A page of lands, newest first.
#[derive(Serialize, ToSchema)]
struct Log<'a> {
    lands: Vec<Landed<'a>>,
    /// Unless it is null, pass it as `after` for more.
    #[schema(required)]
    next: Option<String>,
}

/// List the lands that touched a file or folder
///
/// The history follows renames. The root's path is empty, and lists every land.
#[utoipa::path(get, path = "/v1/log/{revision}/{path}",
    params(("revision" = String, Path, example = "1", description = "Any revision without a draft"),
        ("path" = String, Path, example = "a"), LogQuery),
    responses((status = 200, description = "A page of lands", body = Log)))]
pub(super) async fn log(Extension(repo): Extension<Repo>, uri: Uri) -> ApiResult {
    let (at, path) = number_and_path(&repo, &uri).await?;
    let LogQuery { since, limit, after } = url::query(&uri)?;
    let limit = limit.map_or(PAGE_LANDS, u32::from).min(PAGE_LANDS_MAX);
    let (Ok(since), 1..) = (u64::try_from(since.unwrap_or(0)).map(Seq), limit) else {
        return Err(Error::invalid("`since` must be a trunk number, and `limit` at least 1").into());
    };
    // A cursor holds the number from which the history goes on, and the path's name at that number.
    let cursor = url::read_cursor(after, |bytes| {
        let (seq, path) = bytes.split_first_chunk()?;
        let seq = Some(Seq(u64::from_be_bytes(*seq)))
            .filter(|seq| !seq.is_on_branch() || seq.branch() == at.branch());
        Some((seq?, RepoPath::new(path).ok()?))
    })?;
    let (from, mut path) = cursor.unwrap_or((at, path));
    let request = LogRequest { from, path: path.clone(), limit };
    let mut lands = Vec::new();
    if path.is_root() {
        lands = repo.log(request).await?;
    } else {
        for revision in repo.path_history(request).await? {
            path = revision.source.unwrap_or(path);
            lands.push(revision.summary);
        }
    }
    let next = lands.last().map(|oldest| Seq(oldest.seq.0 - 1)).filter(|next| *next > since);
    let next = next.map(|seq| url::cursor(&[&seq.0.to_be_bytes(), path.as_bytes()].concat()));
    lands.retain(|land| land.seq > since);
    let bytes = encoding_bytes(&lands);
    let branch = repo.branch_of(at).await?;
    respond(&repo, at, bytes, move || {
        to_json(&Log {
            lands: lands.iter().map(|land| Landed::in_history_of(branch.as_ref(), land)).collect(),
            next,
        })
    })
    .await
}

/// Which land last wrote each line of a file.
#[derive(Serialize, ToSchema)]
struct Blame<'a> {
    /// They cover the whole file, in order.
    ranges: Vec<LineRange<'a>>,
    /// Each land that a range names, newest first.
    lands: Vec<Landed<'a>>,
    /// The unreadable versions that may have written some of the lines, newest first.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    #[schema(required = false)]
    missing_versions: Vec<MissingVersion<'a>>,
}

/// A version of the file that blame cannot read. Its lines count as written by the next version.
#[derive(Serialize, ToSchema)]
struct MissingVersion<'a> {
    /// The release branch that `seq` is on.
    #[serde(skip_serializing_if = "Option::is_none")]
    branch: Option<&'a str>,
    /// The land that wrote the version.
    seq: u64,
    /// `purged` or `too_large`.
    cause: &'a str,
}

/// Adjacent lines that one land wrote.
#[derive(Serialize, ToSchema)]
struct LineRange<'a> {
    /// The first line. Lines count from 1.
    line: usize,
    /// How many lines there are.
    count: usize,
    /// The release branch that `seq` is on.
    #[serde(skip_serializing_if = "Option::is_none")]
    branch: Option<&'a str>,
    /// The number of the land.
    seq: u64,
    /// Set if a missing version may have written these lines before that land.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    #[schema(required = false)]
    may_be_older: bool,
}

/// Find which land last wrote each line of a file
///
/// Blame follows renames. The file may have up to 8 MiB.
#[utoipa::path(get, path = "/v1/blame/{revision}/{path}",
    params(("revision" = String, Path, example = "1", description = "Any revision without a draft"),
        ("path" = String, Path, example = "a/b.rs")),
    responses((status = 200, description = "The lines and their lands", body = Blame)))]
pub(super) async fn blame(Extension(repo): Extension<Repo>, uri: Uri) -> ApiResult {
    url::refuse_query(&uri)?;
    let (at, path) = number_and_path(&repo, &uri).await?;
    let blame = repo.blame(BlameRequest { at, path }).await?;
    let range_count = blame.lines.chunk_by(Seq::eq).count();
    let bytes = encoding_bytes(&blame.lands) + range_count * BYTES_PER_RANGE;
    let branch = repo.branch_of(at).await?;
    respond(&repo, at, bytes, move || {
        let branch_of =
            |seq: Seq| branch.as_ref().filter(|_| seq.is_on_branch()).map(RefName::as_str);
        let missing = blame.missing_versions.iter().flatten();
        let doubtful = HashSet::<_>::from_iter(missing.clone().map(|version| version.counted_as));
        let ranges = blame.lines.chunk_by(Seq::eq).scan(1, |next_line, lines| {
            let (line, seq) = (std::mem::replace(next_line, *next_line + lines.len()), lines[0]);
            let (branch, may_be_older) = (branch_of(seq), doubtful.contains(&seq));
            Some(LineRange { line, count: lines.len(), branch, seq: seq.number(), may_be_older })
        });
        let missing = missing.map(|version| MissingVersion {
            branch: branch_of(version.seq),
            seq: version.seq.number(),
            cause: version.cause(),
        });
        let lands =
            blame.lands.iter().map(|land| Landed::in_history_of(branch.as_ref(), land)).collect();
        to_json(&Blame { ranges: ranges.collect(), lands, missing_versions: missing.collect() })
    })
    .await
}

async fn number_and_path(repo: &Repo, uri: &Uri) -> Result<(Seq, RepoPath)> {
    let (revision, path) = url::revision_and_path(repo, uri).await?;
    let unlanded = || {
        Error::invalid("a draft has no history; write a trunk number, `head`, a branch or a tag")
    };
    Ok((revision.landed().ok_or_else(unlanded)?, RepoPath::file_or_folder(path)?))
}

fn encoding_bytes(lands: &[Summary]) -> usize {
    const FIXED_FIELD_BYTES: usize = 256;
    let bytes = lands.iter().map(|land| FIXED_FIELD_BYTES + land.header.variable_bytes());
    super::JSON_MEMORY_PER_BYTE * bytes.sum::<usize>()
}

/// Encodes an answer that may be long on one of the caller's threads, and charges `bytes` meanwhile.
pub(super) async fn respond(
    repo: &Repo,
    revision: impl Into<Revision>,
    bytes: usize,
    encode: impl FnOnce() -> String + Send + 'static,
) -> ApiResult<Response> {
    let memory = repo.context().budget.reserve(bytes).await?;
    let (text, _memory) = repo.context().compute(move || Ok((encode(), memory))).await?;
    let revision = url::revision_header(&repo.revision_text(revision).await?);
    Ok((revision, [(CONTENT_TYPE, "application/json")], Bytes::from(text)).into_response())
}
