//! Checkouts of a part of the tree: changing the part, and the ignore rules above it.

use std::cell::OnceCell;
use std::collections::{BTreeSet, HashMap};
use std::fs;
use std::path::PathBuf;

use trunkline_model::{RepoPath, Selection, Seq};

use crate::disk::{Disk, folders_above};
use crate::ignores::rules_path;
use crate::merge::can_be_text;
use crate::{Contents, Edit, Error, Host, Layout, Origin, Result, Workspace, state};

impl Workspace<'_> {
    /// Adds files and folders to a checkout. Gives the conflicts with local files of the same names.
    pub fn widen(&mut self, paths: &Selection) -> Result<Vec<RepoPath>> {
        self.prepare_to_reselect()?;
        self.select(paths)?;
        self.unresolved()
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
            files.map(|(path, file)| Edit { path: path.clone(), old: Some(*file), new: None });
        let outgoing = outgoing.collect();
        self.reselect(kept.into());
        self.take_in(outgoing, self.state.origin.base).map(drop)
    }

    /// The trunk may have a file where one was added outside the selection, or in the place of a
    /// folder above it. Landing must not overwrite it unseen, so such paths join the selection
    /// first, and are merged.
    pub(crate) fn select_committed_paths(&mut self) -> Result<()> {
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
        self.take_resolutions().map(drop)
    }

    pub(crate) fn select(&mut self, paths: &Selection) -> Result<()> {
        let Origin { base: at, selection: old, .. } = &self.state.origin;
        let new: Selection = paths.paths().iter().filter(|it| !old.covers(it)).cloned().collect();
        if new.paths().is_empty() {
            return Ok(());
        }
        let base = self.base(&new)?;
        let incoming = base.edits_by(self.host.manifest(*at, Seq::ZERO, &new)?);
        self.add_to_selection(&new);
        self.take_in(incoming, self.state.origin.base).map(drop)
    }

    pub(crate) fn add_to_selection(&mut self, paths: &Selection) {
        let old = &self.state.origin.selection;
        if !paths.paths().iter().all(|path| old.covers(path)) {
            self.reselect([old.paths(), paths.paths()].concat().into());
        }
    }

    fn prepare_to_reselect(&mut self) -> Result<()> {
        if self.state.origin.layout == Layout::Mount {
            return Err(Error::NotSparse);
        }
        self.settle()?;
        self.take_resolutions().map(drop)
    }

    fn reselect(&mut self, selection: Selection) {
        OuterIgnores::new(&self.disk, &self.state.origin, None).forget();
        self.state.origin.selection = selection;
    }
}

/// The `.gitignore` files of the folders above a checkout's paths. They are fetched when a file
/// first has to be judged by them, which a CI job never asks for, and kept until one changes.
pub(crate) struct OuterIgnores<'a> {
    kept_at: PathBuf,
    origin: &'a Origin,
    host: Option<&'a dyn Host>,
    /// `None` inside if they could not be had.
    texts: OnceCell<Option<HashMap<RepoPath, Vec<u8>>>>,
}

impl<'a> OuterIgnores<'a> {
    pub(crate) fn new(disk: &Disk, origin: &'a Origin, host: Option<&'a dyn Host>) -> Self {
        OuterIgnores {
            kept_at: disk.state_folder().join("ignores"),
            origin,
            host,
            texts: OnceCell::new(),
        }
    }

    /// Without the trunk and without a kept copy there are no rules, so nothing is overlooked.
    pub(crate) fn text(&self, path: &RepoPath) -> Option<Vec<u8>> {
        if self.origin.selection.covers(path) {
            return None;
        }
        let kept = || state::read(&self.kept_at).ok().flatten();
        let load = || kept().or_else(|| self.fetch(self.host?).ok());
        self.texts.get_or_init(load).as_ref()?.get(path).cloned()
    }

    /// Whether some file had to be judged without them.
    pub(crate) fn were_lacking(&self) -> bool {
        matches!(self.texts.get(), Some(None))
    }

    pub(crate) fn paths_if_kept(&self) -> Vec<RepoPath> {
        if self.kept_at.exists() { self.paths() } else { Vec::new() }
    }

    pub(crate) fn forget(&self) {
        let _ = fs::remove_file(&self.kept_at);
    }

    fn paths(&self) -> Vec<RepoPath> {
        let above = |path: &RepoPath| std::iter::successors(path.parent(), RepoPath::parent);
        let folders: BTreeSet<_> = self.origin.selection.paths().iter().flat_map(above).collect();
        folders.iter().filter_map(rules_path).collect()
    }

    fn fetch(&self, host: &dyn Host) -> Result<HashMap<RepoPath, Vec<u8>>> {
        let found = host.manifest(self.origin.base, Seq::ZERO, &self.paths().into())?;
        let files =
            found.into_iter().filter_map(|it| Some((it.path, it.file.filter(can_be_text)?)));
        let contents = Contents::landed(host);
        let texts =
            files.map(|(path, file)| Ok((path, contents.read(&file)?))).collect::<Result<_>>()?;
        // A torn copy does not decode, and is fetched again.
        let _ = fs::write(&self.kept_at, state::encode(&texts));
        Ok(texts)
    }
}
