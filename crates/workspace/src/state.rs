//! What a working copy remembers, under `.trunkline` at its root.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use trunkline_model::{
    ChangesetId, ContentId, FileChange, FileEntry, RepoPath, Selection, Seq, TrunkId, net_changes,
};
use trunkline_protocol::Draft;
use xxhash_rust::xxh3::xxh3_64;

use crate::conflict::Conflict;
use crate::error::{At, shown};
use crate::files::Files;
use crate::steps::Plan;
use crate::{Edit, Error, Host, Result};

/// The folder at a working copy's root that holds its own state.
pub const STATE_FOLDER: &str = ".trunkline";

/// Opens every state file. The last byte is the version of the encoding. A checksum ends the file.
const MAGIC: &[u8] = b"trunkline\x05";
/// With more changes than this in the state, the base is listed anew.
const BASE_CHANGES_MAX: usize = 1000;

/// How the base's files reach the folder.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Layout {
    /// They are all there, as plain files or through overlayfs, and the state lists them.
    Checkout,
    /// The node cache serves them on first use, and is asked what the base holds.
    Mount,
}

/// What a working copy is a copy of.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// The history that `base` belongs to.
    pub trunk: TrunkId,
    /// The number that local work is written against.
    pub base: Seq,
    /// The files and folders that it holds.
    pub selection: Selection,
    /// How it holds them.
    pub layout: Layout,
    /// The land that had the number `base`. After a loss of data another may have it.
    pub base_id: ChangesetId,
}

impl Origin {
    /// Fails unless `id`, which the trunk has just given for the base's number, is the base.
    pub(crate) fn check_base(&self, id: ChangesetId) -> Result<()> {
        let lost = || trunkline_protocol::Error::lost_base(self.base).into();
        (id == self.base_id).then_some(()).ok_or_else(lost)
    }

    /// The base's files at these paths, as the trunk lists them.
    pub(crate) fn fetch_base(&self, host: &dyn Host, paths: &Selection) -> Result<Vec<FileChange>> {
        let manifest = host.manifest(self.base, Seq::ZERO, paths)?;
        self.check_base(manifest.at_id).map(|()| manifest.items)
    }

    /// Fails if the trunk has another land under the base's number.
    pub(crate) fn confirm_base(&self, host: &dyn Host) -> Result<()> {
        self.fetch_base(host, &Vec::new().into()).map(drop)
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct State {
    pub(crate) origin: Origin,
    /// Names the file that lists a checkout's base, so that a new list takes effect with the state.
    pub(crate) generation: u64,
    /// How the base differs from that list, in path order. So a move need not write it all again.
    base_changes: Vec<FileChange>,
    /// Local commits, oldest first. Their contents are on this disk, or have landed.
    pub(crate) stack: Vec<Draft>,
    pub(crate) landing: Landing,
    /// What is still to be done to the files to bring them in line with the rest of the state.
    pub(crate) plan: Option<Plan>,
    pub(crate) conflicts: Vec<Conflict>,
    /// Files that count even if a rule ignores them, since they were tracked before some command
    /// of ours took them out of the tip, or were put there by one.
    pub(crate) adopted: BTreeSet<RepoPath>,
    /// Contents whose marker lines the user has asked to keep.
    pub(crate) meant_markers: Vec<ContentId>,
}

/// How far the last land has come.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Landing {
    /// None is under way.
    Idle,
    /// The stack may have been sent, and no verdict has come. It must not change.
    Unanswered,
    /// The stack has landed with this last number, and the base has yet to move past it.
    Acknowledged(Seq),
    /// The base has moved past it, and nothing has been committed or pulled since.
    Finished(Seq),
}

/// Files without which a new working copy would be of no use after a power cut.
pub struct Unsynced(pub Vec<File>);

impl Unsynced {
    /// Makes them durable.
    pub fn sync(self) -> io::Result<()> {
        self.0.iter().try_for_each(File::sync_all)
    }
}

/// Makes `root` a working copy whose base holds `files`, given in path order.
///
/// This is on every CI job's clock: it makes one folder and two files, and syncs nothing.
pub fn create<'a>(
    root: &Path,
    origin: Origin,
    files: impl IntoIterator<Item = (&'a RepoPath, &'a FileEntry)>,
) -> io::Result<Unsynced> {
    let folder = root.join(STATE_FOLDER);
    fs::create_dir_all(&folder)?;
    let state = State {
        origin,
        generation: 0,
        base_changes: Vec::new(),
        stack: Vec::new(),
        landing: Landing::Idle,
        plan: None,
        conflicts: Vec::new(),
        adopted: BTreeSet::new(),
        meant_markers: Vec::new(),
    };
    let write = |name: &str, bytes: Vec<u8>| {
        File::create(folder.join(name)).and_then(|mut file| file.write_all(&bytes).map(|()| file))
    };
    let base = write(&state.base_name(), encode(&Vec::from_iter(files)))?;
    Ok(Unsynced(vec![base, write("state", encode(&state))?]))
}

