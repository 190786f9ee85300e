use std::collections::{BTreeMap, VecDeque};
use std::path::{Path, PathBuf};

use console::style;
use regex::{RegexSet, RegexSetBuilder};
use serde_json::{Value, json};
use trunkline_client::Client;
use trunkline_model::{Change, RefName, RepoPath, RevisionName, Selection, Seq};
use trunkline_protocol::{Freshness, LandsByRequest, LogRequest, NewChangeset, Summary};
use trunkline_working_copy::{
    ContentStore, FileEdit, LocalRevision, LocalWriter, WorkingCopy, edits_between,
    recorded_renames, short_id,
};

use super::diff::{Detail, print_stored};
use super::show::{commit_header, header_lines, print_header};
use crate::context::Context;
use crate::error::{CommandError, Result};
use crate::flags::{At, landed_revision, resolve_number};
use crate::named_revision::NamedRevision;
use crate::render::{harmless, summary_json, summary_line};
use crate::working_copy::{CurrentWorkingCopy, NodeHost, commit_json, locate};

const PAGE_LANDS: usize = 1000;

/// List changes, newest first
///
/// In a working copy, the list starts with your local commits and goes on from the base. Elsewhere it
/// starts at the head. The history of a file or folder follows renames, including your own.
///
/// The first argument may be a range `A..B`, which lists the lands after A up to B. Each end is a
/// trunk number, a tag, a branch, `base` or `head`, and may be left out. In a working copy of a branch, `head`
/// is the head of that branch, unless the other end is a number or a name. So `base..head` lists what a
/// pull would bring, and `base..` lists only your local commits.
#[derive(clap::Args)]
pub struct Args {
    /// List only the changes that touched one of these files or folders. In a working copy a path is
    /// relative to the current folder; elsewhere it starts at the repository's root
    #[arg(value_name = "[A..B] PATH")]
    paths: Vec<PathBuf>,
    /// List at most this many changes
    #[arg(short = 'n', long, alias = "max-count", value_name = "COUNT")]
    limit: Option<usize>,
    /// Also show each change line by line, within the given paths; in JSON it is in `patches`
    #[arg(short, long)]
    patch: bool,
    /// Also show how many lines each file gains and loses; in JSON that is in `stats`
    #[arg(long)]
    stat: bool,
    /// Show only the number and the first line of the message
    #[arg(long)]
    oneline: bool,
    /// List only the lands whose author matches this regular expression; repeat it to allow several
    #[arg(long, value_name = "PATTERN")]
    author: Vec<String>,
    /// List only the changes whose message matches this regular expression; repeat it to allow several
    #[arg(long, value_name = "PATTERN")]
    grep: Vec<String>,
    /// Let `--author` and `--grep` ignore the case of letters
    #[arg(short, long, alias = "regexp-ignore-case")]
    ignore_case: bool,
    #[command(flatten)]
    at: At,
}

