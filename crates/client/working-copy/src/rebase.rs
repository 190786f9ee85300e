//! Replaying local commits on a new base, one commit at a time.
//!
//! A [`Rebase`] follows two trees, on the paths that matter to it. The *original* tree is the one
//! that the next commit was written against. The *rebased* tree is the new base with the commits
//! replayed so far. Replaying a commit merges each of its files: the original tree gives the
//! ancestor, and the rebased tree gives the other side. Both trees then advance by that commit.
//!
//! A commit with a conflict stops the rebase, which is saved in the state until the user has resolved
//! the conflict. The resolution then is part of the rebased tree, so later commits are merged with
//! the resolution, and each keeps its own edits. Uncommitted edits are replayed last, like a commit.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use trunkline_git_format::attributes::MergeDriver;
use trunkline_model::{Change, ChangeId, Changes, FileEntry, Name, RepoPath, Selection, Seq};
use trunkline_protocol::{NewChangeset, PathRevision};

use crate::disk::DiskEntry;
use crate::error::{Error, Result};
use crate::files::{FileEdit, FileList, Rename, moved_with};
use crate::host::WorkingCopyHost;
use crate::merge::{Labels, Merged, Merger, Versions};
use crate::state::{Layout, Origin, Rebase, RebasedPath};

/// How many lands of a file's history are asked for at a time.
const HISTORY_PAGE_LANDS: u32 = 100;
/// A marker names at most this many lands.
const LABEL_LANDS_MAX: usize = 4;
/// A marker quotes at most this many characters of a message.
const LABEL_SUBJECT_CHARS_MAX: usize = 60;

/// A file of a replayed commit that needs the user.
#[derive(Debug)]
pub(crate) struct Unmerged {
    /// Where the conflict is shown.
    pub(crate) path: RepoPath,
    /// What the working file should hold meanwhile.
    pub(crate) file: Option<FileEntry>,
    pub(crate) kind: UnmergedKind,
    /// The change as it was committed.
    pub(crate) ours: Change,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum UnmergedKind {
    Markers,
    Impossible,
    MovedAside,
    /// The trunk's copy of a file that both sides renamed. The user may delete it to resolve that.
    OtherName,
}

/// Tells how the attributes of the new base want a file to be merged.
type FindMergeDriver<'a> = dyn Fn(&RepoPath) -> Result<MergeDriver> + 'a;

/// What a rebase needs from its working copy.
pub(crate) struct Replayer<'a> {
    pub(crate) merger: Merger<'a>,
    pub(crate) merge_driver: Box<FindMergeDriver<'a>>,
    /// With the new base.
    pub(crate) origin: &'a Origin,
    /// Paths that the trunk is about to write, beyond those that the rebase follows.
    pub(crate) incoming: BTreeSet<RepoPath>,
    /// The renames that a change has followed, from the oldest name to the newest.
    pub(crate) followed: BTreeMap<RepoPath, RepoPath>,
}

impl Rebase {
    /// `incoming` leads from the old base to the new. `old_files` holds the old base's files at the
    /// paths of `stack`.
    pub(crate) fn new(
        old_base: Seq,
        incoming: &[FileEdit],
        stack: Vec<NewChangeset>,
        old_files: &FileList,
    ) -> Self {
        let (paths, waiting, set_aside, since_lands, older_files, is_restack) = Default::default();
        let mut rebase =
            Rebase { old_base, paths, waiting, set_aside, since_lands, older_files, is_restack };
        for FileEdit { path, old, new } in incoming {
            rebase.include(path, *old, *new);
        }
        for Change { path, .. } in stack.iter().flat_map(|commit| commit.changes.iter()) {
            rebase.include(path, old_files.get(path), old_files.get(path));
        }
        Rebase { waiting: stack, ..rebase }
    }

    /// Starts to follow `path`, unless it is followed already.
    pub(crate) fn include(
        &mut self,
        path: &RepoPath,
        original: Option<FileEntry>,
        rebased: Option<FileEntry>,
    ) {
        self.paths.entry(path.clone()).or_insert(RebasedPath {
            original,
            rebased,
            ..Default::default()
        });
    }

    fn take_edits_since_land(&mut self, commit: &ChangeId) -> Vec<FileEdit> {
        let all = self.since_lands.take().into_iter().flatten();
        let (taken, left): (Vec<_>, Vec<_>) = all.partition(|(id, _)| id == commit);
        self.since_lands = Some(left).filter(|it| !it.is_empty());
        taken.into_iter().map(|(_, edit)| edit).collect()
    }

