//! Brings a repository's branches and tags, once its main history is on the trunk.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};

use tokio::task::block_in_place;
use trunkline_git_format::tag::GitTag;
use trunkline_model::{Branch, BranchNumber, RefName, RepoPath, Seq};
use trunkline_protocol::{Error, ErrorCode, LogRequest, ReleaseAction, ReleaseQuery};

use super::repository::{GitId, ObjectReader, Repository};
use super::resume::Position;
use super::{ImportReport, ImportWarning, Run};
use crate::GitError;

/// A tag on no imported branch gets a closed branch, whose name is this and the tag's name.
const TAG_BRANCH_PREFIX: &str = "tagged/";

/// What has become of the branches and tags that an import was asked for.
#[derive(Debug, Clone, Default)]
pub struct RefsReport {
    /// How many of the branches the cluster has now.
    pub branches: u64,
    /// How many of the tags the cluster has now.
    pub tags: u64,
    /// All the others.
    pub left_out: Vec<LeftOutRef>,
}

/// A branch or a tag that could not be imported.
#[derive(Debug, Clone)]
pub struct LeftOutRef {
    /// The ref's full name in Git.
    pub name: String,
    /// Why it is left out.
    pub reason: String,
}

/// A tag as Git has it.
struct SourceTag {
    name: RefName,
    commit: GitId,
    /// The bytes of an annotated tag.
    annotation: Option<Vec<u8>>,
}

struct RefImporter<'a> {
    run: &'a Run<'a>,
    report: &'a mut ImportReport,
    objects: ObjectReader,
    trunk: HashSet<&'a GitId>,
    /// The first imported branch that has each commit which the trunk lacks.
    branch_of: HashMap<GitId, BranchNumber>,
}

pub(super) async fn import(
    run: &Run<'_>,
    trunk: &[GitId],
    report: &mut ImportReport,
) -> Result<(), GitError> {
    let (repository, options) = (run.repository, run.options);
    let objects = ObjectReader::new(repository)?;
    let mut importer = RefImporter {
        run,
        report,
        objects,
        trunk: trunk.iter().collect(),
        branch_of: HashMap::new(),
    };
    for (name, tips) in
        block_in_place(|| repository.branches(&options.branches, &options.reference))?
    {
        let outcome = match block_in_place(|| newest_tip(repository, &tips)) {
            Ok(tip) => importer.import_branch(&name, tip).await,
            Err(error) => Err(error),
        };
        importer.report.refs.branches +=
            u64::from(importer.unless_left_out("heads", &name, outcome)?.is_some());
    }
    importer.name_deleted_refs().await?;
    if !options.tags {
        return Ok(());
    }
    let mut tags = Vec::new();
    for (name, object) in block_in_place(|| repository.tags())? {
        let outcome = block_in_place(|| importer.read_tag(&name, object));
        tags.extend(importer.unless_left_out("tags", &name, outcome)?);
    }
    // The branch that is made for a tag then also serves the older tags beneath it.
    tags.sort_by_key(|(distance, _)| Reverse(*distance));
    for (_, tag) in tags {
        let outcome = importer.import_tag(&tag).await;
        importer.report.refs.tags +=
            u64::from(importer.unless_left_out("tags", tag.name.as_str(), outcome)?.is_some());
    }
    Ok(())
}

/// Of a local branch and that of `origin`, the commit that includes the other.
fn newest_tip<'a>(repository: &Repository, tips: &'a [GitId]) -> Result<&'a GitId, GitError> {
    let (remote, local) = (&tips[0], &tips[tips.len() - 1]);
    if repository.includes(remote, local)? {
        Ok(remote)
    } else if repository.includes(local, remote)? {
        Ok(local)
    } else {
        Err(refusal(
            "the local branch and that of origin have diverged; delete or update the wrong one",
        ))
    }
}

/// The id on the first line of an object's header that starts with this word.
fn header_id(object: &[u8], word: &str) -> Option<GitId> {
    let text = String::from_utf8_lossy(object);
    let mut header = text.lines().take_while(|line| !line.is_empty());
    header.find_map(|line| Some(GitId(line.strip_prefix(word)?.strip_prefix(' ')?.into())))
}

fn refusal(reason: impl ToString) -> GitError {
    Error::invalid(reason.to_string()).into()
}

