//! The files and folders that a description names: which of them move with the cluster folder, and
//! which of them overlap.

use std::path::{Component, Path, PathBuf};

use trunkline_store as store;

use super::{ClusterFolder, KEYS, NodeFolder};
use crate::description::Host;
use crate::local;
use crate::store_file::store_path;

/// A folder whose whole content belongs to one node or blob store.
struct OwnedFolder {
    label: String,
    /// Every machine has a blob store's folder.
    host: Option<Host>,
    path: PathBuf,
}

impl ClusterFolder {
    /// Makes each path that leads into the cluster folder relative, so that a copy of the folder uses
    /// its own files. `aliases` are other names of the folder. Returns whether a path has changed.
    pub(crate) fn make_paths_relative(&mut self, is_local: bool, aliases: &[PathBuf]) -> bool {
        let earlier_dir = local::last_dir(self);
        let ClusterFolder { dir, description } = self;
        let mut paths = Vec::from_iter(&mut description.sign_in.client_secret_file);
        // A node's folder that is copied to another place takes its secrets along, but no store.
        let stores = std::iter::once(&mut description.store).chain(&mut description.second_store);
        let movable = stores.filter(|store| is_local || matches!(store, store::Config::S3(_)));
        paths.extend(movable.filter_map(store_path));
        let inside = |path: &Path| {
            let path = without_dots(path);
            let below =
                |home: &PathBuf| Some(path.strip_prefix(without_dots(home)).ok()?.to_owned());
            let moved = || below(earlier_dir.as_ref()?).filter(|rest| dir.join(rest).exists());
            below(dir).or_else(|| aliases.iter().find_map(below)).or_else(moved)
        };
        let mut has_changed = false;
        for path in paths {
            if let Some(rest) = inside(path) {
                (*path, has_changed) = (rest, true);
            }
        }
        for path in description.data_dirs_mut().filter(|_| is_local) {
            if let Some(rest) = inside(path) {
                (*path, has_changed) = (Path::new("..").join(rest), true);
            }
        }
        has_changed
    }

    /// Describes each case of a folder that is, or holds, another's folder on the same machine.
    pub(super) fn overlaps(&self) -> Vec<String> {
        let folders = self.owned_folders();
        let describe = |outer: &OwnedFolder| {
            let (label, path) = (&outer.label, outer.path.display());
            let held = self.held_by(outer, &folders).into_iter();
            Vec::from_iter(held.map(|inner| format!("{label}, {path}, would also hold {inner}")))
        };
        folders.iter().flat_map(describe).collect()
    }

    /// Names something else in this node's data folder, which must therefore stay where it is.
    pub(crate) fn sharer_of_data(&self, node: &NodeFolder) -> Option<String> {
        self.held_by(&OwnedFolder::of_node(node), &self.owned_folders()).into_iter().next()
    }

    fn held_by(&self, outer: &OwnedFolder, folders: &[OwnedFolder]) -> Vec<String> {
        let settings = self.nodes().into_iter().map(|node| {
            OwnedFolder::new(
                format!("the settings of {}", node.name),
                Some(node.host),
                &node.folder,
            )
        });
        let keys =
            OwnedFolder::new("the keys".into(), Some(Host::loopback()), &self.dir.join(KEYS));
        let fixed = Vec::from_iter(settings.chain([keys]));
        let held = folders.iter().chain(&fixed).filter(|inner| outer.holds(inner));
        held.map(|inner| inner.label.clone()).collect()
    }

    fn owned_folders(&self) -> Vec<OwnedFolder> {
        let mut folders = Vec::from_iter(self.nodes().iter().map(OwnedFolder::of_node));
        let labels = ["the blob store", "the second blob store"];
        for (store, label) in self.description.stores().zip(labels) {
            if let store::Config::Folder(path) = store {
                folders.push(OwnedFolder::new(label.into(), None, &self.dir.join(path)));
            }
        }
        folders
    }
}

impl OwnedFolder {
    fn new(label: String, host: Option<Host>, path: &Path) -> Self {
        // Symbolic links can be followed only on this machine.
        let is_here = host.as_ref().is_none_or(Host::is_loopback);
        let resolve =
            |start: &Path| Some(start.canonicalize().ok()?.join(path.strip_prefix(start).ok()?));
        let resolved = path.ancestors().filter(|_| is_here).find_map(resolve);
        OwnedFolder { label, host, path: without_dots(resolved.as_deref().unwrap_or(path)) }
    }

    fn of_node(node: &NodeFolder) -> Self {
        Self::new(
            format!("the data folder of {}", node.name),
            Some(node.host.clone()),
            &node.data_dir,
        )
    }

    fn holds(&self, other: &OwnedFolder) -> bool {
        let hosts = self.host.as_ref().zip(other.host.as_ref());
        self.label != other.label
            && hosts.is_none_or(|(own, other)| own.is_same_machine(other))
            && other.path.starts_with(&self.path)
    }
}

/// Resolves `.` and `..` without asking the file system.
pub(super) fn without_dots(path: &Path) -> PathBuf {
    let mut plain = PathBuf::new();
    for part in path.components() {
        if part != Component::ParentDir || !plain.pop() {
            plain.push(part);
        }
    }
    plain
}