    pub(crate) fn paths(&self) -> impl Iterator<Item = &RepoPath> {
        self.paths.keys()
    }

    /// The rebased tree, on all paths that the rebase follows.
    pub(crate) fn rebased_tree(&self) -> BTreeMap<RepoPath, Option<FileEntry>> {
        self.paths.iter().map(|(path, state)| (path.clone(), state.rebased)).collect()
    }

    /// The original tree with the first `count` waiting commits applied.
    pub(crate) fn original_tree(&self, count: usize) -> BTreeMap<RepoPath, Option<FileEntry>> {
        let files = self.paths.iter().map(|(path, state)| (path.clone(), state.original));
        let changes = self.waiting[..count].iter().flat_map(|commit| commit.changes.iter());
        files.chain(changes.map(|change| (change.path.clone(), change.file))).collect()
    }

    /// Takes the rebased tree from `tip`, which now holds the user's resolutions.
    pub(crate) fn resume_from(&mut self, tip: &FileList) {
        self.paths.iter_mut().for_each(|(path, state)| state.rebased = tip.get(path));
    }

    /// Makes later commits follow a file that the user has renamed to resolve its conflict.
    pub(crate) fn follow_resolution(&mut self, (from, to): &Rename) {
        self.include(to, None, None);
        for (path, state) in &mut self.paths {
            if state.moved_to.as_ref().unwrap_or(path) == from {
                state.moved_to = Some(to.clone());
            }
        }
    }

    /// Forgets the paths that the remaining work cannot meet, so that the saved state stays small.
    pub(crate) fn forget_unrelated_paths(&mut self) {
        let changes = self.waiting.iter().flat_map(|it| it.changes.iter()).chain(&self.set_aside);
        let mut needed = Vec::from_iter(changes.map(|change| change.path.clone()));
        needed.extend(self.paths.values().filter_map(|state| state.moved_to.clone()));
        let needed = Selection::from(needed);
        self.paths.retain(|path, _| needed.overlaps(path));
    }

    fn state(&self, path: &RepoPath) -> &RebasedPath {
        self.paths.get(path).expect("a rebase follows every path of the local work")
    }

    fn state_mut(&mut self, path: &RepoPath) -> &mut RebasedPath {
        self.paths.entry(path.clone()).or_default()
    }

    /// Where the rebased tree has the file that the original tree has at `path`.
    fn locate<'p>(&'p self, path: &'p RepoPath) -> &'p RepoPath {
        let moved_to = self.state(path).moved_to.as_ref();
        moved_to.filter(|to| self.state(to).rebased.is_some()).unwrap_or(path)
    }

    /// What keeps `path` from being a file in the rebased tree: a file above it, or `path` itself
    /// if it is a folder.
    fn obstacle(&self, path: &RepoPath) -> Option<RepoPath> {
        let is_file = |path: &RepoPath| self.paths.get(path).is_some_and(|it| it.rebased.is_some());
        let is_folder = self.within(path).any(|inner| inner != path && is_file(inner));
        path.parents().find(is_file).or_else(|| is_folder.then(|| path.clone()))
    }

    fn within<'p>(&'p self, path: &'p RepoPath) -> impl Iterator<Item = &'p RepoPath> {
        self.paths.range(path..).map(|(inner, _)| inner).take_while(|inner| path.covers(inner))
    }
}

/// The merge of one change.
struct Outcome<'c> {
    change: &'c Change,
    path: RepoPath,
    merged: Merged,
    /// What the commit holds at `path` until a conflict there is resolved, if that is a change.
    meanwhile: Option<FileEntry>,
    /// What the working file holds if the merge is impossible.
    proposed: Option<FileEntry>,
}

impl<'c> Outcome<'c> {
    fn new(change: &'c Change, path: &RepoPath, merged: Merged) -> Self {
        Outcome { change, path: path.clone(), merged, meanwhile: None, proposed: change.file }
    }
}

