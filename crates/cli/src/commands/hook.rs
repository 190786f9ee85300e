use std::collections::BTreeSet;

use clap::builder::PossibleValuesParser;
use serde_json::{Value, json};
use trunkline_model::{RepoPath, Selection, Seq};
use trunkline_protocol::{Error, FeedPosition, Hook, HookChange, HookList, HookSettings};

use crate::context::Context;
use crate::error::Result;
use crate::flags::limiting_path;
use crate::render::{count, harmless, table, time};

/// Post lands and the events of drafts to a URL
///
/// The receiver gets each matching event in order and at least once, signed as Standard Webhooks
/// specifies. Only an administrator may see or change the hooks.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Add a hook, and print its id and the secret of its signatures
    Add {
        /// The receiver. It must use HTTPS, unless it is on the leader's own loopback
        #[arg(value_name = "URL")]
        receiver: String,
        /// The kinds of events to post
        #[arg(long, required = true, value_name = "KIND,...", value_delimiter = ',')]
        #[arg(value_parser = PossibleValuesParser::new(HookSettings::all_kinds()))]
        on: Vec<String>,
        /// Only the lands and drafts that touch this file or folder, from the root; repeat it for each
        #[arg(long, value_parser = limiting_path())]
        path: Vec<RepoPath>,
    },
    /// List the hooks, and how far behind each was a few seconds ago
    List,
    /// Remove a hook, with the events that it has not delivered
    Remove(HookId),
    /// Stop posting to a hook, and keep its place
    Pause(HookId),
    /// Let a paused hook go on from its place, as after a restore
    Resume(HookId),
}

#[derive(clap::Args)]
struct HookId {
    /// The id that `hook list` shows
    id: String,
}

pub async fn run(context: &Context, Args { action }: Args) -> Result {
    match action {
        Action::Add { receiver, on, path } => add(context, receiver, on, path).await,
        Action::List => list(context).await,
        Action::Remove(hook) => change(context, hook, HookChange::Remove, "Removed").await,
        Action::Pause(hook) => change(context, hook, HookChange::Pause, "Paused").await,
        Action::Resume(hook) => change(context, hook, HookChange::Resume, "Resumed").await,
    }
}

async fn add(context: &Context, url: String, kinds: Vec<String>, paths: Vec<RepoPath>) -> Result {
    let paths = if paths.is_empty() { Selection::everything() } else { paths.into() };
    let settings = HookSettings::new(url, Vec::from_iter(BTreeSet::from_iter(kinds)), paths);
    let (id, secret) = (settings.id.clone(), settings.secret_text());
    let (client, paths) = (context.client()?, settings.paths.clone());
    let head = Seq(client.hooks(Some(HookChange::Add(settings))).await?.end.trunk);
    for path in paths.paths() {
        // The hook exists, so a failure to give a warning must not hide its secret.
        let _ = crate::named_paths::check(context, &client, head, path).await;
    }
    context.ui.result(
        &json!({"id": id, "secret": secret}),
        format_args!("Added the hook {id}. Give its receiver this secret, which is not shown again:\n{secret}"),
    )
}

async fn change(
    context: &Context,
    HookId { id }: HookId,
    change: fn(String) -> HookChange,
    verb: &str,
) -> Result {
    let client = context.client()?;
    // The replicas cannot tell a mistyped id from a removal that is sent twice.
    if client.hooks(None).await?.hooks.iter().all(|hook| hook.settings.id != id) {
        return Err(Error::not_found(format!(
            "there is no hook {id:?}; see `trunkline hook list`"
        ))
        .into());
    }
    client.hooks(Some(change(id.clone()))).await?;
    context.ui.result(&json!({"id": id}), format_args!("{verb} the hook {id}."))
}

async fn list(context: &Context) -> Result {
    let HookList { hooks, end, .. } = context.client()?.hooks(None).await?;
    if hooks.is_empty() && !context.ui.is_json() {
        context.ui.note("There are no hooks.");
        return Ok(());
    }
    let (listed, rows): (Vec<_>, Vec<_>) = hooks.iter().map(|hook| describe(hook, end)).unzip();
    context.ui.result(&json!({"hooks": listed}), table(&rows))
}

fn describe(hook: &Hook, end: FeedPosition) -> (Value, Vec<String>) {
    let HookSettings { id, url, kinds, paths, .. } = &hook.settings;
    let paths = Vec::from_iter(
        paths.paths().iter().filter(|path| !path.is_root()).map(RepoPath::to_string),
    );
    let behind = hook.events_behind(end);
    let state = match &hook.progress.failure {
        _ if hook.is_paused => "paused".to_owned(),
        Some((since, cause)) => format!("failing since {}: {cause}", time(*since)),
        None => String::new(),
    };
    let (failing_since, error) = hook.progress.failure.clone().unzip();
    let listed = json!({
        "id": id, "url": url, "on": kinds, "paths": paths, "behind": behind,
        "paused": hook.is_paused, "failing_since": failing_since, "error": error,
    });
    let cells = [
        id,
        url,
        &kinds.join(","),
        &paths.join(" "),
        &format!("{} behind", count(behind, "event")),
        &state,
    ];
    (listed, cells.map(|cell| harmless(cell).into_owned()).into())
}
