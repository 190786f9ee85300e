use std::io::{BufWriter, Write};
use std::path::PathBuf;

use serde_json::json;
use trunkline_store::Config;

use crate::backup::{connect, open, progress_bar};
use crate::context::Context;
use crate::error::{CommandError, Result};
use crate::local;
use crate::plan::{Plan, Restored, local_store, read_store};

/// Make a cluster folder from a backup
///
/// `trunkline up --dir D` then runs it on this machine, or `trunkline init FILE --dir D` prepares it
/// for several. Numbers and change ids are as they were. It is a new trunk with new keys, so old
/// tokens, working copies and caches are refused as `wrong_trunk`, and can never mistake a number
/// that was lost for one of its own.
#[derive(clap::Args)]
pub struct Args {
    /// The place that `backup` was given
    src: PathBuf,
    /// The folder for the new cluster
    #[arg(long, value_name = "D")]
    dir: PathBuf,
    /// A TOML file whose `[store]` table names the new cluster's blob store [default: D/blobs]
    #[arg(long, value_name = "FILE")]
    store: Option<PathBuf>,
}

pub async fn run(context: &Context, Args { src, dir, store }: Args) -> Result {
    let store = store.as_deref().map(read_store).transpose()?.unwrap_or_else(local_store);
    let backup = open(&src).await?;
    std::fs::create_dir_all(&dir)?;
    let _lock = local::lock(&dir)?;
    if Plan::open(&dir)?.is_some() {
        return Err(CommandError::failed(format!("{} holds a cluster already", dir.display()))
            .hint("restore into a new folder"));
    }
    let restored = Restored::in_folder(&dir);
    let history = restored.begin(store.clone())?;
    let target = connect(&match store {
        Config::Folder(folder) => Config::Folder(dir.join(folder)),
        bucket => bucket,
    })?;
    let mut writer = BufWriter::new(history.as_file());
    backup.restore(&target, &mut writer, &progress_bar(&context.ui, "Restoring")).await?;
    writer.flush()?;
    drop(writer);
    restored.finish(history)?;
    let (seq, dir) = (backup.seq(), dir.display());
    context.ui.result(
        &json!({"seq": seq}),
        format_args!(
            "Restored everything up to {seq}. Start it with: trunkline up --detach --dir {dir}"
        ),
    )
}
