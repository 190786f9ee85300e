use std::path::PathBuf;

use base64::prelude::{BASE64_STANDARD, Engine};
use futures::TryStreamExt;
use serde_json::json;
use trunkline_model::{PathEntry, Revision, resolve};
use trunkline_protocol::Error;

use crate::context::Context;
use crate::error::{CommandError, Result};
use crate::flags::{self, AtRevision};
use crate::named_revision::NamedRevision;
use crate::working_copy::locate;

/// JSON is built in memory; plain output is streamed, and has no limit.
const JSON_BYTES_MAX: u64 = 64 << 20;

/// Print a file from the trunk or from a draft
///
/// For a symlink, the command prints the target. A terminal gets control characters in escaped
/// form; a pipe or a file gets the exact bytes. With `--json`, the content is in the field `text`,
/// or in `base64` if it is not UTF-8.
#[derive(clap::Args)]
pub struct Args {
    /// The file. In a working copy the path is relative to the current folder; elsewhere it starts
    /// at the repository's root
    path: PathBuf,
    #[command(flatten)]
    at: AtRevision,
}

pub async fn run(context: &Context, Args { path, at }: Args) -> Result {
    let (path, client) = (locate(&path)?, context.client()?);
    let at = flags::resolve(at.at, &client).await?;
    let view = client.view(at).await?;
    let branch = client.branch_of(view.seq()).await?;
    let named = |revision: Revision| NamedRevision::new(revision, branch.as_ref());
    let found = resolve(&client, |trees| view.find(trees, &path)).await?;
    let file = found.and_then(PathEntry::file).ok_or_else(|| {
        CommandError::from(Error::not_found(format!(
            "there is no file {path:?} at {}",
            named(at).text()
        )))
        .hint("`trunkline ls FOLDER` shows what there is")
    })?;
    let mut pieces = client.read_file(file);
    if !context.ui.is_json() {
        while let Some(piece) = pieces.try_next().await? {
            context.ui.bytes(&piece)?;
        }
        return Ok(());
    }
    if file.size > JSON_BYTES_MAX {
        return Err(Error::too_large("the file has over 64 MiB; read it without --json").into());
    }
    let mut body = named(Revision::with_layer(view.seq(), at.layer()))
        .over(view.seq())
        .add_to(json!({"mode": file.mode, "size": file.size}));
    match String::from_utf8(pieces.try_collect::<Vec<_>>().await?.concat()) {
        Ok(text) => body["text"] = text.into(),
        Err(binary) => body["base64"] = BASE64_STANDARD.encode(binary.as_bytes()).into(),
    }
    context.ui.json(&body)
}
