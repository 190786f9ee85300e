//! The review of one version of a draft.
//!
//! The address names a version, so a vote is always a vote on the files that the page showed.
//! `files` chooses what is compared, `status` shows what the draft needs, `conversation` shows
//! comments and events, and `actions` carries out what the page's forms ask for.

pub(crate) mod actions;
mod conversation;
mod files;
mod rights;
mod status;

use axum::Extension;
use axum::extract::State;
use http::Uri;
use maud::{Markup, html};
use percent_encoding::percent_decode_str;
use trunkline_http::ApiResult;
use trunkline_model::{
    Actor, ChangeId, DraftState, DraftVersion, Layer, RepoPath, Revision, Seq, VersionNumber,
};
use trunkline_protocol::{
    Draft, DraftQuery, DraftSummary, Error, ErrorCode, Freshness, Result, Role,
};
use trunkline_repo::Repo;

use self::conversation::Conversation;
use self::rights::Rights;
use crate::diff_view::DiffView;
use crate::layout::{self, Section, pager};
use crate::link::{Place, link, query, query_text, review_link};
use crate::{Site, edits, markdown, text};

/// How many of the drafts beneath a version are listed, and how many of those above are searched for a submit.
const STACK_SHOWN_MAX: usize = 16;

/// What all parts of the page show.
struct Review {
    draft: Draft,
    version: DraftVersion,
    /// The older version that `version` is compared to. Without one it is compared to its base.
    against: Option<DraftVersion>,
    /// Whether the reader may comment and vote. Only an open draft accepts either.
    may_write: bool,
    rights: Rights,
    /// A draft above this one whose waiting submit will land this one too.
    carrier: Option<DraftSummary>,
}

impl Review {
    fn is_newest(&self) -> bool {
        self.version.number == self.draft.newest().number
    }

    fn is_open(&self) -> bool {
        self.draft.state == DraftState::Open
    }

    fn root(&self) -> Place {
        Place::root(Revision::Draft(self.version.number))
    }
}

