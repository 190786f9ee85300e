use std::collections::BTreeSet;
use std::path::PathBuf;

use serde_json::{Value, json};
use trunkline_client::Client;
use trunkline_model::{RevisionName, TrunkId};
use trunkline_protocol::{BackupPlace, PlaceId, PurgeStatus, WrittenFile};

use crate::context::Context;
use crate::error::Result;
use crate::flags;
use crate::render::{harmless, table};
use crate::working_copy::locate;

/// The text names this many files of each kind. JSON has all.
const LISTED_FILES_MAX: usize = 20;

const OTHER_COPIES: &str = "Node caches erase a content at their next contact. Working copies and Git clones keep what they have.";

/// Erase a leaked secret from every server, for good
///
/// This purges one version of a file, at every path and revision that has the same bytes. First land a
/// change that takes it off the head and off each open branch. The cluster then neither serves nor accepts it again.
///
/// Only an administrator may purge. Replace the secret too, because others may have read it.
#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Args {
    #[command(subcommand)]
    action: Option<Action>,
    /// The file. In a working copy the path is relative to the current folder; elsewhere it starts
    /// at the repository's root
    #[arg(required = true)]
    path: Option<PathBuf>,
    /// A revision in which the file has the secret, such as `41` or `d7`
    #[arg(long, value_name = "REV", required_unless_present = "local")]
    at: Option<RevisionName>,
    /// Take the content from this file instead of a revision, such as after a refused upload
    #[arg(long, value_name = "FILE", conflicts_with = "at")]
    local: Option<PathBuf>,
    /// Why, for the audit stream
    #[arg(long, value_name = "TEXT", required = true)]
    reason: Option<String>,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Show which servers and backups have yet to erase each purged content
    Status,
    /// Stop waiting for a cluster that once used the same blob store, and is gone for good
    ///
    /// A cluster deletes nothing from the blob store that another cluster may need. After a restore into
    /// the old cluster's blob store, purges and the deletion of expired drafts therefore wait for the old
    /// cluster. If that cluster does run again, it will lack the contents that this cluster has deleted.
    ForgetTrunk {
        /// The id that `trunkline purge status` shows
        id: TrunkId,
    },
    /// Stop waiting for a backup that you have destroyed
    ///
    /// A purge is done only once `backup` has run for each of its destinations. If a forgotten backup
    /// still exists, its restore can bring purged contents back. Its next run records it again.
    ForgetBackup {
        /// The ids that `trunkline purge status` shows
        #[arg(required = true, value_name = "ID")]
        ids: Vec<PlaceId>,
    },
}

pub async fn run(context: &Context, Args { action, path, at, local, reason }: Args) -> Result {
    let (ui, client) = (&context.ui, context.client()?);
    if let Some(Action::ForgetTrunk { id }) = action {
        trunkline_purge::forget_trunk(&client, id).await?;
        return ui.result(
            &json!({"trunk": id}),
            format_args!("Purges and garbage collection no longer wait for the trunk {id}."),
        );
    }
    if let Some(Action::ForgetBackup { ids }) = action {
        trunkline_purge::forget_backups(&client, &ids).await?;
        let ids = Vec::from_iter(ids.iter().map(PlaceId::to_string));
        return ui.result(
            &json!({"backups": ids}),
            format_args!("Purges no longer wait for the backup {}.", ids.join(", ")),
        );
    }
    let (None, Some(path), Some(reason)) = (action, path, reason) else {
        return status(context, &client).await;
    };
    let (path, reason) = (locate(&path)?, reason.trim());
    let spinner = ui.progress("Searching the history", None);
    let purge = match local {
        Some(file) => {
            let bytes = anyhow::Context::context(
                std::fs::read(&file),
                format!("cannot read {}", file.display()),
            )?;
            trunkline_purge::purge_bytes(&client, &path, &bytes, reason).await?
        }
        None => {
            trunkline_purge::purge(&client, &path, flags::resolve(at, &client).await?, reason)
                .await?
        }
    };
    drop(spinner);
    let content = purge.file.content;
    let mut text = format!(
        "Purged the content {content}. `trunkline purge status` shows when every server and backup has erased it.\n"
    );
    let heading = "These other versions of the file stay, and may hold the same secret:";
    let versions = describe(&client, heading, &purge.other_versions, &mut text).await?;
    let heading = "These files share chunks with the purged file. Those chunks stay:";
    let sharing = describe(&client, heading, &purge.sharing_chunks, &mut text).await?;
    let mut body =
        json!({"content": content, "other_versions": versions, "sharing_chunks": sharing});
    if purge.has_unknown_chunks {
        text += "This command cannot tell which other files keep chunks of it, because its first purge did \
                 not record them. To find those files, purge a copy of it with `--local`.\n";
        body["has_unknown_chunks"] = json!(true);
    }
    if !purge.lost_files.is_empty() {
        let heading = "These large files were not searched, because the blob store has lost them:";
        body["lost"] = json!(describe(&client, heading, &purge.lost_files, &mut text).await?);
    }
    ui.result(&body, text + OTHER_COPIES)
}

