//! Finds the folders that one side has renamed while the other has added a file to them.
//!
//! The two sides share no path, so the land rule accepts both. The new file would stay alone under the
//! folder's old name. `pull` makes that a conflict too.
//!
//! Every list of drafts runs this check. So it never copies all the folders above a path, which can be
//! thousands, and it reads each land at most once.

use std::collections::BTreeSet;
use std::ops::Range;

use trunkline_admission::Budget;
use trunkline_model::{
    Change, ChangeId, PathEntry, RepoPath, Selection, Seq, TreeSource, View, shared_last_names,
};
use trunkline_policy::paths_need;
use trunkline_protocol::{Error, ErrorCode, Need, NeedKind, Result};
use trunkline_repo::RequestContext;
use trunkline_state::{
    LandRecord, Tables, Tip, disk_error, emptied_folder_above, last_touch, touched_since,
};

use crate::Host;
use crate::base_tree::{files_page, find_all, with_changes};
use crate::records::{CHANGE_MEMORY_BYTES, ancestry, read_changes, read_record};
use crate::stack::{LoadedVersion, Stack};

/// The search for the trunk's renames ends after this much work, counted in changes read. That takes a
/// few seconds. Every folder that is gone then counts as renamed, which a pull and a save settle.
const SEARCH_WORK_MAX: u64 = 2_000_000;
/// Finding the land that has removed a file costs about as much as reading this many changes.
const FILE_WORK: u64 = 4;
/// This many bytes of a path cost as much again.
const PATH_BYTES_PER_WORK: usize = 16;
/// Opening a land costs about as much as reading this many of its changes.
const LAND_WORK: u64 = 20;

/// Fails with `conflict` if landing the drafts would leave a new file in a folder that has moved.
pub(crate) async fn refuse_stranded_files(
    host: &dyn Host,
    context: &RequestContext,
    drafts: &[&LoadedVersion],
) -> Result<()> {
    let paths = Check { host, budget: &context.budget, work: &mut 0 }.folders(drafts).await?;
    if paths.is_empty() {
        return Ok(());
    }
    let message = "since the draft's base, one side has renamed a folder and the other has added a \
                   file to it; take the draft into a working copy, pull, move the file and save again";
    // A conflict that names lands would tell the caller that a rebase may help.
    Err(Error { paths, ..Error::new(ErrorCode::Conflict, message) })
}

/// The need that stands for such a conflict. A draft must stay readable while its trees are not, so
/// any other failure is left for the submit to report. `work` grows by the changes that were read.
pub(crate) async fn stranded_files_need(
    host: &dyn Host,
    context: &RequestContext,
    id: &ChangeId,
    work: &mut u64,
) -> Option<Need> {
    let (own_id, budget) = (id.clone(), context.budget.clone());
    // The files are charged only while this one draft is looked at.
    let load = move |host: &dyn Host, live: &dyn Tables| {
        let versions = ancestry(live, Some(read_record(live, &own_id)?.newest()))?;
        let change_count: u64 = versions.iter().map(|version| version.change_count).sum();
        let memory = budget.try_reserve(change_count as usize * CHANGE_MEMORY_BYTES)?;
        let unlimited = Budget::unlimited();
        let top = LoadedVersion::newest(live, &unlimited, &own_id)?;
        Ok((Stack::load(live, &unlimited, &host.info(), top)?, memory))
    };
    let (stack, _memory) = host.compute(&context.budget, load).await.ok()?;
    let (drafts, mut own_work) = (Vec::from_iter(&stack.drafts), 0);
    let check = Check { host, budget: &context.budget, work: &mut own_work };
    let folders = Box::pin(check.folders(&drafts)).await;
    *work += own_work;
    let folders = folders.ok().filter(|folders| !folders.is_empty())?;
    let what = "a pull in a working copy, because a renamed folder has a new file";
    Some(paths_need(NeedKind::Rebase, id, folders.iter(), what))
}

/// The folders above a file whose rename would explain the file's move.
struct MovedFolders {
    file: RepoPath,
    /// A folder in the root has the depth 0.
    depths: Range<usize>,
}

impl MovedFolders {
    fn of(change: &Change) -> Option<Self> {
        let file = change.copied_from.clone()?;
        let end = file.folders_above().count();
        let depths = end.saturating_sub(shared_last_names(&file, &change.path))..end;
        (!depths.is_empty()).then_some(MovedFolders { file, depths })
    }