pub(crate) async fn review(
    State(web): Site,
    Extension(repo): Extension<Repo>,
    uri: Uri,
) -> ApiResult {
    let mut parts = uri.path().splitn(4, '/').skip(2);
    let number = parse_version(parts.next().unwrap_or_default())?;
    let path = percent_decode_str(parts.next().unwrap_or_default());
    let path = RepoPath::file_or_folder(Vec::from_iter(path))?;
    let version = repo.drafts().draft_version(repo.context(), number).await?;
    let draft = repo.drafts().draft(repo.context(), version.draft.clone()).await?;
    let against = query_text(&uri, "against").map(|it| parse_version(&it)).transpose()?;
    let amended = query_text(&uri, "amended").map(|text| parse_version(&text)).transpose()?;
    let older = |wanted| {
        let found = draft.versions.iter().find(|it| it.number == wanted && wanted < number);
        let missing =
            || Error::not_found(format!("{wanted} is not an older version of this draft"));
        found.cloned().ok_or_else(missing)
    };
    let against = against.map(older).transpose()?;
    let may_write =
        repo.context().caller().grant.role >= Role::Land && draft.state == DraftState::Open;
    let budget = repo.context().budget.clone();
    budget.keep(budget.reserve(conversation::memory_bytes(&draft)).await?);
    let above = drafts_on_top_of(&repo, &draft.id).await?;
    let carrier = match draft.state == DraftState::Open && draft.waiting.is_none() {
        true => submitted_above(&repo, above.clone()).await?,
        false => None,
    };
    let rights = Rights::of_caller(&repo, &draft, carrier.as_ref()).await?;
    let review = Review { draft, version, against, may_write, rights, carrier };

    let stack = versions_beneath(&repo, &review.version).await?;
    let (is_one_file, after) = (!path.is_root(), query(&uri, "after"));
    let compare = async {
        // The file lists are kept for good, so reading them does not tell of expiry.
        for version in review.against.iter().chain([&review.version]) {
            match repo.overlay(Layer::Draft(version.number)).await {
                Err(error) if error.code == ErrorCode::Expired => return Err(error),
                _ => {}
            }
        }
        let page = files::page(&repo, &review, &path, RepoPath::file_or_folder(&after)?).await?;
        let window = edits::window(&uri, is_one_file);
        Ok::<_, Error>((edits::compare(&web, &repo, page.items, window).await?, page.next))
    };
    // The review outlives the contents of a version, which are deleted some weeks after its save.
    let compared = match compare.await {
        Err(error) if error.code == ErrorCode::Expired => Err(error.message),
        other => Ok(other?),
    };
    let edits = compared.as_ref().map_or(&[][..], |((edits, _), _)| edits);
    let commented_files = conversation::commented_files(&repo, &review.draft, edits).await;
    let render = move || {
        let mut conversation = Conversation::new(&review, commented_files);
        let files = match compared {
            Err(reason) => html! { p.card.empty { (reason) } },
            Ok(((mut edits, colours), next)) => {
                files::warn_of_hidden_lines(&mut edits);
                let address = review_link(number);
                let pager = pager(&address, &uri, next.as_ref().map(RepoPath::as_bytes));
                let mut view = DiffView {
                    uri: &uri,
                    address,
                    is_one_file,
                    colours,
                    branch: review.draft.branch.as_ref(),
                };
                html! {
                    (view.summary(&edits, !is_one_file && after.is_empty() && next.is_none()))
                    (pager)
                    (view.cards(&edits, &mut conversation))
                    (pager)
                }
            }
        };
        let content = html! {
            .review data-act={ "/act/" (number) } {
                (heading(&review, &stack))
                (drafts_above(&above))
                @if let Some(amended) = amended {
                    p.note.warning #amended {
                        "The rebase has also taken in " (version_link(amended))
                        ", which somebody else has saved beneath this draft. Read it before you approve or submit."
                    }
                }
                (status::card(&review))
                (versions(&review))
                (earlier_message(&review))
                (files)
                (conversation.rest())
            }
        };
        let title = format!("{number}: {}", text::subject(&review.version.message));
        layout::page(&repo, Section::Drafts, &title, content)
    };
    budget.compute(render).await?
}

fn parse_version(text: &str) -> Result<VersionNumber> {
    text.parse().map_err(|cause| Error::invalid(format!("{cause}")))
}

async fn drafts_on_top_of(repo: &Repo, id: &ChangeId) -> Result<Vec<DraftSummary>> {
    let query = DraftQuery { on_top_of: Some(id.clone()), ..DraftQuery::default() };
    Ok(repo.drafts().list_drafts(repo.context(), query).await?.drafts)
}

/// The nearest of these drafts, and of those above them, that has a waiting submit.
async fn submitted_above(
    repo: &Repo,
    mut found: Vec<DraftSummary>,
) -> Result<Option<DraftSummary>> {
    for next in 0..STACK_SHOWN_MAX {
        let Some(draft) = found.get(next).filter(|_| found.iter().all(|it| it.waiting.is_none()))
        else {
            break;
        };
        found.extend(drafts_on_top_of(repo, &draft.newest.draft).await?);
    }
    Ok(found.into_iter().find(|draft| draft.waiting.is_some()))
}

/// A version beneath the one that the page shows.
struct Parent {
    version: DraftVersion,
    /// The number of its draft's land, and the version that landed.
    landed_as: Option<(Seq, DraftVersion)>,
}

async fn versions_beneath(repo: &Repo, version: &DraftVersion) -> Result<Vec<Parent>> {
    let mut stack = Vec::<Parent>::new();
    while let Some(parent) = stack.last().map_or(version, |last| &last.version).parent
        && stack.len() < STACK_SHOWN_MAX
    {
        let version = repo.drafts().draft_version(repo.context(), parent).await?;
        let mut landed_as = None;
        if version.base.is_on_branch()
            || repo.find_change(version.draft.clone(), Freshness::Known).await?.is_some()
        {
            let draft = repo.drafts().draft(repo.context(), version.draft.clone()).await?;
            landed_as = draft.seq.map(|seq| (seq, draft.newest().clone()));
        }
        stack.push(Parent { version, landed_as });
    }
    Ok(stack)
}