pub fn run(context: &Context, args: Args) -> Result {
    let range = args.paths.first().and_then(|first| Range::parse(first));
    let paths = args.paths.iter().skip(range.iter().len()).map(|path| locate(path));
    let mut paths = paths.collect::<Result<Vec<_>>>()?;
    if paths.is_empty() || paths.iter().any(RepoPath::is_root) {
        paths = vec![RepoPath::root()];
    }
    let Range { after, through } = range.clone().unwrap_or_default();
    if through.is_some() && args.at.is_given() {
        return Err(CommandError::usage("give either `--at` or the end of a range"));
    }
    let starts_here = through.is_none() && !args.at.is_given();
    let needs_working_copy = starts_here
        || [&after, &through].contains(&&Some(End::Base))
        || (after.is_none() && through == Some(End::Head));
    let current = needs_working_copy.then(|| CurrentWorkingCopy::if_inside(context));
    let current = current.transpose()?.flatten();
    let working_copy = current.as_ref().map(CurrentWorkingCopy::open).transpose()?;
    let outside = NodeHost::new(context);
    let host = current.as_ref().map_or(&outside, |current| &current.host);
    let (client, base) = (host.client()?, working_copy.as_ref().map(|it| it.origin().base));

    let mut printer = Printer::new(context, &args)?;
    let (mut commits, mut changed_here) = (TouchedCommits::new(), Vec::new());
    if let Some(working_copy) = &working_copy {
        if starts_here {
            (commits, changed_here) = follow_local_commits(working_copy, &mut paths)?;
        }
        working_copy.unlock()?;
    }
    let resolve = |end| match end {
        End::Named(name) => context.block_on(resolve_number(name, client)),
        End::Head => Ok(context.block_on(client.head_at_least(
            base.filter(|base| base.is_on_branch()).unwrap_or_default(),
            Freshness::Confirmed,
        ))?),
        End::Base => base.ok_or_else(|| CommandError::usage("`base` needs a working copy")),
    };
    let after = after.map_or(Ok(Seq::ZERO), resolve)?;
    // Nothing else reads the start, so a number that has not landed would give an empty list.
    if after != Seq::ZERO {
        context.block_on(client.log(LogRequest {
            from: after,
            path: RepoPath::root(),
            limit: 1,
        }))?;
    }
    let newest = match (through, base.filter(|_| starts_here)) {
        (Some(end), _) => resolve(end)?,
        (None, Some(base)) => base,
        (None, None) => context.block_on(args.at.resolve(client))?,
    };

    printer.branch = context.branch_of(newest)?;
    let after = context.block_on(client.last_shared_commit(after, newest))?;

    let mut histories = Vec::from_iter(paths.into_iter().map(|it| PathHistory::new(it, newest)));
    for history in
        histories.iter_mut().filter(|it| !it.path.is_root() && !changed_here.contains(&it.path))
    {
        if !context.block_on(history.fetch(client, after, printer.page_lands()))? {
            let path = &history.path;
            crate::named_paths::refuse_pattern(path)?;
            let newest = NamedRevision::new(newest, printer.branch.as_ref()).text();
            return Err(CommandError::failed(format!(
                "no land up to {newest} has touched {path:?}"
            ))
            .hint("to list the history of a branch, a tag or a number, use `--at REV`"));
        }
    }

    context.ui.page();
    if let Some(working_copy) = &working_copy {
        for (index, names) in commits.into_iter().rev() {
            printer.print_commit(working_copy, index, &names.into())?;
        }
    }
    // The history of a path must be read whole, since any author may have renamed the path.
    if let [history] = &mut histories[..]
        && history.path.is_root()
        && !printer.authors.is_empty()
        && !newest.is_on_branch()
    {
        history.authors = context.block_on(matching_authors(client, &printer.authors, newest));
    }
    while printer.left > 0 {
        for history in histories.iter_mut().filter(|it| it.page.is_empty() && it.from > after) {
            context.ui.flush()?;
            context.block_on(history.fetch(client, after, printer.page_lands()))?;
        }
        let Some((land, names)) = take_newest(&mut histories) else { break };
        printer.print_land(host, &land, &names)?;
    }
    if context.ui.is_json() {
        let mut body = json!({"lands": printer.lands});
        if working_copy.is_some() && starts_here {
            body["commits"] = printer.commits.into();
        }
        context.ui.json(&body)?;
    }
    Ok(())
}

/// The authors that match, if the cluster can list them and they are few. Their lands can then be
/// fetched without the others. A cluster that is being upgraded may fail here and still serve its log.
async fn matching_authors(client: &Client, patterns: &RegexSet, at: Seq) -> Option<Vec<String>> {
    let mut authors = client.authors(at).await.ok()??;
    authors.retain(|author| patterns.is_match(author));
    (authors.len() <= LandsByRequest::AUTHORS_MAX).then_some(authors)
}

/// The lands after one number, up to and including another.
#[derive(Clone, Default)]
struct Range {
    after: Option<End>,
    through: Option<End>,
}

#[derive(Clone, PartialEq, Eq)]
enum End {
    Named(RevisionName),
    Base,
    Head,
}

impl Range {
    /// Gives `None` if the argument is a path, as `..` and `./1..2` are.
    fn parse(argument: &Path) -> Option<Range> {
        let end = |text| match text {
            "" => Some(None),
            "base" => Some(Some(End::Base)),
            "head" => Some(Some(End::Head)),
            name => landed_revision(name).ok().map(|name| Some(End::Named(name))),
        };
        let (after, through) = argument.to_str().filter(|text| *text != "..")?.split_once("..")?;
        let range = Range { after: end(after)?, through: end(through)? };
        // Nearly any word can name a tag, so a file called `notes..txt` wins over such a range.
        let has_name = [&range.after, &range.through]
            .iter()
            .any(|end| matches!(end, Some(End::Named(RevisionName::Named(..)))));
        Some(range).filter(|_| !has_name || argument.symlink_metadata().is_err())
    }
}

/// For the index of each local commit to list, the names that the paths have before and after it.
type TouchedCommits = BTreeMap<usize, Vec<RepoPath>>;

