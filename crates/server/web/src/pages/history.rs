//! The timeline, and the history of a path.

use axum::Extension;
use axum::response::IntoResponse;
use http::{StatusCode, Uri};
use maud::{Markup, html};
use trunkline_http::ApiResult;
use trunkline_model::{PathEntry, Seq};
use trunkline_protocol::{Freshness, LogRequest, Result, Summary};
use trunkline_repo::Repo;

use crate::edits::PAGE_FILES;
use crate::layout::{self, Holds, Section, place_bar};
use crate::link::{Place, encode, link, query_number};
use crate::text;

const PAGE_LANDS: u32 = 60;

pub(crate) async fn timeline(Extension(repo): Extension<Repo>) -> ApiResult {
    let head = repo.head(Seq::ZERO, Freshness::Known).await?;
    let content = html! {
        .bar { h1 { "Timeline" } button #pulse { "Live" } }
        (newest(&repo, head, head).await?)
    };
    layout::page(&repo, Section::Timeline, "Timeline", content)
}

/// The newest lands, unless the browser has them. However fast they come, it costs one page.
pub(crate) async fn live(Extension(repo): Extension<Repo>, uri: Uri) -> ApiResult {
    let seen = Seq(query_number(&uri, "seen").unwrap_or(0));
    let head = repo.head(Seq::ZERO, Freshness::Known).await?;
    if head <= seen {
        return Ok(StatusCode::NO_CONTENT.into_response());
    }
    layout::fragment(newest(&repo, head, seen).await?)
}

async fn newest(repo: &Repo, head: Seq, seen: Seq) -> Result<Markup> {
    let place = Place::root(head);
    let lands = repo.log(request(&place)).await?;
    Ok(html! {
        div data-live={ "/live/timeline?seen=" (head) } {
            @if lands.is_empty() {
                p.empty { "Nothing has landed yet. Try " code { "trunkline import git PATH" } "." }
            }
            (list(&place, &lands, seen, false))
            (older(&place, lands.last()))
        }
    })
}

pub(crate) async fn log(place: Place, Extension(repo): Extension<Repo>) -> ApiResult {
    let seq = place.seq()?;
    let revisions = repo.path_history(request(&place)).await?;
    // Before a rename, the history goes on under the old name.
    let source = revisions.last().and_then(|it| Some((it.summary.seq, it.source.clone()?)));
    let lands = Vec::from_iter(revisions.into_iter().map(|revision| revision.summary));
    let holds = match repo.find(place.at, &place.path).await? {
        Some(PathEntry::File(_)) => Holds::File,
        None if !place.path.is_root() => Holds::Nothing,
        _ => Holds::Folder,
    };
    let content = html! {
        (place_bar(&place, "log", holds))
        @if lands.is_empty() { p.empty { "No land up to " (place.revision_text()) " touched this." } }
        (list(&place, &lands, seq, holds == Holds::File))
        @if let Some((seq, path)) = source {
            .pager {
                a.button rel="next" href=(link("log", Seq(seq.0 - 1), path.as_bytes())) {
                    "Older, as " (text::name(path.as_bytes()))
                }
            }
        } @else if !is_whole(&repo, &place, &lands).await? {
            (older(&place, lands.last()))
        }
    };
    let section = if place.path.is_root() { Section::Timeline } else { Section::Files };
    layout::page(&repo, section, &format!("History of {}", place.title()), content)
}

fn request(place: &Place) -> LogRequest {
    LogRequest { from: place.at.trunk_seq(), path: place.path.clone(), limit: PAGE_LANDS }
}

/// A node may give fewer lands than it was asked for, so only an empty answer is the end.
async fn is_whole(repo: &Repo, place: &Place, lands: &[Summary]) -> Result<bool> {
    let Some(last) = lands.last() else { return Ok(true) };
    let before = LogRequest { limit: 1, ..request(&place.when(Seq(last.seq.0 - 1))) };
    Ok(repo.log(before).await?.is_empty())
}

fn older(place: &Place, last: Option<&Summary>) -> Markup {
    html! {
        @if let Some(last) = last.filter(|last| last.seq.0 > 1) {
            .pager { a.button rel="next" href=(place.when(Seq(last.seq.0 - 1)).link("log")) { "Older" } }
        }
    }
}

fn list(place: &Place, lands: &[Summary], seen: Seq, is_file: bool) -> Markup {
    let path = place.path.as_bytes();
    let diff_link = |seq: Seq, change_count: u64| match is_file {
        true => link("change", seq, path),
        // The first page of a large land may lack the folder.
        false if !path.is_empty() && change_count > PAGE_FILES as u64 => {
            format!("{}?after={}", link("change", seq, b""), encode(path))
        }
        false => link("change", seq, b""),
    };
    let day = |land: &Summary| text::day_and_time(land.header.time).0;
    html! {
        @for lands in lands.chunk_by(|a, b| day(a) == day(b)) {
            h2.day { (day(&lands[0])) span.faint { " UTC" } }
            ol.lands {
                @for Summary { seq, header, change_count, .. } in lands {
                    li.fresh[*seq > seen] {
                        (layout::number(*seq, place.branch.as_ref()))
                        a.subject href=(diff_link(*seq, *change_count)) { (text::subject(&header.message)) }
                        span.author { (text::subject(&header.author_names())) }
                        span.faint.files { (text::count(*change_count, "file")) }
                        time.faint { (text::day_and_time(header.time).1) }
                        a.browse href=(place.when(*seq).link("tree")) { "Browse" }
                    }
                }
            }
        }
    }
}