/// Makes the state that [`create`] wrote survive a power cut.
pub fn make_durable(root: &Path) -> Result<()> {
    let folder = root.join(STATE_FOLDER);
    [&folder.join("state"), &folder, root].into_iter().try_for_each(sync)
}

/// What the working copy at `root` is a copy of.
pub fn origin(root: &Path) -> Result<Origin> {
    Ok(State::load(&root.join(STATE_FOLDER))?.origin)
}

impl State {
    pub(crate) fn load(folder: &Path) -> Result<Self> {
        let root = folder.parent().unwrap_or(folder);
        let is_trusted = |owner| owner == 0 || owner == rustix::process::geteuid().as_raw();
        if folder.symlink_metadata().is_ok_and(|it| !is_trusted(it.uid())) {
            return Err(Error::NotOurs(shown(folder)));
        }
        read(&folder.join("state"))?.ok_or_else(|| Error::NotAWorkingCopy(shown(root)))
    }

    pub(crate) fn load_base(&self, folder: &Path) -> Result<Files> {
        let path = folder.join(self.base_name());
        let is_sorted = |files: &Vec<(RepoPath, _)>| files.is_sorted_by(|one, next| one.0 < next.0);
        let listed = read(&path)?.filter(is_sorted).ok_or_else(|| Error::Damaged(shown(&path)))?;
        let listed = Files::from_sorted(listed);
        Ok(if self.base_changes.is_empty() {
            listed
        } else {
            listed.with(self.base_changes.clone())
        })
    }

    /// What `changes` would do to the base. It passes over the other files without building them.
    pub(crate) fn base_edits(&self, folder: &Path, changes: Vec<FileChange>) -> Result<Vec<Edit>> {
        if changes.is_empty() {
            return Ok(Vec::new());
        }
        let path = folder.join(self.base_name());
        let bytes = fs::read(&path).at(&path)?;
        let pick = || {
            let (count, mut rest) = postcard::take_from_bytes(checked(&bytes)?).ok()?;
            let wanted: HashMap<_, _> =
                changes.iter().map(|change| (change.path.as_bytes(), &change.path)).collect();
            let mut picked = Vec::new();
            for _ in 0_usize..count {
                let (path, file): (&[u8], FileEntry);
                ((path, file), rest) = postcard::take_from_bytes(rest).ok()?;
                picked.extend(wanted.get(path).map(|path| (RepoPath::clone(path), file)));
            }
            Some(Files::from_sorted(picked))
        };
        let picked = pick().ok_or_else(|| Error::unreadable(&path, &bytes))?;
        Ok(picked.with(self.base_changes.clone()).edits_by(changes))
    }

    /// Replaces the state on disk, atomically and durably.
    pub(crate) fn save(&self, folder: &Path) -> Result<()> {
        let next = folder.join("state.new");
        write_durably(&next, &encode(self))?;
        if self.generation == 0 && self.origin.layout == Layout::Checkout {
            // A checkout syncs nothing, and this state is worth nothing without its base.
            sync(&folder.join(self.base_name()))?;
        }
        fs::rename(&next, folder.join("state")).at(&next)?;
        sync(folder)
    }

    /// Saves the state, with the base changed.
    pub(crate) fn save_changing_base(
        &mut self,
        folder: &Path,
        changes: Vec<FileChange>,
    ) -> Result<()> {
        let earlier = std::mem::take(&mut self.base_changes);
        let net: BTreeMap<_, _> =
            earlier.into_iter().chain(changes).map(|it| (it.path, it.file)).collect();
        self.base_changes = net.into_iter().map(|(path, file)| FileChange { path, file }).collect();
        if self.base_changes.len() <= BASE_CHANGES_MAX {
            return self.save(folder);
        }
        let base = self.load_base(folder)?;
        self.base_changes.clear();
        let old = folder.join(self.base_name());
        self.generation += 1;
        write_durably(&folder.join(self.base_name()), &encode(&base.under(&RepoPath::root())))?;
        self.save(folder)?;
        fs::remove_file(&old).at(&old)
    }

    /// The last word of the stack on each path that it touches.
    pub(crate) fn stack_changes(&self) -> Vec<FileChange> {
        net_changes(self.stack.iter().flat_map(|commit| commit.changes.iter()))
    }

