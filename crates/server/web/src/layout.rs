//! What all pages have in common: the frame, the headers, and the look of an error.

use axum::extract::Request;
use axum::middleware::Next;
use axum::response::{Html, IntoResponse, Response};
use http::header::{AUTHORIZATION, CONTENT_LENGTH, CONTENT_TYPE};
use http::{HeaderValue, Uri};
use maud::{DOCTYPE, Markup, html};
use trunkline_http::ApiResult;
use trunkline_model::{RefName, Seq, VersionNumber};
use trunkline_protocol::{Error, ErrorCode};
use trunkline_repo::Repo;

use crate::link::{Place, changed_query, encode, link, query, review_link, with_query};
use crate::text;

pub(crate) const PAGE_LINES: usize = 2000;

/// For answers that do not set their own. The server adds `nosniff` to every answer.
const HEADERS: [(&str, &str); 5] = [
    (
        "content-security-policy",
        "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
         connect-src 'self'; form-action 'self'; base-uri 'none'; frame-ancestors 'none'",
    ),
    ("referrer-policy", "no-referrer"),
    ("cache-control", "no-store"),
    ("cross-origin-resource-policy", "same-origin"),
    ("cross-origin-opener-policy", "same-origin"),
];

/// How many of a conflict's paths an error lists.
const ERROR_PATHS_MAX: usize = 10;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Section {
    Timeline,
    Drafts,
    Queue,
    Files,
    Releases,
    Cluster,
}

fn document(title: &str, bar: Markup, content: Markup) -> Markup {
    html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { (title) " · Trunkline" }
                link rel="icon" href="/icon.svg";
                link rel="stylesheet" href="/web.css";
                script src="/web.js" defer {}
            }
            body {
                header { div { a.brand href="/" { img src="/icon.svg" alt=""; "Trunkline" } (bar) } }
                main { (content) }
            }
        }
    }
}

fn navigation(section: Option<Section>) -> Markup {
    let sections = [
        (Section::Timeline, "/", "Timeline"),
        (Section::Drafts, "/drafts", "Drafts"),
        (Section::Queue, "/queue", "Queue"),
        (Section::Files, "/tree/head", "Files"),
        (Section::Releases, "/branches", "Releases"),
        (Section::Cluster, "/cluster", "Cluster"),
    ];
    html! {
        nav {
            @for (own, address, name) in sections {
                a href=(address) aria-current=[(Some(own) == section).then_some("page")] { (name) }
            }
        }
        form.find action="/search/head" role="search" {
            input type="search" name="pattern" placeholder="Search the trunk" aria-label="Search the trunk" required;
        }
    }
}

pub(crate) fn page(repo: &Repo, section: Section, title: &str, content: Markup) -> ApiResult {
    let bar = html! {
        (navigation(Some(section)))
        form.who method="post" action="/sign-out" data-name=(repo.context().caller().actor().name) {
            span { (text::subject(&repo.context().caller().actor().name)) }
            button { "Sign out" }
        }
    };
    fragment(document(title, bar, content))
}

pub(crate) fn fragment(markup: Markup) -> ApiResult {
    Ok(Html(markup.into_string()).into_response())
}

/// What a place holds.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Holds {
    File,
    Folder,
    Nothing,
}

/// The path, its pages (`current` among them), and a way to another revision.
pub(crate) fn place_bar(place: &Place, current: &str, holds: Holds) -> Markup {
    let (revision, is_file) = (place.revision_text(), holds == Holds::File);
    let mut tabs = match holds {
        Holds::File => vec![("tree", "File")],
        Holds::Folder => vec![("tree", "Folder")],
        Holds::Nothing => Vec::new(),
    };
    if place.at.layer().is_none() {
        tabs.push(("log", "History"));
        tabs.extend(is_file.then_some(("blame", "Blame")));
    }
    html! {
        .bar data-page-lines=[(is_file && current != "log").then_some(PAGE_LINES)] {
            (place.breadcrumbs())
            form.at action="/go" {
                input type="hidden" name="to" value=(place.when(Seq::ZERO).link(current));
                label { "at " input name="at" value=(revision) size=(revision.chars().count().max(6) + 2) required; }
            }
            nav.tabs {
                @for (page, name) in tabs {
                    a href=(place.link(page)) aria-current=[(page == current).then_some("page")] { (name) }
                }
                @if holds == Holds::Folder { a href=(place.link("search")) { "Search" } }
                @if let Some(version) = place.at.version() { a href=(review_link(version)) { "Review" } }
                @if is_file { a href=(place.link("raw")) { "Download" } }
            }
        }
    }
}