impl Replayer<'_> {
    /// Finds out which of the files at `sources` the trunk has renamed rather than deleted. They are
    /// among `local_paths`, which holds all the paths of the local work that are known so far.
    /// Gives the files at new names that the rebase did not follow before.
    pub(crate) fn find_trunk_renames(
        &self,
        rebase: &mut Rebase,
        sources: &BTreeSet<RepoPath>,
        local_paths: &BTreeSet<RepoPath>,
    ) -> Result<Vec<FileEdit>> {
        let (host, mut lands) = (self.merger.contents.host, HashMap::new());
        let mut taken =
            BTreeSet::from_iter(rebase.paths.values().filter_map(|it| it.moved_to.clone()));
        let mut discovered = Vec::new();
        for from in sources {
            let state = rebase.state(from);
            if state.original.is_none() || state.rebased.is_some() || state.moved_to.is_some() {
                continue;
            }
            let range = (rebase.old_base, self.origin.base);
            let name = match self.is_going_back(rebase) {
                true => earlier_name(host, from, range)?,
                false => landed_name(host, &mut lands, from, range)?,
            };
            let Some(to) = name else { continue };
            // If local work uses the new name too, the two files meet there in an ordinary merge.
            if local_paths.contains(&to) || !taken.insert(to.clone()) {
                continue;
            }
            // Outside a checkout's paths, a commit may have a file where the new name needs a folder.
            // They meet when the commit lands, which they would not if the checkout had the new name.
            let is_in_the_way = |it: &RepoPath| it.covers(&to) && !self.origin.selection.covers(it);
            if local_paths.iter().any(is_in_the_way) {
                continue;
            }
            // A checkout has not heard of a file outside its paths, nor a mount of an untouched one.
            // A mount may still show the folder that the file has replaced.
            let is_free = |found| match found {
                Some(DiskEntry::Folder) => self.origin.layout == Layout::Mount,
                other => other.is_none(),
            };
            if !rebase.paths.contains_key(&to) && is_free(self.merger.disk.stat(&to)?) {
                let found = self.origin.fetch_base(host, &vec![to.clone()].into())?;
                let Some(file) = FileList::of_manifest(found).get(&to) else { continue };
                rebase.include(&to, None, Some(file));
                discovered.push(FileEdit { path: to.clone(), old: None, new: Some(file) });
            }
            if rebase.paths.get(&to).is_some_and(|it| it.original.is_none() && it.rebased.is_some())
            {
                rebase.state_mut(from).moved_to = Some(to);
            }
        }
        Ok(discovered)
    }

    /// Moves waiting commits to `stack`, up to and including the first that has conflicts. That
    /// commit holds only the files that did merge, since no commit ever holds markers.
    pub(crate) fn replay_commits(
        &mut self,
        rebase: &mut Rebase,
        stack: &mut Vec<NewChangeset>,
    ) -> Result<Vec<Unmerged>> {
        while !rebase.waiting.is_empty() {
            let (number, total) = (stack.len() + 1, stack.len() + rebase.waiting.len());
            let commit = rebase.waiting.remove(0);
            let label = format!("commit {number} of {total}: {}", subject(&commit.message));
            let since_land = rebase.take_edits_since_land(&commit.change_id);
            let (changes, unmerged) = self.replay(rebase, &commit.changes, &since_land, &label)?;
            stack.push(NewChangeset { changes: Changes::new(changes)?, ..commit });
            if !unmerged.is_empty() {
                return Ok(unmerged);
            }
        }
        Ok(Vec::new())
    }

    /// Replays `changes`, which are in path order. Gives the changes that merged, and the others.
    /// `since_land` holds the trunk's edits since a land that these changes may repeat.
    pub(crate) fn replay(
        &mut self,
        rebase: &mut Rebase,
        changes: &[Change],
        since_land: &[FileEdit],
        label: &str,
    ) -> Result<(Vec<Change>, Vec<Unmerged>)> {
        let (mut outcomes, mut unmerged) = (Vec::new(), Vec::new());
        let mut renamed = BTreeSet::new();
        for change in changes {
            let Some(source) = rename_source(changes, change) else { continue };
            if let Some(merged) = self.merge_rename(rebase, source, change, label, &mut unmerged)? {
                // The old path is deleted in any case, so the trunk's version must move to the new
                // one. Otherwise `revert` would resolve a conflict there by deleting the file.
                let meanwhile = rebase.state(&source.path).rebased;
                outcomes.push(Outcome { meanwhile, ..Outcome::new(change, &change.path, merged) });
                outcomes.push(Outcome::new(source, &source.path, Merged::Clean(None)));
                renamed.extend([&source.path, &change.path]);
            }
        }
        for change in changes.iter().filter(|change| !renamed.contains(&change.path)) {
            outcomes.push(self.merge_change(rebase, changes, change, label)?);
        }
        let places = HashMap::<_, _>::from_iter(
            outcomes.iter().enumerate().map(|(place, it)| (&it.change.path, place)),
        );
        for edit in since_land {
            if let Some(place) = places.get(&edit.path) {
                self.merge_edit_since_land(rebase, &mut outcomes[*place], edit, label)?;
            }
        }
        for Change { path, file, .. } in changes {
            let state = rebase.state_mut(path);
            state.original = *file;
            state.moved_to.take_if(|_| file.is_none());
        }

        // Deletions go first, because they may clear the way for this commit's other files.
        outcomes.sort_by_key(|outcome| !matches!(outcome.merged, Merged::Clean(None)));
        let (mut replayed, mut deleted, mut aside_names) =
            (Vec::new(), BTreeSet::new(), HashMap::new());
        for Outcome { change, path, merged, meanwhile, proposed } in outcomes {
            let needs_room = change.file.is_some() && !matches!(merged, Merged::Clean(None));
            let mut leave_to_user = |path: &RepoPath, file, kind| {
                unmerged.push(Unmerged { path: path.clone(), file, kind, ours: change.clone() });
            };
            if let Some(obstacle) = rebase.obstacle(&path).filter(|_| needs_room) {
                if !aside_names.contains_key(&obstacle) {
                    aside_names.insert(obstacle.clone(), self.free_name(rebase, &obstacle)?);
                }
                let aside = moved_with(&path, &obstacle, &aside_names[&obstacle])?;
                rebase.state_mut(&change.path).moved_to = Some(aside.clone());
                rebase.include(&aside, None, None);
                // A renamed file takes the other side's edits along, since its old path is deleted.
                let file = match merged {
                    Merged::Clean(file) => file,
                    Merged::Markers(file) if meanwhile.is_some() => Some(file),
                    _ => change.file,
                };
                leave_to_user(&aside, file, UnmergedKind::MovedAside);
                continue;
            }
            let before = rebase.state(&path).rebased;
            let file = match merged {
                Merged::Clean(file) => file,
                Merged::Markers(file) => {
                    leave_to_user(&path, Some(file), UnmergedKind::Markers);
                    meanwhile.or(before)
                }
                Merged::Impossible => {
                    leave_to_user(&path, proposed, UnmergedKind::Impossible);
                    meanwhile.or(before)
                }
            };
            if file != before {
                rebase.state_mut(&path).rebased = file;
                deleted.extend(file.is_none().then(|| path.clone()));
                let source = change.copied_from.clone();
                let copied_from = source.filter(|it| before.is_none() && deleted.contains(it));
                replayed.push(Change { path, file, copied_from });
            }
        }
        Ok((replayed, unmerged))
    }

    /// Merges a file that our commit renames, at its new name. Gives `None` if the trunk has put
    /// another file at that name, so that the two halves of the rename must be merged separately.
    fn merge_rename(
        &mut self,
        rebase: &mut Rebase,
        source: &Change,
        change: &Change,
        label: &str,
        unmerged: &mut Vec<Unmerged>,
    ) -> Result<Option<Merged>> {
        let (from, to) = (&source.path, &change.path);
        let (ancestor, at_new_name) = (rebase.state(from).original, rebase.state(to).rebased);
        let mut place = rebase.locate(from).clone();
        if rebase.state(&place).rebased.is_none() && at_new_name.is_some() {
            // Both sides have moved the file to the same name.
            place = to.clone();
        }
        if ancestor.is_none() || at_new_name.is_some() && place != *to {
            return Ok(None);
        }
        let theirs = rebase.state(&place).rebased;
        let labels = || self.labels(rebase, label, &place);
        if theirs.is_none() || ![from, to].contains(&&place) {
            // The trunk has deleted the file, or has given it another name than we did.
            let ours = source.clone();
            let other =
                Unmerged { path: place.clone(), file: theirs, kind: UnmergedKind::OtherName, ours };
            unmerged.extend(theirs.map(|_| other));
            let labels = || match (labels(), theirs) {
                ([ours, lands], Some(_)) => [ours, format!("renamed to {place} in {lands}")],
                ([ours, lands], None) => [ours, format!("{from} deleted in {lands}")],
            };
            return self
                .merger
                .oppose(change.file, None, (self.merge_driver)(to)?, labels)
                .map(Some);
        }
        let versions = Versions { ancestor, ours: change.file, theirs };
        let merged = self.merge(rebase, to, versions, labels)?;
        if place == *from && theirs != ancestor {
            let trunk_path = rebase.state(from).trunk_path.clone().unwrap_or_else(|| from.clone());
            self.followed.insert(trunk_path.clone(), to.clone());
            rebase.state_mut(to).trunk_path = Some(trunk_path);
        }
        Ok(Some(merged))
    }

    /// Merges a change that is not half of a rename, at the name that its file has now.
    fn merge_change<'c>(
        &mut self,
        rebase: &Rebase,
        changes: &[Change],
        change: &'c Change,
        label: &str,
    ) -> Result<Outcome<'c>> {
        // If the commit also writes the new name, following the file would write that name twice.
        let moved = Some(rebase.locate(&change.path)).filter(|to| change_at(changes, to).is_none());
        let path = moved.unwrap_or(&change.path).clone();
        let (ancestor, theirs) = (rebase.state(&change.path).original, rebase.state(&path).rebased);
        let labels = || self.labels(rebase, label, &path);
        let merged = match (moved, change.file) {
            // We have deleted a file that the trunk has renamed, perhaps without changing it.
            (Some(_), None) => {
                self.merger.oppose(None, theirs, (self.merge_driver)(&path)?, labels)?
            }
            (_, ours) => {
                self.merge(rebase, &change.path, Versions { ancestor, ours, theirs }, labels)?
            }
        };
        self.followed.extend(
            moved.filter(|_| change.file.is_some()).map(|to| (change.path.clone(), to.clone())),
        );
        Ok(Outcome::new(change, &path, merged))
    }

    /// Keeps a merge from bringing back what has landed and has been undone since. A land and its
    /// backout cancel out between the two bases, so the merge itself has seen neither.
    fn merge_edit_since_land(
        &self,
        rebase: &Rebase,
        outcome: &mut Outcome<'_>,
        edit: &FileEdit,
        label: &str,
    ) -> Result<()> {
        let unchanged = rebase.state(&outcome.path).rebased;
        let merge = |ours| {
            let versions = Versions { ancestor: edit.old, ours, theirs: edit.new };
            let driver = || (self.merge_driver)(&outcome.path);
            self.merger.merge_with(versions, driver, || self.labels(rebase, label, &outcome.path))
        };
        (outcome.merged, outcome.proposed) = match outcome.merged {
            // The land may have this change in another file, and may be backed out later.
            Merged::Clean(file) if file != unchanged && edit.old == edit.new => {
                (Merged::Impossible, file)
            }
            Merged::Clean(file) if file != unchanged => match merge(file)? {
                // The old name is deleted in any case, so the file would be gone altogether.
                Merged::Clean(None) if outcome.meanwhile.is_some() => (Merged::Impossible, file),
                Merged::Clean(left) if left == file || left == unchanged => {
                    (Merged::Clean(left), left)
                }
                // Only the user can tell whether the part that has gone was meant to land again.
                Merged::Clean(left) => (Merged::Impossible, left),
                conflict => (conflict, file),
            },
            Merged::Markers(file) if edit.old.is_some() && edit.new.is_some() => {
                match merge(Some(file))? {
                    Merged::Clean(Some(left)) | Merged::Markers(left) => {
                        (Merged::Markers(left), Some(left))
                    }
                    _ => return Ok(()),
                }
            }
            _ => return Ok(()),
        };
        Ok(())
    }

    fn is_going_back(&self, rebase: &Rebase) -> bool {
        self.origin.base < rebase.old_base
    }

    /// Merges one file. A merge drops the edits that both sides have made. That is right if they have
    /// landed, but on the way back to an older base it would lose them, so the merge then fails.
    fn merge(
        &self,
        rebase: &Rebase,
        path: &RepoPath,
        versions: Versions,
        labels: impl Fn() -> Labels,
    ) -> Result<Merged> {
        let Versions { ancestor, ours, theirs } = versions;
        let merged = self.merger.merge_with(versions, || (self.merge_driver)(path), labels)?;
        if let Merged::Clean(file) = merged
            && self.is_going_back(rebase)
        {
            let forward = Versions { ancestor: theirs, ours: file, theirs: ancestor };
            if let Merged::Clean(restored) = self.merger.merge(forward, Labels::default)?
                && restored != ours
            {
                return Err(Error::LostGoingBack(path.clone(), self.origin.base));
            }
        }
        Ok(merged)
    }

    /// Names the lands that changed the file. A merge does not fail for want of a label.
    fn labels(&self, rebase: &Rebase, ours: &str, path: &RepoPath) -> Labels {
        if rebase.is_restack.is_some() {
            return [ours.to_owned(), "the drafts beneath it".to_owned()];
        }
        let path = rebase.state(path).trunk_path.as_ref().unwrap_or(path);
        let (host, base) = (self.merger.contents.host, self.origin.base);
        let history = host.history(path, base, LABEL_LANDS_MAX as u32 + 1).unwrap_or_default();
        let Some(PathRevision { summary: newest, .. }) = history.first() else {
            return [ours.to_owned(), format!("trunk {base}")];
        };
        let mut theirs = format!(
            "land {} by {}: {}",
            newest.seq,
            newest.header.author,
            subject(&newest.header.message)
        );
        let earlier =
            history[1..].iter().map(|it| it.summary.seq).filter(|seq| *seq > rebase.old_base);
        for (index, seq) in earlier.enumerate() {
            theirs += &match index + 1 {
                1 => format!("; also land {seq}"),
                LABEL_LANDS_MAX => " and earlier lands".to_owned(),
                _ => format!(", {seq}"),
            };
        }
        [ours.to_owned(), theirs]
    }

    fn free_name(&self, rebase: &Rebase, path: &RepoPath) -> Result<RepoPath> {
        aside_name(path, |name| {
            // A changed path above the name must not count, because it is above every other name too.
            let is_incoming = self.incoming.range(name..).next().is_some_and(|it| name.covers(it));
            let is_planned = rebase.within(name).next().is_some() || is_incoming;
            Ok(!is_planned && self.merger.disk.stat(name)?.is_none())
        })
    }
}

