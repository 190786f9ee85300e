use std::collections::BTreeSet;
use std::path::PathBuf;

use serde_json::json;
use trunkline_backup::{Backup, BackupError, Restored};
use trunkline_cluster::{
    ClusterError, StoreCheck, check_is_current_store, claimants_of, discard_restored_history,
    is_of_a_cluster, label_emptied_stores, open_backup, read_mounted_store, read_used_second_store,
    restore, trunk_described_by,
};
use trunkline_model::TrunkId;

use crate::backup::{note_lost_files, progress_bar};
use crate::context::Context;
use crate::error::{CommandError, Result};

/// A failure that calls for a restore is likeliest to have damaged the contents that were stored last.
const RECENT_LANDS: u64 = 100_000;

/// Create a new cluster from a backup
///
/// Afterwards, `trunkline up --dir D` runs the cluster on this machine, or `trunkline init FILE
/// --dir D` prepares it for several machines. Trunk numbers, change ids, drafts and their blocks
/// are preserved. Open drafts must be approved and tested again.
///
/// The restored cluster has a new identity and new keys. It refuses old tokens, working copies and
/// caches, because they may know changes that the backup lacks.
#[derive(clap::Args)]
pub struct Args {
    /// The backup: the destination that `trunkline backup` was given
    src: PathBuf,
    /// The folder for the new cluster
    #[arg(long, value_name = "D")]
    dir: PathBuf,
    /// A TOML file whose `[store]` table names the new cluster's blob store [default: D/blobs]
    #[arg(long, value_name = "FILE")]
    store: Option<PathBuf>,
    /// Keep the purges of this trunk, which has used the blob store but has not written the backup
    #[arg(long, value_name = "ID")]
    keep_purges_of: Vec<TrunkId>,
    /// Restore the files that only this trunk has purged, such as in a trial
    #[arg(long, value_name = "ID")]
    ignore_purges_of: Vec<TrunkId>,
    /// The cluster that `--store` describes is gone for good, so no replica needs to confirm its blob store
    #[arg(long, requires = "store")]
    cluster_is_gone: bool,
}