/// Finds the local commits that touched `paths`, and gives each path the name that it has in the base.
/// Also gives those of these names that local work has touched.
fn follow_local_commits(
    working_copy: &WorkingCopy<'_>,
    paths: &mut [RepoPath],
) -> Result<(TouchedCommits, Vec<RepoPath>)> {
    if paths == [RepoPath::root()] {
        let indexes = 0..working_copy.applied_commits().len();
        return Ok((indexes.map(|index| (index, paths.to_vec())).collect(), Vec::new()));
    }
    let (mut commits, mut changed_here) = (TouchedCommits::new(), Vec::new());
    for path in paths {
        let history = working_copy.local_history(path)?;
        changed_here.extend((!history.revisions.is_empty()).then(|| history.base_path.clone()));
        for LocalRevision { writer, path, source, .. } in history.revisions {
            let LocalWriter::Commit(index) = writer else { continue };
            commits.entry(index).or_default().extend(source.into_iter().chain([path]));
        }
        *path = history.base_path;
    }
    Ok((commits, changed_here))
}

/// The lands that touched one path, fetched a page at a time.
struct PathHistory {
    /// The path's name at `from`.
    path: RepoPath,
    /// The newest number that has not been fetched.
    from: Seq,
    /// Each land, with the names that the path has before and after it.
    page: VecDeque<(Summary, Vec<RepoPath>)>,
    /// Lands by other authors need not be fetched.
    authors: Option<Vec<String>>,
}

impl PathHistory {
    fn new(path: RepoPath, from: Seq) -> Self {
        PathHistory { path, from, page: VecDeque::new(), authors: None }
    }

    /// A page ends at a rename, and the path then takes its old name. Tells whether any land up to
    /// `from` has touched the path, also before the range.
    async fn fetch(&mut self, client: &Client, after: Seq, limit: usize) -> Result<bool> {
        let limit = (limit as u64).min(self.from.0 - after.0).max(1) as u32;
        let request = LogRequest { from: self.from, path: self.path.clone(), limit };
        if self.path.is_root() {
            let lands = match self.fetch_by_authors(client, limit).await {
                Some(lands) => lands,
                None => client.log(request).await?,
            };
            self.page = lands.into_iter().map(|land| (land, vec![RepoPath::root()])).collect();
        } else {
            for revision in client.revisions(request).await? {
                let mut names = vec![self.path.clone()];
                if let Some(old_name) = revision.source {
                    names.push(old_name.clone());
                    self.path = old_name;
                }
                self.page.push_back((revision.summary, names));
            }
        }
        self.from = self.page.back().map_or(Seq::ZERO, |(oldest, _)| Seq(oldest.seq.0 - 1));
        let has_lands = !self.page.is_empty();
        self.page.retain(|(land, _)| land.seq > after);
        Ok(has_lands)
    }

    /// After one failure, this and all later pages come from the whole log.
    async fn fetch_by_authors(&mut self, client: &Client, limit: u32) -> Option<Vec<Summary>> {
        let authors = self.authors.take()?;
        let request = LandsByRequest { from: self.from, authors: authors.clone(), limit };
        let lands = client.lands_by(request).await.ok()??;
        self.authors = Some(authors);
        Some(lands)
    }
}

/// Takes the newest land from every history that has it.
fn take_newest(histories: &mut [PathHistory]) -> Option<(Summary, Selection)> {
    let fronts = histories.iter().filter_map(|history| Some(&history.page.front()?.0));
    let newest = fronts.max_by_key(|land| land.seq)?.clone();
    let take = |it: &mut PathHistory| it.page.pop_front_if(|(land, _)| land.seq == newest.seq);
    let names = histories.iter_mut().filter_map(take).flat_map(|(_, names)| names).collect();
    Some((newest, names))
}

/// Filters changes, and prints them or collects their JSON.
struct Printer<'a> {
    context: &'a Context,
    args: &'a Args,
    /// The branch whose history is being listed.
    branch: Option<RefName>,
    authors: RegexSet,
    messages: RegexSet,
    /// How many more changes may be listed.
    left: usize,
    has_printed: bool,
    commits: Vec<Value>,
    lands: Vec<Value>,
}

