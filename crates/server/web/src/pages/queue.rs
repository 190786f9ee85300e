//! The merge queue's entries, and why each waits.

use axum::Extension;
use futures::{StreamExt, TryStreamExt, stream};
use http::Uri;
use maud::html;
use trunkline_http::ApiResult;
use trunkline_model::{EntryState, RepoPath, Revision};
use trunkline_protocol::{Error, QueueQuery};
use trunkline_repo::Repo;

use crate::edits::READS_AT_ONCE;
use crate::layout::{self, Section};
use crate::link::{link, query, query_text, review_link, with_query};
use crate::text;

pub(crate) async fn queue(Extension(repo): Extension<Repo>, uri: Uri) -> ApiResult {
    let path = RepoPath::file_or_folder(query(&uri, "path"))?;
    let after = query_text(&uri, "after").map(|after| after.parse()).transpose();
    let after = after.map_err(|_| Error::invalid("`after` must be a number"))?;
    let page = repo.drafts().queue(repo.context(), QueueQuery { path, after, limit: None }).await?;
    let read_subject = async |number| {
        let version = repo.drafts().draft_version(repo.context(), number).await?;
        Ok::<_, Error>(text::subject(&version.message))
    };
    let reads = Vec::from_iter(page.entries.iter().map(|entry| read_subject(entry.version)));
    let subjects: Vec<_> = stream::iter(reads).buffered(READS_AT_ONCE).try_collect().await?;
    let content = html! {
        .bar { h1 { "Queue" } span.faint { (page.total) " in all folders" } }
        form.filters {
            input name="path" placeholder="File or folder" aria-label="File or folder" value=[query_text(&uri, "path")];
            button { "Filter" }
        }
        ul.drafts.queue.card {
            @for (entry, subject) in page.entries.iter().zip(subjects) {
                @let is_in_trouble = matches!(entry.state, EntryState::Failed | EntryState::Blocked);
                li {
                    a.seq href=(review_link(entry.version)) { (entry.version) }
                    a.subject href=(review_link(entry.version)) { (subject) }
                    span.tags {
                        span.tag.added[entry.state == EntryState::Passed].removed[is_in_trouble] { (entry.state) }
                        @if let Some(number) = entry.candidate {
                            a.tag href=(link("tree", Revision::Candidate(number), b"")) { (number) }
                        }
                    }
                    span.author { (text::subject(entry.submitter.person())) }
                    span.why.faint { (layout::queue_message(&entry.message)) }
                }
            }
            @if page.entries.is_empty() { li.faint { "No entry waits here." } }
        }
        @if let Some(next) = page.next {
            .pager { a.button rel="next" href=(with_query("/queue", &uri, &[("after", &next.to_string())])) { "Later entries" } }
        }
    };
    layout::page(&repo, Section::Queue, "Queue", content)
}
