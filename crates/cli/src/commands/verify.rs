use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use serde_json::json;
use trunkline_backup::{OnProgress, VerifyRecord, VerifyReport, verify_cluster};
use trunkline_client::{Client, Config};
use trunkline_cluster::{open_backup, survey};
use trunkline_protocol::Freshness;

use crate::backup::{note_lost_files, progress_bar};
use crate::context::Context;
use crate::error::{CommandError, Result};
use crate::render::count;

/// A replica reports a damaged object as a temporary failure, so each is retried for this long.
const RETRY_FOR: Duration = Duration::from_secs(3);

/// Check a cluster or a backup for damage
///
/// The command checks the history's hash chain, every file content, the drafts, and each replica's derived
/// trees. It asks each replica directly, never a cache. Exit code 1 means that it found damage.
/// Exit code 75 means that it found none, but could not check everything. If one of two blob stores
/// lacks an intact copy of a content, the command copies it from the other.
#[derive(clap::Args)]
pub struct Args {
    /// Check this backup, rather than the cluster
    #[arg(long, value_name = "SRC")]
    backup: Option<PathBuf>,
    /// Keep the progress in this file: check what no earlier run with it has checked, and a
    /// thirtieth of the rest in turn
    #[arg(long, value_name = "FILE")]
    record: Option<PathBuf>,
}

impl Args {
    fn open_record(&self, subject: String) -> Result<VerifyRecord> {
        let open = |file: &PathBuf| VerifyRecord::open(&std::path::absolute(file)?, subject);
        Ok(self.record.as_ref().map(open).transpose().map_err(record_error)?.unwrap_or_default())
    }
}

fn record_error(cause: std::io::Error) -> CommandError {
    CommandError::failed(format!("cannot use the file of `--record`: {cause}"))
}

pub async fn run(context: &Context, args: Args) -> Result {
    let bar = progress_bar(&context.ui, "Verifying");
    let report = match &args.backup {
        Some(place) => {
            let backup = open_backup(place).await?;
            note_lost_files(&context.ui, &backup);
            let place = PathBuf::from_iter(std::path::absolute(place)?.components());
            let subject = format!("backup {place:?} created at {}", backup.created_at_us());
            let record = args.open_record(subject)?;
            backup.verify(record, &bar).await.map_err(record_error)?
        }
        None => cluster(context, &args, &bar).await?,
    };
    drop(bar);
    let VerifyReport { seq, lands, objects, damage, unchecked, policies_without_effect } = &report;
    for path in policies_without_effect {
        let advice = "if it is meant as a policy, edit it and land it again";
        context.ui.note(format!("{path} has no effect; {advice}."));
    }
    if damage.is_empty() && !unchecked.is_empty() {
        let message = "these could not be checked; run the command again once they answer";
        return Err(CommandError::failed(message)
            .with_details(unchecked.clone(), json!(report))
            .retryable());
    }
    if damage.is_empty() {
        let part = if *lands < seq.0 { format!("{lands} of ") } else { String::new() };
        let (lands, objects) = (count(seq, "land"), count(objects, "object"));
        let text = format!("Verified {part}{lands} and {objects}: nothing is damaged.");
        return context.ui.result(&report, text);
    }
    let unchecked = unchecked.iter().map(|line| format!("Not checked: {line}"));
    Err(CommandError::failed("there is damage")
        .with_details(damage.iter().cloned().chain(unchecked).collect(), json!(report))
        .hint("docs/guides/backups.md says how to repair each kind"))
}

async fn cluster(
    context: &Context,
    args: &Args,
    on_progress: OnProgress<'_>,
) -> Result<VerifyReport> {
    let (client, mut config) = (context.client()?, context.settings()?.client_config()?);
    config.token = context.settings()?.token()?.to_owned();
    let head = client.head(Freshness::Confirmed).await?;
    let mut replicas = Vec::new();
    let nodes = survey(&client, &config.urls).await;
    // Unless a cache has named all replicas, each silent node may be one.
    let others = nodes.iter().filter(|node| !node.is_replica);
    let are_named = others.flat_map(|node| &node.status).any(|it| !it.replicas.is_empty());
    let answers = nodes.iter().flat_map(|node| &node.status);
    let mut unlisted = BTreeSet::from_iter(
        answers.clone().flat_map(|it| it.unlisted_replicas.clone().unwrap_or_default()),
    );
    answers.for_each(|status| _ = unlisted.remove(&status.name));
    for node in nodes.into_iter().filter(|it| it.is_replica || it.status.is_err() && !are_named) {
        let alone = Client::new(Config { urls: vec![node.url.clone()], ..config.clone() })?;
        let name = node.status.map_or(node.url, |status| status.name);
        replicas.push((name, alone.with_deadline(RETRY_FOR)));
    }
    if replicas.is_empty() {
        return Err(CommandError::failed("found no replica").hint("name the replicas with `--url`"));
    }
    let record = args.open_record(format!("trunk {}", client.trunk()))?;
    let mut report =
        verify_cluster(replicas, head, record, on_progress).await.map_err(record_error)?;
    let problem = |name| format!("{name}: this member has not told the other replicas its port");
    report.unchecked.extend(unlisted.into_iter().map(problem));
    Ok(report)
}
