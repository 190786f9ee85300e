use std::path::PathBuf;
use std::time::Duration;

use serde_json::json;
use trunkline_git::{CopySearch, ImportOptions, ImportReport, ImportWarning, LeftOut, RefsReport};
use trunkline_model::RepoPath;

use crate::context::Context;
use crate::error::Result;
use crate::flags::repo_path;
use crate::git::progress_bar;
use crate::render::{count, harmless};

/// An import is faster than the blob store, so the cluster often tells it to retry later.
const RETRY_DEADLINE: Duration = Duration::from_secs(120);

/// Import the history of a Git repository
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    from: System,
}

#[derive(clap::Subcommand)]
enum System {
    /// Land a Git repository's first-parent history on an empty trunk, or in a new folder
    ///
    /// Each commit gets one trunk number, and keeps its files, author, author date and message.
    /// Renames and copies are recorded as Git detects them, so `log` and `blame` follow them. A
    /// commit of more than about 300,000 files and folders takes several numbers.
    ///
    /// These are left out: the second parents of merges, notes, and the branches and tags that you
    /// do not ask for. A merge becomes one change that holds everything it brought in.
    /// Submodules stay links to commits, and Git LFS files stay pointer files.
    ///
    /// Run the command again to finish an interrupted import or to bring in new commits. That works
    /// until another change lands on the trunk. With `--prefix`, only a change in that folder
    /// prevents it. The command needs an admin token.
    Git {
        /// The repository, bare or not
        path: PathBuf,
        /// The branch, tag or commit whose history is imported
        #[arg(long = "ref", value_name = "REF", default_value = "HEAD")]
        reference: String,
        /// Put the files into this new folder. The trunk need not be empty, and others may land
        /// meanwhile
        ///
        /// This brings several repositories into one trunk. The commits get new Git ids.
        #[arg(long, value_name = "DIR", value_parser = repo_path())]
        prefix: Option<RepoPath>,
        /// Which files may be the source of a copy [default: `all` if the files are at most 25,000,
        /// and the files times the commits at most 50 million, else `changed`]
        #[arg(long, value_name = "FILES")]
        find_copies: Option<FindCopies>,
        /// Leave out and list files that Trunkline refuses, instead of stopping at the first
        ///
        /// Trunkline refuses the name `.trunkline`, names that some file system takes for `.git`,
        /// a `.gitmodules` or `.gitattributes` that `git fsck` refuses, names over 255 bytes,
        /// symlinks that cannot be created, SHA-256 submodule links, and files over the cluster's
        /// size limit.
        #[arg(long)]
        skip_invalid_files: bool,
        /// Also bring each branch that matches this shell pattern as a release branch; repeat it for more
        ///
        /// A branch starts at the last commit that its first parents share with the trunk. The branches
        /// of the remote `origin` count too. If a local branch differs from that of `origin`, the one
        /// that includes the other is taken.
        #[arg(long, value_name = "GLOB", conflicts_with = "prefix")]
        branches: Vec<String>,
        /// Also bring the tags. A tag on no imported branch gets the closed branch `tagged/NAME`
        #[arg(long, conflicts_with = "prefix")]
        tags: bool,
    },
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum FindCopies {
    /// Every file, as `git log --follow` does; slow in a large repository
    All,
    /// Only the files that the same commit changes
    Changed,
}

pub async fn run(context: &Context, args: Args) -> Result {
    let System::Git { path, reference, prefix, find_copies, skip_invalid_files, branches, tags } =
        args.from;
    let copy_search = find_copies.map(|files| match files {
        FindCopies::All => CopySearch::AllFiles,
        FindCopies::Changed => CopySearch::ChangedFiles,
    });
    let prefix = prefix.unwrap_or_default();
    let options =
        ImportOptions { path, reference, prefix, copy_search, skip_invalid_files, branches, tags };
    let client = context.client()?;
    // This call has the usual short deadline, so a cluster that is down is reported soon.
    client.status().await?;
    let client = client.with_deadline(RETRY_DEADLINE);
    let warn = |warning: &ImportWarning| context.ui.note(warning);
    let bar = progress_bar(&context.ui, "Importing");
    let mut report = trunkline_git::import(&client, &options, &bar, &warn).await?;
    drop(bar);
    if !options.branches.is_empty() && report.refs.branches == 0 && report.refs.left_out.is_empty()
    {
        context.ui.note("warning: no other branch matches --branches");
    }
    report.left_out.branches = report.left_out.branches.saturating_sub(report.refs.branches);
    report.left_out.tags = report.left_out.tags.saturating_sub(report.refs.tags);

    let ImportReport { head, commits, split_commits, left_out, .. } = &report;
    let LeftOut { merges, merged_commits, branches, tags, is_shallow, files } = left_out;
    let left_out = json!({
        "second_parents": merges, "merged_commits": merged_commits, "branches": branches,
        "tags": tags, "shallow": is_shallow, "files": files,
    });
    let mut json = json!({
        "head": head, "commits": commits, "split_commits": split_commits, "left_out": left_out,
        "garbled_commits": report.garbled_commits,
        "warnings": Vec::from_iter(report.warnings.iter().map(ToString::to_string)),
    });
    if options.tags || !options.branches.is_empty() {
        let refs = report
            .refs
            .left_out
            .iter()
            .map(|left| json!({"name": left.name, "reason": left.reason}));
        (json["branches"], json["tags"]) = (report.refs.branches.into(), report.refs.tags.into());
        json["left_out"]["refs"] = refs.collect();
    }
    context.ui.result(&json, describe(&report, &options).join("\n"))
}

fn describe(report: &ImportReport, options: &ImportOptions) -> Vec<String> {
    let ImportReport { head, commits, split_commits, copy_search, left_out, .. } = report;
    let has_refs = options.tags || !options.branches.is_empty();
    if *commits == 0 && !has_refs {
        return vec![format!("Nothing new to import. The head is {head}.")];
    }
    let mut lines = vec![format!("Imported {}. The head is {head}.", count(commits, "commit"))];
    if has_refs {
        let RefsReport { branches, tags, .. } = &report.refs;
        let noun = if *branches == 1 { "branch" } else { "branches" };
        lines.push(format!(
            "The cluster has {branches} {noun} and {} of this repository.",
            count(tags, "tag")
        ));
    }
    if *split_commits > 0 {
        let commits = count(split_commits, "very large commit");
        lines.push(format!("Split {commits} over several numbers."));
    }
    if report.garbled_commits > 1 {
        lines.push(format!("In all, {} commits are not in UTF-8.", report.garbled_commits));
    }
    let mut omitted = Vec::new();
    if left_out.merges > 0 {
        omitted.push(format!(
            "the second parents of {}, and {} behind them; each merge holds their file changes",
            count(left_out.merges, "merge"),
            count(left_out.merged_commits, "commit")
        ));
    }
    match left_out.branches {
        0 => {}
        1 => omitted.push("1 other branch".to_owned()),
        branches => omitted.push(format!("{branches} other branches")),
    }
    if left_out.tags > 0 {
        omitted.push(count(left_out.tags, "tag"));
    }
    if left_out.is_shallow {
        omitted.push("the older history that this shallow clone lacks".to_owned());
    }
    if *copy_search == CopySearch::ChangedFiles && options.copy_search.is_none() {
        omitted.push(
            "notes of copies from unchanged files, which `--find-copies all` finds slowly".into(),
        );
    }
    omitted.extend(left_out.files.iter().map(|path| format!("the invalid file {path:?}")));
    omitted.extend(
        report
            .refs
            .left_out
            .iter()
            .map(|left| harmless(&format!("{}: {}", left.name, left.reason)).into_owned()),
    );
    if !omitted.is_empty() {
        lines.push("Left out:".to_owned());
        lines.extend(omitted.iter().map(|what| format!("  - {what}")));
    }
    lines
}
