//! Turns what a reviewer does into calls on a replica.

use std::collections::BTreeMap;

use futures::TryStreamExt;
use trunkline_model::{
    Change, ChangeId, Changes, CheckResult, Comment, DraftVersion, Mode, RepoPath, RetryId,
    Revision, VersionNumber, pack_content,
};
use trunkline_protocol::{
    DraftAction, DraftUpdate, ErrorCode, LandRequest, NewChangeset, NewReview, ObjectRequester,
    PackedObject, Result, Role, SaveRequest, SubmitRequest, Submitted,
};
use trunkline_replica::{Replica, State};
use trunkline_repo::{DraftService, ReadService, RequestContext, WriteService};

use super::{Action, Answer, Edit, LINE_COUNT, Request};
use crate::requests::context_of;

/// The text that a request leaves in its version's message, its vote's comment or its check's link.
pub(super) fn marker(index: usize) -> String {
    format!("http://request/{index}")
}

pub(super) fn land_id(index: usize) -> ChangeId {
    ChangeId::new(format!("land-{index}")).expect("it is an id")
}

/// The agent is the only token that acts for somebody.
pub(super) fn person(name: &str) -> &str {
    if name == "agent" { "olga" } else { name }
}

pub(super) fn policy_path() -> RepoPath {
    RepoPath::new("team/POLICY").expect("it is a path")
}

/// `None` deletes a file.
fn changeset(
    change_id: ChangeId,
    index: usize,
    files: BTreeMap<RepoPath, Option<String>>,
) -> (NewChangeset, Vec<PackedObject>) {
    let mut objects = Vec::new();
    let changes = files.into_iter().map(|(path, text)| {
        let Some(text) = text else { return Change::delete(path) };
        let (file, packed) = pack_content(text.as_bytes(), Mode::File);
        objects.extend(packed.into_iter().map(PackedObject::from));
        Change::write(path, file)
    });
    let changes = Changes::new(changes.collect()).expect("the files are distinct");
    (
        NewChangeset {
            change_id,
            message: marker(index),
            authorship: None,
            changes,
            git_commit: None,
        },
        objects,
    )
}

/// The first of several edits has the same text every time, so that a path can outlast a new version.
fn edited(edits: &[Edit], index: usize) -> BTreeMap<RepoPath, Option<String>> {
    let file = |(at, &(file, edited_line)): (usize, &Edit)| {
        let text = if at == 0 && edits.len() > 1 { "same\n".into() } else { format!("{index}\n") };
        let line = |line| if line == edited_line { text.clone() } else { format!("line {line}\n") };
        (
            RepoPath::new(format!("team/{}/{file}", file % 2)).expect("it is a path"),
            Some((0..LINE_COUNT).map(line).collect()),
        )
    };
    edits.iter().enumerate().map(file).collect()
}

pub(super) async fn send(
    replica: Replica,
    state: State,
    index: usize,
    request: Request,
) -> Result<Answer> {
    let Request { caller, action, base, .. } = request;
    let role = if caller == "admin" { Role::Admin } else { Role::Land };
    let context = &context_of(caller, role, Some(person(caller)).filter(|it| *it != caller));
    let retry_id = RetryId::of(marker(index));
    let land = async |files| {
        let (changeset, objects) = changeset(land_id(index), index, files);
        let (stack, retry_id) = (vec![changeset], Some(retry_id));
        let request = LandRequest { base, stack, objects, retry_id, ..Default::default() };
        replica.land(context, request).await.map(Answer::Landed)
    };
    let update = async |id, action| {
        replica
            .update_draft(context, DraftUpdate { id, retry_id, action })
            .await
            .map(|_| Answer::Done)
    };
    match action {
        Action::SetPolicy(rules) => land([(policy_path(), rules.map(|it| it.text()))].into()).await,
        Action::LandDirectly(edit) => land(edited(&[edit], index)).await,
        Action::Save { draft, parent, edits } => {
            let base = match parent {
                Some(parent) => replica.draft_version(context, parent).await?.base,
                None => base,
            };
            let (changeset, objects) = changeset(draft, index, edited(&edits, index));
            let (stack, replaces) = (vec![changeset], Vec::new());
            let request = SaveRequest {
                retry_id,
                base,
                base_id: None,
                parent,
                stack,
                replaces,
                objects,
                spares_other_saves: false,
                keeps_mode: Vec::new(),
            };
            Ok(Answer::Saved(replica.save_drafts(context, request).await?[0]))
        }
        Action::SaveAgain(number) => {
            let DraftVersion { draft: change_id, base, parent, message, .. } =
                replica.draft_version(context, number).await?;
            let changes = replica.draft_changes(context, number, RepoPath::root()).await?.items;
            let changes = Changes::new(changes.into_iter().map(|it| it.change).collect())?;
            let changeset =
                NewChangeset { change_id, message, authorship: None, changes, git_commit: None };
            let (stack, replaces, objects) = (vec![changeset], vec![number], Vec::new());
            let request = SaveRequest {
                retry_id,
                base,
                base_id: None,
                parent,
                stack,
                replaces,
                objects,
                spares_other_saves: false,
                keeps_mode: Vec::new(),
            };
            Ok(Answer::Saved(replica.save_drafts(context, request).await?[0]))
        }
        Action::Vote(id, version, vote) => {
            let comments = vec![Comment { text: marker(index), ..Comment::default() }];
            let review = NewReview {
                version: Some(version),
                vote: Some(vote),
                comments,
                ..NewReview::default()
            };
            update(id, DraftAction::Review(review)).await
        }
        Action::Check(id, version, passed) => {
            let (name, link) = ("team:test".into(), Some(marker(index)));
            update(
                id,
                DraftAction::Check(CheckResult {
                    guard: None,
                    name,
                    at: Revision::Draft(version),
                    passed,
                    link,
                }),
            )
            .await
        }
        Action::Rebase(id) => update(id, DraftAction::Rebase).await,
        Action::Abandon(id) => update(id, DraftAction::Abandon).await,
        Action::Submit { draft: id, version, wait } => {
            let request = SubmitRequest { id, retry_id, version, wait, override_reason: None };
            Ok(match replica.submit_draft(context, request).await? {
                Submitted::Landed { seq } => Answer::Landed(seq),
                Submitted::Waiting { .. } => Answer::Done,
            })
        }
        Action::ReadContents(number) => read_contents(&replica, &state, context, number).await,
    }
}

/// Fails for good only if an acknowledged version, or a content of a live version, is missing.
async fn read_contents(
    replica: &Replica,
    state: &State,
    context: &RequestContext,
    number: VersionNumber,
) -> Result<Answer> {
    let version = replica.draft_version(context, number).await?;
    for change in replica.draft_changes(context, number, RepoPath::root()).await?.items {
        let ids = Vec::from_iter(change.change.file.map(|file| file.content.into()));
        match replica.objects(context, ids, ObjectRequester::Client).try_concat().await {
            Err(error) if error.code == ErrorCode::NotFound => {
                // The week may have been closed after this replica last caught up.
                replica.draft_events(context, None).await?;
                if !state.info().has_expired(version.week) {
                    return Err(error);
                }
            }
            found => drop(found?),
        }
    }
    Ok(Answer::Done)
}