/// The first of `path~local`, `path~local2` and so on that is free.
pub(crate) fn aside_name(
    path: &RepoPath,
    is_free: impl Fn(&RepoPath) -> Result<bool>,
) -> Result<RepoPath> {
    let (folder, name) = path.parent().zip(path.name()).expect("the root is never in the way");
    // A name holds 255 bytes, and the suffix needs room.
    let stem = &name.as_bytes()[..name.as_bytes().len().min(230)];
    for attempt in 1.. {
        let suffix = if attempt == 1 { "~local".to_owned() } else { format!("~local{attempt}") };
        let aside = folder.join(&Name::new([stem, suffix.as_bytes()].concat())?)?;
        if is_free(&aside)? {
            return Ok(aside);
        }
    }
    unreachable!("a folder holds finitely many names")
}

/// The start of a local commit's change id, by which people name the commit. Control characters are
/// escaped, because the id of a draft may be a stranger's.
pub fn short_id(commit: &NewChangeset) -> String {
    let escape =
        |it: char| if it.is_control() { it.escape_default().collect() } else { it.to_string() };
    commit.change_id.as_str().chars().take(8).map(escape).collect()
}

fn subject(message: &str) -> String {
    message.lines().next().unwrap_or_default().chars().take(LABEL_SUBJECT_CHARS_MAX).collect()
}

