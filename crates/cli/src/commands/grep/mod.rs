mod local;
mod output;

use std::path::{Path, PathBuf};

use trunkline_client::Client;
use trunkline_grep::Grep;
use trunkline_model::{Revision, RevisionName, resolve};
use trunkline_protocol::{Error, SearchCursor, SearchQuery, SearchRequest};

use self::local::LocalFiles;
use self::output::{Printer, Root};
use crate::context::Context;
use crate::error::{CommandError, Result};
use crate::flags;
use crate::working_copy::{CurrentWorkingCopy, locate};

/// Search the files of the whole repository for a pattern
///
/// It prints the lines that `rg --no-ignore --hidden --sort path` would print in a full checkout, and
/// fetches no file. Binary files and symbolic links are skipped.
///
/// In a working copy it searches your base with your commits and edits, from the current folder
/// down. That includes the files that a checkout does not hold. Elsewhere it searches the head.
///
/// With `--json`, each hit is one line with `path`, `line` and `text`, and the path starts at the
/// repository's root. As with ripgrep, the exit code is 1 if nothing matches, and 2 after an error. A
/// temporary failure gives 75.
#[derive(clap::Args)]
pub struct Args {
    /// A regular expression in ripgrep's syntax; put `--` before one that starts with `-`
    pattern: String,
    /// Search only these files and folders. In a working copy a path is relative to the current
    /// folder, and `:/` is the root; elsewhere it starts at the root [default: .]
    #[arg(value_name = "PATH")]
    paths: Vec<PathBuf>,
    /// Match letters in either case
    #[arg(short, long)]
    ignore_case: bool,
    /// Take the pattern as plain text
    #[arg(short = 'F', long)]
    fixed_strings: bool,
    /// Match only whole words
    #[arg(short, long)]
    word_regexp: bool,
    /// Print only the paths of the files that match
    #[arg(short = 'l', long)]
    files_with_matches: bool,
    /// Print line numbers, as is always done on a terminal
    #[arg(short = 'n', long)]
    line_number: bool,
    /// Also print this many lines before and after each match
    #[arg(short = 'C', long, value_name = "N", default_value_t = 0)]
    context: u32,
    /// Search only the files that match this glob, or with a leading `!` those that do not; may be repeated
    #[arg(short, long, value_name = "GLOB")]
    glob: Vec<String>,
    /// Search this revision, without local changes: a trunk number, `head`, a tag, a branch, a draft's
    /// version such as `d7`, or a candidate such as `c12`
    #[arg(long, value_name = "REV")]
    at: Option<RevisionName>,
}

pub fn run(context: &Context, args: Args) -> Result {
    match search(context, args) {
        Ok(true) => Ok(()),
        Ok(false) => Err(CommandError::nothing_found()),
        // A script must be able to tell a failure from a search without matches.
        Err(error) => Err(error.with_failure_code(2)),
    }
}

/// Tells whether anything matches.
fn search(context: &Context, args: Args) -> Result<bool> {
    let typed = if args.paths.is_empty() { vec![PathBuf::new()] } else { args.paths };
    let root = |typed: PathBuf| Ok(Root { path: locate(&typed)?, typed, has_match: false });
    let roots = typed.into_iter().map(root).collect::<Result<Vec<_>>>()?;
    let query = SearchQuery {
        pattern: args.pattern,
        ignores_case: args.ignore_case,
        is_literal: args.fixed_strings,
        is_word: args.word_regexp,
        names_only: args.files_with_matches,
        context_lines: args.context,
        selection: roots.iter().map(|root| root.path.clone()).collect(),
        globs: args.glob,
        glob_folder: locate(Path::new(""))?,
    };
    let grep = Grep::new(&query)?;
    let client = context.client()?;
    let working_copy =
        if args.at.is_none() { CurrentWorkingCopy::if_inside(context)? } else { None };
    let list_local = |current| LocalFiles::list(&current, &query.selection, &grep);
    let mut local = working_copy.map(list_local).transpose()?.unwrap_or_default();
    let at = match &local.origin {
        Some(origin) => Revision::with_layer(origin.base, origin.draft),
        None => context.block_on(flags::resolve(args.at, &client))?,
    };

    context.ui.page();
    let mut printer = Printer::new(&context.ui, &query, roots, args.line_number);
    let mut next = Some(SearchCursor::default());
    while let Some(after) = next {
        let request = SearchRequest { after, ..SearchRequest::new(query.clone(), at) };
        let page = context.block_on(client.search(request))?;
        if let Some(origin) = local.origin.as_ref().filter(|origin| origin.draft.is_none())
            && origin.base_id != page.land
        {
            return Err(Error::lost_base(origin.base).into());
        }
        for file in &page.files {
            local.search_before(Some(&file.path), &grep, &mut printer)?;
            if !local.replaces(&file.path) {
                printer.print(file)?;
            }
        }
        context.ui.flush()?;
        next = page.next;
    }
    local.search_before(None, &grep, &mut printer)?;

    let unmatched = printer.roots.iter().filter(|root| !root.has_match && !root.path.is_root());
    let doubtful = Vec::from_iter(unmatched.filter(|root| !local.exists(&root.path)));
    if !doubtful.is_empty() {
        context.block_on(check_present(&client, at, &doubtful))?;
    }
    Ok(printer.roots.iter().any(|root| root.has_match))
}

/// A mistyped path must not look like a search without matches.
async fn check_present(client: &Client, at: Revision, roots: &[&Root]) -> Result {
    let view = client.view(at).await?;
    for root in roots {
        if resolve(client, |trees| view.find(trees, &root.path)).await?.is_none() {
            return Err(
                Error::not_found(format!("there is no file or folder {:?}", root.typed)).into()
            );
        }
    }
    Ok(())
}