    /// A commit that has lost all its changes stays in the stack, to be amended, but never lands.
    pub(crate) fn commits_to_land(&self) -> impl Iterator<Item = &Draft> {
        self.stack.iter().filter(|commit| !commit.changes.is_empty())
    }

    fn base_name(&self) -> String {
        format!("base-{}", self.generation)
    }
}

fn write_durably(path: &Path, bytes: &[u8]) -> Result<()> {
    let mut file = File::create(path).at(path)?;
    file.write_all(bytes).and_then(|()| file.sync_data()).at(path)
}

pub(crate) fn sync(path: &Path) -> Result<()> {
    File::open(path).and_then(|file| file.sync_all()).at(path)
}

pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = postcard::to_extend(value, MAGIC.to_vec())
        .expect("the state always serialises into memory");
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    bytes
}

/// `None` if there is no such file.
pub(crate) fn read<T: DeserializeOwned>(path: &Path) -> Result<Option<T>> {
    let bytes = match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        other => other.at(path)?,
    };
    let value = checked(&bytes).and_then(|value| postcard::from_bytes(value).ok());
    value.map(Some).ok_or_else(|| Error::unreadable(path, &bytes))
}

/// The encoded value in a file's bytes, if they are undamaged and of this version.
fn checked(bytes: &[u8]) -> Option<&[u8]> {
    let (body, sum) = bytes.split_last_chunk()?;
    body.strip_prefix(MAGIC).filter(|_| xxh3_64(body).to_le_bytes() == *sum)
}

#[cfg(test)]
mod tests {
    use trunkline_model::{Mode, pack_content};

    use super::*;

    /// Found by the fuzzer. Another base would have a land undo others' work.
    #[test]
    fn no_flipped_bit_gives_another_state_or_another_base() {
        let root = tempfile::tempdir().unwrap();
        let (selection, layout) = (Selection::everything(), Layout::Checkout);
        let origin = Origin {
            trunk: TrunkId([1; 16]),
            base: Seq(5),
            selection,
            layout,
            base_id: ChangesetId::ROOT,
        };
        let (path, file) = ("a".parse().unwrap(), pack_content(b"text", Mode::File).0);
        create(root.path(), origin, [(&path, &file)]).unwrap();
        let folder = root.path().join(STATE_FOLDER);
        let load = || State::load(&folder)?.load_base(&folder);
        for name in ["state", "base-0"].map(|name| folder.join(name)) {
            let right = fs::read(&name).unwrap();
            for at in 0..right.len() {
                let mut flipped = right.clone();
                flipped[at] ^= 2;
                fs::write(&name, flipped).unwrap();
                assert!(matches!(load(), Err(Error::Damaged(_))), "byte {at} of {name:?}");
            }
            fs::write(&name, right).unwrap();
        }
        assert!(load().is_ok());
    }

    #[test]
    fn the_base_is_the_same_before_and_after_it_is_listed_anew() {
        let root = tempfile::tempdir().unwrap();
        let folder = root.path().join(STATE_FOLDER);
        let path = |number: usize| RepoPath::new(format!("{}/{number}", number % 7)).unwrap();
        let file = |number: usize| pack_content(&number.to_le_bytes(), Mode::File).0;
        let mut model: BTreeMap<_, _> = (0..1500).map(|at| (path(at), file(at))).collect();
        let (selection, layout) = (Selection::everything(), Layout::Checkout);
        let origin = Origin {
            trunk: TrunkId([1; 16]),
            base: Seq(1),
            selection,
            layout,
            base_id: ChangesetId::ROOT,
        };
        create(root.path(), origin, &model).unwrap();
        for round in 0..12 {
            let change = |at: usize| FileChange {
                path: path((round * 170 + at * 3) % 2000),
                file: (!(at + round).is_multiple_of(4)).then(|| file(at + round)),
            };
            let mut changes = Vec::from_iter((0..300).map(change));
            changes.sort_by(|one, other| one.path.cmp(&other.path));
            let mut expected = Vec::new();
            for FileChange { path, file: new } in changes.clone() {
                let old = model.remove(&path);
                model.extend(new.map(|new| (path.clone(), new)));
                expected.extend((old != new).then_some(Edit { path, old, new }));
            }
            let mut state = State::load(&folder).unwrap();
            assert_eq!(state.base_edits(&folder, changes.clone()).unwrap(), expected);
            state.save_changing_base(&folder, changes).unwrap();
            let base = State::load(&folder).unwrap().load_base(&folder).unwrap();
            assert_eq!(base.under(&RepoPath::root()), Vec::from_iter(model.clone()));
        }
        assert!((1..6).contains(&State::load(&folder).unwrap().generation));
    }
}
