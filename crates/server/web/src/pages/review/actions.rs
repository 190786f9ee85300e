//! Carries out what the forms of a review page ask for. `session` has checked that the page sent them.

use axum::Extension;
use axum::extract::Path;
use axum::response::IntoResponse;
use bytes::Bytes;
use percent_encoding::percent_decode_str;
use serde::Deserialize;
use trunkline_http::{ApiResult, rebase_version};
use trunkline_model::{Comment, RepoPath, RetryId, VersionNumber, Vote};
use trunkline_protocol::{
    DraftAction, DraftUpdate, Error, NeedKind, NewReview, Result, SubmitRequest,
};
use trunkline_repo::Repo;

use super::parse_version;
use crate::link::review_link;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Form {
    action: Action,
    /// The script keeps this id until the request succeeds, so sending a form again is safe.
    retry_id: String,
    /// The name that the page shows. Signing in on another page changes the session of this one too.
    shown_name: Option<String>,
    #[serde(default)]
    text: String,
    thread: Option<u64>,
    /// Percent-encoded once more, because a path need not be UTF-8.
    path: Option<String>,
    line: Option<u32>,
    #[serde(default)]
    old_side: bool,
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Action {
    Comment,
    Approve,
    Block,
    Withdraw,
    Resolve,
    Reopen,
    Rebase,
    Abandon,
    Submit,
    Wait,
    Cancel,
}

/// Answers with the address to show next, or with nothing if the page should be shown again.
pub(crate) async fn act(
    Path(version): Path<String>,
    Extension(repo): Extension<Repo>,
    body: Bytes,
) -> ApiResult {
    let form: Form = serde_urlencoded::from_bytes(&body)
        .map_err(|cause| Error::invalid(format!("the form is malformed: {cause}")))?;
    let (version, context) = (parse_version(&version)?, repo.context());
    let name = &context.caller().actor().name;
    if let Some(shown_name) = form.shown_name.as_ref().filter(|shown_name| *shown_name != name) {
        return Err(Error::forbidden(format!(
            "this page was opened as {shown_name}, but you have since signed in as {name}; reload it"
        ))
        .into());
    }
    let shown = repo.drafts().draft_version(context, version).await?;
    let id = shown.draft.clone();
    let retry_id = RetryId::of(&form.retry_id);
    let action = match form.action {
        Action::Submit | Action::Wait => {
            let (version, wait) = (Some(version), form.action == Action::Wait);
            let request = SubmitRequest { retry_id, version, wait, ..SubmitRequest::new(id) };
            match repo.drafts().submit_draft(context, request.clone()).await {
                // The page has offered to land the draft, which under a queue means to enter it.
                Err(refusal) if needs_only_the_queue(&refusal) => {
                    repo.drafts()
                        .submit_draft(context, SubmitRequest { wait: true, ..request })
                        .await?
                }
                outcome => outcome?,
            };
            return Ok(().into_response());
        }
        Action::Rebase => {
            let (draft, amendment) = rebase_version(&repo, &shown, retry_id).await?;
            let mut next = review_link(draft.newest().number);
            next.extend(
                amendment.map(|save| format!("?against={version}&amended={}", save.number)),
            );
            return Ok(next.into_response());
        }
        Action::Abandon => DraftAction::Abandon,
        Action::Cancel => DraftAction::CancelSubmit,
        _ => DraftAction::Review(form.review(version)?),
    };
    repo.drafts().update_draft(context, DraftUpdate { id, retry_id, action }).await?;
    Ok(().into_response())
}

fn needs_only_the_queue(refusal: &Error) -> bool {
    refusal.needs.iter().flat_map(|needs| &needs.0).map(|need| need.kind).eq([NeedKind::Queue])
}

impl Form {
    fn review(&self, version: VersionNumber) -> Result<NewReview> {
        let Form { action, thread, line, old_side, .. } = *self;
        let text = self.text.trim().replace("\r\n", "\n");
        if action == Action::Comment && text.is_empty() {
            return Err(Error::invalid("the comment is empty; write something first"));
        }
        let decode = |path: &String| RepoPath::new(Vec::from_iter(percent_decode_str(path)));
        let path = self.path.as_ref().map(decode).transpose()?;
        let comment = (!text.is_empty()).then_some(Comment { text, path, line, old_side, thread });
        let thread_if = |wanted| Vec::from_iter(thread.filter(|_| action == wanted));
        Ok(NewReview {
            version: Some(version),
            vote: match action {
                Action::Approve => Some(Vote::Approve),
                Action::Block => Some(Vote::Block),
                Action::Withdraw => Some(Vote::Withdraw),
                _ => None,
            },
            comments: Vec::from_iter(comment),
            resolve: thread_if(Action::Resolve),
            reopen: thread_if(Action::Reopen),
        })
    }
}
