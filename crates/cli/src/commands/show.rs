use std::collections::HashSet;
use std::time::Duration;

use console::style;
use serde_json::{Value, json};
use tokio::time::timeout;
use trunkline_client::Client;
use trunkline_model::{
    Change, CheckReport, Extensions, RefName, RepoPath, Review, Revision, RevisionName, Selection,
    Seq, Vote,
};
use trunkline_protocol::{Draft, Error, ErrorCode, Freshness, LogRequest, NewChangeset, Summary};
use trunkline_working_copy::{
    ContentStore, FileEdit, edits_between, recorded_renames, renames_in_commit,
};

use super::diff::{Detail, print_stored};
use crate::context::Context;
use crate::drafts::{SHORT_ID_BYTES, actor_text, find_commit};
use crate::error::{CommandError, Result};
use crate::flags::resolve_number;
use crate::named_revision::NamedRevision;
use crate::render::{self, harmless, named, summary_json};
use crate::ui::Ui;
use crate::working_copy::{CurrentWorkingCopy, NodeHost, commit_json, path_text};

/// How long `show` waits for the review of a land.
const REVIEW_WAIT: Duration = Duration::from_secs(5);
/// Git abbreviates an id to no fewer digits than this by default.
const GIT_ID_DIGITS: std::ops::RangeInclusive<usize> = 7..=40;

/// Show the author, message and files of a landed change or a local commit
///
/// For a landed change, it also shows the approvals and checks of its draft, and the reason for any
/// override of the policy.
#[derive(clap::Args)]
pub struct Args {
    /// A trunk number, `head`, a tag, a branch, `BRANCH@K`, or the start of a local commit's id or of a Git commit id [default: the newest
    /// local commit, or else the change that the working copy is based on]
    #[arg(value_name = "N")]
    which: Option<String>,
    /// Also show the changes line by line; in JSON they are in `patches`
    #[arg(short, long)]
    patch: bool,
}

pub fn run(context: &Context, Args { which, patch }: Args) -> Result {
    let seq = which.as_ref().and_then(|text| text.parse::<Seq>().ok());
    // A shorter run of digits is a trunk number, even if a local commit's id starts with it.
    let may_be_local = seq.is_none() || which.as_ref().is_some_and(|it| it.len() >= SHORT_ID_BYTES);
    let current = match (may_be_local.then(|| CurrentWorkingCopy::here(context)), &which) {
        (None | Some(Err(_)), Some(name)) => {
            return show_land(context, find_land(context, name)?, Some(name), patch);
        }
        (Some(Ok(current)), _) => current,
        _ => return Err(CommandError::usage("outside a working copy, give a land's number")),
    };
    let working_copy = current.open_to_read()?;
    let stack = working_copy.stack();
    let index = match &which {
        Some(start) => find_commit(&stack, start)?,
        None => stack.len().checked_sub(1),
    };
    let Some(index) = index else {
        working_copy.unlock()?;
        let seq = match &which {
            Some(name) => find_land(context, name)?,
            // Another cluster gives the base's number to another land.
            None => current.host.client().map(|_| working_copy.origin().base)?,
        };
        return show_land(context, seq, which.as_deref(), patch);
    };
    let (commit, edits) = (stack[index], patch.then(|| working_copy.edits_of(index)).transpose()?);
    working_copy.unlock()?;
    describe(&context.ui, &commit_header(commit), &commit.message, &commit.changes)?;
    finish(context, commit_json(commit), &commit.changes, edits, working_copy.contents())
}

/// The land with this number or this Git id.
fn find_land(context: &Context, name: &str) -> Result<Seq> {
    let is_numbered = name.contains('@');
    match name.parse() {
        Ok(name @ (RevisionName::Head(None) | RevisionName::Named(_, _, None))) => {
            match context.block_on(resolve_number(name, &context.client()?)) {
                // The user may as well have meant a local commit.
                Err(error) if error.code() == Some(ErrorCode::NotFound) && !is_numbered => {}
                found => return found,
            }
        }
        // A version such as `d123456` is also the start of a Git id.
        Ok(RevisionName::Fixed(Revision::Draft(version)))
            if !GIT_ID_DIGITS.contains(&name.len()) =>
        {
            return Err(CommandError::usage(format!("{version} is a version of a draft"))
                .hint(format!("run `trunkline draft show {version}`")));
        }
        _ => {}
    }
    let number = name.parse::<Seq>().ok();
    let may_be_git_id =
        GIT_ID_DIGITS.contains(&name.len()) && name.bytes().all(|it| it.is_ascii_hexdigit());
    let unknown = || {
        CommandError::usage(format!("{name:?} is not a number, a local commit, a branch or a tag"))
            .hint("`trunkline log` lists the lands, and `trunkline status` the local commits")
    };
    if !may_be_git_id {
        return number.ok_or_else(unknown);
    }
    let client = context.client()?;
    let found = context.block_on(async {
        // Some Git ids start with decimal digits only.
        match number {
            Some(seq) if seq <= client.head(Freshness::Known).await? => Ok(Some(seq)),
            _ => client.find_git_commit(&name.to_ascii_lowercase()).await,
        }
    });
    let not_found = || Error::not_found(format!("no local commit or Git id starts with {name}"));
    Ok(found?.or(number).ok_or_else(not_found)?)
}

