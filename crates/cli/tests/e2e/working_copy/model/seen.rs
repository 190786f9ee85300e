//! All that a working copy's files and commands show at one moment.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use serde_json::Value;

use super::super::random::{Snapshot, snapshot};
use super::hands::{Words, words_in, words_of, words_under};
use crate::harness::Cluster;

/// Each changed file's diff, by its path.
pub type Patches = BTreeMap<String, String>;

pub fn patches(changes: &Value) -> Patches {
    let pair = |change: &Value| (text(&change["path"]), text(&change["patch"]));
    changes.as_array().unwrap().iter().map(pair).collect()
}

/// The words on lines that start with `sign`.
pub fn signed<'a>(patches: impl IntoIterator<Item = &'a String>, sign: char) -> Words {
    let lines = patches.into_iter().flat_map(|patch| patch.lines());
    lines
        .filter_map(|line| line.strip_prefix(sign))
        .flat_map(|it| words_in(it.as_bytes()))
        .collect()
}

pub fn is_binary(patch: &str) -> bool {
    patch.contains("\nBinary files ")
}

/// A file that becomes a link, or the reverse, is both deleted and added.
fn deletes(patch: &str) -> bool {
    patch.contains("\ndeleted file mode")
}

fn adds(patch: &str) -> bool {
    patch.contains("\nnew file mode")
}

fn text(value: &Value) -> String {
    value.as_str().unwrap().to_owned()
}

pub struct Seen {
    pub base: u64,
    selection: Vec<String>,
    pub files: Snapshot,
    pub words: Words,
    pub displaced: Words,
    /// Oldest first, each with its id.
    pub commits: Vec<(String, Patches)>,
    pub uncommitted: Patches,
    pub since_base: Patches,
    pub conflicts: BTreeSet<String>,
    pub resolved: BTreeSet<String>,
    /// Whether a pull can be continued or aborted.
    pub is_pulling: bool,
    /// Whether that pull has stopped at a commit, so that later work is out of the files.
    pub is_stopped: bool,
    /// The paths of the edits that a command has set aside until a conflict is resolved.
    pub waiting_edits: Vec<String>,
}

impl Seen {
    pub fn now(cluster: &Cluster) -> Self {
        let ask = |command: &str| cluster.run_in("work", &format!("{command} --json")).json();
        // This first, since it finishes a command that was killed.
        let status = ask("status");
        let each = |field: &str| status[field].as_array().unwrap().iter();
        let commit = |commit: &Value| {
            let id = text(&commit["change_id"]);
            let shown = patches(&ask(&format!("show -p {id}"))["patches"]);
            (id, shown)
        };
        let uncommitted = patches(&ask("diff")["changes"]);
        let listed = BTreeSet::from_iter(each("changes").map(|change| text(&change["path"])));
        assert_eq!(listed, uncommitted.keys().cloned().collect(), "status and diff differ");
        let copies = cluster.path("work/.trunkline/displaced");
        let files = snapshot(&cluster.path("work"));
        Seen {
            base: status["base"].as_u64().unwrap(),
            selection: ask("paths")["paths"].as_array().unwrap().iter().map(text).collect(),
            words: words_of(&files),
            files,
            displaced: if copies.exists() { words_under(&copies) } else { Words::new() },
            commits: each("commits").map(commit).collect(),
            uncommitted,
            since_base: patches(&ask("diff --stack")["changes"]),
            conflicts: each("conflicts").map(text).collect(),
            resolved: each("resolved").map(text).collect(),
            is_pulling: !status["unfinished_pull"].is_null(),
            is_stopped: !status["unfinished_pull"]["stopped_at"].is_null(),
            waiting_edits: each("set_aside").map(text).collect(),
        }
    }

    pub fn holds(&self, path: &Path) -> bool {
        self.selection.iter().any(|top| path.starts_with(top))
    }

    /// Whether an edit is set aside because a conflicted file is above or beneath its path.
    pub fn lacks_room(&self) -> bool {
        let is_inside = |inner, outer| inner != outer && Path::new(inner).starts_with(outer);
        self.waiting_edits.iter().any(|edit| {
            self.conflicts.iter().any(|file| is_inside(edit, file) || is_inside(file, edit))
        })
    }

    /// Whether the newest commit deletes a file that an earlier commit has written.
    pub fn newest_commit_deletes_own_file(&self) -> bool {
        let Some(((_, newest), earlier)) = self.commits.split_last() else { return false };
        let mut deleted = newest.iter().filter(|(_, patch)| deletes(patch));
        deleted.any(|(path, _)| earlier.iter().any(|(_, patches)| patches.contains_key(path)))
    }

    /// Whether the working file at `path` has one of `words`.
    pub fn has_any(&self, path: &str, words: &Words) -> bool {
        let file = self.files.get(Path::new(path));
        file.is_some_and(|(_, bytes)| !words_in(bytes).is_disjoint(words))
    }

