//! Changing the base under the local work: pulling, aborting a pull, and changing a checkout's paths.
//!
//! The commits are replayed on the new base in memory (see `rebase`). One atomic write of the state then
//! records the new base, the new stack, and the plan that brings the working files in line with them.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use trunkline_model::{Change, FileChange, FileEntry, Mode, RepoPath, Selection, Seq, net_changes};
use trunkline_protocol::{Freshness, Manifest, NewChangeset};

use super::WorkingCopy;
use super::landed::LandedCommits;
use super::plan::FoundFiles;
use crate::contents::ABORTED;
use crate::disk::folders_above;
use crate::error::{Error, Result, UnfinishedPull};
use crate::files::{FileEdit, FileList, moved_with};
use crate::parallel;
use crate::rebase::{Replayer, Unmerged, UnmergedKind, short_id};
use crate::state::{
    BeforePull, Conflict, LandStatus, Layout, MountMove, OpenWhile, Origin, Plan, Rebase,
};

/// The outcome of a pull.
#[derive(Debug, Clone, Default)]
pub struct PullOutcome {
    /// The new base.
    pub seq: Seq,
    /// How many of the working copy's files the trunk had changed.
    pub file_count: usize,
    /// How many local commits the pull has dropped, because they have landed as drafts.
    pub landed_draft_count: usize,
    /// How many more it has dropped, because a copy of this working copy has landed them.
    pub landed_copy_count: usize,
    /// Files that did not merge.
    pub unresolved: Vec<RepoPath>,
}

/// A file, or its absence, for each path of interest.
type Tree = BTreeMap<RepoPath, Option<FileEntry>>;

/// The local work after it has been replayed in memory, to its end or to a commit with conflicts.
struct Replay {
    rebase: Rebase,
    /// What the working files hold, on the paths of the rebase.
    files: Tree,
    stack: Vec<NewChangeset>,
    unmerged: Vec<Unmerged>,
    /// Whether `unmerged` belongs to the newest commit of `stack`, and not to uncommitted edits.
    is_stopped: bool,
    /// Edited files that the old tip had and the new tip lacks. No ignore rule may hide them.
    untracked: Vec<RepoPath>,
    followed: BTreeMap<RepoPath, RepoPath>,
}

/// What the start of a rebase has learned about the local work.
struct LocalFindings {
    found: FoundFiles,
    /// The edits that an abort must restore.
    uncommitted: Vec<FileEdit>,
    /// The trunk's files to which local work has followed a rename, and which were not incoming.
    discovered: Vec<FileEdit>,
}