    fn at(&self, depth: usize) -> RepoPath {
        let folder = self.file.folders_above().nth(depth).expect("the file lies this deep");
        RepoPath::new(folder).expect("it is the start of a valid path")
    }

    /// The deepest of the folders that holds one of the sorted `paths`.
    fn deepest_above(&self, paths: &[RepoPath]) -> Option<RepoPath> {
        let at = paths.partition_point(|path| *path < self.file);
        let shared_folders = |path: &RepoPath| {
            let names = self.file.elements().zip(path.elements());
            names.take_while(|(one, other)| one == other).count().min(self.depths.end)
        };
        let neighbors = paths[at.saturating_sub(1)..].iter().take(2);
        let depth = neighbors.map(shared_folders).max()?.checked_sub(1)?;
        self.depths.contains(&depth).then(|| self.at(depth))
    }
}

/// What the path index cannot rule out.
struct Suspects {
    head: Seq,
    /// The drafts' moves out of folders that a land has touched.
    moves: Vec<MovedFolders>,
    /// The topmost folders above the drafts' new files that may be gone, in order.
    emptied: Vec<RepoPath>,
    /// The new files in those folders, in order.
    added: Vec<RepoPath>,
}

impl Suspects {
    fn find(
        host: &dyn Host,
        live: &dyn Tables,
        budget: &Budget,
        base: Seq,
        (arrivals, mut added): (Vec<Change>, Vec<RepoPath>),
    ) -> Result<Option<Self>> {
        let (mut moves, mut emptied) = (Vec::<MovedFolders>::new(), Vec::<RepoPath>::new());
        let mut previous = None;
        for moved in arrivals.iter().filter_map(MovedFolders::of) {
            budget.check_cancelled()?;
            let folders = Some((moved.file.parent(), moved.depths.start));
            if previous != folders {
                previous = folders;
                let top = [moved.at(moved.depths.start)];
                let touched = touched_since(live, top.iter(), base).map_err(disk_error)?;
                moves.extend((!touched.is_empty()).then_some(moved));
            }
        }
        added.sort_unstable();
        let mut previous = None;
        for path in &added {
            budget.check_cancelled()?;
            let parent = path.parent();
            if previous != parent && !emptied.last().is_some_and(|folder| folder.covers(path)) {
                emptied.extend(emptied_folder_above(live, path, base).map_err(disk_error)?);
            }
            previous = parent;
        }
        if moves.is_empty() && emptied.is_empty() {
            return Ok(None);
        }
        let folders = Selection::from(emptied.clone());
        added.retain(|path| folders.covers(path));
        let tip = Tip::above(live, &host.info(), base).map_err(disk_error)?;
        Ok(tip.ok().map(|tip| Suspects { head: tip.head, moves, emptied, added }))
    }
}

struct Check<'a> {
    host: &'a dyn Host,
    budget: &'a Budget,
    /// The work so far, counted in changes read.
    work: &'a mut u64,
}

