//! The *Git guard*, which keeps Git from damaging a working copy, or answering for a repository around it.
//!
//! ```text
//! ROOT/.git              a file that leads Git to the folder below, by a relative path
//! ROOT/.trunkline/.git/  a bare repository that is empty, and that Git cannot set up anew
//! ```
//!
//! Git stops its search at the root, and refuses each command that needs files or a history. Commands that
//! need no repository, such as the `git ls-remote` of a package manager, still work.
//!
//! `git clean` passes over a folder that has a valid `.git`. So a repository around the working copy leaves
//! the root alone, and the state folder survives even if the root has a `.git` of the user's.
//!
//! Nothing here is synced. Each command puts back what a power cut or a copy has left out.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::Path;

use trunkline_model::GIT_FOLDER;

use crate::OpenFolder;
use crate::disk::STATE_FOLDER;

/// Git's path ends at the zero byte. Programs that read this file themselves, as Cargo does, then find no
/// repository. A bare one would fail their builds. These bytes are compared, so they must never change.
const LINK: &[u8] = b"gitdir: .trunkline/.git\0
This is a Trunkline working copy. Use `trunkline status` in place of `git status`.
";

/// libgit2 ignores the zero byte in [`LINK`], but opens no repository with this extension.
const CONFIG: &str =
    "[core]\n\trepositoryformatversion = 1\n\tbare = true\n[extensions]\n\tnoop-v1\n";

const REPOSITORY_FILES: [(&str, &str); 4] = [
    ("config", CONFIG),
    // `git init` would otherwise give the repository a work tree.
    ("config.lock", ""),
    // An empty index is invalid. Without one, `git ls-files` would succeed with no files.
    ("index", ""),
    // No branch can have this name, so Git reports no current branch.
    ("HEAD", "ref: refs/heads/.invalid\n"),
];

/// Makes what is missing of the guard of the working copy at `root`. A `.git` of the user's stays.
pub fn guard_from_git(root: &Path) -> io::Result<()> {
    // Another user may own the root, so no symlink is followed and no file is overwritten.
    let state = OpenFolder::open(&root.join(STATE_FOLDER))?;
    // Search tools and formatters obey this file.
    write_if_missing(&state.join(".gitignore"), b"*\n")?;
    let repository = OpenFolder::make(&state.join(GIT_FOLDER))?;
    for folder in ["objects", "refs"].map(|name| repository.join(name)) {
        if !folder.exists() {
            fs::create_dir(folder)?;
        }
    }
    for (name, text) in REPOSITORY_FILES {
        write_if_missing(&repository.join(name), text.as_bytes())?;
    }
    write_if_missing(&root.join(GIT_FOLDER), LINK)
}

/// Keeps `git clean` from the work that lies beneath an overlay or a mount, for the time when nothing
/// covers `root`. `upper` is the relative path of the folder with that work, which must have its own guard.
pub fn guard_covered_folder(root: &Path, upper: &Path) -> io::Result<()> {
    let link = format!("gitdir: ../{}/{STATE_FOLDER}/{GIT_FOLDER}\n", upper.display());
    write_if_missing(&OpenFolder::open(&root.join(STATE_FOLDER))?.join(GIT_FOLDER), link.as_bytes())
}

/// Whether this entry of a working copy's root is the guard's file. A crash may have left that empty.
pub fn is_git_guard(entry: &fs::DirEntry) -> bool {
    let has_our_bytes = || {
        let mut bytes = Vec::new();
        File::open(entry.path())?.take(LINK.len() as u64 + 1).read_to_end(&mut bytes)?;
        io::Result::Ok(bytes.is_empty() || bytes == LINK)
    };
    entry.file_name() == GIT_FOLDER
        && entry.file_type().is_ok_and(|kind| kind.is_file())
        && has_our_bytes().unwrap_or(false)
}

/// An empty file counts as missing, because a power cut leaves those.
fn write_if_missing(path: &Path, bytes: &[u8]) -> io::Result<()> {
    match path.symlink_metadata() {
        Ok(found) if found.is_file() && found.len() == 0 && !bytes.is_empty() => {
            fs::remove_file(path)?
        }
        Ok(_) => return Ok(()),
        Err(_) => {}
    }
    File::create_new(path)?.write_all(bytes)
}
