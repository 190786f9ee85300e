use std::path::PathBuf;

use clap::builder::{PossibleValuesParser, TypedValueParser};
use console::style;
use serde_json::json;
use trunkline_model::DraftState;
use trunkline_protocol::{DraftQuery, DraftSummary, NeedKind};

use crate::context::Context;
use crate::error::Result;
use crate::named_revision::NamedRevision;
use crate::render::{harmless, table, time};
use crate::working_copy::locate;

/// List drafts, most recently saved first
#[derive(clap::Args)]
pub struct Args {
    /// Only drafts saved by this person or by one of their agents
    #[arg(long, value_name = "NAME")]
    author: Option<String>,
    /// Only drafts on which this person has voted or is asked for a review, or which need an approval that they can give
    #[arg(long, value_name = "NAME")]
    reviewer: Option<String>,
    /// Only drafts that touch this file or folder
    #[arg(long)]
    path: Option<PathBuf>,
    /// Only drafts in this state
    #[arg(long, default_value = "open", value_parser = state())]
    state: DraftState,
    /// Show at most this many drafts
    #[arg(short = 'n', long, value_name = "COUNT", default_value_t = 50)]
    limit: usize,
}

fn state() -> impl TypedValueParser<Value = DraftState> {
    PossibleValuesParser::new(["open", "landed", "abandoned", "expired"])
        .try_map(|name| serde_json::from_value::<DraftState>(name.into()))
}

pub fn run(context: &Context, Args { author, reviewer, path, state, limit }: Args) -> Result {
    let (ui, client, path) =
        (&context.ui, context.client()?, path.as_deref().map(locate).transpose()?);
    let mut query =
        DraftQuery { state: Some(state), author, reviewer, path, ..DraftQuery::default() };
    let mut drafts = Vec::new();
    loop {
        let page = context.block_on(client.list_drafts(query.clone()))?;
        drafts.extend(page.drafts);
        query.after = page.next;
        if query.after.is_none() || drafts.len() > limit {
            break;
        }
    }
    let has_more = drafts.len() > limit;
    drafts.truncate(limit);
    if ui.is_json() {
        return ui.json(&json!({"drafts": drafts, "more": has_more}));
    }
    if drafts.is_empty() && !has_more {
        return ui.line(format_args!("There is no such draft that is {state}."));
    }
    ui.page();
    let titles = ["VERSION", "SAVED", "AUTHOR", "STATUS", "SUBJECT"].map(String::from).to_vec();
    ui.line(table(&Vec::from_iter([titles].into_iter().chain(drafts.iter().map(row)))))?;
    if has_more {
        ui.note("There are more drafts; raise --limit to see them.");
    }
    Ok(())
}

fn row(draft: &DraftSummary) -> Vec<String> {
    let DraftSummary { newest, state, seq, needs, .. } = draft;
    let mut status = match (state, seq) {
        (_, Some(seq)) => {
            format!("landed as {}", NamedRevision::new(*seq, draft.branch.as_ref()).text())
        }
        (DraftState::Open, _) if needs.is_empty() => "ready".to_owned(),
        (DraftState::Open, _) => {
            format!("needs {}", Vec::from_iter(needs.iter().map(need_name)).join(", "))
        }
        (state, _) => state.to_string(),
    };
    status.extend(
        draft.branch.as_ref().filter(|_| seq.is_none()).map(|name| format!("; for {name}")),
    );
    status.extend(draft.failed_checks.as_ref().map(|_| "; a check failed"));
    status.extend(draft.waiting.as_ref().map(|_| "; submit waiting"));
    status.extend(draft.end_of_submit().map(|(words, _)| format!("; {words}")));
    vec![
        style(newest.number).yellow().bold().to_string(),
        style(time(newest.time)).cyan().to_string(),
        style(harmless(newest.actor.person())).green().to_string(),
        status,
        harmless(&newest.message).into_owned(),
    ]
}

fn need_name(kind: &NeedKind) -> &'static str {
    match kind {
        NeedKind::Approval => "approval",
        NeedKind::Unblock => "unblocking",
        NeedKind::Check => "checks",
        NeedKind::OtherContent => "other contents",
        NeedKind::SmallerFile => "smaller files",
        NeedKind::Rebase => "a rebase",
        NeedKind::Reopen => "a new save",
        NeedKind::Queue => "the queue",
        NeedKind::Unknown => "more",
    }
}