impl Check<'_> {
    /// The folders in which the drafts' land would leave a new file, in order.
    async fn folders(mut self, drafts: &[&LoadedVersion]) -> Result<Vec<RepoPath>> {
        let (host, budget) = (self.host, self.budget);
        let Some(top) = drafts.last().map(|draft| &draft.reviewed.version) else {
            return Ok(Vec::new());
        };
        let (base, number, own_budget) = (top.base, top.number, budget.clone());
        let edits = || drafts.iter().flat_map(|draft| &draft.changes);
        let added = edits().filter(|edit| edit.before.is_none());
        let added = Vec::from_iter(added.map(|edit| edit.change.path.clone()));
        let arrivals = Vec::from_iter(drafts.iter().flat_map(|draft| renames(draft)).cloned());
        if added.is_empty() && arrivals.is_empty() {
            return Ok(Vec::new());
        }
        *self.work += added.iter().map(file_work).sum::<u64>();
        // The path index rules out nearly every folder, so that most submits read no tree.
        let find = move |host: &dyn Host, live: &dyn Tables| {
            Suspects::find(host, live, &own_budget, base, (arrivals, added))
        };
        let Some(Suspects { head, moves, emptied, added }) = host.compute(budget, find).await?
        else {
            return Ok(Vec::new());
        };

        let own_budget = budget.clone();
        let read = move |_: &dyn Host, live: &dyn Tables| {
            let mut edits = Vec::new();
            for version in ancestry(live, Some(number))? {
                let has_landed = read_record(live, &version.draft)?.landed_as.is_some();
                let changes = read_changes(live, &own_budget, &version)?;
                edits.extend(changes.into_iter().map(|edit| (edit.change, has_landed)));
            }
            Ok(edits)
        };
        // A branch's index counts no files, so there the lands are read before any tree.
        let on_branch = match base.is_on_branch() && !emptied.is_empty() {
            true => {
                let lands = (base.0 + 1..=head.0).map(Seq).collect();
                Some(self.renamed_by(lands, &emptied, added.clone(), base).await?)
            }
            false => None,
        };
        if moves.is_empty() && on_branch.as_ref().is_some_and(Vec::is_empty) {
            return Ok(Vec::new());
        }
        let written = host.compute(budget, read).await?;
        *self.work += written.len() as u64;
        let (base, head) =
            (host.trunk_view(budget, base).await?, host.trunk_view(budget, head).await?);
        let mut folders = Vec::new();
        if !moves.is_empty() {
            let intended = with_changes(&base, written.iter().map(|(change, _)| change));
            let deletions = edits().map(|it| &it.change).filter(|it| it.file.is_none());
            let vacated = self.topmost_absent(moves, &intended).await?;
            folders = self.filter(vacated, &with_changes(&head, deletions), true).await?;
        }
        if !emptied.is_empty() {
            // The files that the trunk has had, and that the drafts do not delete.
            let kept = written.iter().filter(|(it, has_landed)| *has_landed || it.file.is_none());
            let kept = with_changes(&base, kept.map(|(change, _)| change));
            let renamed = match on_branch {
                Some(renamed) => renamed,
                None => {
                    let lands = self.lands_that_emptied(&emptied, &kept).await?;
                    self.renamed_by(lands, &emptied, added, base.seq()).await?
                }
            };
            let gone = self.filter(renamed, &head, false).await?;
            folders.extend(self.filter(gone, &kept, true).await?);
        }
        Ok(Selection::from_iter(folders).paths().to_vec())
    }

    /// For each move, the topmost of its folders that the tree lacks. It lacks all beneath that one too,
    /// so a bisection finds it.
    async fn topmost_absent(
        &mut self,
        mut moves: Vec<MovedFolders>,
        tree: &View,
    ) -> Result<Vec<RepoPath>> {
        let middle = |moved: &MovedFolders| moved.depths.start.midpoint(moved.depths.end);
        let mut found = vec![None; moves.len()];
        while moves.iter().any(|moved| !moved.depths.is_empty()) {
            let open = moves.iter().filter(|moved| !moved.depths.is_empty());
            let probes = BTreeSet::from_iter(open.map(|moved| moved.at(middle(moved))));
            let absent = self.filter(Vec::from_iter(probes), tree, false).await?;
            for (moved, found) in moves.iter_mut().zip(&mut found) {
                if !moved.depths.is_empty() {
                    let depth = middle(moved);
                    match absent.binary_search(&moved.at(depth)) {
                        Ok(at) => (moved.depths.end, *found) = (depth, Some(absent[at].clone())),
                        Err(_) => moved.depths.start = depth + 1,
                    }
                }
            }
            tokio::task::yield_now().await;
        }
        Ok(Selection::from_iter(found.into_iter().flatten()).paths().to_vec())
    }

    /// The last land in each of the folders, and the lands that have removed their files in `tree`.
    async fn lands_that_emptied(
        &mut self,
        folders: &[RepoPath],
        tree: &View,
    ) -> Result<BTreeSet<Seq>> {
        let (selection, mut lands) = (Selection::from(folders.to_vec()), BTreeSet::new());
        let (mut paths, mut next) = (folders.to_vec(), Some(RepoPath::root()));
        while let Some(after) = next.filter(|_| *self.work <= SEARCH_WORK_MAX) {
            let page = files_page(self.host, self.budget, tree, &selection, &after).await?;
            paths.extend(page.items.into_iter().map(|file| file.path));
            let _memory = self.budget.try_reserve(paths.iter().map(memory_bytes).sum())?;
            *self.work += paths.iter().map(file_work).sum::<u64>();
            let paths = std::mem::take(&mut paths);
            let read = move |_: &dyn Host, live: &dyn Tables| {
                let lands = paths.iter().map(|path| last_touch(live, path).map_err(disk_error));
                lands.collect::<Result<BTreeSet<Seq>>>()
            };
            lands.extend(self.host.compute(self.budget, read).await?);
            next = page.next;
        }
        Ok(lands)
    }

    /// The folders above the `added` files out of which the lands have moved a file, as a rename of the
    /// folder would. Of each move only the deepest counts, because it is gone if any of them is.
    async fn renamed_by(
        &mut self,
        mut lands: BTreeSet<Seq>,
        emptied: &[RepoPath],
        added: Vec<RepoPath>,
        base: Seq,
    ) -> Result<Vec<RepoPath>> {
        let (budget, mut work) = (self.budget.clone(), *self.work);
        let emptied = Selection::from(emptied.to_vec());
        // A branch's lands are limited in all.
        let work_max = if base.is_on_branch() { u64::MAX } else { SEARCH_WORK_MAX };
        let scan = move |_: &dyn Host, live: &dyn Tables| {
            let (mut renamed, mut read_through) = (BTreeSet::new(), base);
            while let Some(seq) = lands.pop_first().filter(|_| work <= work_max) {
                if seq <= read_through {
                    continue;
                }
                read_through = seq;
                let land = LandRecord::read_existing(live, seq).map_err(disk_error)?;
                work += LAND_WORK + land.weight;
                let may_read = work <= work_max;
                for page in land.pages(live).take_while(|_| may_read) {
                    budget.check_cancelled()?;
                    for change in page.map_err(disk_error)? {
                        let moved = MovedFolders::of(&change);
                        if let Some(folder) = moved.and_then(|it| it.deepest_above(&added))
                            && !renamed.contains(&folder)
                        {
                            budget.keep(budget.try_reserve(memory_bytes(&folder))?);
                            renamed.insert(folder);
                        }
                        // A file that was renamed within the folder has left it in a later land.
                        if change.copied_from.is_some()
                            && !base.is_on_branch()
                            && emptied.covers(&change.path)
                        {
                            work += file_work(&change.path);
                            lands.insert(last_touch(live, &change.path).map_err(disk_error)?);
                        }
                    }
                }
            }
            Ok(match work <= work_max {
                true => (Vec::from_iter(renamed), work),
                false => (emptied.paths().to_vec(), work),
            })
        };
        let renamed;
        (renamed, *self.work) = self.host.compute(self.budget, scan).await?;
        Ok(renamed)
    }

    /// Those of the paths that are folders in the tree, or else those that are not.
    async fn filter(
        &mut self,
        paths: Vec<RepoPath>,
        tree: &View,
        wants_folders: bool,
    ) -> Result<Vec<RepoPath>> {
        let _memory = self.budget.try_reserve(paths.iter().map(memory_bytes).sum())?;
        *self.work += paths.iter().map(file_work).sum::<u64>();
        let is_wanted = |trees: &dyn TreeSource, path: &RepoPath| {
            Ok((tree.find(trees, path)? == Some(PathEntry::Folder)) == wants_folders)
        };
        let verdicts = find_all(self.host, self.budget, &paths, is_wanted).await?;
        Ok(paths.into_iter().zip(verdicts).filter_map(|(it, keep)| keep.then_some(it)).collect())
    }
}

/// The changes that give a new name to a file which the same draft deletes.
fn renames(draft: &LoadedVersion) -> impl Iterator<Item = &Change> {
    let is_deleted = |path: &RepoPath| {
        let found = draft.changes.binary_search_by(|edit| edit.change.path.cmp(path));
        found.is_ok_and(|at| draft.changes[at].change.file.is_none())
    };
    let changes = draft.changes.iter().map(|edit| &edit.change);
    changes.filter(move |change| change.copied_from.as_ref().is_some_and(is_deleted))
}

fn file_work(path: &RepoPath) -> u64 {
    FILE_WORK + (path.as_bytes().len() / PATH_BYTES_PER_WORK) as u64
}

fn memory_bytes(path: &RepoPath) -> usize {
    4 * size_of::<RepoPath>() + path.as_bytes().len()
}