/// For a list that is too long for one page: a way to any part of it, and to the next.
pub(crate) fn pager(address: &str, uri: &Uri, next: Option<&[u8]>) -> Markup {
    let is_first = query(uri, "after").is_empty();
    html! {
        @if next.is_some() || !is_first {
            .pager {
                form action=(address) {
                    (other_fields(uri, "after"))
                    input name="after" placeholder="Skip to names after…" aria-label="Skip to names after";
                }
                @if !is_first { a.button href=(with_query(address, uri, &[("after", "")])) { "First" } }
                @if let Some(next) = next {
                    a.button rel="next" href=(with_query(address, uri, &[("after", &encode(next))])) { "Next" }
                }
            }
        }
    }
}

/// Makes a form that sets one value of the query keep the others.
pub(crate) fn other_fields(uri: &Uri, own_name: &str) -> Markup {
    html! {
        @for (name, value) in changed_query(uri, &[(own_name, "")]) {
            input type="hidden" name=(name) value=(String::from_utf8_lossy(&value));
        }
    }
}

pub(crate) fn number(seq: Seq, branch: Option<&RefName>) -> Markup {
    let page = if seq.is_branch_start() { "log" } else { "change" };
    html! { a.seq href=(link(page, seq, b"")) { (text::revision(seq, branch)) } }
}

/// A message of the queue, in which the drafts that an entry waits for are links.
pub(crate) fn queue_message(message: &str) -> Markup {
    const LIST_START: &str = "; it waits for ";
    let (start, list) = message.split_at(message.rfind(LIST_START).unwrap_or(message.len()));
    html! {
        (text::name(start.as_bytes()))
        @for word in list.split_inclusive([' ', ',', ';']) {
            @let name = word.trim_end_matches([' ', ',', ';']);
            @if let Ok(version) = name.parse::<VersionNumber>() {
                a href=(review_link(version)) { (name) } (word[name.len()..])
            } @else {
                (text::name(word.as_bytes()))
            }
        }
    }
}

pub(crate) async fn unknown_address() -> ApiResult {
    Err(Error::not_found("there is no page at this address").into())
}

/// Turns errors into pages, and adds the headers.
pub(crate) async fn finish(request: Request, next: Next) -> Response {
    let has_token = request.headers().contains_key(AUTHORIZATION);
    let mut response = next.run(request).await;
    if let Some(mut error) = response.extensions_mut().remove::<Error>() {
        if !has_token && error.code == ErrorCode::Unauthenticated {
            // It would speak of headers, and the page says what a person should do.
            error.message.clear();
        }
        *response.body_mut() = error_page(&error).into_string().into();
        let headers = response.headers_mut();
        headers.remove(CONTENT_LENGTH);
        headers.insert(CONTENT_TYPE, HeaderValue::from_static("text/html; charset=utf-8"));
    }
    for (name, value) in HEADERS {
        response.headers_mut().entry(name).or_insert(HeaderValue::from_static(value));
    }
    response
}

/// The provider sends the browser back to this page, and the script finishes the sign-in.
pub(crate) async fn sign_in_page() -> ApiResult {
    fragment(error_page(&Error::unauthenticated("")))
}

fn error_page(error: &Error) -> Markup {
    let title = match error.code {
        ErrorCode::Unauthenticated => "Sign in",
        ErrorCode::NotFound => "Not here",
        _ if error.is_retryable() => "Not now",
        _ => "That did not work",
    };
    let content = html! {
        .notice {
            h1 { (title) }
            @if error.code == ErrorCode::Unauthenticated {
                // The script shows this if the cluster has a provider.
                p #provider hidden { button { "Sign in with your company account" } }
                p { "Open the link that " code { "trunkline up" } " prints, or paste a token. To review drafts, use a token that may land." }
                // The field has no name, so without the script the token goes nowhere.
                form #sign-in {
                    input type="password" autocomplete="off" placeholder="tl1.…" aria-label="Token" required autofocus;
                    button { "Sign in" }
                }
            }
            p #problem .faint {
                (error.message)
                @for path in error.paths.iter().take(ERROR_PATHS_MAX) { "\n" (text::name(path.as_bytes())) }
                @if error.paths.len() > ERROR_PATHS_MAX { "\n…" }
            }
        }
    };
    let bar = html! { @if error.code != ErrorCode::Unauthenticated { (navigation(None)) } };
    document(title, bar, content)
}