    /// The words of the working files that a commit has changed, and that are as it left them.
    pub fn in_committed_files(&self) -> Words {
        self.counted(|path| !self.uncommitted.contains_key(path))
    }

    /// The words of the files that the commits add to the base, and that `diff` shows as deleted.
    pub fn in_deleted_files_of_commits(&self) -> Words {
        let deleted = self.uncommitted.iter().filter(|(_, patch)| deletes(patch));
        let added = deleted.filter(|(path, _)| !self.since_base.contains_key(*path));
        signed(added.map(|(_, patch)| patch), '-')
    }

    /// Whether a patch of the commit `id` may add words that it does not show.
    pub fn changes_a_binary_file(&self, id: &String) -> bool {
        let mut patches = self.commits.iter().filter(|it| it.0 == *id).flat_map(|it| it.1.values());
        patches.any(|patch| is_binary(patch))
    }

    /// The words of the binary files that are as a commit left them, by that commit's id and the path.
    pub fn committed_binary_files(&self) -> impl Iterator<Item = ((String, String), Words)> {
        self.files.iter().filter_map(|(path, (_, bytes))| {
            let path = path.to_str().unwrap();
            let (id, patches) = self.commits.iter().rfind(|it| it.1.contains_key(path))?;
            let is_committed = !deletes(&patches[path]) && !self.uncommitted.contains_key(path);
            let key = (id.clone(), path.to_owned());
            (is_committed && is_binary(&patches[path])).then(|| (key, words_in(bytes)))
        })
    }

    /// Whether the commit `id` writes a binary file at `path`.
    pub fn writes_binary_file(&self, id: &String, path: &String) -> bool {
        let patch = self.commits.iter().find(|it| it.0 == *id).and_then(|it| it.1.get(path));
        patch.is_some_and(|it| is_binary(it) && !deletes(it))
    }

    pub fn committed(&self) -> Words {
        signed(self.commits.iter().flat_map(|(_, patches)| patches.values()), '+')
    }

    /// Words that a commit holds although its patch hides them, since its text replaces a binary
    /// file. A later patch of that file removes them, which proves that a commit has them.
    pub fn committed_over_binary_files(&self) -> Words {
        let (mut hidden_paths, mut words) = (BTreeSet::new(), Words::new());
        for (path, patch) in self.commits.iter().flat_map(|it| &it.1).chain(&self.uncommitted) {
            if is_binary(patch) {
                hidden_paths.insert(path);
            } else if hidden_paths.contains(path) {
                words.extend(signed([patch], '-'));
            }
        }
        words
    }

    /// The words that the commits have put at `path` and left there, if `diff` hides them because
    /// the working file is binary.
    pub fn committed_beneath_binary_file(&self, path: &str) -> Words {
        if !self.uncommitted.get(path).is_some_and(|patch| is_binary(patch)) {
            return Words::new();
        }
        let newest_first = self.commits.iter().rev().filter_map(|(_, patches)| patches.get(path));
        let shown = Vec::from_iter(newest_first.take_while(|patch| !is_binary(patch)));
        shown.into_iter().rfold(Words::new(), |words, patch| {
            &(&words - &signed([patch], '-')) | &signed([patch], '+')
        })
    }

    /// For each word that the commits add, the id of the first commit that adds it.
    pub fn authors(&self) -> BTreeMap<String, &String> {
        let newest_first = self.commits.iter().rev();
        let words = newest_first
            .flat_map(|(id, it)| signed(it.values(), '+').into_iter().map(move |word| (word, id)));
        words.collect()
    }

    /// The words in those files that differ from the base and pass `filter`.
    pub fn counted(&self, filter: impl Fn(&String) -> bool) -> Words {
        let paths = self.since_base.keys().filter(|path| !self.is_deleted(path) && filter(path));
        let files = paths.filter_map(|path| self.files.get(Path::new(path)));
        files.flat_map(|(_, bytes)| words_in(bytes)).collect()
    }

    /// An ignored file may be there all the same.
    pub fn is_deleted(&self, path: &str) -> bool {
        self.since_base.get(path).is_some_and(|patch| deletes(patch) && !adds(patch))
    }

    /// Whether the tip has a symlink or a binary file at the path of this working text file.
    pub fn replaces_link_or_binary_file(&self, path: &str) -> bool {
        let patch = self.uncommitted.get(path);
        patch.is_some_and(|it| is_binary(it) || it.contains("\ndeleted file mode 120000"))
    }

    /// Whether the tip lacks the file, so that an ignore rule may hide it.
    pub fn is_new(&self, path: &str) -> bool {
        self.uncommitted.get(path).is_some_and(|patch| adds(patch) && !deletes(patch))
    }
}
