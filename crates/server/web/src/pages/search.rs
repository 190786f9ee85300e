//! The lines of a folder that match a pattern.

use axum::Extension;
use http::Uri;
use maud::{Markup, html};
use trunkline_http::ApiResult;
use trunkline_model::codec;
use trunkline_protocol::{
    Error, ErrorCode, FoundLine, MatchedFile, SearchCursor, SearchPage, SearchQuery, SearchRequest,
};
use trunkline_repo::Repo;

use crate::layout::{self, Section};
use crate::link::{Place, encode, named_link, query, query_text, with_query};
use crate::text;

const PAGE_LINES: u32 = 200;
/// A long line is shown from this far before its first match, and for this long.
const LEAD_BYTES: usize = 160;
const EXCERPT_BYTES: usize = 600;
/// A link to a later line opens the file a little above that line, since a page shows only a part of a file.
const LINES_ABOVE_LINK: u64 = 100;

pub(crate) async fn search(place: Place, Extension(repo): Extension<Repo>, uri: Uri) -> ApiResult {
    let is_set = |name| !query(&uri, name).is_empty();
    let (pattern, glob) = (query_text(&uri, "pattern"), query_text(&uri, "glob"));
    repo.check_searchable(place.at, &place.path).await?;
    let after = match &query(&uri, "after")[..] {
        [] => SearchCursor::default(),
        cursor => {
            codec::decode(cursor).map_err(|_| Error::invalid("this address is incomplete"))?
        }
    };
    let mut results = html! {};
    if let Some(pattern) = &pattern {
        let query = SearchQuery {
            ignores_case: is_set("ignore_case"),
            is_literal: is_set("fixed_strings"),
            is_word: is_set("word"),
            selection: vec![place.path.clone()].into(),
            globs: glob.iter().map(|glob| glob.trim().to_owned()).collect(),
            glob_folder: place.path.clone(),
            ..SearchQuery::new(pattern)
        };
        let request =
            SearchRequest { after, limit: PAGE_LINES, ..SearchRequest::new(query, place.at) };
        results = match repo.search(request).await {
            // The form stays, so that the pattern can be put right.
            Err(error) if error.code == ErrorCode::Invalid => {
                html! { pre #problem { (error.message) } }
            }
            page => found(&place, &uri, &page?),
        };
    }
    let options =
        [("ignore_case", "Any case"), ("word", "Whole words"), ("fixed_strings", "Plain text")];
    let content = html! {
        .bar { (place.breadcrumbs()) span.faint { "at " (place.revision_text()) } }
        form.bar.search action=(named_link("search", &place.revision_text(), place.path.as_bytes())) {
            input type="search" name="pattern" value=[&pattern] placeholder="Regular expression"
                aria-label="Pattern" required autofocus[pattern.is_none()];
            input name="glob" value=[&glob] placeholder="Files, such as *.rs" aria-label="Files";
            @for (name, label) in options {
                label { input type="checkbox" name=(name) value="true" checked[is_set(name)]; " " (label) }
            }
            button { "Search" }
        }
        @if glob.as_ref().is_some_and(|glob| glob.trim().contains(' ')) {
            p.note { "The box for files takes one pattern, and its spaces count. For several kinds of file, write " code { "*.{rs,md}" } "." }
        }
        (results)
    };
    layout::page(&repo, Section::Files, &format!("Search {}", place.title()), content)
}

fn found(place: &Place, uri: &Uri, page: &SearchPage) -> Markup {
    html! {
        @if let Some(paths) = &page.purged {
            p.note.warning {
                "These files were not searched, because an administrator has purged them:"
                @for path in paths { " " code { (text::name(path.as_bytes())) } }
            }
        }
        @for file in &page.files { (matched_file(place, file)) }
        @if let Some(next) = &page.next {
            .pager {
                span.faint { "The search is not complete." }
                a.button rel="next" href=(with_query(uri.path(), uri, &[("after", &encode(&codec::encode(next)))])) { "Next" }
            }
        } @else if page.files.is_empty() {
            p.empty { @if query(uri, "after").is_empty() { "Nothing matches." } @else { "Nothing more matches." } }
        }
    }
}

fn matched_file(place: &Place, file: &MatchedFile) -> Markup {
    let address = named_link("tree", &place.revision_text(), file.path.as_bytes());
    let line_address = |number: u64| {
        let first = number.saturating_sub(LINES_ABOVE_LINK).max(1);
        format!("{address}?from={first}#L{number}")
    };
    html! {
        .card.hits {
            .caption { a.path href=(address) { (text::name(file.path.as_bytes())) } }
            .code { table {
                @for line in &file.lines {
                    tr { th { a href=(line_address(line.number)) { (line.number) } } td.line { (excerpt(line)) } }
                }
            } }
        }
    }
}

/// The line around its first match, with the matches marked.
fn excerpt(line: &FoundLine) -> Markup {
    let whole = line.text.strip_suffix(b"\r").unwrap_or(&line.text);
    let letter_start = |offset: usize| {
        let is_inside_letter = |byte: &&u8| **byte & 0xc0 == 0x80;
        let offset = offset.min(whole.len());
        offset + whole[offset..].iter().take(3).take_while(is_inside_letter).count()
    };
    let start = match line.spans.first().map_or(0, |span| span[0] as usize) {
        ..=LEAD_BYTES => 0,
        first_match => letter_start(first_match - LEAD_BYTES),
    };
    let (end, mut offset) = (letter_start(start + EXCERPT_BYTES), 0);
    let pieces = line.pieces().into_iter().map(|(piece, is_match)| {
        let range = offset.clamp(start, end)..(offset + piece.len()).clamp(start, end);
        offset += piece.len();
        (text::line(&whole[range]), is_match)
    });
    html! {
        @if start > 0 { "…" }
        @for (piece, is_match) in pieces { @if is_match { mark { (piece) } } @else { (piece) } }
        @if end < whole.len() { "…" }
    }
}
