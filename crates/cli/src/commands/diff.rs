use std::path::PathBuf;

use serde_json::{Value, json};
use trunkline_model::{FileEntry, RepoPath, Seq};
use trunkline_protocol::Freshness;
use trunkline_workspace::{Contents, Edit, Host, TEXT_BYTES_MAX, edits_between, patch};

use super::status::edit_json;
use crate::context::Context;
use crate::error::Result;
use crate::working_copy::{NodeHost, WorkingCopy, print_patch, select};

/// Contents are fetched for this many files at a time, as the output is read.
const BATCH_FILES: usize = 128;

/// Show changes line by line: those not yet committed, or those between two trunk numbers
#[derive(clap::Args)]
pub struct Args {
    /// Only these files and folders, from the current folder
    #[arg(value_name = "PATH")]
    paths: Vec<PathBuf>,
    /// Include the local commits, and so show all that differs from the trunk
    #[arg(long, conflicts_with = "from")]
    stack: bool,
    /// Compare this trunk number with a second. No working copy is needed
    #[arg(long, value_name = "N")]
    from: Option<Seq>,
    /// The second number [default: the head]
    #[arg(long, value_name = "N", requires = "from")]
    to: Option<Seq>,
}

pub fn run(context: &Context, args: Args) -> Result {
    let selection = select(&args.paths)?;
    let changes = if let Some(from) = args.from {
        let host = NodeHost::new(context);
        let to = args.to.map_or_else(|| host.head(Seq::ZERO, Freshness::Confirmed), Ok)?;
        let edits = edits_between(&host, from, to, &selection)?;
        print_stored(context, &edits, &Contents::landed(&host))?
    } else {
        let copy = WorkingCopy::here(context)?;
        let workspace = copy.open()?;
        let edits = if args.stack {
            workspace.edits_since_base(&selection)?
        } else {
            workspace.edits(&selection)?
        };
        workspace.unlock()?;
        let read_new = |path: &RepoPath, file: &FileEntry| workspace.read_working_file(path, file);
        print(context, &edits, workspace.contents(), |edit| [edit.old, None], read_new)?
    };
    if context.ui.is_json() { context.ui.json(&json!({"changes": changes})) } else { Ok(()) }
}

/// Prints edits whose both sides are among `contents`; or with `--json`, gives them.
pub fn print_stored(
    context: &Context,
    edits: &[Edit],
    contents: &Contents<'_>,
) -> Result<Vec<Value>> {
    print(context, edits, contents, |edit| [edit.old, edit.new], |_, file| contents.read(file))
}

fn print(
    context: &Context,
    edits: &[Edit],
    contents: &Contents<'_>,
    stored_sides: impl Fn(&Edit) -> [Option<FileEntry>; 2],
    read_new: impl Fn(&RepoPath, &FileEntry) -> trunkline_workspace::Result<Vec<u8>>,
) -> Result<Vec<Value>> {
    let (ui, mut changes) = (&context.ui, Vec::new());
    ui.page();
    for batch in edits.chunks(BATCH_FILES) {
        let stored = batch.iter().flat_map(&stored_sides).flatten();
        contents.prefetch(stored.filter(|file| file.size <= TEXT_BYTES_MAX))?;
        for edit in batch {
            let patch = patch(edit, |file| contents.read(file), |file| read_new(&edit.path, file))?;
            if ui.is_json() {
                let mut change = edit_json(edit);
                change["patch"] = json!(String::from_utf8_lossy(&patch));
                changes.push(change);
            } else {
                print_patch(ui, &patch)?;
            }
        }
        ui.flush()?;
    }
    Ok(changes)
}