impl WorkingCopy<'_> {
    /// Moves to the head, and rebases the stack and the uncommitted edits onto it.
    pub fn pull(&mut self) -> Result<PullOutcome> {
        self.pull_to(None)
    }

    /// Like [`Self::pull`], to any number up to the head. The number may be older than the base.
    pub fn pull_to(&mut self, seq: Option<Seq>) -> Result<PullOutcome> {
        self.refuse_if_showing_draft()?;
        self.settle_land()?;
        self.finish_resolving()?;
        let head = self.host.head(self.state.origin.base, Freshness::Confirmed)?;
        let seq = seq.unwrap_or(head);
        if seq > head {
            return Err(Error::BeyondHead { seq, head });
        }
        let landed = self.find_landed_commits(seq)?;
        if seq != self.state.origin.base {
            self.move_base_past(seq, landed)
        } else {
            self.state.origin.confirm_base(self.host)?;
            Ok(PullOutcome { seq, ..PullOutcome::default() })
        }
    }

    /// The files that one side had renamed and the other had changed, with their new names, as far as
    /// this command has merged them.
    pub fn just_followed(&self) -> &BTreeMap<RepoPath, RepoPath> {
        &self.just_followed
    }

    /// The pull that is waiting for conflicts to be resolved, if there is one.
    pub fn unfinished_pull(&self) -> Option<UnfinishedPull> {
        let rebase = self.state.rebase.as_ref();
        let set_aside = rebase.iter().flat_map(|it| &it.set_aside).map(|it| it.path.clone());
        Some(UnfinishedPull {
            old_base: self.state.before_pull.as_ref()?.origin.base,
            commit: rebase.and(self.state.stack.last().cloned()),
            replayed_count: self.state.stack.len(),
            waiting_count: rebase.map_or(0, |it| it.waiting.len()),
            set_aside: set_aside.collect(),
        })
    }

    /// Takes the resolutions of an unfinished pull, and replays the remaining commits.
    pub fn continue_pull(&mut self) -> Result<()> {
        self.unfinished_pull().ok_or(Error::NoUnfinishedPull)?;
        self.finish_resolving().map(drop)
    }

    /// Brings back the base, the commits and the uncommitted edits from before an unfinished pull.
    /// A file that this overwrites is first copied to the `displaced` folder, if it may hold work that
    /// was done during the pull.
    pub fn abort_pull(&mut self) -> Result<()> {
        let before = self.state.before_pull.clone().ok_or(Error::NoUnfinishedPull)?;
        let (from, selection) = (self.state.origin.clone(), &before.origin.selection);
        let Manifest { at_id, items: mut changes, .. } =
            self.host.manifest_between(before.origin.revision(), from.revision(), selection)?;
        before.origin.check_base(at_id)?;
        if let Some(base) = self.listed_base()? {
            // The pull may have widened the checkout.
            let files = base.under(&RepoPath::root()).iter();
            let outside = files.filter(|(path, _)| !selection.covers(path));
            changes.extend(outside.map(|(path, _)| FileChange { path: path.clone(), file: None }));
        }

        let mut restored = net_changes(before.stack.iter().flat_map(|it| it.changes.iter()));
        restored.extend(before.uncommitted.iter().cloned());
        let conflicts = self.state.conflicts.iter().map(|conflict| conflict.path.clone());
        let mut forced = BTreeSet::from_iter(conflicts);
        forced.retain(|path| before.moved_aside.iter().all(|(_, aside)| aside != path));
        forced.extend(before.uncommitted.iter().map(|it| it.path.clone()));
        // An uncommitted file is written anew, so the copy that was moved aside cannot move back.
        for (path, aside) in &before.moved_aside {
            let files = before.uncommitted.iter().filter(|it| it.file.is_some());
            let files = files.filter(|it| path.covers(&it.path));
            forced.extend(files.flat_map(|it| moved_with(&it.path, path, aside)));
        }
        let mut paths = forced.clone();
        paths.extend(restored.iter().chain(&self.state.stack_changes()).map(|it| it.path.clone()));
        let near = self.near_local_work(&changes, paths.iter().cloned().collect())?;
        paths.extend(near.iter().map(|change| change.path.clone()));
        let base = self.base_at(&paths)?;
        let tip = base.clone().with(self.state.stack_changes());
        let wanted = base.with(near).with(restored);
        let step = |path: RepoPath| FileEdit { old: tip.get(&path), new: wanted.get(&path), path };
        let mut steps = Vec::from_iter(paths.into_iter().map(step));
        self.contents.prefetch(steps.iter().filter_map(|step| step.new))?;

        // Resolutions and amendments exist only in the replayed commits, which are about to go.
        let old_changes = before.stack.iter().flat_map(|it| it.changes.iter());
        let old_versions = HashSet::<FileEntry>::from_iter(old_changes.filter_map(|it| it.file));
        let replayed = self.state.stack.iter().flat_map(|it| it.changes.iter());
        let amended = Vec::from_iter(replayed.filter_map(|it| {
            let is_new = |file: &_| !old_versions.contains(file) && self.contents.is_local(file);
            Some((it.path.clone(), it.file.filter(is_new)?))
        }));

        let (mut overwritten, found) = (Vec::new(), self.find_all(&steps, &FoundFiles::new())?);
        for (step, (_, file)) in steps.iter_mut().zip(found) {
            if step.old == step.new && !forced.contains(&step.path) {
                step.new = file;
            } else if ![step.old, step.new, None].contains(&file) {
                // Even markers that the pull wrote may enclose an edit from an earlier stop.
                overwritten.push(FileEdit { path: step.path.clone(), old: None, new: file });
            }
            step.old = file;
        }
        let overwritten = self.store_contents(overwritten)?;
        let written = steps.iter().filter(|step| step.old != step.new).map(FileEdit::outcome);
        self.note_files_at_risk_of_being_ignored(&Vec::from_iter(written.chain(changes.clone())))?;
        self.note_ignored_files(&from, &Selection::everything())?;
        self.keep_hidden(before.formerly_ignored.into_iter().flatten().collect());
        self.state.origin = before.origin;
        let overwritten = overwritten.into_iter().filter_map(|it| Some((it.path, it.new?)));
        for (path, file) in overwritten.chain(amended) {
            self.copy_displaced(ABORTED, &path, file)?;
        }
        (self.state.stack, self.state.force_tracked) = (before.stack, before.force_tracked);
        (self.state.before_pull, self.state.rebase) = (None, None);
        self.state.drafts = before.drafts;
        self.state.conflicts.clear();
        let label = "before the pull".to_owned();
        let plan = Plan { move_back: before.moved_aside, ..Plan::new(steps, label) };
        self.switch_base(from, changes, plan, &FoundFiles::new())?;
        self.forget_files_that_stayed_unignored()
    }

    pub(super) fn move_base(&mut self, to: Seq) -> Result<PullOutcome> {
        self.move_base_past(to, None)
    }

    fn move_base_past(&mut self, to: Seq, landed: Option<LandedCommits>) -> Result<PullOutcome> {
        let from = self.state.origin.clone();
        let manifest = match from.layout {
            Layout::Checkout => self.selected_changes(to)?,
            Layout::Mount => {
                let manifest = self.host.touched_since(to, from.base)?;
                self.note_files_at_risk_of_being_ignored(&manifest.items)?;
                manifest
            }
        };
        from.check_base(manifest.since_id)?;
        (self.state.origin.base, self.state.origin.base_id) = (to, manifest.at_id);
        let file_count = manifest.items.len();
        let (landed_draft_count, landed_copy_count) =
            landed.as_ref().map_or((0, 0), |it| (it.draft_count, it.copy_count));
        self.change_base(from, manifest.items, landed)?;
        self.forget_files_that_stayed_unignored()?;
        let unresolved = self.conflicts_just_met()?;
        Ok(PullOutcome { seq: to, file_count, landed_draft_count, landed_copy_count, unresolved })
    }

    /// Applies `changes` to the base, and rebases the local work. The caller has already changed the
    /// origin in memory, which was `from`.
    pub(super) fn change_base(
        &mut self,
        from: Origin,
        changes: Vec<FileChange>,
        landed: Option<LandedCommits>,
    ) -> Result<()> {
        self.change_base_from(from, None, changes, landed)
    }

    /// Like [`Self::change_base`]. `old_files`, if given, stands for the old base.
    pub(super) fn change_base_from(
        &mut self,
        from: Origin,
        old_files: Option<FileList>,
        mut changes: Vec<FileChange>,
        landed: Option<LandedCommits>,
    ) -> Result<()> {
        assert!(self.state.before_pull.is_none(), "an unfinished pull is continued first");
        let (replay, local) = self.replay_onto(from.base, old_files, &changes, landed)?;
        let formerly_ignored = self.state.formerly_ignored.clone();
        let changing = replay.rebase.paths().chain(changes.iter().map(|change| &change.path));
        self.note_files_at_risk_of_losing_their_rule(&from, changing)?;
        self.state.land_status = match self.state.land_status {
            // A land cannot be taken back, so the move past it cannot be aborted.
            LandStatus::Acknowledged(seq) => {
                self.state.allowed_markers.clear();
                LandStatus::Finished(seq)
            }
            _ => {
                self.state.before_pull = Some(BeforePull {
                    origin: from.clone(),
                    stack: self.state.stack.clone(),
                    force_tracked: self.state.force_tracked.clone(),
                    uncommitted: local.uncommitted.iter().map(FileEdit::outcome).collect(),
                    moved_aside: Vec::new(),
                    drafts: self.state.drafts.clone(),
                    formerly_ignored,
                });
                LandStatus::Idle
            }
        };
        if from.layout == Layout::Checkout {
            // Our work may have followed its file out of the checkout's paths.
            self.add_to_selection(&local.discovered.iter().map(|edit| edit.path.clone()).collect());
            changes.extend(local.discovered.iter().map(FileEdit::outcome));
        }
        self.follow_replay_of_saved_commits(
            &replay.stack[..replay.stack.len() - usize::from(replay.is_stopped)],
        );
        let sets_work_aside = replay.is_stopped.then_some(true);
        let plan = Plan { sets_work_aside, ..self.record_replay(replay)? };
        self.switch_base(from, changes, plan, &local.found)
    }

    /// Replays the local work on the base that differs by `changes` from the one at `old_base`.
    /// Neither the state nor a working file is changed, so a failure here leaves all as it was.
    fn replay_onto(
        &self,
        old_base: Seq,
        old_files: Option<FileList>,
        changes: &[FileChange],
        mut landed: Option<LandedCommits>,
    ) -> Result<(Replay, LocalFindings)> {
        let undoings = landed.as_mut().map(|it| std::mem::take(&mut it.undoings));
        let unsaved_id = landed.as_ref().and_then(|it| it.unsaved_id.clone());
        let committed = self.state.stack_changes();
        let mut committed_paths = BTreeSet::from_iter(committed.iter().map(|it| it.path.clone()));
        committed_paths.extend(landed.iter().flat_map(|it| &it.changes).map(|it| it.path.clone()));
        let near = self.near_local_work(changes, committed_paths.iter().cloned().collect())?;
        let paths = near.iter().map(|it| &it.path).chain(&committed_paths).cloned().collect();
        let mut old_files = old_files.map_or_else(|| self.base_at(&paths), Ok)?;
        let (mut incoming, mut waiting) = (old_files.edits_by(near), self.state.stack.clone());
        if let LandStatus::Acknowledged(_) = self.state.land_status {
            incoming = past_landed_changes(incoming, &committed, &old_files);
            // They differ only if the land has just been lost, which `settle_land` finds out in the
            // next command.
            if incoming.iter().any(|it| committed_paths.contains(&it.path) && it.old != it.new) {
                let message = "the trunk no longer has what was landed; run the command again";
                return Err(trunkline_protocol::Error::unavailable(message).into());
            }
            waiting.clear();
            committed_paths.clear();
        } else if let Some(LandedCommits { changes, remaining, .. }) = landed {
            incoming = past_landed_changes(incoming, &changes, &old_files);
            (old_files, waiting) = (old_files.with(changes), remaining);
            let changes = waiting.iter().flat_map(|commit| commit.changes.iter());
            committed_paths = changes.map(|change| change.path.clone()).collect();
        }
        let mut rebase = Rebase::new(old_base, &incoming, waiting, &old_files);
        let mut files = rebase.original_tree(rebase.waiting.len());

        let contested = incoming.iter().filter(|edit| committed_paths.contains(&edit.path));
        self.contents.prefetch(contested.flat_map(|edit| [edit.old, edit.new]).flatten())?;
        let mut replayer = self.replayer(changes);
        let mut discovered =
            replayer.find_trunk_renames(&mut rebase, &committed_paths, &committed_paths)?;
        rebase.since_lands = undoings.filter(|it| !it.is_empty());
        let mut stack = Vec::new();
        let unmerged = replayer.replay_commits(&mut rebase, &mut stack)?;
        if unmerged.is_empty() {
            // What a landed commit had gained may be on the trunk too, as after a rebase.
            stack.retain(|it| !it.changes.is_empty() || Some(&it.change_id) != unsaved_id.as_ref());
        }

        // Where the trunk agrees with a commit no step is due, but the user may have edited the file.
        let changed = incoming.iter().filter(|edit| edit.old != edit.new);
        let mut changed = BTreeSet::from_iter(changed.map(|edit| &edit.path));
        // An edit that stayed in a conflicted file would pass for the resolution.
        changed.extend(unmerged.iter().map(|it| &it.path));
        // An ignored file may be where one waiting commit adds a file that another deletes.
        let waiting = rebase.waiting.iter().flat_map(|commit| commit.changes.iter());
        changed.extend(waiting.map(|change| &change.path));
        let mut steps = steps_to(&files, &rebase, &unmerged);
        steps.retain(|step| step.old != step.new || changed.contains(&step.path));
        // The working files are read while the trunk's files are fetched, since both take a while.
        let (fetched, found) = parallel::join(
            || self.contents.prefetch(steps.iter().filter_map(|step| step.new)),
            || self.find_all(&steps, &FoundFiles::new()),
        );
        let found =
            FoundFiles::from_iter(steps.iter().map(|it| it.path.clone()).zip(fetched.and(found)?));

        let stopped = (!unmerged.is_empty()).then_some(&rebase);
        let (uncommitted, in_the_way) = self.uncommitted_work(&steps, &found, stopped)?;
        for edit in uncommitted.iter().filter(|edit| in_the_way.contains_key(&edit.path)) {
            rebase.include(&edit.path, edit.old, edit.old);
            files.insert(edit.path.clone(), edit.new);
        }
        let edited_paths = BTreeSet::from_iter(in_the_way.keys().cloned());
        rebase.set_aside = in_the_way.into_values().collect();
        // An edit of a committed file goes wherever the commits go.
        let (sources, all) = (&edited_paths - &committed_paths, &edited_paths | &committed_paths);
        discovered.extend(replayer.find_trunk_renames(&mut rebase, &sources, &all)?);
        let replay = Replay::finish(replayer, rebase, files, stack, unmerged)?;
        Ok((replay, LocalFindings { found, uncommitted, discovered }))
    }

    /// Replays the commits after the one that the user has just resolved, until the next conflict.
    pub(super) fn resume_rebase(&mut self, mut rebase: Rebase) -> Result<()> {
        let waiting = rebase.waiting.iter().flat_map(|commit| commit.changes.iter());
        self.note_files_at_risk_of_being_ignored(&net_changes(waiting.chain(&rebase.set_aside)))?;
        rebase.resume_from(
            &self.base_at(&rebase.paths().cloned().collect())?.with(self.state.stack_changes()),
        );
        let (files, mut stack) = (rebase.rebased_tree(), self.state.stack.clone());
        let mut replayer = self.replayer(&[]);
        let unmerged = replayer.replay_commits(&mut rebase, &mut stack)?;
        let plan = self.record_replay(Replay::finish(replayer, rebase, files, stack, unmerged)?)?;
        // A file stops being force-tracked while it is set aside, because it is then gone.
        let tracked_before = self.state.before_pull.iter().flat_map(|it| it.force_tracked.clone());
        self.state.force_tracked.extend(tracked_before);
        self.apply(plan)?;
        self.forget_files_that_stayed_unignored()
    }

    fn replayer<'r>(&'r self, incoming: &'r [FileChange]) -> Replayer<'r> {
        Replayer {
            merger: self.merger(),
            origin: &self.state.origin,
            merge_driver: Box::new(|path| self.merge_driver(path, incoming)),
            incoming: incoming.iter().map(|change| change.path.clone()).collect(),
            followed: BTreeMap::new(),
        }
    }

    /// Puts the replayed stack and its conflicts into the state, in memory, and plans the way from
    /// the working files to the rebased tree.
    fn record_replay(&mut self, replay: Replay) -> Result<Plan> {
        let Replay { mut rebase, files, stack, unmerged, is_stopped, untracked, followed } = replay;
        self.state.stack = stack;
        self.state.force_tracked.extend(untracked);
        self.just_followed.extend(followed);
        let steps = steps_to(&files, &rebase, &unmerged);
        let commit = self.state.stack.last().filter(|_| is_stopped).cloned();
        for Unmerged { path, file, kind, ours } in unmerged {
            // The working file is not a safe place for a committed version: `revert` would take it
            // for an uncommitted edit.
            if let Some((commit, version)) = commit.as_ref().zip(ours.file) {
                self.copy_displaced(&short_id(commit), &ours.path, version)?;
            }
            self.state.force_tracked.extend(ours.file.map(|_| path.clone()));
            let open_while = match kind {
                UnmergedKind::Markers => OpenWhile::HasMarkers,
                UnmergedKind::Impossible => OpenWhile::Unreported,
                UnmergedKind::MovedAside => OpenWhile::Exists,
                UnmergedKind::OtherName => OpenWhile::Never,
            };
            let commit = commit.as_ref().map(|it| it.change_id.clone());
            self.state.conflicts.push(Conflict { path, commit, open_while, merged_file: file });
        }
        self.state.rebase = is_stopped.then(|| {
            rebase.forget_unrelated_paths();
            rebase
        });
        Ok(Plan::new(steps, format!("trunk {}", self.state.origin.base)))
    }

    /// Finds the uncommitted edits that `steps` would meet, and stores their contents. Gives the
    /// edits that an abort must restore, and those among them that must be replayed.
    fn uncommitted_work(
        &self,
        steps: &[FileEdit],
        found: &FoundFiles,
        stopped: Option<&Rebase>,
    ) -> Result<(Vec<FileEdit>, BTreeMap<RepoPath, Change>)> {
        let is_stopped = stopped.is_some();
        let edited = steps.iter().map(|step| FileEdit { new: found[&step.path].1, ..step.clone() });
        let edited = edited.filter(|edit| edit.old != edit.new);
        let mut edits = BTreeMap::from_iter(edited.map(|edit| (edit.path.clone(), edit)));
        let (mut in_the_way, mut sources) =
            (BTreeSet::from_iter(edits.keys().cloned()), BTreeMap::new());
        // A missing file may have been renamed, and only a look at the whole working copy can tell.
        if is_stopped || edits.values().any(|edit| edit.new.is_none()) {
            let all = self.edits(&Selection::everything())?;
            // A waiting commit may write a file that a later one deletes, and so has no step yet.
            let waiting =
                stopped.iter().flat_map(|it| &it.waiting).flat_map(|it| it.changes.iter());
            let written = steps.iter().map(|step| &step.path).chain(waiting.map(|it| &it.path));
            let (mut written, renames) =
                (Selection::from_iter(written.cloned()), self.renames(&all));
            loop {
                let near = all.iter().filter(|edit| is_stopped && written.overlaps(&edit.path));
                in_the_way.extend(near.map(|edit| edit.path.clone()));
                let mut other_names = Vec::new();
                for (from, to) in &renames {
                    if in_the_way.contains(from) || in_the_way.contains(to) {
                        let added =
                            [from, to].into_iter().filter(|&it| in_the_way.insert(it.clone()));
                        other_names.extend(added.cloned());
                        sources.insert(to.clone(), from.clone());
                    }
                }
                if other_names.is_empty() {
                    break;
                }
                // Setting a rename aside writes at both names, where further edits may be in the way.
                written = other_names.into();
            }
            // While a pull is stopped, any edit can be amended into a commit that an abort discards.
            let needed =
                all.into_iter().filter(|edit| is_stopped || in_the_way.contains(&edit.path));
            edits.extend(needed.map(|edit| (edit.path.clone(), edit)));
        }
        let edits = self.store_contents(edits.into_values().collect())?;
        let change = |FileEdit { path, new, .. }: &FileEdit| {
            (
                path.clone(),
                Change { path: path.clone(), file: *new, copied_from: sources.get(path).cloned() },
            )
        };
        let replayed =
            edits.iter().filter(|edit| in_the_way.contains(&edit.path)).map(change).collect();
        Ok((edits, replayed))
    }

    /// The changes that need steps. A mount makes a change itself, unless the change is near `paths`
    /// or near a path where the mount is touched, or replaces a folder by a file.
    fn near_local_work(&self, changes: &[FileChange], paths: Selection) -> Result<Vec<FileChange>> {
        if self.state.origin.layout == Layout::Checkout {
            return Ok(changes.to_vec());
        }
        // A folder in which the user once wrote is not touched, but would hide the file. Without steps,
        // a command that finishes a killed pull could not tell the folder's removal from an edit.
        let deleted = changes.iter().filter(|it| it.file.is_none()).map(|it| &it.path);
        let emptied = folders_above(deleted);
        let replaced = changes.iter().filter(|it| it.file.is_some() && emptied.contains(&it.path));
        let replaced = Vec::from_iter(replaced.map(|change| change.path.clone()));
        let touched = self.touched_in_mount()?;
        let local = Selection::from([touched.paths(), paths.paths(), &replaced].concat());
        Ok(changes.iter().filter(|change| local.overlaps(&change.path)).cloned().collect())
    }

    /// Saves the state, whose base now differs from that of `from` by `changes`, and carries out `plan`.
    fn switch_base(
        &mut self,
        from: Origin,
        changes: Vec<FileChange>,
        mut plan: Plan,
        found: &FoundFiles,
    ) -> Result<()> {
        let mut listed = changes;
        if from.layout == Layout::Mount {
            plan.mount_move = Some(MountMove { from, changes: std::mem::take(&mut listed) });
        } else {
            plan.steps.retain(|step| step.old != step.new);
        }
        self.prepare_plan(&mut plan)?;
        self.state.plan = Some(plan).filter(|plan| !plan.is_empty());
        self.state.forget_finished_pull();
        self.state.save_changing_base(&self.disk.state_folder(), listed)?;
        self.carry_out_plan(found)?;
        self.forget_files_that_kept_a_rule()?;
        self.record_ancestors_of_stack();
        if self.state.stack.is_empty() && self.state.before_pull.is_none() {
            self.contents.clear();
        }
        Ok(())
    }

    /// Adds files and folders to a checkout. Gives the conflicts with local files of the same names.
    pub fn widen(&mut self, paths: &Selection) -> Result<Vec<RepoPath>> {
        self.prepare_to_reselect()?;
        self.select(paths)?;
        self.conflicts_just_met()
    }

    /// Removes some of a checkout's paths, and their files, unless those hold local work.
    pub fn narrow(&mut self, paths: &Selection) -> Result<()> {
        self.prepare_to_reselect()?;
        let selected = self.state.origin.selection.paths();
        if let Some(stray) =
            paths.paths().iter().find(|path| !selected.iter().any(|it| path.covers(it)))
        {
            return Err(Error::NotSelected(stray.clone()));
        }
        let (dropped, kept): (Vec<_>, Vec<_>) =
            selected.iter().cloned().partition(|it| paths.covers(it));
        let dropped = Selection::from(dropped);
        let committed = self.state.stack_changes().into_iter().map(|change| change.path);
        let edited = self.edits(&dropped)?.into_iter().map(|edit| edit.path);
        let work: BTreeSet<_> =
            committed.filter(|path| dropped.covers(path)).chain(edited).collect();
        if !work.is_empty() {
            return Err(Error::LocalChanges(work.into_iter().collect()));
        }
        let base = self.base(&dropped)?;
        let files = dropped.paths().iter().flat_map(|path| base.under(path));
        let outgoing =
            files.map(|(path, _)| FileChange { path: path.clone(), file: None }).collect();
        let from = self.state.origin.clone();
        self.state.origin.selection = kept.into();
        self.change_base(from, outgoing, None)
    }

    /// Adds the committed paths that lie outside the selection to it. The trunk may have a file at
    /// such a path, or at a folder above it. The user has not seen that file, so it must be merged
    /// before a land can overwrite it.
    pub(super) fn select_committed_paths(&mut self) -> Result<()> {
        let changes = self.state.stack.iter().flat_map(|commit| commit.changes.iter());
        let mut paths = Vec::from_iter(changes.map(|change| change.path.clone()));
        let Origin { base: at, selection, .. } = &self.state.origin;
        let mut unseen = folders_above(paths.iter());
        unseen.retain(|folder| !folder.is_root() && !selection.covers(folder));
        if !unseen.is_empty() {
            let base = self.base(selection)?;
            for folder in unseen.into_iter().filter(|folder| !base.has_folder(folder)) {
                paths.extend(self.host.is_file(*at, &folder)?.then_some(folder));
            }
        }
        self.select(&paths.into())?;
        self.finish_resolving().map(drop)
    }

    pub(super) fn select(&mut self, paths: &Selection) -> Result<()> {
        let old = &self.state.origin.selection;
        let new: Selection = paths.paths().iter().filter(|it| !old.covers(it)).cloned().collect();
        if new.paths().is_empty() {
            return Ok(());
        }
        let from = self.state.origin.clone();
        let incoming = from.fetch_base(self.host, &new)?;
        self.add_to_selection(&new);
        self.change_base(from, incoming, None)
    }

    pub(super) fn add_to_selection(&mut self, paths: &Selection) {
        let old = &self.state.origin.selection;
        if !paths.paths().iter().all(|path| old.covers(path)) {
            self.state.origin.selection = [old.paths(), paths.paths()].concat().into();
        }
    }

    fn prepare_to_reselect(&mut self) -> Result<()> {
        if self.state.origin.layout == Layout::Mount {
            return Err(Error::NotSparse);
        }
        self.settle_land()?;
        self.finish_resolving().map(drop)
    }
}

