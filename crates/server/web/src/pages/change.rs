//! One land: its message and a page of its files with their diffs, or one file's whole diff.

use std::time::Duration;

use axum::Extension;
use axum::extract::State;
use axum::response::{IntoResponse, Redirect};
use http::Uri;
use maud::{Markup, html};
use tokio::time::timeout;
use trunkline_http::ApiResult;
use trunkline_model::{Change, Page, RefName, RepoPath, Seq, VersionNumber};
use trunkline_protocol::{Error, ErrorCode, Freshness, LogRequest, Result, Summary};
use trunkline_repo::Repo;

use super::files_at;
use crate::diff_view::DiffView;
use crate::edits::{self, PAGE_FILES};
use crate::layout::{self, Section, pager};
use crate::link::{Place, link, query, review_link};
use crate::{Site, text};

const MESSAGE_LINES_MAX: usize = 200;
/// Finding a land's review needs a quorum, and the page must work without one.
const REVIEW_TIMEOUT: Duration = Duration::from_millis(500);

pub(crate) async fn change(
    State(web): Site,
    place: Place,
    Extension(repo): Extension<Repo>,
    uri: Uri,
) -> ApiResult {
    let (at, is_one_file, after) = (place.seq()?, !place.path.is_root(), query(&uri, "after"));
    // A branch's number 0 is no land of its own.
    if at.is_branch_start() {
        return Ok(Redirect::temporary(&place.link("log")).into_response());
    }
    let (summary, page) =
        match changes(&repo, at, &place.path, RepoPath::file_or_folder(&after)?).await {
            // Blame links by a file's present name, which it may not have had at this land.
            Err(error) if error.code == ErrorCode::NotFound && is_one_file => {
                return Ok(Redirect::temporary(&link("change", at, b"")).into_response());
            }
            found => found?,
        };
    let before = Seq(at.0 - 1);
    let olds =
        files_at(&repo, before, &Vec::from_iter(page.items.iter().map(|it| &it.path))).await?;
    let changes = page.items.into_iter().zip(olds).collect();
    let edits = edits::of_changes(&repo, changes, [before.into(), place.at]).await?;
    let compare = edits::compare(&web, &repo, edits, edits::window(&uri, is_one_file));
    let draft = repo.drafts().draft(repo.context(), summary.header.change_id.clone());
    let (compared, draft) = futures::join!(compare, timeout(REVIEW_TIMEOUT, draft));
    let review = draft
        .ok()
        .and_then(Result::ok)
        .filter(|draft| draft.seq == Some(at))
        .map(|draft| draft.newest().number);
    let ((edits, colours), budget) = (compared?, repo.context().budget.clone());
    let head = match at.is_on_branch() {
        true => timeout(REVIEW_TIMEOUT, repo.head(at, Freshness::Known))
            .await
            .ok()
            .and_then(Result::ok)
            .unwrap_or(at),
        false => repo.status().head,
    };
    let render = move || {
        let address = link("change", at, b"");
        let pager = pager(&address, &uri, page.next.as_ref().map(RepoPath::as_bytes));
        let mut view =
            DiffView { uri: &uri, address, is_one_file, colours, branch: place.branch.as_ref() };
        let content = html! {
            (heading(&summary, place.branch.as_ref(), head, review))
            (pager)
            (view.summary(&edits, !is_one_file && after.is_empty() && page.next.is_none()))
            (view.cards(&edits, &mut ()))
            (pager)
        };
        let title =
            format!("{}: {}", place.revision_text(), text::subject(&summary.header.message));
        layout::page(&repo, Section::Timeline, &title, content)
    };
    budget.compute(render).await?
}

/// A page of the land's changes, or the one that the place names.
async fn changes(
    repo: &Repo,
    at: Seq,
    path: &RepoPath,
    after: RepoPath,
) -> Result<(Summary, Page<Change, RepoPath>)> {
    let request = LogRequest { from: at, path: path.clone(), limit: 1 };
    let found = repo.path_history(request).await?.pop();
    let found = found.filter(|revision| revision.summary.seq == at);
    let found = found.ok_or_else(|| Error::not_found(format!("{at} did not change that")))?;
    if !path.is_root() {
        let copied_from = found.file.and(found.source);
        let change = Change { path: path.clone(), file: found.file, copied_from };
        return Ok((found.summary, Page { items: vec![change], next: None }));
    }
    let mut page = repo.changes(at, after).await?;
    if page.items.len() > PAGE_FILES {
        page.items.truncate(PAGE_FILES);
        page.next = page.items.last().map(|last| last.path.clone());
    }
    Ok((found.summary, page))
}

fn heading(
    Summary { seq, header, change_count, .. }: &Summary,
    branch: Option<&RefName>,
    head: Seq,
    review: Option<VersionNumber>,
) -> Markup {
    let (day, time) = text::day_and_time(header.time);
    let mut body = text::lines(header.message.as_bytes()).skip(1).map(text::line);
    let shown = Vec::from_iter(body.by_ref().take(MESSAGE_LINES_MAX)).join("\n");
    html! {
        .bar {
            h1 { (layout::number(*seq, branch)) (text::subject(&header.message)) }
            nav.tabs {
                @if seq.number() > 1 { a href=(link("change", Seq(seq.0 - 1), b"")) { "Before" } }
                @if *seq < head { a href=(link("change", seq.next(), b"")) { "After" } }
                @if let Some(version) = review { a href=(review_link(version)) { "Review" } }
                a href=(link("tree", *seq, b"")) { "Browse" }
            }
        }
        @if !shown.trim().is_empty() {
            pre.message { (shown.trim_matches('\n')) @if body.next().is_some() { "\n…" } }
        }
        p.facts {
            b title=(text::subject(&header.author)) { (text::subject(&header.author_names())) }
            @if header.landed_by != header.author { span { "landed by " (text::subject(&header.landed_by)) } }
            @if let Some(branch) = branch { span { "on the branch " (branch) } }
            span { (day) " " (time) " UTC" }
            span { (text::count(*change_count, "file")) }
            code title="Change id" { (text::name(header.change_id.as_str().as_bytes())) }
        }
    }
}