/// For each file that a land deleted, the name that the land gave it, if any.
type Deletions = HashMap<RepoPath, Option<RepoPath>>;

/// The names that the files at `paths` in the land `since` have now, where the lands up to `at` or the
/// local commits of `stack` have renamed them.
pub(crate) fn later_names<'p>(
    host: &dyn WorkingCopyHost,
    paths: impl Iterator<Item = &'p RepoPath>,
    (since, at): (Seq, Seq),
    stack: &[NewChangeset],
) -> Result<BTreeMap<RepoPath, RepoPath>> {
    let local = Vec::from_iter(stack.iter().map(|commit| deletions(&commit.changes)));
    let (mut lands, mut names) = (HashMap::new(), BTreeMap::new());
    for path in paths {
        let landed = landed_name(host, &mut lands, path, (since, at))?.unwrap_or(path.clone());
        let follow = |name, commit: &Deletions| commit.get(&name).cloned().unwrap_or(Some(name));
        let name = local.iter().try_fold(landed, follow).filter(|name| name != path);
        names.extend(name.map(|name| (path.clone(), name)));
    }
    Ok(names)
}

/// Those of `paths` whose file one of the lands in `range` has deleted, under whatever name.
pub(crate) fn deleted_by_lands<'p>(
    host: &dyn WorkingCopyHost,
    paths: impl Iterator<Item = &'p RepoPath>,
    range: (Seq, Seq),
) -> Result<Vec<RepoPath>> {
    let (mut lands, mut deleted) = (HashMap::new(), Vec::new());
    for path in paths {
        if surviving_name(host, &mut lands, path, range)?.is_none() {
            deleted.push(path.clone());
        }
    }
    Ok(deleted)
}

