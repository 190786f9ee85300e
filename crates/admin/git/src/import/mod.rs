//! Lands a Git history in batches of commits, and prepares the next batch while one lands.

mod batch;
mod changes;
pub(crate) mod commit;
mod fidelity;
mod merges;
mod packers;
mod prefixed;
mod refs;
mod repository;
mod resume;
mod sources;
mod split;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::path::PathBuf;

use tokio::task::block_in_place;
use trunkline_client::Client;
use trunkline_model::{ChangeId, ChangesetId, RepoPath, Seq};
use trunkline_protocol::{
    AdminReply, AdminRequest, Error, Freshness, LandRequest, LogRequest, Resends,
};

use self::batch::Batcher;
use self::merges::FirstParentLinks;
pub use self::refs::{LeftOutRef, RefsReport};
use self::repository::{GitId, Repository};
use self::resume::{ChangeIds, Position};
pub use self::sources::CopySearch;
use crate::{GitError, OnProgress};

/// What to import, and how.
#[derive(Debug, Clone)]
pub struct ImportOptions {
    /// The root of the repository, bare or not.
    pub path: PathBuf,
    /// The branch, tag or commit whose first-parent history is imported.
    pub reference: String,
    /// The folder of the trunk that gets the files. Only an import at the root keeps its Git ids.
    pub prefix: RepoPath,
    /// Where to look for the source of a copied file. `None` chooses by the repository's size.
    pub copy_search: Option<CopySearch>,
    /// Whether to leave out the files that the trunk refuses, instead of stopping at the first.
    pub skip_invalid_files: bool,
    /// Shell patterns. Each branch that matches one becomes a release branch.
    pub branches: Vec<String>,
    /// Whether to bring the tags.
    pub tags: bool,
}

/// What an import did.
#[derive(Debug, Clone)]
pub struct ImportReport {
    /// The trunk's head afterwards.
    pub head: Seq,
    /// How many commits this run landed.
    pub commits: u64,
    /// How many of those commits were too large for one land, and took several numbers.
    pub split_commits: u64,
    /// How many of those commits have an author or a message that is not UTF-8.
    pub garbled_commits: u64,
    /// What this run could not keep as Git has it. Each kind is listed once, for its first commit.
    pub warnings: Vec<ImportWarning>,
    /// Where the sources of copied files were looked for.
    pub copy_search: CopySearch,
    /// What the repository holds and the trunk does not.
    pub left_out: LeftOut,
    /// What has become of the branches and tags that were asked for.
    pub refs: RefsReport,
}

/// Something that an import cannot keep as Git has it.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ImportWarning {
    /// A Git gateway gives new ids to a commit and to all later ones.
    #[error("Commit {commit} and all later commits get new Git ids, because {reason}.")]
    NewIds {
        /// The id in the repository.
        commit: String,
        /// What is special about the commit.
        reason: &'static str,
    },
    /// A Git gateway builds an annotated tag anew.
    #[error("The tag {tag} gets a new Git id, because {reason}.")]
    NewTagId {
        /// The tag's name.
        tag: String,
        /// What is special about the tag.
        reason: String,
    },
    /// The user has named a local branch that is out of date.
    #[error(
        "Warning: origin/{branch} has commits that {branch} lacks. Import them with `--ref origin/{branch}`."
    )]
    BehindOrigin {
        /// The branch that becomes the trunk.
        branch: String,
    },
    /// A ref that names an imported commit is not in the repository, which may have deleted it.
    #[error(
        "Warning: the cluster has {name} at an imported commit, but this repository has no such ref."
    )]
    OnlyInCluster {
        /// The ref's full name in Git.
        name: String,
    },
    /// The trunk refuses a file, and the import goes on without it.
    #[error("The invalid file {path:?} of commit {commit} is left out.")]
    Skipped {
        /// The id in the repository.
        commit: String,
        /// The path in the repository.
        path: String,
    },
    /// The trunk keeps a tree's files, and not its spelling.
    #[error(
        "Warning: `export git` will give the files of commit {commit} under another tree id, because \
         {reason}. Later commits may be affected too."
    )]
    NewTreeIds {
        /// The id in the repository.
        commit: String,
        /// What is special about the commit.
        reason: &'static str,
    },
    /// Git reads `.gitmodules` only at the root of a repository.
    #[error(
        "Git will find the URLs of the submodules only in a clone of the folder {prefix:?}. For clones \
         of the whole trunk, copy their entries into the root's .gitmodules, with their full paths."
    )]
    SubmodulesInFolder {
        /// The folder that gets the files.
        prefix: RepoPath,
    },
    /// The trunk holds only UTF-8. Converting a commit would change its Git id.
    #[error(
        "Commit {commit} is not in UTF-8, so Trunkline shows its author and message with wrong \
         characters. Git clients get the original text."
    )]
    Garbled {
        /// The id in the repository.
        commit: String,
    },
}

