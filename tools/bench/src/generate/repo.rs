//! Writes a [`History`] as a bare Git repository. One `git fast-import` compresses on one core, so
//! several write the blobs side by side, and a last one writes the commits that name them.

use std::io::BufRead;
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;

use super::{File, History, Layout};
use crate::git;
use crate::trace::Mode;

const PACKS: usize = 16;

/// How Git stores the objects.
#[derive(Clone, Copy)]
enum Packing {
    Compressed,
    /// For objects that are deleted as soon as they have been imported.
    Raw,
}

impl Packing {
    fn fast_import(self) -> [&'static str; 7] {
        let level = match self {
            Self::Compressed => "pack.compression=1",
            Self::Raw => "pack.compression=0",
        };
        ["-c", level, "-c", "core.fsync=none", "fast-import", "--quiet", "--depth=0"]
    }
}

/// Creates the whole repository at `repo`.
pub fn write_repo(layout: &Layout, repo: &Path) -> Result<()> {
    let history = History::new(layout);
    Commits::write_blobs(&history, 0..history.commits(), repo, Packing::Compressed)?.commit(repo)
}

/// Creates an empty bare repository.
pub fn create_repo(repo: &Path) -> Result<()> {
    ensure!(
        !repo.exists(),
        "{} exists already; remove it or choose another folder",
        repo.display()
    );
    std::fs::create_dir_all(repo).with_context(|| format!("creating {}", repo.display()))?;
    git::output(repo, &["init", "--quiet", "--bare", "--initial-branch=main", "--template="])?;
    Ok(())
}

/// Consecutive commits whose blobs are written.
pub struct Commits {
    blobs_repo: PathBuf,
    /// The commits, as `git fast-import` reads them.
    stream: String,
}

impl Commits {
    /// Writes the blobs of some commits into a repository of their own. A large history is imported
    /// a few commits at a time, so that its blobs never lie on the disk all at once.
    pub fn with_temporary_blobs(
        history: &History,
        commits: Range<usize>,
        blobs_repo: &Path,
    ) -> Result<Self> {
        Self::write_blobs(history, commits, blobs_repo, Packing::Raw)
    }

    /// Adds the commits to `repo`, which borrows their blobs in place of the earlier commits' blobs.
    pub fn append_to(&self, repo: &Path) -> Result<()> {
        let borrowed = std::path::absolute(self.blobs_repo.join("objects"))?;
        std::fs::write(
            repo.join("objects/info/alternates"),
            borrowed.as_os_str().as_encoded_bytes(),
        )?;
        self.commit(repo)
    }

    fn write_blobs(
        history: &History,
        commits: Range<usize>,
        repo: &Path,
        packing: Packing,
    ) -> Result<Self> {
        create_repo(repo)?;
        let files: Vec<_> =
            commits.clone().into_par_iter().map(|commit| history.files(commit)).collect();
        let all = Vec::from_iter(files.iter().flatten());
        let packs = all.par_chunks(all.len().div_ceil(PACKS).max(1_000));
        let blob_ids = packs.map(|files| write_pack(files, repo, packing));
        let mut blob_ids = blob_ids.collect::<Result<Vec<_>>>()?.into_iter().flatten();

        let mut stream = String::new();
        if commits.start > 0 {
            stream += "reset refs/heads/main\nfrom refs/heads/main^0\n";
        }
        for (commit, files) in commits.zip(&files) {
            let (message, date_s) = history.message_and_date(commit);
            stream += "commit refs/heads/main\n";
            stream += &format!("committer Bench <bench@example.com> {date_s} +0000\n");
            stream += &format!("data {}\n{message}", message.len());
            for (file, blob_id) in files.iter().zip(&mut blob_ids) {
                let mode = if file.mode == Mode::Exec { "100755" } else { "100644" };
                stream += &format!("M {mode} {blob_id} {}\n", file.path);
            }
        }
        Ok(Self { blobs_repo: repo.to_owned(), stream })
    }

    fn commit(&self, repo: &Path) -> Result<()> {
        let feed = |input: &mut dyn std::io::Write| Ok(input.write_all(self.stream.as_bytes())?);
        // Trees are mostly hashes, which do not compress.
        git::pipe(repo, &Packing::Raw.fast_import(), feed, |_| Ok(()))
    }
}

/// Writes one pack, and returns the Git id of each file's blob.
fn write_pack(files: &[&File], repo: &Path, packing: Packing) -> Result<Vec<String>> {
    let blobs = |input: &mut dyn std::io::Write| {
        for file in files {
            let bytes = file.content.bytes();
            write!(input, "blob\nmark :1\ndata {}\n", bytes.len())?;
            input.write_all(&bytes)?;
            input.write_all(b"\nget-mark :1\n")?;
        }
        Ok(())
    };
    git::pipe(repo, &packing.fast_import(), blobs, |ids| {
        Ok(ids.lines().collect::<Result<_, _>>()?)
    })
}