/// Where the lands in `range` have moved the file at `path`, if it still exists.
fn landed_name(
    host: &dyn WorkingCopyHost,
    lands: &mut HashMap<Seq, Deletions>,
    path: &RepoPath,
    range: (Seq, Seq),
) -> Result<Option<RepoPath>> {
    Ok(surviving_name(host, lands, path, range)?.filter(|name| name != path))
}

/// The name of the file at `path` after the lands from `since` up to `at`, unless they delete it.
fn surviving_name(
    host: &dyn WorkingCopyHost,
    lands: &mut HashMap<Seq, Deletions>,
    path: &RepoPath,
    (mut since, at): (Seq, Seq),
) -> Result<Option<RepoPath>> {
    let mut name = path.clone();
    loop {
        // One land often deletes a whole folder, whose files then need no request each.
        let known = lands.iter().filter(|(seq, it)| **seq > since && it.contains_key(&name));
        let seq = match known.map(|(seq, _)| *seq).min() {
            Some(seq) => seq,
            None => match first_deletion(host, &name, since, at)? {
                Some(seq) => lands.insert(seq, deletions(&host.changes(seq)?)).map_or(seq, |_| seq),
                None => return Ok(Some(name)),
            },
        };
        let Some(Some(next)) = lands[&seq].get(&name) else { return Ok(None) };
        (name, since) = (next.clone(), seq);
    }
}

