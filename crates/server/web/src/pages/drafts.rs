//! Lists of drafts: those that concern the reader, or all drafts in one state.

use axum::Extension;
use axum::extract::Path;
use axum::response::{IntoResponse, Redirect};
use http::Uri;
use maud::{Markup, html};
use trunkline_http::ApiResult;
use trunkline_model::{ChangeId, DraftState, RepoPath, VersionNumber};
use trunkline_protocol::{DraftPage, DraftQuery, DraftSummary, Error, NeedKind, Result};
use trunkline_repo::Repo;

use crate::layout::{self, Section};
use crate::link::{query, query_text, review_link, with_query};
use crate::text;

/// A query's page can be empty although more drafts follow, so a list reads on until it has this many.
const LIST_DRAFTS_MIN: usize = 30;
const LIST_PAGES_MAX: usize = 8;
const STATES: [DraftState; 4] =
    [DraftState::Open, DraftState::Landed, DraftState::Abandoned, DraftState::Expired];

/// Leads from a draft's id to the review of its newest version.
pub(crate) async fn newest(Path(id): Path<String>, Extension(repo): Extension<Repo>) -> ApiResult {
    let draft =
        repo.drafts().draft(repo.context(), ChangeId::new(id).map_err(Error::from)?).await?;
    Ok(Redirect::temporary(&review_link(draft.newest().number)).into_response())
}

pub(crate) async fn drafts(Extension(repo): Extension<Repo>, uri: Uri) -> ApiResult {
    let asked = query_text(&uri, "state");
    let state = STATES.into_iter().find(|state| Some(state.to_string()) == asked);
    let lists = match state {
        Some(state) => filtered(&repo, &uri, state).await?,
        None => inbox(&repo).await?,
    };
    let content = html! {
        .bar {
            h1 { "Drafts" }
            nav.tabs {
                a href="/drafts" aria-current=[state.is_none().then_some("page")] { "For you" }
                @for own in STATES {
                    a.capital href={ "/drafts?state=" (own) } aria-current=[(state == Some(own)).then_some("page")] { (own) }
                }
            }
        }
        (lists)
    };
    layout::page(&repo, Section::Drafts, "Drafts", content)
}

async fn inbox(repo: &Repo) -> Result<Markup> {
    let me = &repo.context().caller().actor().name;
    let reviewer = DraftQuery { reviewer: Some(me.clone()), ..DraftQuery::default() };
    let (waiting, mut reviewed, mine) = futures::try_join!(
        read(repo, DraftQuery { only_awaiting: Some(true), ..reviewer.clone() }),
        read(repo, reviewer),
        read(repo, DraftQuery { author: Some(me.clone()), ..DraftQuery::default() }),
    )?;
    reviewed.drafts.retain(|draft| !draft.awaits_reviewer);
    let none_waiting = match waiting.next {
        Some(_) => "None of the newest drafts waits for you.",
        None => "Nothing waits for you.",
    };
    let more = |role, next: Option<VersionNumber>| {
        let address = |after| {
            format!(
                "/drafts?state=open&{role}={}&after={after}",
                crate::link::encode(me.as_bytes())
            )
        };
        html! { @if let Some(after) = next { .pager { a.button href=(address(after)) { "More" } } } }
    };
    Ok(html! {
        h2.day { "Waiting for your review" }
        #waiting { (list(&waiting.drafts, none_waiting)) }
        (more("awaiting=1&reviewer", waiting.next))
        @if !reviewed.drafts.is_empty() {
            h2.day { "Reviewed by you" }
            (list(&reviewed.drafts, ""))
            (more("reviewer", reviewed.next))
        }
        h2.day { "Your open drafts" }
        #yours { (list(&mine.drafts, "You have no open draft.")) }
        (more("author", mine.next))
    })
}

