use serde_json::json;
use trunkline_model::RepoPath;

use crate::context::Context;
use crate::error::Result;
use crate::flags::repo_path;
use crate::working_copy::{WorkingCopy, conflicts, path_text, paths_json};

/// List, widen or narrow the files and folders that a checkout holds
///
/// Paths are from the root of the repository.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    change: Option<Change>,
}

#[derive(clap::Subcommand)]
enum Change {
    /// Also hold these files and folders
    Add(Paths),
    /// No longer hold these, unless they have local changes
    Remove(Paths),
}

#[derive(clap::Args)]
struct Paths {
    /// Files and folders
    #[arg(value_name = "PATH", required = true, value_parser = repo_path())]
    paths: Vec<RepoPath>,
}

pub fn run(context: &Context, args: Args) -> Result {
    let copy = WorkingCopy::here(context)?;
    let mut workspace = if args.change.is_some() { copy.open_settled()? } else { copy.open()? };
    match args.change {
        Some(Change::Add(Paths { paths })) => {
            let unresolved = workspace.widen(&paths.into())?;
            if !unresolved.is_empty() {
                return Err(conflicts(
                    "the trunk has other files of the same names as these",
                    unresolved,
                ));
            }
        }
        Some(Change::Remove(Paths { paths })) => workspace.narrow(&paths.into())?,
        None => {}
    }
    let paths = workspace.origin().selection.paths();
    if context.ui.is_json() {
        return context.ui.json(&json!({"paths": paths_json(paths)}));
    }
    let text =
        |path: &RepoPath| if path.is_root() { "(everything)".to_owned() } else { path_text(path) };
    paths.iter().try_for_each(|path| context.ui.line(text(path)))
}
