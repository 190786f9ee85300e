//! A plain checkout in a temporary folder, with its trunk.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use tempfile::TempDir;
use trunkline_model::{Selection, Seq, TrunkId};
use trunkline_working_copy::{Layout, MarkerPolicy, Origin, STATE_FOLDER, WorkingCopy, create};

use crate::trunk::MemoryTrunk;

/// The text of each file, by its path.
pub type Texts = BTreeMap<String, String>;

pub struct Sandbox {
    folder: TempDir,
    pub trunk: MemoryTrunk,
}

/// The numbers from `first`, one on each of nine lines.
pub fn numbers(first: usize) -> String {
    (first..first + 9).map(|number| format!("{number}\n")).collect()
}

pub fn select(path: &str) -> Selection {
    vec![path.parse().unwrap()].into()
}

impl Sandbox {
    /// A checkout of land 1, which adds `files`.
    pub fn new(files: &[(&str, &str)]) -> Self {
        // In memory, the working copy's many syncs cost nothing.
        let folder = TempDir::new_in("/dev/shm").or_else(|_| TempDir::new()).unwrap();
        let sandbox = Sandbox { folder, trunk: MemoryTrunk::default() };
        sandbox.trunk.land_texts(&Vec::from_iter(
            files.iter().map(|(path, text)| (*path, Some(*text), None)),
        ));
        files.iter().for_each(|(path, text)| sandbox.write(path, text));
        let (base, history) = (Seq(1), sandbox.trunk.history());
        let (trunk, selection) = (TrunkId([1; 16]), Selection::everything());
        let origin = Origin {
            trunk,
            base,
            selection,
            layout: Layout::Checkout,
            base_id: history.id(base),
            draft: None,
            branch: None,
        };
        create(sandbox.root(), origin, &history.tree(base)).unwrap();
        trunkline_working_copy::mark_unsynced(sandbox.root()).unwrap();
        drop(history);
        sandbox
    }

    pub fn root(&self) -> &Path {
        self.folder.path()
    }

    pub fn path(&self, path: &str) -> PathBuf {
        self.root().join(path)
    }

    /// Opens the working copy as each command does.
    pub fn open(&self) -> WorkingCopy<'_> {
        WorkingCopy::open(self.root(), &self.trunk).unwrap()
    }

    pub fn write(&self, path: &str, text: &str) {
        fs::create_dir_all(self.path(path).parent().unwrap()).unwrap();
        fs::write(self.path(path), text).unwrap();
    }

    pub fn replace(&self, path: &str, old: &str, new: &str) {
        self.write(path, &self.texts()[path].replace(old, new));
    }

    pub fn commit(&self, message: &str) {
        self.open().commit(message, &Selection::everything()).unwrap();
    }

    pub fn texts(&self) -> Texts {
        let (mut texts, mut folders) = (Texts::new(), vec![self.root().to_owned()]);
        while let Some(folder) = folders.pop() {
            for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
                let name = path.strip_prefix(self.root()).unwrap().to_str().unwrap().to_owned();
                match fs::read_to_string(&path) {
                    Ok(_) if name == ".git" => {}
                    Ok(text) => drop(texts.insert(name, text)),
                    Err(_) => folders.extend((name != STATE_FOLDER).then_some(path)),
                }
            }
        }
        texts
    }

    /// Keeps both sides of every conflict that has markers.
    pub fn remove_markers(&self) {
        for (path, text) in self.texts() {
            let lines =
                text.split_inclusive('\n').filter(|line| !line.starts_with(['<', '=', '>']));
            self.write(&path, &String::from_iter(lines));
        }
    }

    /// Resolves every conflict by keeping both sides, or else the file as it is.
    pub fn resolve_all(&self) {
        self.remove_markers();
        self.open().resolve(&Selection::everything(), MarkerPolicy::Refuse).unwrap();
    }
}
