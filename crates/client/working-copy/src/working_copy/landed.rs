//! Finding out, for a pull, how much of the stack has landed without this working copy.
//!
//! A commit's change id lands when its draft is submitted, or when a copy of the working copy lands
//! it. The id says nothing about the files: the commit may have been amended since, and anyone may
//! have saved another version. So the land is read, and compared with the commit path by path.
//!
//! The part that has landed is laid over the base, and the rest of the commit is replayed from there.
//! A change that is not sure to have landed stays in the commit, and meets the trunk in an ordinary
//! merge. If the land has other content than ours, our version is also copied to `displaced`, and
//! `release` keeps that copy. What the trunk has done to the file since the land is then merged into
//! ours too, so that a change which was backed out does not come back.

use std::collections::{BTreeMap, BTreeSet};

use trunkline_model::{
    Change, ChangeId, Changes, FileChange, FileEntry, Mode, RepoPath, Selection, Seq, net_changes,
};
use trunkline_protocol::{Draft, NewChangeset};

use super::WorkingCopy;
use super::commit::new_change_id;
use super::repeats::{DoubtfulEdit, LandOfCommit, follow_renames};
use crate::contents::{REPLACED, displaced_folder};
use crate::error::Result;
use crate::files::FileEdit;
use crate::host::edits_between;
use crate::merge::{Labels, Merged, Versions};
use crate::rebase::short_id;
use crate::renames::renames_in_commit;

/// The commits of the stack whose change ids have landed.
pub(super) struct LandedCommits {
    /// How many of them have landed as this working copy's drafts.
    pub(super) draft_count: usize,
    /// How many of them another working copy has landed.
    pub(super) copy_count: usize,
    /// The part of those commits that has landed, as changes to the base.
    pub(super) changes: Vec<FileChange>,
    /// The commits that lead from there to the tip.
    pub(super) remaining: Vec<NewChangeset>,
    /// The first of those, if it holds the part of the landed commits that has not landed.
    pub(super) unsaved_id: Option<ChangeId>,
    /// What the trunk has undone of the landed edits that may still be in one of the `remaining`
    /// commits, with that commit's id.
    pub(super) undoings: Vec<(ChangeId, FileEdit)>,
}

/// Where a commit's change id has landed.
struct Land {
    seq: Seq,
    /// The commit's draft, if this working copy has saved or taken it.
    draft: Option<Draft>,
}

/// A file, or its absence, for each path that a changeset touches.
type Outcomes = BTreeMap<RepoPath, Option<FileEntry>>;

/// The stack, up to some commit, as the part that has landed and the commits on top of that.
#[derive(Default)]
struct Split {
    landed: Outcomes,
    remaining: Vec<NewChangeset>,
    maybe_repeated: Vec<(ChangeId, DoubtfulEdit)>,
}

impl Split {
    /// Adds the commit of what has not landed. `doubtful` holds landed edits that it may repeat.
    fn push_rest(&mut self, rest: Option<NewChangeset>, doubtful: Vec<DoubtfulEdit>) {
        let Some(rest) = rest else { return };
        let changed = outcomes_of(&rest.changes);
        let repeated = doubtful.into_iter().filter(|it| changed.contains_key(&it.edit.path));
        self.maybe_repeated.extend(repeated.map(|it| (rest.change_id.clone(), it)));
        self.remaining.push(rest);
    }

    fn remaining_changes(&self) -> impl Iterator<Item = &Change> {
        self.remaining.iter().flat_map(|commit| commit.changes.iter())
    }
}

/// How a commit compares with the land of its change id.
#[derive(Default)]
struct Comparison {
    landed: Outcomes,
    /// The commit's files, at the paths where the land has something else.
    replaced: Vec<(RepoPath, FileEntry)>,
    /// Whether the land is exactly what this working copy has saved.
    is_own_land: bool,
}

