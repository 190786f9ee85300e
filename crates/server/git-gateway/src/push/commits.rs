//! Turns a pushed pack into a chain of changesets. Everything in the pack may be hostile.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use metrics::counter;
use trunkline_admission::Budget;
use trunkline_git_format::attributes::ATTRIBUTES_FILE;
use trunkline_git_format::commit::GitCommit;
use trunkline_git_format::ignore::IGNORE_FILE;
use trunkline_git_format::pack::{self, PackObjects};
use trunkline_git_format::request::RefUpdate;
use trunkline_git_format::tree::{Entry, EntryKind, GitTree};
use trunkline_git_format::{GitId, GitKind, Malformed};
use trunkline_model::{
    Change, ChangeId, Changes, ContentId, FileEntry, LandCost, Mode, Name, Object, RepoPath,
    pack_content,
};
use trunkline_protocol::{Error, NewChangeset, Result};

use super::renames::{self, Unpaired};
use crate::layers::Mark;
use crate::limits::{
    MEMORY_STEP_BYTES, PUSH_COMMITS_MAX, PUSH_COMPARED_BYTES_MAX, PUSH_UNPACKED_BYTES_MAX,
};
use crate::line::{Line, height, is_of_layer};
use crate::repository::Repository;
use crate::store::CommitRecord;

/// The commits of a push that the repository does not have.
pub(super) struct Chain {
    /// The newest pushed commit that the repository has, or `None` if it has none of them.
    pub(super) base: Option<CommitRecord>,
    /// Oldest first.
    pub(super) commits: Vec<PushedCommit>,
    /// The objects of each content that came in the pack.
    pub(super) contents: HashMap<ContentId, Vec<Object>>,
    /// The bytes of each content that came in the pack.
    pub(super) blobs: HashMap<ContentId, Bytes>,
    /// The files that the commits write, as in [`ChangeReader::files`].
    pub(super) files: Arc<HashMap<(GitId, bool), FileEntry>>,
}

pub(super) struct PushedCommit {
    pub(super) id: GitId,
    /// What stays the same when the commit is amended or rebased.
    pub(super) change_id: Option<Vec<u8>>,
    pub(super) changes: Changes,
    /// The files that the commit may have moved and edited.
    pub(super) unpaired: Unpaired,
    /// The files that it writes, if the repository has a folder above it.
    pub(super) written: Arc<[WrittenFile]>,
    /// The commit's `.gitignore` and `.gitattributes` files that apply to those files.
    pub(super) rule_files: Vec<(RepoPath, FileEntry)>,
    raw: Bytes,
    pub(super) message: String,
}

impl PushedCommit {
    /// Set if the commit was made from that of a draft or a candidate.
    pub(super) fn mark(&self) -> Option<Mark> {
        Mark::of(&GitCommit::parse(&self.raw).expect("the commit was parsed when it was found"))
    }

    pub(super) fn changeset(&self, change_id: ChangeId) -> NewChangeset {
        NewChangeset {
            change_id,
            message: self.message.clone(),
            authorship: None,
            changes: self.changes.clone(),
            git_commit: Some(self.raw.to_vec()),
        }
    }
}

/// The files in which Git finds rules about other files.
pub(super) const RULE_FILES: [&str; 2] = [IGNORE_FILE, ATTRIBUTES_FILE];

/// A file that a commit writes.
#[derive(Clone)]
pub(super) struct WrittenFile {
    pub(super) path: RepoPath,
    pub(super) file: FileEntry,
    /// The version that it replaces.
    pub(super) old: Option<FileEntry>,
    /// Whether the parent has no file at this path.
    pub(super) is_new: bool,
    /// Where the parent has the file, if the commit moves it unchanged.
    pub(super) moved_from: Option<RepoPath>,
}

/// Git reads no rules through a link, and converts no link.
pub(super) fn is_plain(file: &FileEntry) -> bool {
    matches!(file.mode, Mode::File | Mode::Exec)
}

/// Jujutsu's change id, or else Gerrit's.
fn change_id<'a>(commit: &'a GitCommit<'_>, message: &'a str) -> Option<&'a [u8]> {
    commit.header(b"change-id").or(change_id_line(message))
}

/// The id in a message's last `Change-Id:` line.
fn change_id_line(message: &str) -> Option<&[u8]> {
    message.lines().rev().find_map(|line| {
        let (key, value) = line.split_once(':')?;
        Some(value.trim().as_bytes())
            .filter(|id| key.eq_ignore_ascii_case("Change-Id") && !id.is_empty())
    })
}