/// The earlier lands of the imported commit whose last land is `last`.
async fn earlier_parts(client: &Client, last: &Summary) -> Result<Vec<Seq>> {
    let (id, mut parts) = (last.header.change_id.as_str(), Vec::new());
    // The id of an import into a folder names that folder.
    let separator = if id.contains('@') { '.' } else { ':' };
    while let Ok(part) =
        trunkline_model::ChangeId::new(format!("{id}{separator}{}", parts.len() + 1))
        && let Some(seq) = match last.seq.branch() {
            // A land on the trunk must stay readable without a quorum.
            None => client.find_change(part, Freshness::Known).await?,
            branch => client.find_change_on(branch, part).await?,
        }
    {
        parts.push(seq);
    }
    Ok(parts)
}

/// If `name` is the id of an imported commit that took several lands, this shows the files of them all.
fn show_land(context: &Context, seq: Seq, name: Option<&str>, patch: bool) -> Result {
    let client = context.client()?;
    let request = LogRequest { from: seq, path: RepoPath::root(), limit: 1 };
    let found = context.block_on(client.log(request))?;
    let summary =
        found.first().ok_or_else(|| Error::not_found("0 is the empty tree, not a land"))?;
    let git_id = summary.header.change_id.as_str().strip_prefix(NewChangeset::GIT_ID_PREFIX);
    let mut parts = match git_id.zip(name.filter(|name| GIT_ID_DIGITS.contains(&name.len()))) {
        Some((id, name)) if id.starts_with(&name.to_ascii_lowercase()) => {
            context.block_on(earlier_parts(&client, summary))?
        }
        _ => Vec::new(),
    };
    parts.push(summary.seq);
    let mut changes = Vec::new();
    for &part in &parts {
        changes.extend(context.block_on(client.changes(part))?);
    }
    changes.sort_by(|one, other| one.path.cmp(&other.path));
    let branch = context.branch_of(summary.seq)?;
    let (mut header, mut body) =
        (header_lines(summary, branch.as_ref()), summary_json(summary, branch.as_ref()));
    // A draft is read through a quorum, and a land must stay readable without one.
    match context.block_on(async {
        timeout(REVIEW_WAIT, client.draft(summary.header.change_id.clone())).await
    }) {
        Ok(Ok(draft)) if draft.branch == branch => add_review(&draft, &mut header, &mut body),
        Ok(Ok(_)) => {}
        Ok(Err(error)) if error.code == ErrorCode::NotFound => {}
        Ok(Err(_)) | Err(_) => {
            context
                .ui
                .note("warning: the replicas did not answer, so no approvals or checks are shown");
            body["review_unavailable"] = true.into();
        }
    }
    describe(&context.ui, &header, &summary.header.message, &changes)?;
    let host = NodeHost::new(context);
    let mut edits = Vec::new();
    for part in parts.into_iter().filter(|_| patch) {
        edits.extend(edits_between(&host, Seq(part.0 - 1), part, &Selection::everything())?);
    }
    edits.sort_by(|one, other| one.path.cmp(&other.path));
    finish(context, body, &changes, patch.then_some(edits), &ContentStore::landed(&host))
}