impl<'a> Printer<'a> {
    fn new(context: &'a Context, args: &'a Args) -> Result<Self> {
        let compile = |patterns| {
            let mut builder = RegexSetBuilder::new(patterns);
            let built = builder.case_insensitive(args.ignore_case).multi_line(true).build();
            built.map_err(|cause| CommandError::usage(cause.to_string()))
        };
        Ok(Printer {
            context,
            args,
            branch: None,
            authors: compile(&args.author)?,
            messages: compile(&args.grep)?,
            left: args.limit.unwrap_or(usize::MAX),
            has_printed: false,
            commits: Vec::new(),
            lands: Vec::new(),
        })
    }

    /// A filter may have to look at many lands for each that it lists.
    fn page_lands(&self) -> usize {
        let lists_all = self.authors.is_empty() && self.messages.is_empty();
        if lists_all { self.left.min(PAGE_LANDS) } else { PAGE_LANDS }
    }

    /// Whether to list a change, which is then counted. A local commit has no author yet.
    fn selects(&mut self, author: Option<&str>, message: &str) -> bool {
        let is_listed = self.left > 0
            && (self.authors.is_empty() || author.is_some_and(|it| self.authors.is_match(it)))
            && (self.messages.is_empty() || self.messages.is_match(message));
        self.left -= usize::from(is_listed);
        is_listed
    }

    fn shows_files(&self) -> bool {
        self.args.patch || self.args.stat
    }

    fn print_commit(
        &mut self,
        working_copy: &WorkingCopy<'_>,
        index: usize,
        names: &Selection,
    ) -> Result {
        let commit @ NewChangeset { message, changes, .. } = &working_copy.applied_commits()[index];
        if !self.selects(None, message) {
            return Ok(());
        }
        let id = style(short_id(commit)).magenta().to_string();
        let line = format!("{id}  {}  {}", style("not landed").cyan(), subject(message));
        self.print_title(&id, &line, &commit_header(commit), message)?;
        let mut body = commit_json(commit);
        if self.shows_files() {
            let mut edits = working_copy.edits_of(index)?;
            edits.retain(|edit| names.covers(&edit.path));
            self.print_files(&mut body, &edits, changes, working_copy.contents())?;
        }
        self.commits.extend(self.context.ui.is_json().then_some(body));
        Ok(())
    }

    fn print_land(&mut self, host: &NodeHost<'_>, land: &Summary, names: &Selection) -> Result {
        let Summary { seq, header, .. } = land;
        if !self.selects(Some(&header.author), &header.message) {
            return Ok(());
        }
        let branch = self.branch.clone();
        let id =
            style(NamedRevision::new(*seq, branch.as_ref()).text()).yellow().bold().to_string();
        let line = summary_line(land, branch.as_ref()).to_string();
        self.print_title(&id, &line, &header_lines(land, branch.as_ref()), &header.message)?;
        let mut body = summary_json(land, branch.as_ref());
        if self.shows_files() {
            let edits = edits_between(host, Seq(seq.0 - 1), *seq, names)?;
            // The file list can be very long, and only tells which of the deleted files were renamed.
            let changes = match edits.iter().any(|edit| edit.new.is_none()) {
                true => self.context.block_on(host.client()?.changes(*seq))?,
                false => Vec::new(),
            };
            self.print_files(&mut body, &edits, &changes, &ContentStore::landed(host))?;
        }
        self.lands.extend(self.context.ui.is_json().then_some(body));
        Ok(())
    }

    /// Prints the form of a change's description that the flags ask for.
    fn print_title(&mut self, id: &str, line: &str, header: &[String], message: &str) -> Result {
        let (ui, is_first) = (&self.context.ui, !std::mem::replace(&mut self.has_printed, true));
        match self.args {
            _ if ui.is_json() => Ok(()),
            Args { oneline: true, .. } => ui.line(format_args!("{id} {}", subject(message))),
            _ if !self.shows_files() => ui.line(line),
            _ if is_first => print_header(ui, header, message),
            _ => ui.line("").and_then(|()| print_header(ui, header, message)),
        }
    }

    fn print_files(
        &self,
        body: &mut Value,
        edits: &[FileEdit],
        changes: &[Change],
        contents: &ContentStore<'_>,
    ) -> Result {
        let renames = recorded_renames(changes, edits);
        let Args { stat, patch, .. } = *self.args;
        let forms = [(stat, "stats", Detail::LineCounts), (patch, "patches", Detail::Lines)];
        for (_, key, detail) in forms.into_iter().filter(|(is_wanted, ..)| *is_wanted) {
            body[key] = print_stored(self.context, edits, &renames, contents, detail)?.into();
        }
        Ok(())
    }
}

fn subject(message: &str) -> String {
    harmless(message.lines().next().unwrap_or_default()).into_owned()
}