/// Why a pack was not read.
struct PackError(Error);

impl From<Malformed> for PackError {
    fn from(reason: Malformed) -> Self {
        PackError(Error::invalid(format!("the pack cannot be read, because {reason}")))
    }
}

/// The objects of a pack. Their memory stays charged until the request ends.
pub(super) fn unpack(budget: &Budget, pack: &[u8]) -> Result<PackObjects> {
    let mut memory = Memory { budget, bytes: 0, charged_bytes: 0 };
    let reserve = |bytes| {
        if memory.bytes + bytes > PUSH_UNPACKED_BYTES_MAX {
            return Err(PackError(Error::too_large(format!(
                "the pack holds over {} MiB; push less at a time, or land with `trunkline land`",
                PUSH_UNPACKED_BYTES_MAX >> 20
            ))));
        }
        memory.add(bytes).map_err(PackError)
    };
    let objects = match pack {
        [] => PackObjects::new(),
        _ => pack::read(pack, reserve).map_err(|PackError(error)| error)?,
    };
    counter!("trunkline_git_objects_received_total").increment(objects.len() as u64);
    Ok(objects)
}

/// The commits that a push adds to `line`.
pub(super) fn read(
    repository: &Repository,
    line: Line,
    budget: &Budget,
    objects: &PackObjects,
    update: &RefUpdate,
) -> Result<Chain> {
    let mut memory = Memory { budget, bytes: 0, charged_bytes: 0 };
    let (base, new_commits) = find_new_commits(repository, line, &mut memory, objects, update)?;
    let (files, contents, blobs) = Default::default();
    let (cost, compared_bytes) = Default::default();
    let mut reader =
        ChangeReader { repository, objects, memory, files, contents, blobs, cost, compared_bytes };
    let (mut commits, mut parent_tree) = (Vec::new(), base.as_ref().map(|base| base.tree));
    for (id, raw) in new_commits.into_iter().rev() {
        let commit = GitCommit::parse(&raw).expect("the commit was parsed when it was found");
        let changes = reader.changes(parent_tree.replace(commit.tree), commit.tree);
        let in_commit = |error: Error| Error { message: format!("commit {id}: {error}"), ..error };
        let TreeDifference { changes, unpaired, written, rule_files } =
            changes.map_err(in_commit)?;
        // A rebase keeps an empty commit that it does not find upstream, so it would land again.
        if changes.is_empty() {
            return Err(Error::invalid(format!(
                "commit {id} changes no file, so a later rebase and push would land it again; drop it with \
                 `git rebase -f --no-keep-empty`"
            )));
        }
        let message = commit.message().into_owned();
        // The message is copied several times on its way into the request, and so is the commit.
        let cost = LandCost { rows: 0, list_bytes: (message.len() + raw.len()) as u64 };
        reader.charge(cost, cost.memory_bytes()).map_err(in_commit)?;
        commits.push(PushedCommit {
            id,
            change_id: change_id(&commit, &message).map(<[u8]>::to_vec),
            raw: raw.clone(),
            message,
            changes,
            unpaired,
            written: written.into(),
            rule_files,
        });
    }
    let ChangeReader { contents, blobs, files, .. } = reader;
    Ok(Chain { base, commits, contents, blobs, files: Arc::new(files) })
}

type NewCommit = (GitId, Bytes);

