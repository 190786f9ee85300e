//! Looks up the paths that guard or filter, because a wrong one would silently match nothing.

use trunkline_client::Client;
use trunkline_model::{RepoPath, Revision, Seq, resolve};

use crate::context::Context;
use crate::error::{CommandError, Result};

/// Whether there is such a file or folder at a revision.
pub async fn exists(client: &Client, at: impl Into<Revision>, path: &RepoPath) -> Result<bool> {
    let view = client.view(at).await?;
    Ok(resolve(client, |trees| view.find(trees, path)).await?.is_some())
}

/// Refuses a path that names nothing, if it looks like a pattern or a list.
pub fn refuse_pattern(path: &RepoPath) -> Result {
    path.check_literal().map_err(|cause| CommandError::usage(cause.to_string()))
}

/// Refuses a pattern or a list. Any other path that names nothing gets a warning, because the user may
/// mean a file that is yet to come.
pub async fn check(context: &Context, client: &Client, at: Seq, path: &RepoPath) -> Result {
    if !exists(client, at, path).await? {
        refuse_pattern(path)?;
        context.ui.note(format_args!(
            "warning: there is no file or folder {:?}, so only a land that creates it will match",
            path.to_string()
        ));
    }
    Ok(())
}
