//! A file: its lines, who wrote them, and its bytes.

use std::sync::Arc;

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::response::IntoResponse;
use http::header::{CONTENT_DISPOSITION, CONTENT_LENGTH, CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use http::{StatusCode, Uri};
use maud::{Markup, html};
use trunkline_http::ApiResult;
use trunkline_model::{FileEntry, Mode};
use trunkline_protocol::{Blame, BlameRequest, Error, MissingVersion, Result};
use trunkline_repo::{Repo, unless_purged};

use super::files_at;
use crate::code::{self, TEXT_BYTES_MAX, line_pager, mode_tag};
use crate::highlight::{Colours, question};
use crate::layout::{self, Holds, PAGE_LINES, Section, place_bar};
use crate::link::{Place, query};
use crate::{Site, Web, markdown, text};

pub(crate) async fn blame(
    State(web): Site,
    place: Place,
    Extension(repo): Extension<Repo>,
    uri: Uri,
) -> ApiResult {
    let file = file_at(&repo, &place).await?;
    let blame = repo.blame(BlameRequest { at: place.seq()?, path: place.path.clone() }).await;
    let Some(blame) = unless_purged(blame)? else { return purged_page(&repo, &place, "blame") };
    show(&web, repo, place, file, Some(blame), &uri).await
}

/// Always a download, of no type that a browser would run or show.
pub(crate) async fn raw(place: Place, Extension(repo): Extension<Repo>) -> ApiResult {
    download(&repo, &place, "application/octet-stream").await
}

/// For `img` elements, in which a browser runs no script. Opened by itself, an image is a download too.
pub(crate) async fn image(place: Place, Extension(repo): Extension<Repo>) -> ApiResult {
    let not_image = || Error::not_found(format!("{:?} is not named like an image", place.path));
    let media_type = code::image_type(&place.path).ok_or_else(not_image)?;
    // A browser would show a failure only as a broken picture.
    if repo.tombstones()?.covers(file_at(&repo, &place).await?.content) {
        return Ok(
            ([(CONTENT_TYPE, code::SVG)], include_str!("../../assets/purged.svg")).into_response()
        );
    }
    download(&repo, &place, media_type).await
}

async fn download(repo: &Repo, place: &Place, media_type: &str) -> ApiResult {
    let file = file_at(repo, place).await?;
    let headers = [
        (CONTENT_TYPE, media_type),
        (CONTENT_DISPOSITION, "attachment"),
        (CONTENT_SECURITY_POLICY, "default-src 'none'; style-src 'unsafe-inline'; sandbox"),
    ];
    let body = Body::from_stream(repo.read_file(file).await?);
    Ok((headers, [(CONTENT_LENGTH, file.size)], body).into_response())
}

async fn file_at(repo: &Repo, place: &Place) -> Result<FileEntry> {
    let missing = || {
        Error::not_found(format!("there is no file {:?} at {}", place.path, place.revision_text()))
    };
    files_at(repo, place.at, &[&place.path]).await?[0].ok_or_else(missing)
}

pub(super) async fn show(
    web: &Web,
    repo: Repo,
    place: Place,
    file: FileEntry,
    blame: Option<Arc<Blame>>,
    uri: &Uri,
) -> ApiResult {
    let Some(bytes) = unless_purged(code::read_start(&repo, file).await)? else {
        return purged_page(&repo, &place, "tree");
    };
    let skipped = code::lines_skipped(uri);
    let (is_binary, path) = (text::is_binary(&bytes), place.path.clone());
    let (budget, uri) = (repo.context().budget.clone(), uri.clone());
    let is_plain_file = blame.is_none() && file.mode == Mode::File;
    let is_image = is_plain_file && code::image_type(&path).is_some();
    let is_document = is_plain_file && !is_binary && markdown::fits(&path, file);
    if is_document && query(&uri, "view") != b"source" {
        let render = move || {
            let content =
                html! { (place_bar(&place, "tree", Holds::File)) (document(&place, &bytes)) };
            layout::page(&repo, Section::Files, &place.title(), content)
        };
        return budget.compute(render).await?;
    }
    let cut = move || {
        let all = text::lines(if is_binary { b"" } else { &bytes });
        let lines = all.clone().skip(skipped).take(PAGE_LINES).map(text::line);
        let passages = [code::passage(&path, lines.collect())];
        (question(&passages), passages, all.count())
    };
    let (question, [passage], line_count) = budget.compute(cut).await?;
    let mut colours =
        if is_binary { Colours::default() } else { Colours::of(&web.highlighters, question).await };
    let render = move || {
        let pager = line_pager(&uri, skipped + PAGE_LINES < line_count);
        let content = html! {
            (place_bar(&place, if blame.is_some() { "blame" } else { "tree" }, Holds::File))
            section.card {
                .caption {
                    (mode_tag(file.mode))
                    span { (text::size(file.size)) }
                    @if is_binary {
                    } @else if file.size > TEXT_BYTES_MAX {
                        span { "Only the first " (text::size(TEXT_BYTES_MAX)) " can be read here." }
                    } @else {
                        span { (text::count(line_count as u64, "line")) }
                    }
                    @if is_document { a.counts href=(place.link("tree")) { "Preview" } }
                }
                @if let Some(warning) = blame.as_ref().and_then(|blame| missing_versions(&place, blame)) {
                    p.note.warning { "Warning: " (warning) "." }
                }
                @if is_image { .images { figure { img src=(place.link("image")) alt="The file as an image"; } } }
                @else if is_binary { p.empty { "This is a binary file." } }
                .code { table {
                    @for (index, line) in (skipped..).zip(&passage.lines) {
                        @let writer = blame.as_ref().map(|blame| writer(&place, blame, index, skipped));
                        tr id={ "L" (index + 1) } .run[matches!(writer, Some(Some(_)))] {
                            @if let Some(writer) = writer { td.writer { (writer.unwrap_or_default()) } }
                            th { a href={ "#L" (index + 1) } { (index + 1) } }
                            td.line { (colours.paint(line, &[])) }
                        }
                    }
                } }
            }
            (pager)
        };
        layout::page(&repo, Section::Files, &place.title(), content)
    };
    budget.compute(render).await?
}

/// The page of a purged file still leads to its history, where its other versions are.
fn purged_page(repo: &Repo, place: &Place, tab: &str) -> ApiResult {
    let content = html! {
        (place_bar(place, tab, Holds::File))
        p #problem .card.empty { "An administrator has purged this version of the file." }
    };
    let page = layout::page(repo, Section::Files, &place.title(), content)?;
    Ok((StatusCode::GONE, page).into_response())
}

/// A Markdown file as it is meant to be read. This blocks.
pub(super) fn document(place: &Place, source: &[u8]) -> Markup {
    html! {
        section.card.document {
            .caption {
                span { (text::name(place.path.elements().next_back().unwrap_or_default())) }
                a.counts href={ (place.link("tree")) "?view=source" } { "Source" }
            }
            (markdown::document(source, place))
        }
    }
}

fn missing_versions(file: &Place, blame: &Blame) -> Option<String> {
    MissingVersion::describe(blame.missing_versions.as_ref()?, |seq| {
        file.when(seq).revision_text().to_string()
    })
}

/// The land that wrote a line, unless it also wrote the one above it on this page.
fn writer(file: &Place, blame: &Blame, index: usize, first_on_page: usize) -> Option<Markup> {
    let seq = *blame.lines.get(index)?;
    if index > first_on_page && blame.lines[index - 1] == seq {
        return None;
    }
    let land = &blame.lands[blame.lands.binary_search_by(|land| seq.cmp(&land.seq)).ok()?].header;
    Some(html! {
        a href=(file.when(seq).link("change")) title=(text::day_and_time(land.time).0) {
            span.seq { @if blame.missing_versions.iter().flatten().any(|it| it.counted_as == seq) { "?" } (file.when(seq).revision_text()) }
            span.subject { (text::subject(&land.message)) }
            @let authors = text::subject(&land.author_names());
            span.author title=(authors) { (authors) }
        }
    })
}
