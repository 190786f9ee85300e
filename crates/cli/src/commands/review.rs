use clap::ArgGroup;
use trunkline_model::{Comment, RepoPath, Vote};
use trunkline_protocol::{DraftAction, NewReview};

use crate::context::Context;
use crate::drafts::{NamedDraft, TrustedVersions, readiness};
use crate::error::{CommandError, Result};
use crate::working_copy::path_text;

/// Vote or comment on a draft
///
/// An approval covers the files of one version, and lapses for each file that changes afterwards.
/// Name the version that you have read, such as `d7`. The draft's id stands for the newest
/// version, but not in an approval of a draft that was saved more than once. A block holds for every version until you vote again.
#[derive(clap::Args)]
#[command(group(ArgGroup::new("vote")))]
#[command(group(ArgGroup::new("action").required(true).multiple(true)))]
pub struct Args {
    /// A version such as `d7`, or the draft's id
    id: String,
    /// Accept the version's files
    #[arg(long, groups = ["vote", "action"])]
    approve: bool,
    /// Keep the draft from landing; this holds only if a policy names you as an owner
    #[arg(long, groups = ["vote", "action"])]
    block: bool,
    /// Take back your approval or your block
    #[arg(long, groups = ["vote", "action"])]
    withdraw: bool,
    /// Post this comment; repeat the flag to add a paragraph
    #[arg(short, long, group = "action")]
    message: Vec<String>,
    /// Attach the comment to this line of a file, whose path starts at the repository's root
    #[arg(long, value_name = "PATH:N", requires = "message", value_parser = file_line)]
    line: Option<(RepoPath, u32)>,
    /// Post the comment as a reply in this thread
    #[arg(long, value_name = "THREAD", requires = "message", conflicts_with = "line")]
    reply: Option<u64>,
    /// Mark this thread as resolved; may be repeated
    #[arg(long, value_name = "THREAD", group = "action")]
    resolve: Vec<u64>,
}

fn file_line(text: &str) -> Result<(RepoPath, u32), String> {
    let malformed = || "write a path and a line number, as in `src/main.rs:12`".to_owned();
    let (path, line) = text.rsplit_once(':').ok_or_else(malformed)?;
    let line = line.parse().ok().filter(|line| *line > 0).ok_or_else(malformed)?;
    Ok((RepoPath::new(path).map_err(|cause| cause.to_string())?, line))
}

pub fn run(context: &Context, args: Args) -> Result {
    let named = NamedDraft::find(context, &args.id)?;
    if args.approve {
        named.require_known_version(context, TrustedVersions::FirstOnly)?;
    }
    let version = named.version().number;
    let (vote, verb) = match args {
        Args { approve: true, .. } => (Some(Vote::Approve), "Approved"),
        Args { block: true, .. } => (Some(Vote::Block), "Blocked"),
        Args { withdraw: true, .. } => (Some(Vote::Withdraw), "Withdrew your vote on"),
        _ if args.message.is_empty() => (None, "Resolved comments on"),
        _ => (None, "Commented on"),
    };
    let (path, line) = args.line.unzip();
    if let Some(path) = &path {
        let changes = context.block_on(context.client()?.draft_changes(version))?;
        if !changes.iter().any(|it| it.change.path == *path) {
            return Err(CommandError::failed(format!("{version} does not change {}", path_text(path)))
                .hint(format!("`trunkline draft show {version}` lists its paths, which start at the repository's root")));
        }
    }
    let comment = Comment {
        text: args.message.join("\n\n"),
        path,
        line,
        old_side: false,
        thread: args.reply,
    };
    let comments = Vec::from_iter((!args.message.is_empty()).then_some(comment));
    let review = NewReview {
        version: Some(version),
        vote,
        comments,
        resolve: args.resolve,
        reopen: Vec::new(),
    };
    let draft = named.update(context, DraftAction::Review(review))?;
    // Votes are in the order in which they came.
    let own = draft.reviews.last().filter(|it| (Some(it.vote), it.version) == (vote, version));
    let caveat = own.and_then(|it| draft.why_ignored(it));
    let caveat = caveat.map_or(String::new(), |why| format!(", but {why}"));
    context
        .ui
        .result(&draft, format_args!("{verb} {version}{caveat}.\n{}", readiness(&draft, version)))
}