/// Adds the approvals and results that stood when a draft landed.
fn add_review(draft: &Draft, header: &mut Vec<String>, body: &mut Value) {
    let landed = draft.newest().number;
    let is_approval = |review: &&Review| {
        review.vote == Vote::Approve
            && !review.actor.names().any(|name| draft.authors.contains(name))
    };
    let approvals = Vec::from_iter(draft.reviews.iter().filter(is_approval));
    let checks = Vec::from_iter(draft.checks.iter().filter(|report| draft.result_holds(report)));
    header.push(format!("Draft:     {landed}"));
    for Review { actor, version, .. } in &approvals {
        let earlier = if *version == landed { "" } else { ", an earlier version" };
        header.push(format!("Approved:  by {}, in {version}{earlier}", actor_text(actor)));
    }
    for CheckReport { actor, result, .. } in &checks {
        let (name, outcome) =
            (harmless(&result.name), if result.passed { "passed" } else { "failed" });
        header.push(format!(
            "Check:     {name} {outcome} at {}, says {}",
            result.at,
            actor_text(actor)
        ));
    }
    (body["version"], body["approvals"], body["checks"]) =
        (json!(landed), json!(approvals), json!(checks));
}

pub fn commit_header(commit: &NewChangeset) -> Vec<String> {
    vec![style(format!("Local commit {}", commit.change_id.as_str())).magenta().bold().to_string()]
}

pub fn header_lines(
    Summary { seq, header, .. }: &Summary,
    branch: Option<&RefName>,
) -> Vec<String> {
    let mut lines = vec![
        style(format!("Land {}", NamedRevision::new(*seq, branch).text()))
            .yellow()
            .bold()
            .to_string(),
        format!("Change id: {}", harmless(header.change_id.as_str())),
        format!("Author:    {}", harmless(&header.author)),
    ];
    lines.extend(header.co_authors().into_iter().map(|it| format!("Co-author: {}", harmless(it))));
    if header.landed_by != header.author {
        lines.push(format!("Landed by: {}", harmless(&header.landed_by)));
    }
    lines.push(format!("Date:      {} UTC", render::time(header.time)));
    let reason = header.extensions.text(Extensions::POLICY_OVERRIDE);
    lines.extend(reason.map(|reason| format!("Override:  {}", harmless(&reason))));
    lines
}

/// Prints all but the patches, unless the output is JSON.
pub fn describe(ui: &Ui, header: &[String], message: &str, changes: &[Change]) -> Result {
    if ui.is_json() {
        return Ok(());
    }
    ui.page();
    print_header(ui, header, message)?;
    let renames = renames_in_commit(changes);
    let moved_away: HashSet<_> = renames.iter().map(|(from, _)| from).collect();
    let new_names: HashSet<_> = renames.iter().map(|(_, to)| to).collect();
    let mut listed = changes.iter().filter(|change| !moved_away.contains(&change.path));
    listed.try_for_each(|change| ui.line(change_line(change, new_names.contains(&change.path))))
}

/// Prints the lines of the header, the indented message and an empty line.
pub fn print_header(ui: &Ui, header: &[String], message: &str) -> Result {
    ui.line(format_args!("{}\n", header.join("\n")))?;
    for line in message.lines() {
        ui.line(format!("    {}", harmless(line)).trim_end())?;
    }
    ui.line("")
}

/// Prints the patches of `edits`, or else all of it as JSON.
fn finish(
    context: &Context,
    mut body: Value,
    changes: &[Change],
    edits: Option<Vec<FileEdit>>,
    contents: &ContentStore<'_>,
) -> Result {
    let ui = &context.ui;
    if let Some(edits) = edits {
        if !ui.is_json() {
            ui.line("")?;
        }
        let renames = recorded_renames(changes, &edits);
        body["patches"] = print_stored(context, &edits, &renames, contents, Detail::Lines)?.into();
    }
    body["changes"] = changes.iter().map(change_json).collect();
    if ui.is_json() { ui.json(&body) } else { Ok(()) }
}

fn change_line(change: &Change, is_renamed: bool) -> String {
    let (path, source) = (path_text(&change.path), change.copied_from.as_ref().map(path_text));
    match (change.file, source) {
        (None, _) => format!("{} {path}", style("deleted").red()),
        (_, None) => format!("{} {path}", style("written").green()),
        (_, Some(from)) if is_renamed => format!("{} {from} -> {path}", style("renamed").cyan()),
        (_, Some(from)) => format!("{} {path} (from {from})", style("written").green()),
    }
}

pub fn change_json(change: &Change) -> Value {
    let mut body = named("path", change.path.as_bytes());
    match change.file {
        Some(file) => (body["mode"], body["size"]) = (json!(file.mode), json!(file.size)),
        None => body["delete"] = json!(true),
    }
    body
}