/// Receives each warning before its commit lands, so that an interrupted import has given it too.
pub type OnWarning<'a> = &'a (dyn Fn(&ImportWarning) + Sync);

/// The parts of a Git repository that an import does not bring onto the trunk.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct LeftOut {
    /// The merges that became ordinary changes, without their second parents.
    pub merges: u64,
    /// The commits that only those second parents lead to. The merges hold their file changes.
    pub merged_commits: u64,
    /// The local branches that point at another commit than the imported one.
    pub branches: u64,
    /// All tags.
    pub tags: u64,
    /// Whether the repository is a shallow clone, which lacks its oldest commits.
    pub is_shallow: bool,
    /// The paths of the invalid files that this run skipped.
    pub files: BTreeSet<String>,
}

/// Lands the commits of a first-parent history that the trunk does not have yet.
///
/// Each commit takes one trunk number, unless it is too large for one land. The import stops
/// rather than mix with other lands in its folder. It must run on a multi-threaded runtime.
pub async fn import(
    client: &Client,
    options: &ImportOptions,
    on_progress: OnProgress<'_>,
    on_warning: OnWarning<'_>,
) -> Result<ImportReport, GitError> {
    let repository = block_in_place(|| Repository::open(&options.path))?;
    let history = block_in_place(|| repository.first_parents(&options.reference))?;
    let tip = history.last().expect("a commit is part of its own history");
    let copy_search = match options.copy_search {
        Some(chosen) => chosen,
        None => {
            let files = block_in_place(|| repository.count_files(tip))?;
            CopySearch::for_history(files, history.len() as u64)
        }
    };
    let left_out = block_in_place(|| repository.left_out(&history))?;

    let head = client.head(Freshness::Confirmed).await?;
    let ids = ChangeIds::new(options.prefix.clone());
    let start = match ids.prefix.is_root() {
        true => resume::find_position(client, &ids, &repository, &history, head).await?,
        false => prefixed::find_position(client, &ids, &history, head).await?,
    };
    let mut report = ImportReport {
        head,
        commits: 0,
        refs: RefsReport::default(),
        split_commits: 0,
        garbled_commits: 0,
        warnings: Vec::new(),
        copy_search,
        left_out,
    };

    let moves_submodules = start.commits < history.len()
        && !options.prefix.is_root()
        && block_in_place(|| repository.lists_submodules(tip))?;
    let submodule_warning = moves_submodules
        .then(|| ImportWarning::SubmodulesInFolder { prefix: options.prefix.clone() })
        .inspect(on_warning);
    let run = Run {
        client,
        options,
        repository: &repository,
        ids: &ids,
        links: &block_in_place(|| FirstParentLinks::read(&repository, tip))?,
        listeners: (on_progress, on_warning),
    };
    if let Some(branch) = block_in_place(|| repository.behind_origin(&options.reference, tip))? {
        run.warn(&mut report, ImportWarning::BehindOrigin { branch });
    }
    if start.commits < history.len() {
        report.head = run.land_history(&history, start, &mut report).await?;
    }
    report.warnings.extend(submodule_warning);
    if options.tags || !options.branches.is_empty() {
        refs::import(&run, &history, &mut report).await?;
    }
    Ok(report)
}

