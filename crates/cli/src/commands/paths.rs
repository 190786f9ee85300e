use std::path::PathBuf;

use serde_json::json;
use trunkline_model::RepoPath;

use crate::context::Context;
use crate::error::Result;
use crate::working_copy::{CurrentWorkingCopy, conflicts, path_text, paths_json, select};

/// List or change the paths that a checkout holds
///
/// The listed paths start at the repository's root.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    change: Option<Change>,
}

#[derive(clap::Subcommand)]
enum Change {
    /// Add these files and folders to the checkout
    Add(Paths),
    /// Remove these files and folders from the checkout, unless they have local changes
    Remove(Paths),
}

#[derive(clap::Args)]
struct Paths {
    /// Files and folders, relative to the current folder
    #[arg(value_name = "PATH", required = true)]
    paths: Vec<PathBuf>,
}

pub fn run(context: &Context, args: Args) -> Result {
    let current = CurrentWorkingCopy::here(context)?;
    let mut working_copy =
        if args.change.is_some() { current.open_settled()? } else { current.open()? };
    match args.change {
        Some(Change::Add(Paths { paths })) => {
            let (selection, shown) = (select(&paths)?, current.path_writer()?);
            let unresolved = working_copy.widen(&selection)?;
            // Such a path has been added too, because the user may be about to create it.
            for path in working_copy.unknown_paths(&selection)? {
                let path = shown(&path);
                context.ui.note(format_args!("warning: there is no file or folder {path}"));
            }
            current.note_displaced(working_copy.just_displaced());
            if !unresolved.is_empty() {
                return Err(conflicts(
                    "the repository has other files of the same names as these",
                    unresolved,
                    working_copy.unfinished_pull().as_ref(),
                ));
            }
        }
        Some(Change::Remove(Paths { paths })) => working_copy.narrow(&select(&paths)?)?,
        None => {}
    }
    let paths = working_copy.origin().selection.paths();
    if context.ui.is_json() {
        return context.ui.json(&json!({"paths": paths_json(paths)}));
    }
    let text =
        |path: &RepoPath| if path.is_root() { "(everything)".to_owned() } else { path_text(path) };
    paths.iter().try_for_each(|path| context.ui.line(text(path)))
}
