//! A trunk in memory, which serves plain checkouts.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::{Mutex, MutexGuard};

use bytes::Bytes;
use trunkline_model::{
    Change, ChangeId, Changes, ChangesetId, ContentId, FileChange, FileEntry, Header, Mode, Object,
    RefName, RepoPath, RetryId, Revision, Selection, Seq, Timestamp, VersionNumber, pack_content,
};
use trunkline_protocol::{
    Draft, Error, ErrorCode, Freshness, LandRequest, Manifest, NewChangeset, PackedObject,
    PathRevision, SaveRequest, Summary,
};
use trunkline_working_copy::{ChangedPaths, Notice, Result, WorkingCopyHost};

#[derive(Default)]
pub struct MemoryTrunk(Mutex<History>, Mutex<Option<Interruption>>);

/// What happens after a command has reported progress this many more times.
type Interruption = (usize, Box<dyn FnOnce() + Send>);

#[derive(Default)]
pub struct History {
    pub lands: Vec<(Summary, Changes)>,
    /// Only contents that fit in one object are supported.
    contents: HashMap<ContentId, Bytes>,
    /// If set, this many more calls succeed, and all later ones fail.
    pub calls_left: Option<usize>,
    /// This many more uploads expire before their land arrives.
    pub uploads_to_lose: usize,
    /// The attempts to land that have been withdrawn.
    withdrawn: Vec<Option<RetryId>>,
    /// Whether the replicas are still deriving the history of paths.
    pub lacks_path_history: bool,
    /// Whether a short wait for the trunk is in vain.
    pub is_slow: bool,
}

impl MemoryTrunk {
    pub fn history(&self) -> MutexGuard<'_, History> {
        self.0.lock().unwrap()
    }

    /// Runs `action` in the middle of a command, when that has begun `count` items of its tasks.
    pub fn interrupt_after(&self, count: usize, action: impl FnOnce() + Send + 'static) {
        *self.1.lock().unwrap() = Some((count, Box::new(action)));
    }

    pub fn cancel_interruption(&self) {
        *self.1.lock().unwrap() = None;
    }

    /// Lands changes as a colleague would. Each is a path, its new text, and its old path.
    pub fn land_texts(&self, changes: &[(&str, Option<&str>, Option<&str>)]) {
        let mut history = self.history();
        let change = |(path, text, source): &(&str, Option<&str>, Option<&str>)| {
            let file = text.map(|text| {
                let (file, objects) = pack_content(text.as_bytes(), Mode::File);
                objects.iter().for_each(|object| history.store(object));
                file
            });
            Change {
                path: path.parse().unwrap(),
                file,
                copied_from: source.map(|it| it.parse().unwrap()),
            }
        };
        let changes = Changes::new(changes.iter().map(change).collect()).unwrap();
        let change_id = ChangeId::new(format!("theirs-{}", history.lands.len())).unwrap();
        history.append(NewChangeset {
            change_id,
            message: "Theirs".into(),
            authorship: None,
            changes,
            git_commit: None,
        });
    }

    pub fn texts_at(&self, seq: Seq) -> BTreeMap<String, String> {
        let history = self.history();
        let text =
            |file: FileEntry| String::from_utf8(history.contents[&file.content].to_vec()).unwrap();
        history.tree(seq).into_iter().map(|(path, file)| (path.to_string(), text(file))).collect()
    }

    fn call(&self) -> Result<MutexGuard<'_, History>> {
        let mut history = self.history();
        match &mut history.calls_left {
            Some(0) => return Err(Error::unavailable("the trunk is cut off").into()),
            Some(left) => *left -= 1,
            None => {}
        }
        Ok(history)
    }
}

impl History {
    pub fn head(&self) -> Seq {
        Seq(self.lands.len() as u64)
    }

    pub fn id(&self, seq: Seq) -> ChangesetId {
        self.lands[..seq.0 as usize].last().map_or(ChangesetId::ROOT, |(summary, _)| summary.id)
    }

    pub fn tree(&self, seq: Seq) -> BTreeMap<RepoPath, FileEntry> {
        let changes = self.lands[..seq.0 as usize].iter().flat_map(|(_, changes)| changes.iter());
        let newest = BTreeMap::from_iter(changes.map(|change| (change.path.clone(), change.file)));
        newest.into_iter().filter_map(|(path, file)| Some((path, file?))).collect()
    }