/// What the trunk and all branches of one import share.
struct Run<'a> {
    client: &'a Client,
    options: &'a ImportOptions,
    repository: &'a Repository,
    ids: &'a ChangeIds,
    links: &'a FirstParentLinks,
    listeners: (OnProgress<'a>, OnWarning<'a>),
}

impl Run<'_> {
    fn warn(&self, report: &mut ImportReport, warning: ImportWarning) {
        (self.listeners.1)(&warning);
        report.warnings.push(warning);
    }

    /// Lands the commits after `start`, on the trunk or on the branch that `start` is on. Gives the last number.
    async fn land_history(
        &self,
        history: &[GitId],
        start: Position,
        report: &mut ImportReport,
    ) -> Result<Seq, GitError> {
        let &Run { client, options, repository, ids, links, listeners } = self;
        let rules = commit::FileRules {
            skips_invalid_files: options.skip_invalid_files,
            // Otherwise the replicas refuse a large file, and tell the user how to raise the limit.
            file_bytes_max: if options.skip_invalid_files {
                file_limit(client).await?
            } else {
                None
            },
            is_resumed: start.commits > 0,
        };
        let mut reader = commit::CommitReader::new(repository, rules)?;
        if ids.prefix.is_root() {
            reader.merged_commits =
                block_in_place(|| links.merged_commits(repository, history, start.commits))?;
        }
        let finders = sources::SourceFinders::new(repository, report.copy_search)?;
        let packers = packers::Packers::new(repository)?;
        let (mut base, start) = (start.seq, (ids, start));
        let mut batcher = Batcher::new(client, history, start, reader, finders, packers, listeners);
        let mut next = batcher.next().await?;
        let mut previous = None;
        while let Some(request) = next {
            let base_id = id_of_base(client, base, previous).await?;
            previous = request.stack.last().map(|last| last.change_id.clone());
            let request = LandRequest { base, base_id, ..request };
            let (large_blobs, mut resends) = (batcher.large_blobs_of(&request), Resends::default());
            let copy = (!large_blobs.is_empty()).then(|| request.clone());
            // `try_join` would cancel this land if a later commit turned out to be invalid.
            let (mut landed, prepared) = futures::join!(land(client, ids, request), batcher.next());
            while let (Err(GitError::Cluster(refusal)), Some(request)) = (&landed, &copy)
                && resends.should_follow(refusal)
            {
                batcher.upload_again(large_blobs.clone()).await?;
                landed = land(client, ids, request.clone()).await;
            }
            base = landed?;
            next = prepared?;
        }
        batcher.finish(report);
        Ok(base)
    }
}

/// The size of the largest file that may land.
async fn file_limit(client: &Client) -> Result<Option<u64>, GitError> {
    match client.admin(AdminRequest::GetFileLimit).await? {
        AdminReply::FileLimit(bytes_max) => Ok(Some(bytes_max)),
        _ => Ok(None),
    }
}

/// The id of the land `base`, which must be the import's `previous` change if there is one. An accepted
/// loss of data may have given the number to another land.
async fn id_of_base(
    client: &Client,
    base: Seq,
    previous: Option<ChangeId>,
) -> Result<Option<ChangesetId>, GitError> {
    let request = LogRequest { from: base, path: RepoPath::root(), limit: 1 };
    let Some(land) = client.log(request).await?.pop() else { return Ok(None) };
    if previous.is_some_and(|id| id != land.header.change_id) {
        let message = "the trunk has lost commits of this import; run the import again";
        return Err(Error::unavailable(message).into());
    }
    Ok(Some(land.id))
}

/// Fails if another writer has landed in the import's folder since the previous batch.
async fn land(client: &Client, ids: &ChangeIds, request: LandRequest) -> Result<Seq, GitError> {
    let (base, count) = (request.base, request.stack.len() as u64);
    let head = client.land(request).await?;
    let parent = Seq(head.0.saturating_sub(count));
    if ids.prefix.is_root() && parent != base {
        return Err(GitError::Diverged { agreed: base, head });
    }
    prefixed::check_lands(client, &ids.prefix, (base, parent), |_, _| false).await?;
    Ok(head)
}