/// Lists the files in `text`, and gives them as JSON.
async fn describe(
    client: &Client,
    heading: &str,
    files: &[WrittenFile],
    text: &mut String,
) -> Result<Vec<Value>> {
    let mut described = Vec::new();
    for WrittenFile { at, path, .. } in files {
        let (at, path) = (client.revision_text(*at).await?, path.to_string());
        *text += &match described.len() {
            0 => format!("{heading}\n  {} at {at}\n", harmless(&path)),
            1..LISTED_FILES_MAX => format!("  {} at {at}\n", harmless(&path)),
            LISTED_FILES_MAX => {
                format!("  and {} more, which --json lists\n", files.len() - LISTED_FILES_MAX)
            }
            _ => String::new(),
        };
        described.push(json!({"at": at, "path": path}));
    }
    Ok(described)
}

async fn status(context: &Context, client: &Client) -> Result {
    let purges = trunkline_purge::status(client).await?;
    let row = |purge: &PurgeStatus| {
        let progress = match purge.done {
            true => "done".into(),
            false => format!("waiting for {}", purge.waiting_for.join(", ")),
        };
        let content = format!("{:.12}", purge.content.to_string());
        vec![content, harmless(&purge.path).into_owned(), harmless(&progress).into_owned()]
    };
    let mut text = match purges.is_empty() {
        true => "Nothing has been purged.".into(),
        false => format!("{}\n{OTHER_COPIES}", table(&Vec::from_iter(purges.iter().map(row)))),
    };
    if let Some(problem) = purges.iter().find_map(|purge| purge.problem.as_ref()) {
        text += &format!("\nThe last erasure has failed: {}", harmless(problem));
    }
    let awaited = BTreeSet::from_iter(purges.iter().flat_map(|purge| &purge.waiting_for));
    if awaited.iter().any(|name| *name == PurgeStatus::UNFINISHED_CHANGE) {
        text += "\nA change that has neither landed nor been saved may have uploaded chunks of a purged \
                 file. The servers erase them within hours, or at once if you run `purge` again.";
    }
    for trunk in awaited.iter().filter_map(|name| name.strip_prefix(PurgeStatus::TRUNK_PREFIX)) {
        text += &format!(
            "\nAnother cluster has used this blob store, and may need the content. Purge it there too. \
             If that cluster is gone for good, run `trunkline purge forget-trunk {}`.",
            harmless(trunk)
        );
    }
    let mut answer = json!({"purges": purges});
    if awaited.iter().any(|name| name.starts_with(PlaceId::PREFIX)) {
        let mut places = trunkline_purge::backup_places(client).await?;
        places.retain(|place| awaited.contains(&format!("{}{}", PlaceId::PREFIX, place.id)));
        for BackupPlace { id, location } in &places {
            text += &format!(
                "\nRun `trunkline backup` to {}. If you have destroyed that backup, run `trunkline purge \
                 forget-backup {id}`.",
                harmless(location)
            );
        }
        let describe = |it: &BackupPlace| json!({"id": it.id.to_string(), "location": it.location});
        answer["backups"] = places.iter().map(describe).collect();
    }
    context.ui.result(&answer, text)
}
