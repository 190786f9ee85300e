//! What people do to files. Every line that they write is a new word, so it can be traced.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, Permissions};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use super::super::random::{Snapshot, snapshot};

pub type Words = BTreeSet<String>;

/// Few, so that files and folders keep meeting. Only the last is ever ignored.
pub const NAMES: [&str; 4] = ["a", "b", "c", "o"];

pub fn words_in(text: &[u8]) -> Words {
    let text = String::from_utf8_lossy(text);
    text.lines().filter(|line| line.starts_with("w-")).map(str::to_owned).collect()
}

pub fn words_under(root: &Path) -> Words {
    words_of(&snapshot(root))
}

pub fn words_of(files: &Snapshot) -> Words {
    files.values().flat_map(|(_, bytes)| words_in(bytes)).collect()
}

/// The words that fewer files hold than before. A merge may have left one in two files.
pub fn removed_words(before: &Snapshot, after: &Snapshot) -> Words {
    let mut losses = BTreeMap::new();
    for (files, count) in [(before, 1), (after, -1)] {
        for word in files.values().flat_map(|(_, bytes)| words_in(bytes)) {
            *losses.entry(word).or_insert(0) += count;
        }
    }
    losses.into_iter().filter(|(_, loss)| *loss > 0).map(|(word, _)| word).collect()
}

pub fn is_marker(line: &str) -> bool {
    ["<<<<<<<", "=======", ">>>>>>>"].iter().any(|marker| line.starts_with(marker))
}

pub struct Hands {
    pub random: StdRng,
    pub word_count: usize,
}

impl Hands {
    pub fn path(&mut self) -> PathBuf {
        let depth = [1, 2, 2, 2, 3][self.random.random_range(0..5)];
        (0..depth).map(|_| NAMES.choose(&mut self.random).unwrap()).collect()
    }

    pub fn file(&mut self, root: &Path) -> Option<PathBuf> {
        let is_ours = |path: &Path, kind| kind != "folder" && !path.ends_with(".gitignore");
        let files = snapshot(root).into_iter().filter(|(path, held)| is_ours(path, held.0));
        Vec::from_iter(files.map(|(path, _)| path)).choose(&mut self.random).cloned()
    }

    /// Does one thing, which may fail as it would for anyone, and says what.
    pub fn change(&mut self, root: &Path) -> String {
        let (new, kind) = (self.path(), self.random.random_range(0..40));
        let old = self.file(root).unwrap_or_else(|| new.clone());
        let (from, to) = (root.join(&old), root.join(&new));
        let make_room = || fs::create_dir_all(to.parent().unwrap());
        let (what, _) = match kind {
            0..=7 => {
                let text: String = (0..8).map(|_| self.word() + "\n").collect();
                (format!("write {new:?}"), make_room().and_then(|()| fs::write(&to, text)))
            }
            8..=21 => (format!("edit {old:?}"), self.edit(&from, kind % 3)),
            22..=24 => (format!("rm {old:?}"), fs::remove_file(&from)),
            25..=30 => {
                (format!("mv {old:?} {new:?}"), make_room().and_then(|()| fs::rename(&from, &to)))
            }
            31 | 32 if old.iter().count() > 1 => {
                (format!("mv {old:?}/.. {new:?}"), fs::rename(from.parent().unwrap(), &to))
            }
            33 => (format!("rm -r {new:?}"), fs::remove_dir_all(&to)),
            34 => (format!("symlink {new:?}"), symlink(self.word(), &to)),
            35 => (format!("binary {new:?}"), fs::write(&to, format!("\0\n{}\n", self.word()))),
            36 => (
                format!("chmod {old:?}"),
                fs::set_permissions(&from, Permissions::from_mode(0o755)),
            ),
            _ => {
                let rules = ["o\n", ""][self.random.random_range(0..2)];
                (format!("ignore {rules:?}"), fs::write(root.join(".gitignore"), rules))
            }
        };
        what
    }

    /// Inserts a line if `how` is 0, replaces one if it is 1, and otherwise deletes one.
    pub fn edit(&mut self, file: &Path, how: u8) -> std::io::Result<()> {
        let mut lines = Vec::from_iter(fs::read_to_string(file)?.lines().map(str::to_owned));
        let at = self.random.random_range(0..=lines.len());
        // Whoever deletes only some of a conflict's markers is not protected.
        if how > 0 && lines.get(at).is_some_and(|line| line.starts_with("w-")) {
            lines.remove(at);
        }
        if how < 2 {
            lines.insert(at, self.word());
        }
        fs::write(file, lines.iter().map(|line| format!("{line}\n")).collect::<String>())
    }

    fn word(&mut self) -> String {
        self.word_count += 1;
        format!("w-{}", self.word_count)
    }
}