    fn store(&mut self, object: &Object) {
        self.contents.insert(ContentId(object.id().0), object.unpack().plain);
    }

    fn find(&self, id: &ChangeId) -> Option<Seq> {
        self.lands.iter().find(|(summary, _)| summary.header.change_id == *id).map(|it| it.0.seq)
    }

    /// Panics on a changeset that the real trunk would refuse as invalid.
    fn append(&mut self, NewChangeset { change_id, message, changes, .. }: NewChangeset) {
        let parent = self.tree(self.head());
        for Change { path, file, copied_from } in changes.iter() {
            assert!(
                file.map_or(parent.contains_key(path), |it| self
                    .contents
                    .contains_key(&it.content))
            );
            let is_deleted = |source: &RepoPath| {
                changes.iter().any(|it| it.path == *source && it.file.is_none())
            };
            assert!(copied_from.as_ref().is_none_or(is_deleted));
        }
        let (author, time, extensions) = ("ada".to_owned(), Timestamp(0), Default::default());
        let header =
            Header { change_id, landed_by: author.clone(), author, time, message, extensions };
        let id = header.id_on(self.id(self.head()), changes.digest());
        let summary =
            Summary { seq: self.head().next(), id, header, change_count: changes.len() as u64 };
        self.lands.push((summary, changes));
        let tree = self.tree(self.head());
        assert!(tree.keys().flat_map(RepoPath::parents).all(|folder| !tree.contains_key(&folder)));
    }
}

impl WorkingCopyHost for MemoryTrunk {
    fn answers_soon(&self) -> bool {
        !self.history().is_slow
    }

    fn head(&self, _: Seq, _: Freshness) -> Result<Seq> {
        Ok(self.call()?.head())
    }

    fn branch_of(&self, _: Seq) -> Result<Option<RefName>> {
        Ok(None)
    }

    fn suspects(
        &self,
        _: &[trunkline_protocol::NewChangeset],
    ) -> Result<Vec<trunkline_policy::Suspect>> {
        Ok(Vec::new())
    }

    fn stage_drafts(
        &self,
        _: &mut dyn Iterator<Item = Result<Object>>,
    ) -> Result<Vec<PackedObject>> {
        unreachable!("drafts are tested against real clusters")
    }

    fn save_drafts(&self, _: SaveRequest) -> Result<Vec<VersionNumber>> {
        unreachable!("drafts are tested against real clusters")
    }

    fn cancel_submit(&self, _: &ChangeId) -> Result<()> {
        unreachable!("drafts are tested against real clusters")
    }

    fn tell(&self, _: Notice) {}

    fn draft(&self, _: &ChangeId) -> Result<Option<Draft>> {
        Ok(None)
    }

    fn manifest_between(
        &self,
        at: Revision,
        since: Revision,
        selection: &Selection,
    ) -> Result<Manifest> {
        let (at, since) = (at.trunk_seq(), since.trunk_seq());
        let history = self.call()?;
        let (new, old) = (history.tree(at), history.tree(since));
        let paths = BTreeSet::from_iter(new.keys().chain(old.keys())).into_iter();
        let changed = paths.filter(|path| selection.covers(path) && new.get(path) != old.get(path));
        let items =
            changed.map(|path| FileChange { path: path.clone(), file: new.get(path).copied() });
        Ok(Manifest {
            at_id: history.id(at),
            since_id: history.id(since),
            items: items.collect(),
            next: None,
        })
    }

    fn is_file(&self, at: Seq, path: &RepoPath) -> Result<bool> {
        Ok(self.call()?.tree(at).contains_key(path))
    }

    fn is_folder(&self, at: Seq, path: &RepoPath) -> Result<bool> {
        Ok(self.call()?.tree(at).keys().any(|file| file != path && path.covers(file)))
    }

    fn history(&self, path: &RepoPath, at: Seq, limit: u32) -> Result<Vec<PathRevision>> {
        if self.history().lacks_path_history {
            return Err(Error::unavailable("the path history is not ready").into());
        }
        let revision = |(summary, changes): &(Summary, Changes)| {
            let first = changes.iter().find(|it| path.covers(&it.path))?.clone();
            let (file, source) =
                if first.path == *path { (first.file, first.copied_from) } else { (None, None) };
            Some(PathRevision { summary: summary.clone(), file, source })
        };
        Ok(self.call()?.lands[..at.0 as usize]
            .iter()
            .rev()
            .filter_map(revision)
            .take(limit as usize)
            .collect())
    }