pub async fn run(context: &Context, args: Args) -> Result {
    let Args { src, dir, store, keep_purges_of, ignore_purges_of, cluster_is_gone } = args;
    let cluster_file = store.clone().filter(|file| is_of_a_cluster(file));
    let is_repair = cluster_file.is_some();
    let second_store = store.as_deref().map(read_used_second_store).transpose()?.flatten();
    let store = store.as_deref().map(read_mounted_store).transpose()?;
    let check_store = async || match cluster_file.as_ref().zip(store.as_ref()) {
        Some((file, store)) => check_is_current_store(file, store).await,
        None => Ok(StoreCheck::Current),
    };
    check_store().await?;
    let mut backup = open_backup(&src).await?;
    if let Some(own) = cluster_file.as_deref().and_then(trunk_described_by) {
        backup.decide_purges_of(own, true);
    }
    for (trunks, keep) in [(ignore_purges_of, false), (keep_purges_of, true)] {
        trunks.into_iter().for_each(|trunk| backup.decide_purges_of(trunk, keep));
    }
    if is_repair {
        backup.use_for_repair();
    }
    let lands_to_read = if is_repair { u64::MAX } else { RECENT_LANDS };
    let attempt = async |backup: &Backup| {
        let progress = progress_bar(&context.ui, "Restoring");
        restore(backup, &dir, store.clone(), second_store.clone(), lands_to_read, &progress).await
    };
    let mut outcome = attempt(&backup).await;
    let is_only_a_repair = is_repair
        && matches!(
            outcome,
            Err(ClusterError::Backup(
                BackupError::UndecidedPurges { .. } | BackupError::PurgedByOtherTrunk
            ))
        );
    if is_only_a_repair {
        // Each cluster of the store still refuses what it has purged. A new cluster would not.
        for store in store.iter().chain(&second_store) {
            for trunk in claimants_of(store).await? {
                backup.decide_purges_of(trunk, false);
            }
        }
        outcome = Ok(attempt(&backup).await?);
        discard_restored_history(&dir)?;
    }
    let Restored { unread_through, purged_at_heads, has_audit_gap } = outcome?;
    // The volume may have gone meanwhile.
    let store_check = check_store().await?;
    if let Some(file) = &cluster_file {
        label_emptied_stores(file).await?;
    }
    if !is_repair {
        let mut claimants = BTreeSet::new();
        for store in store.iter().chain(&second_store) {
            claimants.extend(claimants_of(store).await?);
        }
        for trunk in claimants {
            context.ui.note(format_args!(
                "The trunk {trunk} has used this blob store. Once that cluster is gone for good, run \
                 `trunkline purge forget-trunk {trunk}` in the new one. Until then, neither deletes \
                 expired drafts."
            ));
        }
    }
    if is_repair {
        context.ui.note(format_args!(
            "The blob store now holds the contents up to land {}. If it is an older copy, it may lack \
             later ones, and its cluster refuses it; run `trunkline verify` there.",
            backup.seq()
        ));
    } else if unread_through.0 > 0 {
        context.ui.note(format_args!(
            "Up to land {unread_through}, the contents that the blob store had were not read; run \
             `trunkline verify` once the cluster serves."
        ));
    }
    note_lost_files(&context.ui, &backup);
    if !is_only_a_repair {
        context.ui.note(
            "The approvals and passed checks of open drafts lapse in a restored cluster. Before you hand \
             out tokens there, repeat each purge that was not yet done.",
        );
    }
    if has_audit_gap && !is_only_a_repair {
        context.ui.note(
            "The backup may lack a part of the audit stream, which only a run with an admin token saves. \
             In a restored cluster, each person needs `trunkline token bind` before they can sign in.",
        );
    }
    for file in &purged_at_heads {
        context.ui.note(format_args!(
            "The content of {file} was purged after the backup's last land. Delete or replace that file \
             in the restored cluster; until then checkouts leave it out, and Git cannot clone."
        ));
    }
    if let Some(damage) = backup.index_damage() {
        context.ui.note(format_args!(
            "The file {damage}. The other copy of the index was used, and it may be older."
        ));
    }
    let (seq, dir) = (backup.seq(), dir.display());
    let next_step = match is_repair {
        true if is_only_a_repair => format!(
            "Another cluster of the blob store has purged files that the backup holds, so no cluster \
             can be started from the folder {dir}. Delete it."
        ),
        true => format!(
            "The blob store belongs to an existing cluster, so delete the folder {dir} unless that \
             cluster is gone for good."
        ),
        false => format!("Start it with: trunkline up --detach --dir {dir}"),
    };
    let mut result = json!({"seq": seq});
    if store_check != StoreCheck::Current {
        result["store_unchecked"] = json!(true);
    }
    if is_only_a_repair {
        result["repair_only"] = json!(true);
    }
    for (name, files) in [("lost", backup.lost_files()), ("purged", purged_at_heads)] {
        if !files.is_empty() {
            result[name] = json!(files);
        }
    }
    if store_check == StoreCheck::Unconfirmed && !cluster_is_gone {
        let problem = "the folder has the backup's contents, but it may be an older copy of the blob \
                       store, because no replica that has a leader has confirmed it";
        let mut hint = format!(
            "start the replicas, wait until `trunkline cluster status` shows a leader, delete {dir}, and repeat the repair"
        );
        if !is_only_a_repair {
            hint +=
                &format!("; if that cluster is gone for good, start the restored one from {dir}");
        }
        return Err(CommandError::failed(problem).with_details(Vec::new(), result).hint(hint));
    }
    context.ui.result(&result, format_args!("Restored everything up to {seq}. {next_step}"))
}