async fn filtered(repo: &Repo, uri: &Uri, state: DraftState) -> Result<Markup> {
    let path = RepoPath::file_or_folder(query(uri, "path"))?;
    let after = query_text(uri, "after").map(|after| after.parse()).transpose();
    let wanted = DraftQuery {
        state: Some(state),
        author: query_text(uri, "author"),
        reviewer: query_text(uri, "reviewer"),
        only_awaiting: query_text(uri, "awaiting").map(|_| true),
        is_brief: None,
        on_top_of: None,
        path: (!path.is_root()).then_some(path),
        after: after.map_err(|cause| Error::invalid(format!("{cause}")))?,
    };
    let page = read(repo, wanted).await?;
    Ok(html! {
        form.filters {
            input type="hidden" name="state" value=(state);
            @if query_text(uri, "awaiting").is_some() { input type="hidden" name="awaiting" value="1"; }
            @for (name, label) in [("author", "Author"), ("reviewer", "Reviewer"), ("path", "File or folder")] {
                input name=(name) placeholder=(label) aria-label=(label) value=[query_text(uri, name)];
            }
            button { "Filter" }
        }
        (list(&page.drafts, "No draft matches."))
        @if let Some(next) = page.next {
            .pager { a.button rel="next" href=(with_query("/drafts", uri, &[("after", &next.to_string())])) { "Older" } }
        }
    })
}

async fn read(repo: &Repo, mut query: DraftQuery) -> Result<DraftPage> {
    let mut drafts = Vec::new();
    for _ in 0..LIST_PAGES_MAX {
        let page = repo.drafts().list_drafts(repo.context(), query.clone()).await?;
        drafts.extend(page.drafts);
        query.after = page.next;
        if query.after.is_none() || drafts.len() >= LIST_DRAFTS_MIN {
            break;
        }
    }
    Ok(DraftPage { drafts, next: query.after })
}

fn list(drafts: &[DraftSummary], if_empty: &str) -> Markup {
    html! {
        ul.drafts.card {
            @for draft in drafts {
                @let (day, time) = text::day_and_time(draft.newest.time);
                li {
                    a.seq href=(review_link(draft.newest.number)) { (draft.newest.number) }
                    a.subject href=(review_link(draft.newest.number)) { (text::subject(&draft.newest.message)) }
                    span.tags { (tags(draft)) }
                    span.author { (text::subject(&draft.authors.join(", "))) }
                    span.files.faint { (text::count(draft.newest.change_count, "file")) }
                    time.faint title={ (time) " UTC" } { (day) }
                }
            }
            @if drafts.is_empty() { li.faint { (if_empty) } }
        }
    }
}

fn tags(draft: &DraftSummary) -> Markup {
    let approvals = draft.approvers.as_ref().map_or(0, Vec::len);
    let has_failed = draft.failed_checks.is_some();
    html! {
            @if let Some(branch) = &draft.branch { span.tag { "for " (branch) } }
            @if let Some(seq) = draft.seq { span.tag { "landed as " (text::revision(seq, draft.branch.as_ref())) } }
            @if let Some(parent) = draft.newest.parent { a.tag href=(review_link(parent)) { "on top of " (parent) } }
        @if approvals > 0 { span.tag.added { (text::count(approvals as u64, "approval")) } }
            @if draft.waiting.is_some() { span.tag { "submit waiting" } }
            @if let Some((words, reason)) = draft.end_of_submit() { span.tag.removed title=(reason) { (words) } }
            @for &need in &draft.needs {
                span.tag.removed[!matches!(need, NeedKind::Approval | NeedKind::Queue) && (need != NeedKind::Check || has_failed)] {
                    (match need {
                        NeedKind::Approval => "needs approval",
                        NeedKind::Unblock => "blocked",
                        NeedKind::Check if has_failed => "a check failed",
                        NeedKind::Check => "needs a check",
                        NeedKind::OtherContent => "a content is refused",
    NeedKind::SmallerFile => "a file is too large",
                        NeedKind::Rebase => "needs a rebase",
                        NeedKind::Reopen => "needs a new save",
                        NeedKind::Queue if draft.waiting.is_some() => "waits for the queue",
                        NeedKind::Queue => "needs the queue",
                        NeedKind::Unknown => "cannot land yet",
                    })
                }
            }
        }
}