impl Replay {
    /// Replays the edits that were set aside, unless a commit has stopped the rebase with `unmerged`.
    fn finish(
        mut replayer: Replayer<'_>,
        mut rebase: Rebase,
        files: Tree,
        stack: Vec<NewChangeset>,
        mut unmerged: Vec<Unmerged>,
    ) -> Result<Self> {
        let (is_stopped, mut untracked) = (!unmerged.is_empty(), Vec::new());
        if !is_stopped && !rebase.set_aside.is_empty() {
            let (old_tip, new_tip) = (rebase.original_tree(0), rebase.rebased_tree());
            let edits = std::mem::take(&mut rebase.set_aside);
            let changes;
            (changes, unmerged) = replayer.replay(&mut rebase, &edits, &[], "not committed")?;
            let written = changes.into_iter().filter(|it| it.file.is_some()).map(|it| it.path);
            untracked
                .extend(written.filter(|path| old_tip[path].is_some() && new_tip[path].is_none()));
        }
        // No working file can hold a link, so its conflict could be neither shown nor resolved.
        let is_link = |it: &&Unmerged| it.file.is_some_and(|file| file.mode == Mode::Gitlink);
        if let Some(link) = unmerged.iter().find(is_link) {
            return Err(Error::LinkConflict(link.ours.path.clone()));
        }
        Ok(Replay {
            rebase,
            files,
            stack,
            unmerged,
            is_stopped,
            untracked,
            followed: replayer.followed,
        })
    }
}

/// A step for every path of the rebase, from `files` to the rebased tree with its conflicts.
fn steps_to(files: &Tree, rebase: &Rebase, unmerged: &[Unmerged]) -> Vec<FileEdit> {
    let mut wanted = rebase.rebased_tree();
    wanted.extend(unmerged.iter().map(|it| (it.path.clone(), it.file)));
    let step = |(path, new)| FileEdit { old: files.get(&path).copied().flatten(), path, new };
    wanted.into_iter().map(step).collect()
}

/// The working files were written on top of the changes that have landed, so they must move from there.
fn past_landed_changes(
    incoming: Vec<FileEdit>,
    landed: &[FileChange],
    old_files: &FileList,
) -> Vec<FileEdit> {
    let mut steps = BTreeMap::from_iter(incoming.into_iter().map(|edit| (edit.path.clone(), edit)));
    for FileChange { path, file } in landed {
        let new = steps.get(path).map_or_else(|| old_files.get(path), |edit| edit.new);
        steps.insert(path.clone(), FileEdit { path: path.clone(), old: *file, new });
    }
    steps.into_values().collect()
}
