//! The lists of release branches and of tags, and the page of one tag.

use axum::Extension;
use axum::extract::Path;
use http::Uri;
use maud::{Markup, html};
use trunkline_http::ApiResult;
use trunkline_model::{Branch, RefName};
use trunkline_protocol::{Error, ReleaseQuery, Releases, Result};
use trunkline_repo::Repo;

use crate::layout::{self, Section, pager};
use crate::link::{link, named_link, query_text};
use crate::text;

const PAGE_NAMES: usize = 200;

pub(crate) async fn branches(Extension(repo): Extension<Repo>, uri: Uri) -> ApiResult {
    let (found, next) = read_page(&repo, &uri, ReleaseQuery::Branches).await?;
    let rows = html! {
        @for Branch { name, base, head, is_closed, .. } in &found.branches {
            li {
                (layout::number(*head, None))
                a.subject href=(named_link("log", name.as_str(), b"")) { (name) }
                span.author { "from trunk " (base) }
                span.faint.files { (text::count(head.number(), "land")) }
                span.faint { @if *is_closed { "closed" } }
                a.browse href=(named_link("tree", name.as_str(), b"")) { "Browse" }
            }
        }
    };
    page(&repo, &uri, "Branches", rows, next)
}

pub(crate) async fn tags(Extension(repo): Extension<Repo>, uri: Uri) -> ApiResult {
    let (found, next) = read_page(&repo, &uri, ReleaseQuery::Tags).await?;
    let rows = html! {
        @for tag in &found.tags {
            li {
                (layout::number(tag.at, None))
                a.subject href=(named_link("tag", tag.name.as_str(), b"")) { b { (tag.name) } " " (text::subject(&tag.message)) }
                span.author { (tag.branch.as_ref().map_or("trunk", RefName::as_str)) }
                span.faint.files { (text::day_and_time(tag.time).0) }
                span {}
                a.browse href=(link("tree", tag.at, b"")) { "Browse" }
            }
        }
    };
    page(&repo, &uri, "Tags", rows, next)
}

pub(crate) async fn tag(Path(name): Path<String>, Extension(repo): Extension<Repo>) -> ApiResult {
    let found = repo.releases(ReleaseQuery::Named(name.parse()?, None)).await?;
    let tag =
        found.tags.first().ok_or_else(|| Error::not_found(format!("there is no tag {name}")))?;
    let (day, time) = text::day_and_time(tag.time);
    let message = Vec::from_iter(text::lines(tag.message.as_bytes()).map(text::line)).join("\n");
    let content = html! {
        .bar {
            h1 { "Tag " (tag.name) }
            nav.tabs {
                a href=(link("log", tag.at, b"")) { "History" }
                a href=(link("tree", tag.at, b"")) { "Browse" }
            }
        }
        @if !message.trim().is_empty() { pre.message { (message.trim_matches('\n')) } }
        p.facts {
            b { (text::subject(&tag.created_by)) }
            span { (day) " " (time) " UTC" }
            span { "at " (layout::number(tag.at, tag.branch.as_ref())) }
        }
    };
    layout::page(&repo, Section::Releases, &format!("Tag {}", tag.name), content)
}

async fn read_page(
    repo: &Repo,
    uri: &Uri,
    query: fn(Option<RefName>) -> ReleaseQuery,
) -> Result<(Releases, Option<RefName>)> {
    let after = query_text(uri, "after").map(|name| name.trim().parse()).transpose()?;
    repo.release_page(query, after, PAGE_NAMES).await
}

fn page(repo: &Repo, uri: &Uri, title: &str, rows: Markup, next: Option<RefName>) -> ApiResult {
    let content = html! {
        .bar {
            h1 { (title) }
            nav.tabs {
                @for (address, name) in [("/branches", "Branches"), ("/tags", "Tags")] {
                    a href=(address) aria-current=[(name == title).then_some("page")] { (name) }
                }
            }
        }
        @if rows.0.is_empty() {
            p.empty { "There are none. See " code { "trunkline branch create" } " and " code { "trunkline tag create" } "." }
        } @else {
            ol.lands { (rows) }
        }
        (pager(uri.path(), uri, next.as_ref().map(|name| name.as_str().as_bytes())))
    };
    layout::page(repo, Section::Releases, title, content)
}
