//! Follows files and folders from one land to another, by the rule of [`follow_file`].

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use trunkline_model::{
    Change, ChangedFiles, ContentId, CrossedLands, FileEntry, FileHistory, FileLife, FileLines,
    FileTexts, PathVersion, RepoPath, Selection, Seq, folders_moved_with, follow_file,
    shared_last_names,
};
use trunkline_protocol::ErrorCode;

use crate::contents::ContentStore;
use crate::error::{Error, Result};
use crate::files::FileList;
use crate::host::{WorkingCopyHost, edits_between};
use crate::mix_up::{is_mixed_up, run_blocking};
use crate::work::{Commit, Departures, Edit, Outcomes, Work, changed_files};

/// How many lands of a file's history are asked for at a time.
const HISTORY_PAGE_LANDS: u32 = 100;

/// A request for the files of a large land names this many paths.
const PATHS_PER_REQUEST: usize = 1000;

/// This many files of a folder that is gone are followed, to tell whether the folder has moved.
const SAMPLED_FILES_MAX: usize = 16;

/// The history of the trunk and its branches, with the lands that have been read so far.
pub(crate) struct Lineage<'a> {
    host: &'a dyn WorkingCopyHost,
    contents: &'a ContentStore<'a>,
    lands: CrossedLands,
    /// Stands in for the history of paths while the replicas derive that: a number, and the changes of
    /// each land after it.
    listed: Option<(Seq, Vec<Vec<Change>>)>,
}

impl FileTexts for Lineage<'_> {
    type Error = Error;

    async fn lines(&mut self, files: &[FileEntry]) -> Result<HashMap<ContentId, FileLines>> {
        self.contents.lines(files).await
    }
}

impl FileHistory for Lineage<'_> {
    async fn versions(&mut self, path: &RepoPath, at: Seq, limit: u32) -> Result<Vec<PathVersion>> {
        let Some((since, lands)) = &self.listed else {
            return Ok(self.host.history(path, at, limit)?.iter().map(PathVersion::from).collect());
        };
        let version = |(land, changes): (u64, &Vec<Change>)| {
            let file = changes[changes.binary_search_by(|it| it.path.cmp(path)).ok()?].file;
            Some(PathVersion { land: Seq(land), file, change_count: changes.len() as u64 })
        };
        let mut versions = Vec::from_iter((since.0 + 1..=at.0).zip(lands).filter_map(version));
        if !versions.is_empty() || at.0 < since.0 + lands.len() as u64 {
            let file = files_at(self.host, *since, &vec![path.clone()].into())?.get(path);
            versions.insert(0, PathVersion { land: *since, file, change_count: 1 });
        }
        Ok(versions.into_iter().rev().take(limit as usize).collect())
    }

    async fn changed_files(&mut self, land: Seq) -> Result<Arc<ChangedFiles>> {
        if let Some(known) = self.lands.get(land) {
            return Ok(known);
        }
        let changes = self.host.changes(land)?;
        let paths = changes.iter().map(|change| change.path.clone()).collect();
        let before = files_at(self.host, Seq(land.0 - 1), &paths)?;
        let replaced = Vec::from_iter(changes.iter().map(|it| before.get(&it.path)));
        Ok(self.lands.insert(land, ChangedFiles::new(changes.into_iter().zip(replaced))))
    }
}

fn files_at(host: &dyn WorkingCopyHost, at: Seq, paths: &Selection) -> Result<FileList> {
    let mut files = Vec::new();
    for paths in paths.paths().chunks(PATHS_PER_REQUEST) {
        files.extend(host.manifest(at, Seq::ZERO, &paths.to_vec().into())?.items);
    }
    Ok(FileList::of_manifest(files))
}

impl<'a> Lineage<'a> {
    pub(crate) fn new(contents: &'a ContentStore<'a>) -> Self {
        Lineage { host: contents.host, contents, lands: CrossedLands::default(), listed: None }
    }

    /// The file that `path` has after the lands of `range`, and then the local commits of `stack`.
    pub(crate) fn life_of(
        &mut self,
        path: &RepoPath,
        range: (Seq, Seq),
        stack: &[Commit],
    ) -> Result<FileLife> {
        let mut life = run_blocking(FileLife::read(self, path, range))?;
        for Commit { edits, .. } in stack {
            if let Some(edit) = edits.get(path) {
                let has_left = edit.old.is_some()
                    && self.name_after(&changed_files(edits), path)?.as_ref() != Some(path);
                life.add(edit.new, has_left);
            }
        }
        Ok(life)
    }

    /// The name that a local commit gives the file at `path`, if that is beyond doubt.
    fn name_after(&self, commit: &ChangedFiles, path: &RepoPath) -> Result<Option<RepoPath>> {
        let is_in_doubt = is_mixed_up(self.contents, commit, path)?;
        Ok(commit.name_after(path).filter(|_| !is_in_doubt))
    }