impl WorkingCopy<'_> {
    /// Finds the commits whose change ids have landed after the base, up to the number `to`.
    pub(super) fn find_landed_commits(&mut self, to: Seq) -> Result<Option<LandedCommits>> {
        let lands = self.find_lands(to)?;
        if lands.is_empty() {
            return Ok(None);
        }
        // The comparison needs the base's files at all paths of the commits.
        let selection = &self.state.origin.selection;
        if !self.state.stack_changes().iter().all(|change| selection.covers(&change.path)) {
            self.select_committed_paths()?;
        }
        let stack = self.state.stack.clone();
        let has_landed = |commit: &NewChangeset| lands.contains_key(&commit.change_id);
        let oldest = stack.iter().take_while(|it| has_landed(it) || it.changes.is_empty());
        let (oldest_count, mut split) = (oldest.count(), Split::default());
        let mut doubtful = Vec::new();
        for (index, commit) in stack[..oldest_count].iter().enumerate() {
            follow_renames(&mut doubtful, commit);
            if let Some(land) = lands.get(&commit.change_id) {
                doubtful.extend(self.take_landed_part(&stack[..=index], land, &mut split, to)?);
            }
        }
        split.push_rest(self.commit_of_the_rest(&stack[..oldest_count], &split)?, doubtful);
        let unsaved_id = split.remaining.first().map(|commit| commit.change_id.clone());
        // Another working copy may have landed a later commit without those beneath it.
        for (index, commit) in stack.iter().enumerate().skip(oldest_count) {
            let Some(land) = lands.get(&commit.change_id) else {
                split.remaining.push(commit.clone());
                continue;
            };
            let doubtful = self.take_landed_part(&stack[..=index], land, &mut split, to)?;
            split.push_rest(self.commit_of_the_rest(&stack[..=index], &split)?, doubtful);
        }
        let draft_count = lands.values().filter(|land| land.draft.is_some()).count();
        Ok(Some(LandedCommits {
            draft_count,
            copy_count: lands.len() - draft_count,
            changes: as_changes(&split.landed).collect(),
            remaining: split.remaining,
            unsaved_id,
            undoings: self.undoings(split.maybe_repeated, to)?,
        }))
    }

    /// Adds the part of the last of `commits` that has landed to `split`, and keeps the files that the
    /// land replaced. Gives the land's edits that may not have been taken out of the commit entirely.
    fn take_landed_part(
        &mut self,
        commits: &[NewChangeset],
        land: &Land,
        split: &mut Split,
        to: Seq,
    ) -> Result<Vec<DoubtfulEdit>> {
        let commit = commits.last().expect("the commit that has landed is there");
        let changes = Changes::new(self.host.changes(land.seq)?)?;
        let mut of_land = outcomes_of(&changes);
        let Comparison { landed, replaced, is_own_land } =
            self.compare_with_land(commit, land, &changes, split, to)?;
        let folder = format!("{}-{REPLACED}", short_id(commit));
        for (path, file) in replaced {
            self.just_displaced = Some(displaced_folder(&self.disk, to));
            self.contents.copy_displaced(&self.disk, to, &folder, &path, file)?;
        }
        let written = Selection::from_iter(split.remaining_changes().map(|it| it.path.clone()));
        for (path, file) in landed {
            if written.overlaps(&path) {
                let Some(remaining) = self.rebase_remaining(split, &path, file)? else { continue };
                split.remaining = remaining;
            }
            if is_own_land || of_land.get(&path) == Some(&file) {
                of_land.remove(&path);
            }
            split.landed.insert(path, file);
        }
        let doubtful = of_land.into_keys().collect();
        self.doubtful_edits(commits, &LandOfCommit { seq: land.seq, changes, doubtful })
    }

    /// The remaining commits of `split` as they would be on top of the `landed` file at `path`. Gives
    /// `None` unless they all edit that file, and merge with it.
    fn rebase_remaining(
        &self,
        split: &Split,
        path: &RepoPath,
        landed: Option<FileEntry>,
    ) -> Result<Option<Vec<NewChangeset>>> {
        let base = self.base_at(&BTreeSet::from([path.clone()]))?;
        let ancestor = base.with(as_changes(&split.landed)).get(path);
        let (mut remaining, mut beneath) = (split.remaining.clone(), landed);
        for commit in &mut remaining {
            let mut changes = Vec::new();
            for change in commit.changes.iter().cloned() {
                if !path.covers(&change.path) && !change.path.covers(path) {
                    changes.push(change);
                    continue;
                }
                let file = self.merge_cleanly(ancestor, change.file, landed)?.flatten();
                if change.path != *path || file.is_none() {
                    return Ok(None);
                }
                changes.extend((file != beneath).then_some(Change { file, ..change }));
                beneath = file;
            }
            commit.changes = Changes::new(changes)?;
        }
        Ok(Some(remaining))
    }

    /// Looks up each commit's change id. A commit whose id landed at or before the base has been
    /// merged with that land already, so it only gets a new id.
    fn find_lands(&mut self, to: Seq) -> Result<BTreeMap<ChangeId, Land>> {
        let mut lands = BTreeMap::new();
        for (index, commit) in self.state.stack.clone().into_iter().enumerate() {
            let draft = self.refresh_draft(&commit)?;
            let seq = match &draft {
                Some(draft) => draft.seq,
                None => self.host.find_change(&commit.change_id)?,
            };
            match seq {
                Some(seq) if seq <= self.state.origin.base => {
                    self.state.stack[index].change_id = new_change_id();
                    self.save()?;
                }
                Some(seq) if seq <= to => drop(lands.insert(commit.change_id, Land { seq, draft })),
                _ => {}
            }
        }
        Ok(lands)
    }

    /// `beneath` holds the older commits.
    fn compare_with_land(
        &self,
        commit: &NewChangeset,
        Land { seq, draft }: &Land,
        land: &Changes,
        beneath: &Split,
        to: Seq,
    ) -> Result<Comparison> {
        let record = self.draft_record(&commit.change_id);
        let is_own_land = record.zip(draft.as_ref()).is_some_and(|(record, draft)| {
            record.owns_newest(draft) && draft.newest().digest == land.digest()
        });
        let version = record.and_then(|record| record.saved.as_ref());
        let saved = version.map(|it| outcomes_of(&it.commit.changes)).unwrap_or_default();
        let (ours, theirs) = (outcomes_of(&commit.changes), outcomes_of(land));
        // An amendment may have taken a path out of the commit, which undoes the landed change.
        let undone = saved.keys().chain(theirs.keys().filter(|_| is_own_land));
        let undone = undone.filter(|path| self.state.origin.selection.covers(path));
        let paths = BTreeSet::from_iter(ours.keys().chain(undone).cloned());
        let parent = self.base_at(&paths)?.with(as_changes(&beneath.landed));
        // A restored trunk may end before the base of the saved version.
        let mut current = match version.and_then(|it| it.base).filter(|base| *base <= to) {
            Some(written_on) => self.saved_on_the_base(&saved, written_on, is_own_land)?,
            None => Outcomes::new(),
        };
        // These files also hold the changes of older commits, which have not landed.
        for change in beneath.remaining_changes() {
            current.remove(&change.path);
        }
        let before = match paths.iter().all(|path| current.contains_key(path)) {
            true => Outcomes::new(),
            false => self.files_before(*seq, &paths)?,
        };

        let mut comparison = Comparison { is_own_land, ..Comparison::default() };
        // Half of a rename must not count as landed, or the rest would delete or copy the file.
        let renames = renames_in_commit(&commit.changes).into_iter().filter(|_| !is_own_land);
        let (mut lone_sources, mut lone_targets) = (BTreeSet::new(), BTreeSet::new());
        for (source, target) in renames {
            match (theirs.contains_key(&source), theirs.contains_key(&target)) {
                (true, false) => drop(lone_sources.insert(source)),
                (false, true) => drop(lone_targets.insert(target)),
                _ => {}
            }
        }
        for path in paths.into_iter().filter(|path| !lone_targets.contains(path)) {
            let (ancestor, our_file) = (parent.get(&path), ours.get(&path).copied());
            let (landed, is_replaced) = match (current.get(&path), theirs.get(&path).copied()) {
                // The server's rebase leaves out a change that another land has made already.
                (Some(&saved), None) if is_own_land => (Some(saved), false),
                (_, None) => (None, false),
                // A clean rebase has other content too, but merging our change adds nothing to it.
                (Some(&saved), Some(after)) => {
                    (Some(saved), !self.has_change(ancestor, saved, after)?)
                }
                (None, Some(after)) if Some(after) == our_file => (our_file, false),
                // No saved file fits the base, so the land's own change is moved there.
                (None, Some(after)) => {
                    let before = before.get(&path).copied().unwrap_or(after);
                    let moved = self.merge_cleanly(before, after, ancestor)?;
                    let is_ours = is_own_land || saved.get(&path) == Some(&after);
                    let landed = match (moved, our_file) {
                        (Some(moved), _) if is_ours => Some(moved),
                        (Some(moved), Some(ours)) => {
                            self.has_change(ancestor, moved, ours)?.then_some(moved)
                        }
                        _ => None,
                    };
                    (landed, landed.is_none())
                }
            };
            if landed == Some(None) && lone_sources.contains(&path) {
                continue;
            }
            // If an undoing cannot be replayed, our version is the file that it went back to.
            let our_version = our_file.unwrap_or(ancestor.filter(|_| landed.is_none()));
            let replaced = our_version.filter(|it| is_replaced && it.mode != Mode::Gitlink);
            comparison.replaced.extend(replaced.map(|file| (path.clone(), file)));
            comparison.landed.extend(landed.map(|file| (path, file)));
        }
        Ok(comparison)
    }

    /// The `saved` files, merged with what the trunk has changed between `written_on` and the base.
    /// Pulls have merged that into the commit too, where it would otherwise pass for the user's work.
    ///
    /// A file that does not merge is left out. So is any changed file if `is_own_land`, because the
    /// land then shows exactly what the saved change was.
    fn saved_on_the_base(
        &self,
        saved: &Outcomes,
        written_on: Seq,
        is_own_land: bool,
    ) -> Result<Outcomes> {
        let (base, mut current) = (self.state.origin.base, saved.clone());
        if written_on != base {
            let paths = saved.keys().cloned().collect();
            for edit in edits_between(self.host, written_on, base, &paths)? {
                if let Some(file) = current.remove(&edit.path).filter(|_| !is_own_land) {
                    let moved = self.merge_cleanly(edit.old, file, edit.new)?;
                    current.extend(moved.map(|file| (edit.path, file)));
                }
            }
        }
        Ok(current)
    }

    /// What was at those of `paths` that the land `seq` changed, just before that land.
    fn files_before(&self, seq: Seq, paths: &BTreeSet<RepoPath>) -> Result<Outcomes> {
        let paths = paths.iter().cloned().collect();
        let before = self.host.manifest(Seq(seq.0.saturating_sub(1)), seq, &paths)?.items;
        Ok(before.into_iter().map(|change| (change.path, change.file)).collect())
    }

    /// Whether `file` holds the whole change from `ancestor` to `changed`.
    fn has_change(
        &self,
        ancestor: Option<FileEntry>,
        changed: Option<FileEntry>,
        file: Option<FileEntry>,
    ) -> Result<bool> {
        Ok(self.merge_cleanly(ancestor, changed, file)? == Some(file))
    }

    /// The merged file or its absence, or `None` if the versions conflict.
    fn merge_cleanly(
        &self,
        ancestor: Option<FileEntry>,
        ours: Option<FileEntry>,
        theirs: Option<FileEntry>,
    ) -> Result<Option<Option<FileEntry>>> {
        Ok(match self.merger().merge(Versions { ancestor, ours, theirs }, Labels::default)? {
            Merged::Clean(file) => Some(file),
            Merged::Markers(_) | Merged::Impossible => None,
        })
    }

    /// A commit of what `commits` do beyond `split`, if they do anything more.
    fn commit_of_the_rest(
        &self,
        commits: &[NewChangeset],
        split: &Split,
    ) -> Result<Option<NewChangeset>> {
        let done = as_changes(&split.landed).chain(net_changes(split.remaining_changes()));
        let done = Vec::from_iter(done);
        let local = net_changes(commits.iter().flat_map(|commit| commit.changes.iter()));
        let paths = BTreeSet::from_iter(done.iter().chain(&local).map(|it| it.path.clone()));
        let base = self.base_at(&paths)?;
        let (as_done, as_now) = (base.clone().with(done), base.with(local));
        let outcomes = paths.into_iter().map(|path| FileChange { file: as_now.get(&path), path });
        let rest = as_done.edits_by(outcomes);
        let Some(newest) = commits.last().filter(|_| !rest.is_empty()) else { return Ok(None) };
        let changes = self.changes_of(rest)?;
        Ok(Some(NewChangeset { change_id: new_change_id(), changes, ..newest.clone() }))
    }
}

fn outcomes_of(changes: &[Change]) -> Outcomes {
    changes.iter().map(|change| (change.path.clone(), change.file)).collect()
}

fn as_changes(outcomes: &Outcomes) -> impl Iterator<Item = FileChange> {
    outcomes.iter().map(|(path, file)| FileChange { path: path.clone(), file: *file })
}
