mod local;
mod output;
mod roots;

use std::path::{Path, PathBuf};

use trunkline_client::Client;
use trunkline_grep::{Grep, TypedPathFilter};
use trunkline_model::{RepoPath, Revision, RevisionName};
use trunkline_protocol::{Error, SearchCursor, SearchQuery, SearchRequest};

use self::local::LocalFiles;
use self::output::Printer;
use self::roots::{LinkFollower, Root, RootGroup};
use crate::context::Context;
use crate::error::{CommandError, Result};
use crate::flags;
use crate::working_copy::{CurrentWorkingCopy, locate, path_text};

/// Search the files of the whole repository for a pattern
///
/// It prints the lines that `rg --no-ignore --hidden --sort path` would print in a full checkout, and
/// fetches no file. Binary files are skipped, and so are the symbolic links that no PATH names.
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
    /// Search only the files that match this glob, or with a leading `!` those that do not; may be repeated.
    /// Beneath a path that starts with `:/`, a glob starts at the root too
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
    let has_one_path = args.paths.len() == 1;
    let typed = if args.paths.is_empty() { vec![PathBuf::new()] } else { args.paths };
    let query = SearchQuery {
        ignores_case: args.ignore_case,
        is_literal: args.fixed_strings,
        is_word: args.word_regexp,
        names_only: args.files_with_matches,
        context_lines: args.context,
        globs: args.glob,
        glob_folder: locate(Path::new(""))?,
        ..SearchQuery::new(args.pattern)
    };
    let root = |typed: PathBuf| Ok(Root { path: locate(&typed)?, typed });
    let named = typed.into_iter().map(root).collect::<Result<Vec<_>>>()?;
    let client = context.client()?;
    let working_copy =
        if args.at.is_none() { CurrentWorkingCopy::if_inside(context)? } else { None };
    let at = match &working_copy {
        Some(current) => trunkline_working_copy::origin(current.root())?.revision(),
        None => context.block_on(flags::resolve(args.at, &client))?,
    };
    let searched = SearchedFiles { context, client, at, working_copy };
    let (roots, missing) = LinkFollower::new(&searched).follow_all(named)?;

    context.ui.page();
    let only_path = roots.first().filter(|_| has_one_path).map(|root| &root.path);
    let mut printer = Printer::new(&context.ui, &query, only_path, args.line_number);
    // A search node knows a file only by its path in the repository. A glob of a mere name needs no more.
    let has_path_glob = query.globs.iter().any(|glob| glob.trim_end_matches('/').contains('/'));
    let needs_typed_path =
        |root: &Root| has_path_glob && !root.is_typed_plainly(&query.glob_folder);
    // One search gives its files in path order, and ripgrep keeps the order of its arguments.
    let shares_search = |one: &Root, next: &Root| {
        one.path < next.path
            && !one.path.covers(&next.path)
            && needs_typed_path(one) == needs_typed_path(next)
            && one.is_typed_from_root() == next.is_typed_from_root()
    };
    for roots in roots.chunk_by(shares_search) {
        let selection = roots.iter().map(|root| root.path.clone()).collect();
        let mut group = RootGroup { roots, current_folder: &query.glob_folder, filter: None };
        let mut query = SearchQuery { selection, ..query.clone() };
        if roots[0].is_typed_from_root() {
            query.glob_folder = RepoPath::root();
        } else if needs_typed_path(&roots[0]) {
            let (globs, here) = (std::mem::take(&mut query.globs), std::env::current_dir());
            group.filter = Some(TypedPathFilter::new(&globs, &here.unwrap_or_default())?);
        }
        searched.search(query, &group, &mut printer)?;
    }
    // A mistyped path must not look like a search without matches.
    missing.map_or(Ok(printer.has_match), Err)
}

/// A revision, and the working copy whose changes lie over it, if there is one.
struct SearchedFiles<'a> {
    context: &'a Context,
    client: Client,
    at: Revision,
    working_copy: Option<CurrentWorkingCopy<'a>>,
}

impl SearchedFiles<'_> {
    fn search(
        &self,
        query: SearchQuery,
        group: &RootGroup<'_>,
        printer: &mut Printer<'_>,
    ) -> Result {
        let (context, grep) = (self.context, Grep::new(&query)?);
        let list_local = |current| LocalFiles::list(current, &query.selection, &grep);
        let mut local = self.working_copy.as_ref().map(list_local).transpose()?.unwrap_or_default();
        let at = local.origin.as_ref().map_or(self.at, |origin| origin.revision());
        let mut print = |file: &_| printer.print(group, file);
        let mut next = Some(SearchCursor::default());
        while let Some(after) = next {
            let request = SearchRequest { after, ..SearchRequest::new(query.clone(), at) };
            let page = context.block_on(self.client.search(request))?;
            if let Some(origin) = local.origin.as_ref().filter(|origin| origin.draft.is_none())
                && origin.base_id != page.land
            {
                return Err(Error::lost_base(origin.base).into());
            }
            for file in &page.files {
                local.search_before(Some(&file.path), &grep, &mut print)?;
                if !local.replaces(&file.path) {
                    print(file)?;
                }
            }
            context.ui.flush()?;
            let purged = page.purged.iter().flatten();
            for path in
                purged.filter(|path| !local.replaces(path) && group.shown_path(path).is_some())
            {
                context.ui.note(format_args!(
                    "warning: {} was not searched, because an administrator has purged it",
                    path_text(path)
                ));
            }
            next = page.next;
        }
        local.search_before(None, &grep, &mut print)
    }
}