/// Walks back from the pushed commit to one that `line` has. The list is newest first.
fn find_new_commits(
    repository: &Repository,
    line: Line,
    memory: &mut Memory<'_>,
    objects: &PackObjects,
    update: &RefUpdate,
) -> Result<(Option<CommitRecord>, Vec<NewCommit>)> {
    let (mut commits, mut next, mut base) = (Vec::new(), Some(update.new), None);
    let is_on_line = |at: &u64| line.position(height(*at)) == *at;
    while let Some(id) = next {
        let positions = repository.positions(id)?;
        if let Some(position) = positions.iter().find(|at| is_on_line(at)) {
            base = Some(repository.commit(*position)?);
            break;
        }
        // A fix that was written on `main` would otherwise bring along every land since the release was cut.
        let replacements = repository.store.replacements(repository.key, id)?;
        let is_rebased_elsewhere = !replacements.is_empty() && !replacements.iter().any(is_on_line);
        let has_landed_elsewhere = positions.iter().any(|at| !is_of_layer(*at));
        if id != update.new && (has_landed_elsewhere || is_rebased_elsewhere) {
            return Err(Error::invalid(format!(
                "this push builds on commit {id} of another branch, and would bring that branch's changes \
                 along; switch to the branch that you push to, and `git cherry-pick` the commits that you want"
            )));
        }
        let raw = &match (objects.get(&id), positions.first()) {
            (Some((GitKind::Commit, raw)), _) => raw.clone(),
            // A client does not send a commit that it has fetched from another branch.
            (_, Some(elsewhere)) => {
                let raw = repository.commit(*elsewhere)?.bytes;
                memory.add(raw.len()).map(|()| raw)?
            }
            _ => {
                return Err(Error::invalid(format!(
                    "{id} is not a commit of this repository or of the push; run `git pull --rebase`"
                )));
            }
        };
        let refusal = |reason| Error::invalid(format!("commit {id} cannot land, because {reason}"));
        let commit = GitCommit::parse(raw).map_err(refusal)?;
        GitCommit::parse_for_land(raw, &commit.message()).map_err(refusal)?;
        if commit.parents.len() > 1 {
            return Err(Error::invalid(format!(
                "commit {id} is a merge, and the trunk is one line; run `git pull --rebase`"
            )));
        }
        if commits.len() == PUSH_COMMITS_MAX {
            let message = format!("a push may have {PUSH_COMMITS_MAX} commits; push it in parts");
            return Err(Error::too_large(message));
        }
        next = commit.parents.first().copied();
        commits.push((id, raw.clone()));
    }
    // A client sends no old id for a ref that was not advertised. If there is an old id, the pushed
    // commit must descend from it.
    let builds_on_old = update.old == GitId::ZERO
        || commits.iter().any(|(id, ..)| *id == update.old)
        || repository
            .position(update.old)?
            .is_some_and(|old| base.iter().any(|it| old <= it.position));
    if builds_on_old { Ok((base, commits)) } else { Err(forced_push()) }
}

pub(super) fn forced_push() -> Error {
    Error::invalid(
        "a push can only add commits to the trunk's history, even if it is forced; run \
         `git pull --rebase`, and undo a change with `git revert`",
    )
}

/// Charges a push for its memory as that grows.
struct Memory<'a> {
    budget: &'a Budget,
    bytes: usize,
    charged_bytes: usize,
}

impl Memory<'_> {
    fn add(&mut self, bytes: usize) -> Result<()> {
        self.budget.check_cancelled()?;
        self.bytes += bytes;
        if self.bytes > self.charged_bytes {
            let step = (self.bytes - self.charged_bytes).max(MEMORY_STEP_BYTES);
            self.budget.keep(self.budget.try_reserve(step)?);
            self.charged_bytes += step;
        }
        Ok(())
    }
}

/// Compares the trees of a push's commits.
struct ChangeReader<'a> {
    repository: &'a Repository,
    objects: &'a PackObjects,
    memory: Memory<'a>,
    /// The entry of each Git id seen so far. The flag in the key is set for a submodule link. The
    /// entries' modes are ignored.
    files: HashMap<(GitId, bool), FileEntry>,
    contents: HashMap<ContentId, Vec<Object>>,
    blobs: HashMap<ContentId, Bytes>,
    /// A few trees can name each other so often that they describe billions of files. These two
    /// totals end such a push early.
    cost: LandCost,
    compared_bytes: usize,
}

/// How a commit's tree differs from its parent's. [`PushedCommit`] explains the fields.
struct TreeDifference {
    changes: Changes,
    unpaired: Unpaired,
    written: Vec<WrittenFile>,
    rule_files: Vec<(RepoPath, FileEntry)>,
}

