//! Writes the trunk, the release branches and the tags as a `git fast-import` stream.

mod format;

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::io::Write;

use bytes::Bytes;
use futures::{TryStreamExt, future};
use trunkline_client::Client;
use trunkline_model::{
    BranchNumber, Change, Changeset, FileEntry, Header, Mode, ObjectId, RefName, ReleaseEvent,
    RepoPath, Seq, Tag, Tombstones, is_git_commit_id,
};
use trunkline_protocol::FeedEvent;

use crate::{GitError, OnProgress, TransferProgress};

/// Contents are fetched together for this many commands, or this many bytes.
const BATCH_COMMANDS: usize = 4096;
const BATCH_BYTES: u64 = 32 << 20;

/// What an export did.
#[derive(Debug, Clone)]
pub struct ExportReport {
    /// The last number that was exported.
    pub head: Seq,
    /// The files that were left out because Git cannot hold them. Only a history that began on an
    /// older server can have such files.
    pub skipped: BTreeSet<RepoPath>,
    /// The files of which a version was left out because it is purged.
    pub purged: BTreeSet<RepoPath>,
}

/// Writes every land up to the present head as a commit on `refs/heads/main`, and then the branches and tags.
pub async fn export(
    client: &Client,
    out: &mut impl Write,
    on_progress: OnProgress<'_>,
) -> Result<ExportReport, GitError> {
    let (events, head) = client.release_events(0).await?;
    out.write_all(format::START).map_err(GitError::Output)?;
    let progress = TransferProgress { commits: head.0, ..TransferProgress::default() };
    let (commands, skipped) = (Vec::new(), BTreeSet::new());
    let (tombstones, purged) = (client.tombstones().await?, BTreeSet::new());
    let mut batch = Batch {
        client,
        out,
        commands,
        bytes: 0,
        skipped,
        tombstones,
        purged,
        progress,
        on_progress,
    };

    let mut lands = client.feed(Seq(1)).try_filter_map(|event| {
        future::ok(if let FeedEvent::Landed(landed) = event { Some(landed) } else { None })
    });
    for _ in 0..head.0 {
        let landed = lands.try_next().await?.expect("the feed ends only with an error");
        let changes = match &landed.changes {
            Some(changes) => changes.to_vec(),
            None => client.changes(landed.summary.seq).await?,
        };
        batch
            .push_land("main", landed.summary.seq.0, landed.summary.header.clone(), changes)
            .await?;
    }
    batch.push_releases(events, head).await?;
    batch.flush().await?;
    batch.out.write_all(format::END).map_err(GitError::Output)?;
    Ok(ExportReport { head, skipped: batch.skipped, purged: batch.purged })
}

enum Command {
    /// With its branch and its mark.
    Commit(String, u64, Header),
    Branch(RefName, u64),
    Tag(Tag, u64),
    Change(RepoPath, Option<FileEntry>),
}

impl Command {
    /// A file that is fetched with the rest of its batch. Larger ones are streamed.
    fn small_file(&self) -> Option<&FileEntry> {
        match self {
            Command::Change(_, Some(file)) if !file.is_chunked() => Some(file),
            _ => None,
        }
    }
}

/// Commands that wait for their contents.
struct Batch<'a, W> {
    client: &'a Client,
    out: &'a mut W,
    commands: Vec<Command>,
    bytes: u64,
    skipped: BTreeSet<RepoPath>,
    tombstones: Tombstones,
    purged: BTreeSet<RepoPath>,
    progress: TransferProgress,
    on_progress: OnProgress<'a>,
}

