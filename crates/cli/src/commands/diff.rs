use std::collections::{HashMap, HashSet};
use std::path::PathBuf;

use console::style;
use serde_json::{Value, json};
use trunkline_model::{FileEntry, Mode, RepoPath, RevisionName};
use trunkline_working_copy::{
    ContentStore, FileEdit, Rename, TEXT_BYTES_MAX, edits_between, rename_patch, stored_renames,
};

use super::status::edit_json;
use crate::context::Context;
use crate::error::{CommandError, Result};
use crate::render::add_named;
use crate::working_copy::{CurrentWorkingCopy, NodeHost, path_text, print_patch, select};
use crate::{flags, named_paths};

/// Contents are fetched for this many files at a time, as the output is read.
const BATCH_FILES: usize = 128;

const PATHS_HINT: &str = "the arguments are paths; `trunkline diff` alone shows your edits, and \
    `--from REV --to REV` compares revisions";

/// Show uncommitted changes, or the changes between two revisions
#[derive(clap::Args)]
pub struct Args {
    /// Show only these files and folders, relative to the current folder
    #[arg(value_name = "PATH")]
    paths: Vec<PathBuf>,
    /// Include the local commits, to show everything that has not landed
    #[arg(long, conflicts_with = "from")]
    stack: bool,
    /// Compare from this revision, such as `41`, `d7` or `head+d7`; no working copy is needed
    #[arg(long, value_name = "REV")]
    from: Option<RevisionName>,
    /// Compare to this revision [default: head]
    #[arg(long, value_name = "REV", requires = "from")]
    to: Option<RevisionName>,
    #[command(flatten)]
    detail: DetailFlags,
}

/// How much to show of each file.
#[derive(clap::Args)]
pub struct DetailFlags {
    /// Show only how many lines each file gains and loses
    #[arg(long)]
    stat: bool,
    /// Show only the files' paths, from the repository's root
    #[arg(long, conflicts_with = "stat")]
    name_only: bool,
}

pub fn run(context: &Context, args: Args) -> Result {
    let shows_renames = !context.ui.is_json() && !args.detail.name_only;
    let changes = if let Some(from) = args.from {
        let host = NodeHost::new(context);
        let resolve = |name| context.block_on(flags::resolve(name, &context.client()?));
        let (from, to) = (resolve(Some(from))?, resolve(args.to)?);
        let selection = select(&args.paths)?;
        let edits = edits_between(&host, from, to, &selection)?;
        for path in selection.paths().iter().filter(|path| !path.is_root()) {
            if !edits.iter().any(|edit| path.covers(&edit.path))
                && !context.block_on(named_paths::exists(host.client()?, to, path))?
            {
                named_paths::refuse_pattern(path)?;
                return Err(
                    CommandError::failed(format!("neither revision has {path:?}")).hint(PATHS_HINT)
                );
            }
        }
        let contents = ContentStore::landed(&host);
        let renames = if shows_renames { stored_renames(&edits, &contents) } else { Vec::new() };
        print_stored(context, &edits, &renames, &contents, args.detail.get())?
    } else {
        let current = CurrentWorkingCopy::here(context)?;
        let working_copy = current.open_to_read()?;
        let selection = current
            .select_known(&working_copy, &args.paths)
            .map_err(|error| error.hint(PATHS_HINT))?;
        let edits = if args.stack {
            working_copy.edits_since_base(&selection)?
        } else {
            working_copy.edits(&selection)?
        };
        working_copy.unlock()?;
        let patch = |from: &RepoPath, edit: &FileEdit| {
            let read_new = |file: &FileEntry| working_copy.read_working_file(&edit.path, file);
            rename_patch(from, edit, |file| working_copy.contents().read(file), read_new)
        };
        let stored = |edit: &FileEdit| [edit.old, None];
        let renames = if shows_renames { working_copy.renames(&edits) } else { Vec::new() };
        print(context, &edits, &renames, working_copy.contents(), args.detail.get(), stored, patch)?
    };
    if context.ui.is_json() { context.ui.json(&json!({"changes": changes})) } else { Ok(()) }
}

/// How much is shown of each file.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Detail {
    Name,
    LineCounts,
    Lines,
}

impl DetailFlags {
    pub fn get(&self) -> Detail {
        match (self.name_only, self.stat) {
            (true, _) => Detail::Name,
            (_, true) => Detail::LineCounts,
            _ => Detail::Lines,
        }
    }
}

/// Prints the edits, or with `--json` returns them. `contents` must hold both sides of each.
pub fn print_stored(
    context: &Context,
    edits: &[FileEdit],
    renames: &[Rename],
    contents: &ContentStore<'_>,
    detail: Detail,
) -> Result<Vec<Value>> {
    let read = |file: &FileEntry| contents.read(file);
    let patch = |from: &RepoPath, edit: &FileEdit| rename_patch(from, edit, read, read);
    print(context, edits, renames, contents, detail, |edit| [edit.old, edit.new], patch)
}