    fn changes(&self, seq: Seq) -> Result<Vec<Change>> {
        Ok(self.call()?.lands[seq.0 as usize - 1].1.to_vec())
    }

    fn prefetch(&self, _: &[FileEntry]) -> Result<()> {
        self.call().map(drop)
    }

    fn read(&self, file: &FileEntry, offset: u64, length: usize) -> Result<Bytes> {
        let rest = self.call()?.contents[&file.content].slice(offset as usize..);
        Ok(rest.slice(..length.min(rest.len())))
    }

    fn read_whole(&self, files: Vec<FileEntry>) -> Result<Vec<Bytes>> {
        files.iter().map(|file| self.read(file, 0, usize::MAX)).collect()
    }

    fn stage(
        &self,
        objects: &mut dyn Iterator<Item = Result<trunkline_model::Object>>,
    ) -> Result<Vec<PackedObject>> {
        let mut history = self.history();
        if history.uploads_to_lose > 0 {
            history.uploads_to_lose -= 1;
            return Ok(Vec::new());
        }
        drop(history);
        objects.map(|object| object.map(PackedObject::from)).collect()
    }

    fn land(
        &self,
        LandRequest { base, stack, objects, unchanged, retry_id, .. }: LandRequest,
    ) -> Result<Seq> {
        let mut history = self.call()?;
        if stack.is_empty() {
            history.withdrawn.push(retry_id);
            return Ok(Seq::ZERO);
        }
        if history.find(&stack[0].change_id).is_none() {
            if history.withdrawn.contains(&retry_id) {
                return Err(Error::invalid("the land has been withdrawn").into());
            }
            let ours = Selection::from_iter(
                stack.iter().flat_map(|it| it.changes.iter()).map(|it| it.path.clone()),
            );
            for (summary, changes) in &history.lands[base.0 as usize..] {
                if let Some(theirs) = changes.iter().find(|change| ours.overlaps(&change.path)) {
                    return Err(Error::conflict([(theirs.path.clone(), summary.seq)]).into());
                }
                if changes.iter().any(|change| unchanged.contains(&change.path)) {
                    return Err(Error::new(ErrorCode::Stale, "a path has changed").into());
                }
            }
            objects.into_iter().for_each(|object| history.store(&object.verify().unwrap()));
            let mut files = stack.iter().flat_map(|it| it.changes.iter()).filter_map(|it| it.file);
            if files.any(|file| !history.contents.contains_key(&file.content)) {
                return Err(Error::invalid("a content was not sent").into());
            }
            stack.iter().for_each(|commit| history.append(commit.clone()));
        }
        drop(history);
        // The answer counts as a call of its own, so that it can be lost after the land.
        Ok(self.call()?.find(&stack[stack.len() - 1].change_id).unwrap())
    }

    fn find_change(&self, id: &ChangeId) -> Result<Option<Seq>> {
        Ok(self.call()?.find(id))
    }

    fn touched(&self) -> Result<ChangedPaths> {
        Ok(ChangedPaths::Anywhere)
    }

    fn touched_since(&self, _: Seq, _: Seq) -> Result<Manifest> {
        unreachable!("only a mount is asked this")
    }

    fn mounted_files(&self, _: &Selection) -> Result<Vec<FileChange>> {
        unreachable!("only a mount is asked this")
    }

    fn landed_files(&self, _: Vec<RepoPath>) -> Result<Vec<Option<FileEntry>>> {
        unreachable!("only a mount is asked this")
    }

    fn pin_in_mount(&self, _: Vec<RepoPath>) -> Result<()> {
        unreachable!("only a mount is asked this")
    }

    fn move_mount(&self, _: Seq, _: ChangesetId, _: Vec<FileChange>) -> Result<()> {
        unreachable!("only a mount is asked this")
    }

    fn progress(&self, _: &'static str, _: usize) {
        let is_due =
            |(left, _): &mut Interruption| std::mem::replace(left, left.saturating_sub(1)) == 0;
        let due = self.1.lock().unwrap().take_if(is_due);
        due.into_iter().for_each(|(_, action)| action());
    }
}