impl ChangeReader<'_> {
    fn changes(&mut self, old: Option<GitId>, new: GitId) -> Result<TreeDifference> {
        let (mut changes, mut added) = (Vec::new(), Vec::new());
        let (mut deleted, mut old_files, mut rule_files) = (Vec::new(), Vec::new(), Vec::new());
        let has_folder_above = !self.repository.name.folder().is_root();
        let mut folders = vec![(self.repository.name.folder(), old, Some(new))];
        while let Some((folder, old, new)) = folders.pop() {
            let (old, new) = (self.tree(old)?, self.tree(new)?);
            if has_folder_above {
                rule_files.extend(self.rule_files(&folder, &new)?);
            }
            for (old, new) in new.changes_from(&old) {
                let entry = new.or(old).expect("one side of a change exists");
                let path = folder.join(&Name::new(entry.name)?)?;
                self.count(&path)?;
                match (old, new) {
                    _ if entry.is_folder() => {
                        folders.push((path, old.map(|it| it.id), new.map(|it| it.id)))
                    }
                    (_, None) => {
                        deleted.push((path.clone(), entry.id));
                        changes.push(Change::delete(path));
                    }
                    (_, Some(new)) => {
                        added.extend(old.is_none().then_some((changes.len(), new.id)));
                        if has_folder_above {
                            let old = old.map(|old| self.known_file(old)).transpose()?;
                            old_files.push((changes.len(), old));
                        }
                        changes.push(Change::write(path, self.file(new)?));
                    }
                }
            }
        }
        let unpaired = renames::mark_unchanged_moves(&mut changes, added, deleted);
        let written = old_files.into_iter().filter_map(|(place, old)| {
            let Change { path, file, copied_from } = &changes[place];
            let (is_new, moved_from) = (old.is_none(), copied_from.clone());
            Some(WrittenFile {
                path: path.clone(),
                file: (*file)?,
                old: old.flatten(),
                is_new,
                moved_from,
            })
        });
        let written = written.collect();
        Ok(TreeDifference { changes: Changes::new(changes)?, unpaired, written, rule_files })
    }

    fn rule_files(
        &mut self,
        folder: &RepoPath,
        tree: &GitTree,
    ) -> Result<Vec<(RepoPath, FileEntry)>> {
        let mut found = Vec::new();
        for entry in tree.entries().filter(|entry| !entry.is_folder()) {
            if RULE_FILES.iter().any(|name| name.as_bytes() == entry.name) {
                let path = folder.join(&Name::new(entry.name)?)?;
                found.extend(Some(self.file(entry)?).filter(is_plain).map(|file| (path, file)));
            }
        }
        Ok(found)
    }

    fn count(&mut self, path: &RepoPath) -> Result<()> {
        let cost = LandCost { rows: 1, list_bytes: path.as_bytes().len() as u64 };
        self.charge(cost, cost.memory_bytes() / 2)
    }

    fn charge(&mut self, cost: LandCost, memory_bytes: u64) -> Result<()> {
        self.cost = self.cost + cost;
        self.cost.check().map_err(|cause| Error::too_large(cause.to_string()))?;
        self.memory.add(memory_bytes as usize)
    }

    fn tree(&mut self, id: Option<GitId>) -> Result<GitTree> {
        let Some(id) = id else { return Ok(GitTree::default()) };
        let malformed =
            |reason| Error::invalid(format!("tree {id} is malformed, because {reason}"));
        let tree = match self.objects.get(&id) {
            Some((GitKind::Tree, bytes)) => {
                let tree = GitTree::parse(bytes.clone()).map_err(malformed)?;
                tree.check().map_err(malformed).map(|()| tree)?
            }
            _ => {
                let bytes =
                    self.repository.store.find_tree(id)?.ok_or_else(|| missing("tree", id))?;
                GitTree::parse(bytes).map_err(malformed)?
            }
        };
        self.compared_bytes += tree.bytes().len();
        if self.compared_bytes > PUSH_COMPARED_BYTES_MAX {
            return Err(Error::too_large(
                "the push changes too many large folders; push it in parts",
            ));
        }
        Ok(tree)
    }

    fn file(&mut self, Entry { kind, id, .. }: Entry<'_>) -> Result<FileEntry> {
        let EntryKind::File(mode) = kind else { unreachable!("folders are handled by the caller") };
        let key = (id, mode == Mode::Gitlink);
        let file = match (self.files.get(&key), self.objects.get(&id)) {
            (Some(file), _) => *file,
            _ if mode == Mode::Gitlink => self.pack(&id.to_string().into())?,
            (_, Some((GitKind::Blob, bytes))) => self.pack(bytes)?,
            _ => self.repository.store.find_blob(id)?.ok_or_else(|| missing("blob", id))?,
        };
        self.files.insert(key, file);
        Ok(FileEntry { mode, ..file })
    }

    /// The content of a file that has landed, or that an earlier commit of the push wrote.
    fn known_file(&self, Entry { id, .. }: Entry<'_>) -> Result<Option<FileEntry>> {
        match self.files.get(&(id, false)) {
            Some(file) => Ok(Some(*file)),
            None => self.repository.store.find_blob(id),
        }
    }

    fn pack(&mut self, bytes: &Bytes) -> Result<FileEntry> {
        self.memory.add(bytes.len())?;
        let (file, objects) = pack_content(bytes, Mode::File);
        self.contents.insert(file.content, objects);
        self.blobs.insert(file.content, bytes.clone());
        Ok(file)
    }
}

fn missing(kind: &str, id: GitId) -> Error {
    Error::not_found(format!("the push lacks the {kind} {id}; check the clone with `git fsck`"))
}
