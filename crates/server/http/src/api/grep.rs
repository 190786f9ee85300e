//! The lines of a revision that match a pattern.

use axum::Extension;
use http::Uri;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use trunkline_model::{RepoPath, Revision, codec};
use trunkline_protocol::{Error, FoundLine, SearchCursor, SearchQuery, SearchRequest};
use trunkline_repo::Repo;
use utoipa::{IntoParams, ToSchema};

use super::log::respond;
use super::{JSON_MEMORY_PER_BYTE, text_or_base64, to_json, url};
use crate::api_error::ApiResult;

/// The hits of a page, unless the caller asks for another number.
const PAGE_HITS: u32 = 1000;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct GrepQuery {
    /// A regular expression in ripgrep's syntax.
    pattern: String,
    /// Search only this file or folder.
    path: Option<String>,
    /// Search only the files that match this glob, or with a leading `!` those that do not.
    glob: Option<String>,
    /// With `true`, letters match in either case.
    ignore_case: Option<bool>,
    /// With `true`, the pattern is plain text.
    fixed_strings: Option<bool>,
    /// With `true`, only whole words match.
    word: Option<bool>,
    /// With `true`, each matching file is one hit, which has only a path.
    files_only: Option<bool>,
    /// Also give this many lines before and after each matching line.
    context: Option<u32>,
    /// The most hits of the page. The default is 1,000.
    #[param(minimum = 1)]
    limit: Option<u32>,
    /// The `next` of the page before.
    after: Option<String>,
}

/// A page of hits, sorted by path and line.
#[derive(Serialize, ToSchema)]
struct Hits {
    /// There may be none although more follow.
    hits: Vec<Hit>,
    /// Unless it is null, the search is not complete. Pass it as `after` with the same parameters.
    #[schema(required)]
    next: Option<String>,
    /// Up to 100 files of this page that could not be searched, because they are purged. Each has only a path.
    #[serde(skip_serializing_if = "Option::is_none")]
    purged: Option<Vec<Hit>>,
}

/// A line that matches.
#[derive(Serialize, ToSchema)]
struct Hit {
    #[serde(skip_serializing_if = "Option::is_none")]
    path: Option<String>,
    /// In place of `path`, if that is not UTF-8.
    #[serde(skip_serializing_if = "Option::is_none")]
    path_base64: Option<String>,
    /// The line's number, counted from 1.
    #[serde(skip_serializing_if = "Option::is_none")]
    line: Option<u64>,
    /// The line without its `\n`. Bytes that are not UTF-8 have become U+FFFD.
    #[serde(skip_serializing_if = "Option::is_none")]
    text: Option<String>,
    /// The exact bytes of a line that is not UTF-8.
    #[serde(skip_serializing_if = "Option::is_none")]
    text_base64: Option<String>,
    /// True for a line that is only near a match.
    #[serde(skip_serializing_if = "Option::is_none")]
    context: Option<bool>,
}

/// It names the revision, so that all pages of a search at `head` are of one number.
#[derive(Encode, Decode)]
struct Cursor(#[n(0)] Revision, #[n(1)] SearchCursor);

/// Search the files
///
/// The hits are the lines that `rg --no-ignore --hidden` finds in a checkout of the revision.
#[utoipa::path(get, path = "/v1/grep/{revision}",
    params(("revision" = String, Path, example = "head", description = "Any revision"), GrepQuery),
    responses((status = 200, description = "A page of hits", body = Hits)))]
pub(super) async fn grep(Extension(repo): Extension<Repo>, uri: Uri) -> ApiResult {
    let asked: GrepQuery = url::query(&uri)?;
    let Cursor(at, after) = match url::read_cursor(asked.after, |bytes| codec::decode(bytes).ok())?
    {
        Some(cursor) => cursor,
        None => Cursor(url::revision_and_path(&repo, &uri).await?.0, SearchCursor::default()),
    };
    let limit = asked.limit.unwrap_or(PAGE_HITS);
    if limit == 0 {
        return Err(Error::invalid("`limit` must be at least 1").into());
    }
    let path = RepoPath::file_or_folder(asked.path.unwrap_or_default())?;
    repo.check_searchable(at, &path).await?;
    let query = SearchQuery {
        ignores_case: asked.ignore_case == Some(true),
        is_literal: asked.fixed_strings == Some(true),
        is_word: asked.word == Some(true),
        names_only: asked.files_only == Some(true),
        context_lines: asked.context.unwrap_or(0),
        selection: vec![path].into(),
        globs: asked.glob.into_iter().collect(),
        ..SearchQuery::new(asked.pattern)
    };
    let page = repo.search(SearchRequest { after, limit, ..SearchRequest::new(query, at) }).await?;
    let texts = page.files.iter().flat_map(|file| &file.lines).map(|line| json_memory(&line.text));
    let paths =
        page.files.iter().map(|file| json_memory(file.path.as_bytes()) * file.lines.len().max(1));
    respond(&repo, at, texts.chain(paths).sum(), move || {
        let mut hits = Vec::new();
        for file in &page.files {
            hits.extend(file.lines.is_empty().then(|| hit(&file.path, None)));
            hits.extend(file.lines.iter().map(|line| hit(&file.path, Some(line))));
        }
        let next = page.next.map(|next| url::cursor(&codec::encode(&Cursor(at, next))));
        let purged = page.purged.map(|paths| paths.iter().map(|path| hit(path, None)).collect());
        to_json(&Hits { hits, next, purged })
    })
    .await
}

/// A line may have many megabytes, so the worst case is assumed only for the bytes that can meet it.
fn json_memory(text: &[u8]) -> usize {
    const PLAIN_MEMORY_PER_BYTE: usize = 3;
    let plain_count = text.iter().filter(|byte| matches!(byte, b' '..=b'~')).count();
    PLAIN_MEMORY_PER_BYTE * plain_count + JSON_MEMORY_PER_BYTE * (text.len() - plain_count)
}

fn hit(path: &RepoPath, line: Option<&FoundLine>) -> Hit {
    let (path, path_base64) = text_or_base64(path.as_bytes());
    Hit {
        path,
        path_base64,
        line: line.map(|line| line.number),
        text: line.map(|line| String::from_utf8_lossy(&line.text).into_owned()),
        text_base64: line.and_then(|line| text_or_base64(&line.text).1),
        context: line.and_then(|line| line.is_context.then_some(true)),
    }
}