    /// The name that the file at `path` in the land `from` has in the land `to`, if it exists there.
    /// `to` may be the older land.
    pub(crate) fn name_at(
        &mut self,
        path: &RepoPath,
        (from, to): (Seq, Seq),
    ) -> Result<Option<RepoPath>> {
        if to < from {
            // History also leads to the source of a copy, and to an earlier file of the same name.
            let source = self.oldest_source(path, (from, to))?;
            return Ok(
                (self.name_at(&source, (to, from))?.as_ref() == Some(path)).then_some(source)
            );
        }
        run_blocking(follow_file(self, path, (from, to)))
    }

    /// Those of the files at `paths` in the first land of `range` that the second land has under another
    /// name, or not at all. Ask this even for a file that both lands seem to have: it may be an equal one.
    pub(crate) fn departures<'p>(
        &mut self,
        paths: impl Iterator<Item = &'p RepoPath>,
        range @ (from, to): (Seq, Seq),
    ) -> Result<Departures> {
        let mut departures = Departures::new();
        let paths = Vec::from_iter(BTreeSet::from_iter(paths.filter(|_| from != to)));
        self.lands.expect(paths.iter().copied());
        for path in self.maybe_touched(&paths, 0, (from.min(to), from.max(to)))? {
            let name = self.name_at(path, range)?;
            departures.extend((name.as_ref() != Some(path)).then(|| (path.clone(), name)));
        }
        Ok(departures)
    }

    /// Like [`Self::departures`], but reads the lands one by one if the history of paths is unavailable,
    /// as it is while the replicas derive it.
    pub(crate) fn departures_by_any_means(
        &mut self,
        paths: &[&RepoPath],
        range @ (from, to): (Seq, Seq),
    ) -> Result<Departures> {
        match self.departures(paths.iter().copied(), range) {
            Err(Error::Trunk(cause))
                if cause.code == ErrorCode::Unavailable
                    && from < to
                    && from.branch() == to.branch() =>
            {
                let (host, lands) = (self.host, Vec::from_iter(from.0 + 1..=to.0));
                let lands = crate::parallel::map(&lands, 16, |land| host.changes(Seq(*land)))?;
                Lineage { listed: Some((from, lands)), ..Lineage::new(self.contents) }
                    .departures(paths.iter().copied(), range)
            }
            found => found,
        }
    }

    /// Leaves out the folders that no land in `range` has touched, to save a request for each file. The
    /// `paths` are sorted, and have their first `depth` names in common.
    fn maybe_touched<'p>(
        &self,
        paths: &[&'p RepoPath],
        depth: usize,
        range @ (since, at): (Seq, Seq),
    ) -> Result<Vec<&'p RepoPath>> {
        let mut touched = Vec::new();
        for group in
            paths.chunk_by(|one, next| one.elements().nth(depth) == next.elements().nth(depth))
        {
            let folder = group[0].parents().find(|folder| folder.elements().count() == depth + 1);
            let Some(folder) = folder.filter(|_| group.len() > 1 && self.listed.is_none()) else {
                touched.extend(group);
                continue;
            };
            let is_touched = match self.host.history(&folder, at, 1) {
                // A token may be allowed to read the files, but not their folder.
                Err(Error::Trunk(cause)) if cause.code == ErrorCode::Forbidden => true,
                newest => newest?.first().is_some_and(|it| it.summary.seq > since),
            };
            if is_touched {
                touched.extend(self.maybe_touched(group, depth + 1, range)?);
            }
        }
        Ok(touched)
    }

    /// Those of the files at `paths` in the land `since` that the lands up to `at`, or the local commits
    /// of `stack`, have renamed or deleted. The commits are followed even from the name of a file that a
    /// land has deleted, because they may have restored it.
    pub(crate) fn later_names<'p>(
        &mut self,
        paths: impl Iterator<Item = &'p RepoPath> + Clone,
        (since, at): (Seq, Seq),
        stack: &[Commit],
    ) -> Result<Departures> {
        let local = Vec::from_iter(stack.iter().map(|commit| changed_files(&commit.edits)));
        let (mut names, mut departed) =
            (Departures::new(), self.departures(paths.clone(), (since, at.max(since)))?);
        let mut expected =
            paths.clone().cloned().chain(departed.values().flatten().cloned()).collect();
        local.iter().for_each(|commit| commit.expect_and_rename(&mut expected));
        for path in paths {
            let landed = departed.remove(path).unwrap_or(Some(path.clone()));
            let mut name = landed.clone().or(Some(path.clone()));
            for commit in &local {
                let Some(before) = name.take() else { break };
                name = self.name_after(commit, &before)?;
            }
            let name = name.filter(|name| landed.is_some() || name != path);
            names.extend((name.as_ref() != Some(path)).then(|| (path.clone(), name)));
        }
        Ok(names)
    }

    /// Those of the `added` paths that lie in a folder which has moved away between the first and the last
    /// land of `route`. No request is made for a folder of which the caller knows that it `stays`.
    pub(crate) fn stranded<'p>(
        &mut self,
        added: impl Iterator<Item = &'p RepoPath>,
        route: &[Seq],
        stays: impl Fn(&RepoPath) -> bool,
    ) -> Result<BTreeSet<RepoPath>> {
        let (mut has_moved, mut stranded) = (HashMap::new(), BTreeSet::new());
        for path in added.filter(|_| route.first() != route.last()) {
            for folder in path.parents().filter(|folder| !folder.is_root()) {
                if !has_moved.contains_key(&folder) {
                    let verdict = !stays(&folder) && self.has_folder_moved(&folder, route)?;
                    has_moved.insert(folder.clone(), verdict);
                }
                stranded.extend(has_moved[&folder].then(|| path.clone()));
            }
        }
        Ok(stranded)
    }

    /// The files `within` some paths that the land `new` has and `old` lacks, in the folders that `work`
    /// moves away. Each gets an empty edit in the layer that moves its folder, to carry its conflict.
    ///
    /// The work was written on top of the files that are `taken_out`: those of the user's own commits
    /// which have landed since `old`.
    pub(crate) fn mark_left_behind(
        &self,
        work: &mut Work,
        taken_out: &Outcomes,
        (old, new): (Seq, Seq),
        within: &Selection,
    ) -> Result<BTreeSet<RepoPath>> {
        let (mut own, mut folders) = (work.paths(), BTreeSet::new());
        let kept = taken_out.iter().filter(|(path, file)| file.is_some() && !own.contains(*path));
        let written = work.written_paths();
        let written =
            Selection::from_iter(kept.map(|(path, _)| path).chain(written.paths()).cloned());
        own.extend(taken_out.keys().cloned());
        for (from, to) in work.renames_of_base_files() {
            folders
                .extend(folders_moved_with(&from, &to).filter(|folder| !written.overlaps(folder)));
        }
        let mut left = BTreeSet::new();
        if folders.is_empty() {
            return Ok(left);
        }
        let mut added = edits_between(self.host, old, new, &folders.iter().cloned().collect())?;
        added.retain(|it| it.old.is_none() && !own.contains(&it.path) && within.covers(&it.path));
        for folder in folders {
            if !added.iter().any(|edit| folder.covers(&edit.path)) {
                continue;
            }
            let files = self.host.manifest(old, Seq::ZERO, &vec![folder.clone()].into())?.items;
            let movers = work.layers_mut().filter(|it| it.keys().any(|path| folder.covers(path)));
            if let Some(layer) =
                movers.last().filter(|_| files.iter().all(|it| own.contains(&it.path)))
            {
                for edit in added.extract_if(.., |edit| folder.covers(&edit.path)) {
                    layer.insert(edit.path.clone(), Edit::between(edit.new, edit.new));
                    left.insert(edit.path);
                }
            }
        }
        Ok(left)
    }

    /// Whether the folder is gone, and one of its files has the same place in another folder.
    fn has_folder_moved(&mut self, folder: &RepoPath, route: &[Seq]) -> Result<bool> {
        let (first, last) = (route[0], route[route.len() - 1]);
        if !self.host.is_folder(first, folder)? || self.host.is_folder(last, folder)? {
            return Ok(false);
        }
        let files = self.host.manifest(first, Seq::ZERO, &vec![folder.clone()].into())?.items;
        for file in files.iter().step_by(files.len() / SAMPLED_FILES_MAX + 1) {
            let mut name = Some(file.path.clone());
            for [from, to] in route.array_windows() {
                name = name.map(|name| self.name_at(&name, (*from, *to))).transpose()?.flatten();
            }
            let depth = file.path.elements().count() - folder.elements().count();
            if name.is_some_and(|name| shared_last_names(&file.path, &name) >= depth) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The name from which the lands after `oldest`, up to `at`, have renamed or copied a file to `path`.
    fn oldest_source(&self, path: &RepoPath, (mut at, oldest): (Seq, Seq)) -> Result<RepoPath> {
        let mut name = path.clone();
        while at > oldest {
            let page = self.host.history(&name, at, HISTORY_PAGE_LANDS)?;
            let Some(last) = page.iter().find(|it| it.source.is_some()).or(page.last()) else {
                break;
            };
            if last.summary.seq > oldest && last.file.is_some() {
                name = last.source.clone().unwrap_or(name);
            }
            at = Seq(last.summary.seq.0 - 1);
        }
        Ok(name)
    }
}
