//! Follows files and folders from one land to another, by the rule of [`follow_file`].

use std::collections::hash_map::Entry;
use std::collections::{BTreeSet, HashMap};
use std::pin::pin;
use std::task::{Context, Poll, Waker};

use trunkline_model::{
    FileEntry, FileHistory, NewNames, PathVersion, RepoPath, Seq, follow_file, new_names,
    shared_last_names,
};
use trunkline_protocol::NewChangeset;

use crate::error::{Error, Result};
use crate::host::WorkingCopyHost;
use crate::work::Departures;

/// How many lands of a file's history are asked for at a time.
const HISTORY_PAGE_LANDS: u32 = 100;

/// This many files of a folder that is gone are followed, to tell whether the folder has moved.
const SAMPLED_FILES_MAX: usize = 16;

/// The history of the trunk and its branches, with the lands that have been read so far.
pub(crate) struct Lineage<'a> {
    host: &'a dyn WorkingCopyHost,
    lands: HashMap<Seq, NewNames>,
}

impl FileHistory for Lineage<'_> {
    type Error = Error;

    async fn versions(&mut self, path: &RepoPath, at: Seq, limit: u32) -> Result<Vec<PathVersion>> {
        Ok(self.host.history(path, at, limit)?.iter().map(|it| (it.summary.seq, it.file)).collect())
    }

    async fn new_names(&mut self, land: Seq) -> Result<&NewNames> {
        Ok(match self.lands.entry(land) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(unread) => unread.insert(new_names(&self.host.changes(land)?)),
        })
    }
}

impl<'a> Lineage<'a> {
    pub(crate) fn new(host: &'a dyn WorkingCopyHost) -> Self {
        Lineage { host, lands: HashMap::new() }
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
        match pin!(follow_file(self, path, (from, to)))
            .poll(&mut Context::from_waker(Waker::noop()))
        {
            Poll::Ready(name) => name,
            Poll::Pending => unreachable!("each call to the host blocks until it has its answer"),
        }
    }

    /// Those of the files at `paths` in the land `since` that the lands up to `at`, or the local commits
    /// of `stack`, have renamed or deleted. The commits are followed even from the name of a file that a
    /// land has deleted, because they may have restored it.
    pub(crate) fn later_names<'p>(
        &mut self,
        paths: impl Iterator<Item = &'p RepoPath>,
        (since, at): (Seq, Seq),
        stack: &[NewChangeset],
    ) -> Result<Departures> {
        let local = Vec::from_iter(stack.iter().map(|commit| new_names(&commit.changes)));
        let mut names = Departures::new();
        for path in paths {
            let landed = self.name_at(path, (since, at.max(since)))?;
            let follow = |name, commit: &NewNames| commit.get(&name).cloned().unwrap_or(Some(name));
            let name = local.iter().try_fold(landed.clone().unwrap_or(path.clone()), follow);
            let name = name.filter(|name| landed.is_some() || name != path);
            names.extend((name.as_ref() != Some(path)).then(|| (path.clone(), name)));
        }
        Ok(names)
    }

    /// The last land in which `path` held `file`, if that file has left the name by the land `head`.
    /// This serves work whose own base is not on the trunk.
    pub(crate) fn last_land_before_departure(
        &mut self,
        path: &RepoPath,
        file: FileEntry,
        head: Seq,
    ) -> Result<Option<Seq>> {
        let mut at = head;
        while at > Seq::ZERO {
            let page = self.host.history(path, at, HISTORY_PAGE_LANDS)?;
            if page.is_empty() {
                break;
            }
            for revision in page {
                if revision.file == Some(file) {
                    return Ok(
                        (self.name_at(path, (at, head))?.as_ref() != Some(path)).then_some(at)
                    );
                }
                at = Seq(revision.summary.seq.0 - 1);
            }
        }
        Ok(None)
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