fn heading(review: &Review, stack: &[Parent]) -> Markup {
    let Review { draft, version, .. } = review;
    let (day, time) = text::day_and_time(version.time);
    let description = version.message.split_once('\n').map_or("", |(_, rest)| rest.trim());
    html! {
        .bar {
            h1 { span.seq { (version.number) } (text::subject(&version.message)) }
            nav.tabs {
                a href="#conversation" { "Conversation" }
                a href=(link("tree", Revision::Draft(version.number), b"")) { "Browse" }
            }
        }
        p.facts {
            span class={ "badge capital " (draft.state) } { (draft.state) }
            b { (text::subject(&draft.authors.join(", "))) }
            span { (day) " " (time) " UTC" }
            span { "written on " @if draft.branch.is_some() { "the branch " } (layout::number(version.base, draft.branch.as_ref())) }
            span { (text::count(version.change_count, "path")) }
            code title="The draft's id" { (text::name(draft.id.as_str().as_bytes())) }
        }
        @if !description.is_empty() { .description { (markdown::remark(description, &review.root())) } }
        @if !stack.is_empty() {
            ul.stack.card {
                li.faint { "This draft lies on top of other drafts. Submitting it also lands those that have not landed:" }
                @for Parent { version: below, landed_as } in stack {
                    li {
                        a href=(review_link(below.number)) { span.seq { (below.number) } " " (text::subject(&below.message)) }
                        @if let Some((seq, landed)) = landed_as {
                            span.tag {
                                @if landed.saved_as() != below.saved_as() { "replaced by " (landed.number) ", which " }
                                "landed as " (text::revision(*seq, draft.branch.as_ref()))
                            }
                        }
                    }
                }
                @if stack.last().is_some_and(|last| last.version.parent.is_some()) { li.faint { "…" } }
            }
        }
    }
}

fn drafts_above(above: &[DraftSummary]) -> Markup {
    html! {
        @if !above.is_empty() {
            ul.stack.card #above {
                li.faint { "These open drafts lie on top of this one:" }
                @for DraftSummary { newest, .. } in above {
                    li { a href=(review_link(newest.number)) { span.seq { (newest.number) } " " (text::subject(&newest.message)) } }
                }
            }
        }
    }
}

/// The message of the compared version, if the shown version has another.
fn earlier_message(review: &Review) -> Markup {
    html! {
        @if let Some(older) = review.against.as_ref().filter(|older| older.message != review.version.message) {
            section.card #earlier-message {
                .caption { "The message has changed. In " (older.number) " it was:" }
                .comment { (markdown::remark(&older.message, &review.root())) }
            }
        }
    }
}

/// Links to each version, and to the differences from each older one.
fn versions(review: &Review) -> Markup {
    let (shown, against) = (review.version.number, review.against.as_ref().map(|it| it.number));
    let numbers = review.draft.versions.iter().map(|version| version.number);
    let current = |is_current: bool| is_current.then_some("page");
    html! {
        @if review.draft.versions.len() > 1 {
            .versions {
                span.faint { "Show" }
                nav.tabs #shown {
                    @for number in numbers.clone() {
                        a href=(review_link(number)) aria-current=[current(number == shown)] { (number) }
                    }
                }
                span.faint { "compared to" }
                nav.tabs #against {
                    a href=(review_link(shown)) aria-current=[current(against.is_none())] { "its base" }
                    @for number in numbers.filter(|number| *number < shown) {
                        a href={ (review_link(shown)) "?against=" (number) } aria-current=[current(against == Some(number))] { (number) }
                    }
                }
            }
        }
    }
}

fn actor(actor: &Actor) -> Markup {
    html! {
        b { (text::subject(&actor.name)) }
        @if let Some(person) = &actor.acts_for { " (for " (text::subject(person)) ")" }
    }
}

fn version_link(number: VersionNumber) -> Markup {
    html! { a.seq href=(review_link(number)) { (number) } }
}
