//! The `.gitignore` files of a working copy and the user's global rules, read as they are needed.

mod outer;

use std::collections::{BTreeSet, HashMap};

use rustix::io::Errno;
use trunkline_git_format::attributes::attributes_path;
use trunkline_git_format::ignore::{IGNORE_FILE, IgnoreRules};
use trunkline_model::{Mode, Name, RepoPath};

use crate::disk::{Disk, DiskEntry, folders_above};
use crate::error::{Error, Result};
use crate::host::WorkingCopyHost;
use crate::limits::{FILE_ATTEMPTS_MAX, RULES_BYTES_MAX};
use crate::state::Origin;

pub(crate) use self::outer::OuterFiles;

pub(crate) struct Ignores<'a> {
    disk: &'a Disk,
    origin: &'a Origin,
    outer: OuterFiles<'a>,
    /// Files and folders that count as ignored, whatever the rules say.
    hidden: Option<&'a BTreeSet<RepoPath>>,
    host: Option<&'a dyn WorkingCopyHost>,
    global: Option<IgnoreRules>,
    by_folder: HashMap<RepoPath, IgnoreRules>,
    ignored_folders: HashMap<RepoPath, bool>,
    /// Whether a mount has failed to fetch some rules. No more rules are read then, because each
    /// read would wait for the trunk too.
    is_incomplete: bool,
}

/// The path of the `.gitignore` in `folder`.
pub(crate) fn rules_path(folder: &RepoPath) -> Option<RepoPath> {
    Name::new(IGNORE_FILE).and_then(|name| folder.join(&name)).ok()
}

pub(crate) fn is_rules_path(path: &RepoPath) -> bool {
    path.elements().next_back() == Some(IGNORE_FILE.as_bytes())
}

impl<'a> Ignores<'a> {
    pub(crate) fn new(
        disk: &'a Disk,
        origin: &'a Origin,
        host: Option<&'a dyn WorkingCopyHost>,
    ) -> Self {
        Ignores {
            disk,
            origin,
            outer: OuterFiles::new(disk, origin, host),
            hidden: None,
            host,
            global: None,
            by_folder: HashMap::new(),
            ignored_folders: HashMap::new(),
            is_incomplete: false,
        }
    }

    /// Leaves out the user's global rules.
    pub(crate) fn without_global_rules(self) -> Self {
        Ignores { global: Some(IgnoreRules::default()), ..self }
    }

    /// Also ignores these files and folders.
    pub(crate) fn hiding(self, hidden: Option<&'a BTreeSet<RepoPath>>) -> Self {
        Ignores { hidden, ..self }
    }

    /// The paths of the rules and attributes that would be read from the base, because they lie outside
    /// a checkout's paths: in the folders above those, and in other folders that are on disk.
    pub(crate) fn outer_paths(&mut self) -> Vec<RepoPath> {
        let selection = &self.origin.selection;
        let above = folders_above(selection.paths().iter());
        let (mut left, mut paths) = (Vec::from_iter(above), Vec::new());
        while let Some(folder) = left.pop() {
            let files = [rules_path(&folder), attributes_path(&folder)].into_iter().flatten();
            paths.extend(files.filter(|path| !selection.covers(path)));
            for inner in self.disk.subfolders(&folder) {
                // Where a rule cannot be read, a scan fails and does not enter the folder.
                if !selection.overlaps(&inner) && !self.is_ignored(&inner, true).unwrap_or(true) {
                    left.push(inner);
                }
            }
        }
        paths
    }

    /// Whether some file had to be judged without rules that could not be fetched.
    pub(crate) fn lacks_rules(&self) -> bool {
        self.is_incomplete || self.outer.has_failed()
    }

    /// As in Git: the nearest rule decides, and nothing in an ignored folder can be let back in.
    pub(crate) fn is_ignored(&mut self, path: &RepoPath, is_folder: bool) -> Result<bool> {
        let mut above: Vec<_> = path.parents().collect();
        above.pop();
        for folder in above.into_iter().rev() {
            let ignored = match self.ignored_folders.get(&folder) {
                Some(ignored) => *ignored,
                None => self.nearest_rule_ignores(&folder, true)?,
            };
            self.ignored_folders.insert(folder, ignored);
            if ignored {
                return Ok(true);
            }
        }
        self.nearest_rule_ignores(path, is_folder)
    }

    fn nearest_rule_ignores(&mut self, path: &RepoPath, is_folder: bool) -> Result<bool> {
        if self.hidden.is_some_and(|hidden| hidden.contains(path)) {
            return Ok(true);
        }
        for folder in path.parents() {
            let start = if folder.is_root() { 0 } else { folder.as_bytes().len() + 1 };
            if let Some(verdict) = self.rules(folder)?.ignores(&path.as_bytes()[start..], is_folder)
            {
                return Ok(verdict);
            }
        }
        if let (None, Some(host)) = (&self.global, self.host) {
            self.global = Some(IgnoreRules::parse(&host.global_ignore_rules()?));
        }
        let verdict = self.global.as_ref().and_then(|it| it.ignores(path.as_bytes(), is_folder));
        Ok(verdict.unwrap_or(false))
    }

    fn rules(&mut self, folder: RepoPath) -> Result<&IgnoreRules> {
        if !self.by_folder.contains_key(&folder) {
            let path = rules_path(&folder).filter(|_| !self.is_incomplete);
            let text = match path.map(|path| self.read(&path)).transpose() {
                Err(Error::Io { cause, .. }) if Errno::from_io_error(&cause) == Some(Errno::IO) => {
                    self.is_incomplete = true;
                    None
                }
                other => other?,
            };
            self.by_folder.insert(folder.clone(), IgnoreRules::parse(&text.unwrap_or_default()));
        }
        Ok(&self.by_folder[&folder])
    }

    fn read(&mut self, path: &RepoPath) -> Result<Vec<u8>> {
        let mut outcomes = (0..FILE_ATTEMPTS_MAX).map(|_| self.try_read(path));
        let settled = outcomes.find(|outcome| !outcome.as_ref().is_err_and(Error::is_vanished));
        settled.unwrap_or(Err(Error::Busy))
    }

    fn try_read(&mut self, path: &RepoPath) -> Result<Vec<u8>> {
        match self.disk.stat(path)? {
            Some(DiskEntry::File(stat)) if stat.size > RULES_BYTES_MAX => {
                Err(Error::RulesTooLarge(path.clone()))
            }
            Some(DiskEntry::File(stat)) if stat.mode != Mode::Symlink => {
                // Outside a checkout's paths the user has never seen the base's rules, and so has not
                // removed them. A new file there only adds to them.
                let (outer, own) = (self.outer.text(path), self.disk.read(path, stat.mode)?);
                Ok([&outer, &b"\n"[..], own.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&own)]
                    .concat())
            }
            _ => Ok(self.outer.text(path)),
        }
    }
}