impl RefImporter<'_> {
    /// Notes a failure that concerns only this ref. Any other failure ends the import.
    fn unless_left_out<T>(
        &mut self,
        folder: &str,
        name: &str,
        outcome: Result<T, GitError>,
    ) -> Result<Option<T>, GitError> {
        use ErrorCode::{Conflict, Invalid, NotFound, Policy, TooLarge};
        match outcome {
            Ok(value) => Ok(Some(value)),
            Err(GitError::Cluster(error))
                if !matches!(error.code, Conflict | Invalid | NotFound | Policy | TooLarge) =>
            {
                Err(error.into())
            }
            Err(error) => {
                self.report.refs.left_out.push(LeftOutRef {
                    name: format!("refs/{folder}/{name}"),
                    reason: error.to_string(),
                });
                Ok(None)
            }
        }
    }

    /// Warns of the refs that an earlier import may have brought, and that the repository no longer has.
    async fn name_deleted_refs(&mut self) -> Result<(), GitError> {
        let &Run { client, repository, options, ids, .. } = self.run;
        let mut absent = Vec::new();
        if !options.branches.is_empty() {
            let own = block_in_place(|| repository.branches(&["*".into()], &options.reference))?;
            let open = client.branches().await?.into_iter().filter(|it| !it.is_closed);
            let others = open.filter(|it| !own.contains_key(it.name.as_str()));
            absent.extend(others.map(|it| (format!("refs/heads/{}", it.name), it.head)));
        }
        if options.tags {
            let own = block_in_place(|| repository.tags())?;
            let others =
                client.tags().await?.into_iter().filter(|it| !own.contains_key(it.name.as_str()));
            absent.extend(others.map(|it| (format!("refs/tags/{}", it.name), it.at)));
        }
        for (name, from) in absent {
            let lands = client.log(LogRequest { from, path: RepoPath::root(), limit: 1 }).await?;
            if lands.iter().any(|land| ids.is_own(&land.header.change_id)) {
                self.run.warn(self.report, ImportWarning::OnlyInCluster { name });
            }
        }
        Ok(())
    }

    /// The first parents of a commit, oldest first. They begin at the first that `is_start`, or at the root.
    fn chain(
        objects: &mut ObjectReader,
        tip: &GitId,
        is_start: impl Fn(&GitId) -> bool,
    ) -> Result<Vec<GitId>, GitError> {
        let (mut commits, mut next) = (Vec::new(), Some(tip.clone()));
        while let Some(commit) = next.take() {
            if !is_start(&commit) {
                next = header_id(&objects.read_whole(&commit)?.1, "parent");
            }
            commits.push(commit);
        }
        commits.reverse();
        Ok(commits)
    }

    fn chain_from_trunk(&mut self, tip: &GitId) -> Result<Vec<GitId>, GitError> {
        Self::chain(&mut self.objects, tip, |commit| self.trunk.contains(commit))
    }

    /// The number of a commit that has been imported.
    async fn number_of(&self, commit: &GitId) -> Result<Seq, GitError> {
        let (branch, id) = (self.branch_of.get(commit).copied(), self.run.ids.of_commit(commit));
        let found = self.run.client.find_change_on(branch, id).await?;
        found.ok_or_else(|| refusal(format!("commit {commit} has not landed")))
    }

    /// Creates a branch unless an earlier run has, and lands the commits that it lacks.
    async fn import_branch(&mut self, name: &str, tip: &GitId) -> Result<RefName, GitError> {
        let (client, name) = (self.run.client, name.parse::<RefName>().map_err(refusal)?);
        let found = match client.releases(ReleaseQuery::Named(name.clone(), None)).await {
            Err(error) if error.code == ErrorCode::NotFound => {
                let first = block_in_place(|| self.chain_from_trunk(tip))?.swap_remove(0);
                let is_on_trunk = self.trunk.contains(&first);
                let base = if is_on_trunk { self.number_of(&first).await? } else { Seq::ZERO };
                client.update_releases(ReleaseAction::CreateBranch(name, base)).await
            }
            found => found,
        };
        // A branch keeps its base, even if a fast-forward has given the trunk some of its later commits.
        let (branch, ids) = (found?.into_branch()?, self.run.ids);
        let request = LogRequest { from: branch.base, path: RepoPath::root(), limit: 1 };
        let base_id = client.log(request).await?.pop().map(|land| land.header.change_id);
        let is_base = |commit: &GitId| Some(ids.of_commit(commit)) == base_id;
        let commits = block_in_place(|| Self::chain(&mut self.objects, tip, is_base))?;
        let shared = usize::from(base_id.is_some());
        let start = self.find_position(&branch, &commits, shared).await?;
        let start = start.filter(|_| base_id.is_none() || is_base(&commits[0]));
        let start = start
            .ok_or_else(|| refusal("the cluster has a branch of that name with another history"))?;
        if start.commits < commits.len() {
            self.run.land_history(&commits, start, self.report).await.map_err(
                |error| match error {
                    GitError::Cluster(error) if error.is_retryable() => error.into(),
                    error => refusal(format!(
                        "the branch {} lacks its newest commits: {error}",
                        branch.name
                    )),
                },
            )?;
        }
        for commit in commits.into_iter().filter(|it| !self.trunk.contains(it)) {
            self.branch_of.entry(commit).or_insert(branch.number);
        }
        Ok(branch.name)
    }

    /// How far a branch has come along `commits`, or `None` if it lacks some and has other lands.
    async fn find_position(
        &self,
        branch: &Branch,
        commits: &[GitId],
        shared: usize,
    ) -> Result<Option<Position>, GitError> {
        let (mut lands, mut from) = (Vec::new(), branch.head);
        while from.number() > 0 {
            let request = LogRequest { from, path: RepoPath::root(), limit: from.number() as u32 };
            let page = self.run.client.log(request).await?;
            from = from.with_number(page.last().map_or(0, |oldest| oldest.seq.number() - 1));
            lands.extend(page.into_iter().map(|land| (land.seq, land.header.change_id)));
        }
        let mut position = Position { commits: shared, seq: branch.number.at(0) };
        for (seq, id) in lands.into_iter().rev() {
            let Some(commit) = commits.get(position.commits) else {
                if self.run.ids.is_own(&id) {
                    return Err(refusal(format!(
                        "the cluster's branch keeps the imported commit {}{seq}, which Git's branch no longer has",
                        branch.name
                    )));
                }
                break;
            };
            if id == self.run.ids.of_commit(commit) {
                position = Position { commits: position.commits + 1, seq };
            } else if !self.run.ids.is_part_of(&id, commit) {
                return Ok(None);
            }
        }
        Ok(Some(position))
    }

    /// Also gives how many commits lie between the tag and the trunk, unless a branch has brought them.
    fn read_tag(&mut self, name: &str, mut commit: GitId) -> Result<(usize, SourceTag), GitError> {
        let (name, mut annotation) = (name.parse().map_err(refusal)?, None);
        loop {
            let (kind, bytes) = self.objects.read_whole(&commit)?;
            match (&*kind, header_id(&bytes, "object")) {
                ("commit", _) => break,
                ("tag", Some(tagged)) => commit = tagged,
                _ => {
                    return Err(refusal(format!(
                        "it names a {kind}, and only a commit can have a tag"
                    )));
                }
            }
            annotation.get_or_insert(bytes);
        }
        let distance = if self.branch_of.contains_key(&commit) {
            0
        } else {
            self.chain_from_trunk(&commit)?.len()
        };
        Ok((distance, SourceTag { name, commit, annotation }))
    }

    async fn import_tag(
        &mut self,
        SourceTag { name, commit, annotation }: &SourceTag,
    ) -> Result<(), GitError> {
        let client = self.run.client;
        let (message, git_tag, flaw) =
            match annotation.as_deref().map(|raw| (raw, GitTag::parse(raw))) {
                None => (String::new(), None, None),
                Some((raw, Ok(tag))) => (tag.message().into_owned(), Some(raw.to_vec()), None),
                Some((raw, Err(reason))) => {
                    let text = String::from_utf8_lossy(raw).replace('\0', "");
                    (text.split_once("\n\n").unwrap_or_default().1.to_owned(), None, Some(reason.0))
                }
            };
        match client.releases(ReleaseQuery::Named(name.clone(), None)).await {
            Err(error) if error.code == ErrorCode::NotFound => {}
            found => {
                let tag = found?.into_tag()?;
                let request = LogRequest { from: tag.at, path: RepoPath::root(), limit: 1 };
                let is_same = client
                    .log(request)
                    .await?
                    .iter()
                    .any(|land| land.header.change_id == self.run.ids.of_commit(commit));
                return if is_same && (tag.message, tag.git_tag) == (message, git_tag) {
                    Ok(())
                } else if is_same {
                    Err(refusal("the cluster has a tag of that name with another annotation"))
                } else {
                    Err(refusal("the cluster has a tag of that name at another commit"))
                };
            }
        }
        if !self.trunk.contains(commit) && !self.branch_of.contains_key(commit) {
            let branch = self.import_branch(&format!("{TAG_BRANCH_PREFIX}{name}"), commit).await?;
            client.update_releases(ReleaseAction::CloseBranch(branch)).await?;
        }
        if let Some(reason) = flaw {
            self.run.warn(self.report, ImportWarning::NewTagId { tag: name.to_string(), reason });
        }
        let at = self.number_of(commit).await?;
        client
            .update_releases(ReleaseAction::CreateTag { name: name.clone(), at, message, git_tag })
            .await?;
        Ok(())
    }
}