/// `stored_sides` gives the files of an edit that `patch_of` will read from `contents`. `patch_of`
/// gets each edit with the old name of its file.
pub fn print(
    context: &Context,
    edits: &[FileEdit],
    renames: &[Rename],
    contents: &ContentStore<'_>,
    detail: Detail,
    stored_sides: impl Fn(&FileEdit) -> [Option<FileEntry>; 2],
    patch_of: impl Fn(&RepoPath, &FileEdit) -> trunkline_working_copy::Result<Vec<u8>>,
) -> Result<Vec<Value>> {
    let (ui, mut changes) = (&context.ui, Vec::new());
    ui.page();
    if detail == Detail::Name {
        let mut shown = edits.iter().filter(|_| !ui.is_json());
        shown.try_for_each(|edit| ui.line(path_text(&edit.path)))?;
        return Ok(edits.iter().map(edit_json).collect());
    }
    // In JSON a rename is a deletion and an addition, as in `status`.
    let edits = with_renames_joined(edits, if ui.is_json() { &[] } else { renames });
    for batch in edits.chunks(BATCH_FILES) {
        let content = |file: Option<FileEntry>| file.map(|file| file.content);
        let edited = batch.iter().filter(|(_, edit)| content(edit.old) != content(edit.new));
        let stored = edited.flat_map(|(_, edit)| stored_sides(edit)).flatten();
        contents.prefetch_unless_purged(stored.filter(|file| file.size <= TEXT_BYTES_MAX))?;
        for (from, edit) in batch {
            let patch = patch_of(from, edit)?;
            let (mut change, [added, removed]) = (edit_json(edit), line_counts(&patch));
            let is_binary =
                patch.split(|byte| *byte == b'\n').any(|line| line.starts_with(b"Binary files "));
            match (ui.is_json(), detail) {
                (true, Detail::Lines) => add_named(&mut change, "patch", &patch),
                (true, _) => {
                    (change["added"], change["removed"]) = (json!(added), json!(removed));
                    if is_binary {
                        change["uncounted"] = true.into();
                    }
                }
                (false, Detail::Lines) => print_patch(ui, &patch)?,
                (false, _) => {
                    let added = style(format!("{:>7}", format!("+{added}"))).green();
                    let removed = style(format!("{:>7}", format!("-{removed}"))).red();
                    let mut name = path_text(&edit.path);
                    if **from != edit.path {
                        name = format!("{} -> {name}", path_text(from));
                    }
                    let remark = if is_binary { " (lines not counted)" } else { "" };
                    ui.line(format_args!("{added}{removed}  {name}{remark}"))?;
                }
            }
            changes.extend(ui.is_json().then_some(change));
        }
        ui.flush()?;
    }
    Ok(changes)
}

/// Each edit with the old name of its file. The two halves of a rename become one edit.
fn with_renames_joined<'a>(
    edits: &'a [FileEdit],
    renames: &'a [Rename],
) -> Vec<(&'a RepoPath, FileEdit)> {
    let old_files: HashMap<_, _> = edits.iter().map(|edit| (&edit.path, edit.old)).collect();
    // Git refuses to add a file beneath the old name of a link that the same patch renames.
    let folders: HashSet<_> = edits.iter().flat_map(|edit| edit.path.folders_above()).collect();
    let is_link = |path| old_files[path].is_some_and(|file| file.mode == Mode::Symlink);
    let renames =
        renames.iter().filter(|(from, _)| !(folders.contains(from.as_bytes()) && is_link(from)));
    let old_names: HashMap<_, _> = renames.map(|(from, to)| (to, from)).collect();
    let moved_away: HashSet<_> = old_names.values().copied().collect();
    let join = |edit: &'a FileEdit| {
        let from = old_names.get(&edit.path).copied().unwrap_or(&edit.path);
        (from, FileEdit { old: old_files[from], ..edit.clone() })
    };
    edits.iter().filter(|edit| !moved_away.contains(&edit.path)).map(join).collect()
}

/// How many lines a file's diff adds, and how many it removes.
fn line_counts(patch: &[u8]) -> [usize; 2] {
    let lines = Vec::from_iter(patch.split(|byte| *byte == b'\n'));
    let parts = lines.split(|line| line.starts_with(b"diff "));
    let hunks = parts.flat_map(|part| part.iter().skip_while(|line| !line.starts_with(b"@@")));
    [b"+", b"-"].map(|sign| hunks.clone().filter(|line| line.starts_with(sign)).count())
}