/// The name that the file at `path` in `old_base` had at the older number `at`, if that was another.
fn earlier_name(
    host: &dyn WorkingCopyHost,
    path: &RepoPath,
    (old_base, at): (Seq, Seq),
) -> Result<Option<RepoPath>> {
    let (mut name, mut from) = (path.clone(), old_base);
    while from > at {
        let page = host.history(&name, from, HISTORY_PAGE_LANDS)?;
        from = page.last().map_or(at, |oldest| Seq(oldest.summary.seq.0 - 1));
        for revision in page.into_iter().filter(|it| it.summary.seq > at) {
            if revision.file.is_none() {
                return Ok(None);
            }
            name = revision.source.unwrap_or(name);
        }
    }
    // History also follows a copy, whose source is a file of its own.
    Ok((name != *path && !host.is_file(old_base, &name)?).then_some(name))
}

fn deletions(changes: &[Change]) -> Deletions {
    let deleted = changes.iter().filter(|it| it.file.is_none()).map(|it| (it.path.clone(), None));
    let renamed = changes.iter().rev().filter_map(|change| {
        Some((rename_source(changes, change)?.path.clone(), Some(change.path.clone())))
    });
    deleted.chain(renamed).collect()
}

/// The first land after `since`, up to `at`, that left no file at `path`.
fn first_deletion(
    host: &dyn WorkingCopyHost,
    path: &RepoPath,
    since: Seq,
    mut at: Seq,
) -> Result<Option<Seq>> {
    let mut first = None;
    while at > since {
        let limit = (at.0 - since.0).min(HISTORY_PAGE_LANDS.into()) as u32;
        let page = host.history(path, at, limit)?;
        let Some(oldest) = page.last() else { break };
        at = Seq(oldest.summary.seq.0 - 1);
        let deletion = page.iter().rfind(|it| it.summary.seq > since && it.file.is_none());
        first = deletion.map(|it| it.summary.seq).or(first);
    }
    Ok(first)
}

fn change_at<'c>(changes: &'c [Change], path: &RepoPath) -> Option<&'c Change> {
    changes.binary_search_by(|change| change.path.cmp(path)).ok().map(|at| &changes[at])
}

/// The deletion among `changes` that, together with `change`, makes a rename.
fn rename_source<'c>(changes: &'c [Change], change: &Change) -> Option<&'c Change> {
    change_at(changes, change.copied_from.as_ref()?).filter(|source| source.file.is_none())
}
