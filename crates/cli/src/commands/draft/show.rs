use console::style;
use serde_json::json;
use trunkline_model::{CheckReport, CheckRun, Comment, DraftVersion, Review, Vote};
use trunkline_protocol::{Draft, Thread};

use crate::commands::show::{change_json, describe};
use crate::context::Context;
use crate::drafts::{DraftArg, actor_text, readiness};
use crate::error::Result;
use crate::named_revision::NamedRevision;
use crate::render::{harmless, harmless_lines, time};
use crate::working_copy::path_text;

/// Show a draft's files, versions, votes, checks and comments, and what it still needs
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    draft: DraftArg,
}

pub fn run(context: &Context, args: Args) -> Result {
    let (ui, named) = (&context.ui, args.draft.find(context)?);
    let (draft, version) = (&named.draft, named.version());
    let changes = context.block_on(context.client()?.draft_changes(version.number))?;
    let changes = Vec::from_iter(changes.into_iter().map(|it| it.change));
    if ui.is_json() {
        let mut body = json!(draft);
        (body["version"], body["changes"]) =
            (json!(version.number), changes.iter().map(change_json).collect());
        return ui.json(&body);
    }
    describe(ui, &header(draft, version), &version.message, &changes)?;
    let sections = [
        (
            "Versions:",
            Vec::from_iter(draft.versions.iter().map(|version| version_line(draft, version))),
        ),
        (
            "Asked for a review:",
            draft.requested_reviewers.iter().flatten().map(|name| harmless(name).into()).collect(),
        ),
        ("Votes:", draft.reviews.iter().map(|review| vote_line(draft, review)).collect()),
        ("Checks:", draft.checks.iter().map(|report| check_line(draft, report)).collect()),
        ("Running checks:", draft.running_checks.iter().flatten().map(run_line).collect()),
        ("Comments:", draft.threads.iter().flat_map(thread_lines).collect()),
    ];
    for (title, lines) in sections.iter().filter(|(_, lines)| !lines.is_empty()) {
        ui.line(format_args!("\n{title}"))?;
        lines.iter().try_for_each(|line| ui.line(format!("  {line}").trim_end()))?;
    }
    ui.line(format_args!("\n{}", readiness(draft, version.number)))?;
    match &draft.waiting {
        Some(actor) => {
            ui.line(format_args!("{} has asked to land it as soon as it can.", actor_text(actor)))
        }
        None => Ok(()),
    }
}

fn header(draft: &Draft, version: &DraftVersion) -> Vec<String> {
    let parent = version.parent.map_or(String::new(), |parent| format!(", on top of {parent}"));
    vec![
        style(format_args!("Draft version {} ({})", version.number, draft.state))
            .yellow()
            .bold()
            .to_string(),
        format!("Change id: {}", harmless(draft.id.as_str())),
        format!("Authors:   {}", harmless(&draft.authors.join(", "))),
        format!("Base:      {}{parent}", NamedRevision::new(version.base, draft.branch.as_ref())),
    ]
}

fn version_line(draft: &Draft, version: &DraftVersion) -> String {
    let verb = if version.rebase_of.is_some() { "rebased" } else { "saved" };
    let DraftVersion { number, base, actor, .. } = version;
    let base = NamedRevision::new(*base, draft.branch.as_ref());
    format!("{number}  {}  {verb} on {base} by {}", time(version.time), actor_text(actor))
}

fn vote_line(draft: &Draft, review: &Review) -> String {
    let Review { actor, vote, version } = review;
    let caveat = draft.why_ignored(review).map_or(String::new(), |why| format!(", but {why}"));
    let vote = match vote {
        Vote::Approve => style("approved").green(),
        Vote::Block => style("blocked").red(),
        Vote::Withdraw => style("withdrew a vote on"),
    };
    format!("{} {vote} {version}{caveat}", actor_text(actor))
}

fn check_line(draft: &Draft, report: &CheckReport) -> String {
    let CheckReport { actor, result, .. } = report;
    let caveat = if draft.result_holds(report) { "" } else { " (lapsed)" };
    let outcome = if result.passed { style("passed").green() } else { style("failed").red() };
    let link = link_text(result.link.as_deref());
    format!(
        "{} {outcome} at {}{caveat}, says {}{link}",
        harmless(&result.name),
        result.at,
        actor_text(actor)
    )
}

fn run_line(CheckRun { name, at, link }: &CheckRun) -> String {
    format!("{} is running at {at}{}", harmless(name), link_text(link.as_deref()))
}

fn link_text(link: Option<&str>) -> String {
    link.map_or(String::new(), |link| format!(": {}", harmless(link)))
}

fn thread_lines(Thread { id, resolved, comments }: &Thread) -> Vec<String> {
    let Some(first) = comments.first() else { return Vec::new() };
    let Comment { path, line, old_side, .. } = &first.comment;
    let mut title = format!("Thread {id} on {}", first.version);
    title.extend(path.as_ref().map(|path| format!(", {}", path_text(path))));
    title.extend(line.map(|line| format!(":{line}")));
    title.extend(old_side.then_some(" before the change"));
    title.extend(resolved.then_some(" (resolved)"));
    let mut lines = vec![title];
    for posted in comments {
        lines.push(format!("  {}:", style(actor_text(&posted.actor)).green()));
        lines
            .extend(harmless_lines(&posted.comment.text).lines().map(|line| format!("    {line}")));
    }
    lines
}