impl<W: Write> Batch<'_, W> {
    async fn push_land(
        &mut self,
        branch: &str,
        mark: u64,
        header: Header,
        mut changes: Vec<Change>,
    ) -> Result<(), GitError> {
        for change in changes.iter_mut().filter(|change| self.tombstones.covers_file(change.file)) {
            self.purged.insert(change.path.clone());
            change.file = None;
        }
        // Git applies the commands in order, so a deletion must come before the file that takes
        // its place: `a/b` is deleted before `a` is written.
        changes.sort_by_key(|change| change.file.is_some());
        self.push(Command::Commit(branch.into(), mark, header)).await?;
        for Change { path, file, .. } in changes {
            self.push(Command::Change(path, file)).await?;
        }
        Ok(())
    }

    /// A land of the trunk has its number as its mark. Trunk 0 has no commit, so nothing there gets a ref.
    async fn push_releases(
        &mut self,
        events: Vec<ReleaseEvent>,
        head: Seq,
    ) -> Result<(), GitError> {
        let (mut names, mut marks, mut tags) = (HashMap::new(), HashMap::new(), BTreeMap::new());
        for (event, unused_mark) in events.into_iter().zip(head.0 + 1..) {
            match event {
                ReleaseEvent::BranchCreated(name, base) => {
                    let number = BranchNumber(names.len() as u32 + 1);
                    names.insert(Some(number), name.clone());
                    marks.insert(number.at(0), base.0);
                    if base > Seq::ZERO {
                        self.push(Command::Branch(name, base.0)).await?;
                    }
                }
                ReleaseEvent::Landed(seq, _) => {
                    let Changeset { header, changes, .. } = self.client.changeset(seq).await?;
                    marks.insert(seq, unused_mark);
                    self.progress.commits += 1;
                    self.push_land(
                        names[&seq.branch()].as_str(),
                        unused_mark,
                        header,
                        changes.to_vec(),
                    )
                    .await?;
                }
                ReleaseEvent::BranchClosed(_) => {}
                ReleaseEvent::TagCreated(tag) => drop(tags.insert(tag.name.clone(), tag)),
                ReleaseEvent::TagDeleted(name) => drop(tags.remove(&name)),
            }
        }
        for tag in tags.into_values() {
            if let mark @ 1.. = marks.get(&tag.at).copied().unwrap_or(tag.at.0) {
                self.push(Command::Tag(tag, mark)).await?;
            }
        }
        Ok(())
    }

    async fn push(&mut self, command: Command) -> Result<(), GitError> {
        self.bytes += command.small_file().map_or(0, |file| file.size);
        self.commands.push(command);
        if self.commands.len() >= BATCH_COMMANDS || self.bytes >= BATCH_BYTES {
            self.flush().await?;
        }
        Ok(())
    }

    async fn flush(&mut self) -> Result<(), GitError> {
        let contents = self.fetch_small_files().await?;
        self.bytes = 0;
        for command in std::mem::take(&mut self.commands) {
            match command {
                Command::Branch(name, mark) => {
                    format::branch(self.out, &name, mark).map_err(GitError::Output)?
                }
                Command::Tag(tag, mark) => {
                    format::tag(self.out, &tag, mark).map_err(GitError::Output)?
                }
                Command::Commit(branch, mark, header) => {
                    format::commit(self.out, &branch, mark, &header).map_err(GitError::Output)?;
                    self.progress.commits_done += 1;
                }
                Command::Change(path, None) => {
                    format::delete(self.out, &path).map_err(GitError::Output)?
                }
                Command::Change(path, Some(file)) => {
                    self.write_file(&path, file, contents.get(&file.content.into())).await?;
                    self.progress.files_done += 1;
                }
            }
        }
        (self.on_progress)(self.progress);
        Ok(())
    }

    async fn fetch_small_files(&self) -> Result<HashMap<ObjectId, Bytes>, GitError> {
        let files = self.commands.iter().filter_map(Command::small_file);
        let ids: HashSet<ObjectId> = files.map(|file| file.content.into()).collect();
        let objects = self.client.landed_objects(ids.into_iter().collect()).try_concat().await?;
        // An object that arrived damaged is dropped here, and `write_file` fetches it again.
        Ok(objects
            .iter()
            .filter_map(|object| Some((object.id, object.unpack().ok()?.plain)))
            .collect())
    }

    /// Leaves out a file that Git cannot hold. Its earlier version, if any, must not stay in Git.
    fn skip(&mut self, path: &RepoPath) -> Result<(), GitError> {
        self.skipped.insert(path.clone());
        format::delete(self.out, path).map_err(GitError::Output)
    }

    async fn write_file(
        &mut self,
        path: &RepoPath,
        file: FileEntry,
        fetched: Option<&Bytes>,
    ) -> Result<(), GitError> {
        if path.check_for_git(file.mode).is_err() {
            return self.skip(path);
        }
        if file.mode == Mode::Gitlink {
            let content = match fetched {
                Some(content) => content.clone(),
                None => self.client.object(file.content.into()).await?.plain,
            };
            let commit = String::from_utf8_lossy(&content).to_ascii_lowercase();
            if !is_git_commit_id(commit.as_bytes()) {
                return self.skip(path);
            }
            return format::gitlink(self.out, path, &commit).map_err(GitError::Output);
        }
        format::file(self.out, path, &file).map_err(GitError::Output)?;
        if let Some(content) = fetched {
            return self.out.write_all(content).map_err(GitError::Output);
        }
        let mut pieces = self.client.read_file(file);
        while let Some(piece) = pieces.try_next().await? {
            self.out.write_all(&piece).map_err(GitError::Output)?;
        }
        Ok(())
    }
}
