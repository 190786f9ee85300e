//! The files that a run starts from.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};

use super::contents::{Measured, Measurements};
use super::model::{Model, Source};
use crate::generate::History;
use crate::git;
use crate::record::Audit;
use crate::trace::Mode;

/// The tree that was imported. The default is an empty trunk.
#[derive(Clone, Default)]
pub struct Start {
    model: Model,
    repo: Option<PathBuf>,
    commits: u64,
}

impl Start {
    /// The tree at a Git repository's `HEAD`.
    pub fn from_git(repo: &Path) -> Result<Self> {
        let commits = Self::commits_in(repo)?;
        let mut model = Model::default();
        let listing = git::output(repo, &["ls-tree", "-r", "-l", "-z", "--full-tree", "HEAD"])?;
        for line in listing.split(|&byte| byte == 0).filter(|line| !line.is_empty()) {
            let tab = line.iter().position(|&byte| byte == b'\t').context("git listed no path")?;
            let fields: Vec<_> = str::from_utf8(&line[..tab])?.split_whitespace().collect();
            let (id, size) = (Source::Git(fields[2].into()), fields[3]);
            let file = match fields[0] {
                "160000" => (Mode::Gitlink, 0, Source::Measured(Measured::default())),
                "120000" => (Mode::Symlink, size.parse()?, id),
                "100755" => (Mode::Exec, size.parse()?, id),
                _ => (Mode::File, size.parse()?, id),
            };
            model.set(commits, &line[tab + 1..], Some(file));
        }
        Ok(Self { model, repo: Some(repo.to_owned()), commits })
    }

    /// Every commit of a generated repository, so that jobs may read older numbers too.
    pub fn from_history(history: &History, measurements: Option<Measurements>) -> Result<Self> {
        let mut measurements = measurements.map(|all| all.0.into_iter());
        let mut model = Model::default();
        for commit in 0..history.commits() {
            for file in history.files(commit) {
                let source = match &mut measurements {
                    Some(known) => Source::Measured(
                        known.next().context("the measurements are cut short; prepare again")?,
                    ),
                    None => Source::Made(file.content),
                };
                let written = (file.mode, file.content.size, source);
                model.set(commit as u64 + 1, file.path.as_bytes(), Some(written));
            }
        }
        Ok(Self { model, repo: None, commits: history.commits() as u64 })
    }

    /// The head after the import.
    pub fn head(&self) -> u64 {
        self.commits
    }

    /// The head that importing a repository gives.
    fn commits_in(repo: &Path) -> Result<u64> {
        let count = git::output(repo, &["rev-list", "--count", "--first-parent", "HEAD"])?;
        Ok(str::from_utf8(&count)?.trim().parse()?)
    }

    /// Adds what earlier runs on the same cluster left behind.
    pub(super) fn into_model(mut self, audit: &Audit) -> Result<(Model, Option<PathBuf>)> {
        let (commits, imported) = (self.commits, audit.imported);
        ensure!(
            commits == imported,
            "the repository has {commits} commits, but the run took the import to end at {imported}"
        );
        for inherited in &audit.inherited {
            let compressed_bytes = inherited.compressed_bytes;
            let file = inherited.file.map(|(mode, size, hash)| {
                (mode, size, Source::Measured(Measured { hash, compressed_bytes }))
            });
            self.model.set(audit.start, inherited.path.as_bytes(), file);
        }
        Ok((self.model, self.repo))
    }
}
