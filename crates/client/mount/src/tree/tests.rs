//! The merged tree over a base in memory and a real upper folder, without the kernel or a cluster.

use std::collections::BTreeMap;
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::time::SystemTime;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use trunkline_model::{Change, FileChange, Seq, pack_content};

use super::*;

/// Every path with its text, or `None` for a folder.
type Listing = BTreeMap<PathBuf, Option<String>>;

struct Fixture {
    folder: tempfile::TempDir,
    tree: MergedTree,
    texts: HashMap<FileEntry, String>,
    /// How many files have had to be fetched for a copy-up.
    copy_count: usize,
}

fn open_tree(folder: &Path, base: Arc<View>) -> MergedTree {
    let upper = UpperLayer::open(folder).unwrap();
    let times = BaseTimes::open(&upper, SystemTime::UNIX_EPOCH).unwrap();
    MergedTree::new(upper, base, times).unwrap()
}

impl Fixture {
    fn new(files: &[(&str, &str)]) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let tree = open_tree(folder.path(), Arc::default());
        let mut fixture = Fixture { folder, tree, texts: HashMap::new(), copy_count: 0 };
        fixture.pull(&Vec::from_iter(files.iter().map(|(path, text)| (*path, Some(*text)))));
        fixture
    }

    /// Moves to a base in which these files are written or deleted.
    fn pull(&mut self, files: &[(&str, Option<&str>)]) -> BaseMove {
        let mut change = |(path, text): &(&str, Option<&str>)| {
            let file = text.map(|text| pack_content(text.as_bytes(), Mode::File).0);
            self.texts.extend(file.zip(text.map(str::to_owned)));
            Change { path: path.parse().unwrap(), file, copied_from: None }
        };
        let changes = Vec::from_iter(files.iter().map(&mut change));
        let old = &self.tree.base;
        let view = old.advanced(Seq(old.seq().0 + 1), Default::default(), &changes);
        let base = Arc::new(view);
        let changes = Vec::from_iter(
            changes.into_iter().map(|it| FileChange { path: it.path, file: it.file }),
        );
        let moved = self.run(|tree, fetched| tree.move_base(fetched, &base, &changes)).unwrap();
        self.tree.finish_move(&moved);
        self.tree.times.save(&self.tree.upper).unwrap();
        moved
    }

    /// Forgets all that is in memory, as a restart of the node cache does.
    fn restart(&mut self) {
        self.tree.write_journals();
        self.tree = open_tree(self.folder.path(), self.tree.base.clone());
    }

    fn run<T>(
        &mut self,
        mut operation: impl FnMut(&mut MergedTree, &mut Fetched) -> Attempt<T>,
    ) -> io::Result<T> {
        let mut fetched = Fetched::new(Arc::new(HashMap::new()));
        loop {
            match operation(&mut self.tree, &mut fetched) {
                Ok(done) => return Ok(done),
                Err(AttemptError::Failed(cause)) => return Err(cause),
                Err(AttemptError::NeedsTrees(_)) => {
                    unreachable!("the view holds every file itself")
                }
                Err(AttemptError::NeedsCopy(file)) => {
                    let copy = self.tree.upper.temporary();
                    copy.create()?.write_all(self.texts[&file].as_bytes())?;
                    fetched.copies.insert(file, copy);
                    self.copy_count += 1;
                }
            }
        }
    }

    fn look_up(&mut self, path: impl AsRef<Path>) -> Option<FileAttr> {
        let root = self.tree.attributes(INodeNo::ROOT).unwrap();
        let step = |folder: FileAttr, name| {
            self.run(|tree, fetched| tree.look_up(fetched, folder.ino, name)).unwrap()
        };
        path.as_ref().iter().try_fold(root, step)
    }

    fn place<'p>(&mut self, path: &'p Path) -> (INodeNo, &'p OsStr) {
        (self.look_up(path.parent().unwrap()).unwrap().ino, path.file_name().unwrap())
    }

    fn make(&mut self, path: impl AsRef<Path>, kind: FileType) -> FileAttr {
        let (folder, name) = self.place(path.as_ref());
        self.run(|tree, fetched| {
            tree.make(
                fetched,
                folder,
                name,
                &NewEntry::Node(kind, 0o644 | if kind == FileType::Directory { 0o111 } else { 0 }),
            )
        })
        .unwrap()
    }

    fn append(&mut self, path: impl AsRef<Path>, text: &str) {
        let file = self.look_up(&path).unwrap_or_else(|| self.make(&path, FileType::RegularFile));
        self.run(|tree, fetched| tree.write(fetched, file.ino, file.size, text.as_bytes()))
            .unwrap();
    }

    fn remove(&mut self, path: impl AsRef<Path>) -> io::Result<()> {
        let (folder, name) = self.place(path.as_ref());
        self.run(|tree, fetched| tree.remove(fetched, folder, name))
    }

    fn rename(&mut self, from: impl AsRef<Path>, to: impl AsRef<Path>) -> io::Result<()> {
        let (from, to) = (self.place(from.as_ref()), self.place(to.as_ref()));
        self.run(|tree, fetched| tree.rename(fetched, from, to))
    }

    fn read(&mut self, inode: INodeNo) -> String {
        let mut bytes = vec![0; self.tree.attributes(inode).unwrap().size as usize];
        match self.tree.start_read(inode, bytes.len()).unwrap() {
            ReadSource::BaseFile { file, .. } => return self.texts[&file].clone(),
            ReadSource::UpperFile(file) => file.read_exact_at(&mut bytes, 0).unwrap(),
            ReadSource::SymlinkTarget(target) => bytes = target,
        }
        String::from_utf8(bytes).unwrap()
    }

    fn listing(&mut self) -> Listing {
        let (mut all, mut folders) = (Listing::new(), vec![(PathBuf::new(), INodeNo::ROOT)]);
        while let Some((folder, inode)) = folders.pop() {
            let mut entries = Vec::new();
            let mut add = |_, name: &OsStr, entry: &FileAttr| {
                entries.extend(
                    (!name.as_bytes().starts_with(b".")).then(|| (folder.join(name), *entry)),
                );
                false
            };
            self.run(|tree, fetched| tree.read_folder(fetched, inode, 0, &mut add)).unwrap();
            for (path, entry) in entries {
                let is_folder = entry.kind == fuser::FileType::Directory;
                folders.extend(is_folder.then(|| (path.clone(), entry.ino)));
                all.insert(path, (!is_folder).then(|| self.read(entry.ino)));
            }
        }
        all
    }

    /// The files alone, as `path=text`.
    fn files(&mut self) -> String {
        let file =
            |(path, text): (PathBuf, Option<String>)| Some(format!("{}={}", path.display(), text?));
        Vec::from_iter(self.listing().into_iter().filter_map(file)).join(" ")
    }

    fn touched(&mut self) -> Vec<String> {
        let touched = self.run(|tree, fetched| tree.touched(fetched)).unwrap();
        touched.paths().iter().map(RepoPath::to_string).collect()
    }
}

#[test]
fn renaming_a_folder_fetches_nothing_and_survives_a_restart() {
    let mut mount = Fixture::new(&[("old/a", "1"), ("old/inner/b", "2"), ("other", "3")]);
    mount.rename("old", "new").unwrap();
    mount.restart();
    assert_eq!(mount.files(), "new/a=1 new/inner/b=2 other=3");
    assert_eq!((mount.touched(), mount.copy_count), (vec!["new".into(), "old".into()], 0));

    // The moved files keep their content when the base changes the originals.
    mount.pull(&[("old/a", Some("changed"))]);
    mount.append("new/inner/b", "+");
    assert_eq!((&*mount.files(), mount.copy_count), ("new/a=1 new/inner/b=2+ other=3", 1));
}

#[test]
fn a_move_of_the_base_leaves_local_work_and_open_files_alone() {
    let mut mount =
        Fixture::new(&[("d/edited", "1"), ("d/deleted", "1"), ("d/open", "1"), ("far/x", "1")]);
    mount.append("d/edited", "+");
    mount.remove("d/deleted").unwrap();
    let open = mount.look_up("d/open").unwrap().ino;
    let moved = mount
        .pull(&["d/deleted", "d/edited", "d/new", "d/open", "far/x"].map(|path| (path, Some("2"))));

    let mut stale = Vec::from_iter(moved.stale_names.values().map(|stale| stale.path.to_string()));
    stale.sort();
    assert_eq!(stale, ["d/deleted", "d/new", "d/open", "far"]);
    assert_eq!(mount.files(), "d/edited=1+ d/new=2 d/open=2 far/x=2");
    assert_eq!(mount.read(open), "1");
}

#[test]
fn work_that_has_landed_stops_being_touched_and_hides_no_later_land() {
    let mut mount = Fixture::new(&[("deleted", "1"), ("edited", "1")]);
    mount.append("edited", "+");
    mount.remove("deleted").unwrap();
    let before = mount.look_up("edited").unwrap();
    mount.pull(&[("deleted", None), ("edited", Some("1+"))]);
    let after = mount.look_up("edited").unwrap();
    assert_eq!((after.ino, after.mtime), (before.ino, before.mtime));
    assert!(mount.touched().is_empty());

    mount.pull(&[("deleted", Some("2")), ("edited", Some("2"))]);
    assert_eq!(mount.files(), "deleted=2 edited=2");
}

#[test]
fn a_time_changes_only_with_the_content_across_pulls_and_restarts() {
    let names = ["kept", "changed", "changed back", "landed", "moved"];
    let mut mount = Fixture::new(&names.map(|name| (name, "1")));
    mount.append("landed", "+");
    let times = |mount: &mut Fixture| names.map(|name| mount.look_up(name).unwrap().mtime);
    let before = times(&mut mount);
    mount.restart();
    mount.pull(&[("changed", Some("2")), ("changed back", Some("1")), ("landed", Some("1+"))]);
    mount.rename("moved", "away").unwrap();
    mount.rename("away", "moved").unwrap();
    let after = times(&mut mount);
    let changed = Vec::from_iter((0..5).filter(|at| before[*at] != after[*at]).map(|at| names[at]));
    assert_eq!(changed, ["changed"]);

    mount.pull(&[("other", Some("1"))]);
    mount.restart();
    assert_eq!(times(&mut mount), after);
}

#[test]
fn a_file_keeps_its_inode_number_when_the_kernel_or_the_server_forgets_it() {
    let mut mount = Fixture::new(&[("d/landed", "1"), ("d/pulled", "1"), ("old/inner", "1")]);
    mount.look_up("d/pulled");
    mount.pull(&[("d/pulled", Some("2"))]);
    mount.append("d/new", "1");
    mount.rename("d/new", "d/renamed").unwrap();
    mount.append("d/new", "2");
    mount.rename("old", "moved").unwrap();
    let (file, folder) = (mount.look_up("d/landed").unwrap().ino, mount.look_up("d").unwrap().ino);
    let link = NewEntry::HardLink(file);
    mount.run(|tree, fetched| tree.make(fetched, folder, "link".as_ref(), &link)).unwrap();

    let paths =
        ["d/link", "d/landed", "d/pulled", "d/new", "d/renamed", "d", "moved/inner", "moved"];
    let numbers = |mount: &mut Fixture| paths.map(|path| mount.look_up(path).unwrap().ino);
    let before = numbers(&mut mount);
    before.iter().for_each(|number| mount.tree.forget(*number, u64::MAX));
    assert!(mount.tree.inodes.at(Path::new("moved/inner")).is_none(), "its memory is freed");
    assert_eq!(numbers(&mut mount), before);
    mount.restart();
    assert_eq!(numbers(&mut mount), before);
    assert_eq!(HashSet::from(before).len(), paths.len() - 1, "only the two links share a number");
}

/// So many hashes of 32 bits collide about ten times.
#[test]
fn inode_numbers_are_distinct_and_fit_in_32_bits() {
    let mut mount = Fixture::new(&[]);
    let paths = Vec::from_iter((0..300_000).map(|name: u32| PathBuf::from(name.to_string())));
    let numbers = Vec::from_iter(paths.iter().map(|path| mount.tree.inodes.number_at(path)));
    assert!(numbers.iter().all(|number| number.0 < 1 << 32));
    assert_eq!(HashSet::<_>::from_iter(&numbers).len(), paths.len());
    mount.restart();
    let mut again = paths.iter().zip(numbers).rev();
    assert!(again.all(|(path, number)| mount.tree.inodes.number_at(path) == number));
}

#[test]
fn held_pages_survive_restarts_and_come_before_any_later_change() {
    let names = ["deleted", "moved", "pulled", "replaced", "written"];
    let mut mount = Fixture::new(&names.map(|name| (name, "old")));
    let numbers = names.map(|name| mount.look_up(name).unwrap().ino);
    mount.pull(&[("replaced", Some("theirs"))]);
    for number in numbers {
        let mut fetched = Fetched::nothing();
        assert!(mount.tree.write_back(&mut fetched, number, 0, b"ne").unwrap() == Pages::Held);
    }
    mount.remove("deleted").unwrap();
    let before = mount.look_up("pulled").unwrap();
    mount.restart();
    mount.restart();
    mount.pull(&[("pulled", Some("theirs"))]);
    mount.look_up("moved");
    mount.rename("moved", "moved away").unwrap();
    let written = mount.look_up("written").unwrap().ino;
    mount.run(|tree, fetched| tree.write(fetched, written, 1, b"ow")).unwrap();
    for (number, _) in mount.tree.held_files() {
        mount.run(|tree, fetched| tree.save_held(fetched, number)).unwrap();
    }
    mount.restart();
    assert_eq!(mount.files(), "moved away=ned pulled=ned replaced=theirs written=now");
    let displaced = mount.look_up(".trunkline/displaced/2/overwritten/replaced").unwrap();
    assert_eq!(mount.read(displaced.ino), "ned");
    let after = mount.look_up("pulled").unwrap();
    assert_eq!((after.ino, after.mtime, after.ctime), (before.ino, before.mtime, before.ctime));
    assert!(mount.tree.held.is_empty());
}

#[test]
fn a_pinned_path_stays_as_it_is_when_the_base_moves() {
    let mut mount = Fixture::new(&[("present", "1")]);
    for path in ["present", "absent/file"] {
        mount.run(|tree, fetched| tree.pin(fetched, &path.parse().unwrap())).unwrap();
    }
    mount.restart();
    mount.pull(&[("absent/file", Some("2")), ("present", Some("2"))]);
    assert_eq!((&*mount.files(), mount.copy_count), ("present=1", 0));
}

#[test]
fn a_torn_whiteout_hides_nothing_and_does_not_corrupt_the_next() {
    let mut mount = Fixture::new(&[("a", "1"), ("ab", "1"), ("b", "1"), ("c", "1")]);
    mount.remove("c").unwrap();
    let mut journal =
        File::options().append(true).open(mount.tree.upper.private("hidden")).unwrap();
    journal.write_all(b"a").unwrap();
    mount.restart();
    mount.remove("b").unwrap();
    mount.restart();
    assert_eq!(mount.files(), "a=1 ab=1");
}

#[test]
fn a_folder_is_listed_completely_while_its_entries_are_removed() {
    let names = Vec::from_iter((0..50).map(|n| format!("d/{n}")));
    let mut mount = Fixture::new(&Vec::from_iter(names.iter().map(|name| (&**name, ""))));
    let (folder, mut offset) = (mount.look_up("d").unwrap().ino, 2);
    loop {
        let mut page = Vec::new();
        let mut add = |at, name: &OsStr, _: &FileAttr| {
            page.extend((page.len() < 7).then(|| (at, name.to_owned())));
            page.last().is_none_or(|last| last.0 != at)
        };
        if mount.run(|tree, fetched| tree.read_folder(fetched, folder, offset, &mut add)).unwrap() {
            break;
        }
        page.iter().for_each(|(_, name)| mount.remove(Path::new("d").join(name)).unwrap());
        offset = page.last().unwrap().0;
    }
    mount.remove("d").unwrap();
}

/// The expected tree is a map of paths. The kernel's own checks are made here, before each operation.
#[test]
fn random_changes_give_the_expected_tree_and_count_as_touched() {
    for seed in 0..40 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut mount =
            Fixture::new(&[("a/a/a", "1"), ("a/a/b", "2"), ("a/b", "3"), ("b/a", "4"), ("c", "5")]);
        let base = mount.listing();
        let mut expected = base.clone();
        for step in 0..60 {
            let paths = Vec::from_iter(expected.keys().cloned());
            let folders = paths.iter().filter(|path| expected[*path].is_none()).cloned();
            let folders = Vec::from_iter(folders.chain([PathBuf::new()]));
            let to = folders
                .choose(&mut random)
                .unwrap()
                .join(["a", "b", "c"].choose(&mut random).unwrap());
            let from = paths.choose(&mut random).unwrap_or(&to).clone();
            let is_filled = |folder: &Path| paths.iter().any(|path| path.parent() == Some(folder));
            let is_folder = |path: &Path| expected.get(path).map(Option::is_none);
            match (random.random_range(0..5), is_folder(&from), is_folder(&to)) {
                (0, _, None | Some(false)) => {
                    mount.append(&to, &step.to_string());
                    *expected.entry(to).or_default().get_or_insert_default() += &step.to_string();
                }
                (1, _, None) => {
                    mount.make(&to, FileType::Directory);
                    expected.insert(to, None);
                }
                (2, Some(_), _) => {
                    assert_eq!(mount.remove(&from).is_err(), is_filled(&from), "seed {seed}");
                    expected.retain(|path, _| *path != from || is_filled(&from));
                }
                (3, Some(kind), other)
                    if other.is_none_or(|it| it == kind) && !to.starts_with(&from) =>
                {
                    assert_eq!(mount.rename(&from, &to).is_err(), is_filled(&to), "seed {seed}");
                    let moves =
                        |path: &PathBuf, _: &mut _| path.starts_with(&from) && !is_filled(&to);
                    for (path, text) in Vec::from_iter(expected.extract_if(.., moves)) {
                        expected.insert(
                            to.iter().chain(path.strip_prefix(&from).unwrap()).collect(),
                            text,
                        );
                    }
                }
                _ => mount.restart(),
            }
            assert_eq!(mount.listing(), expected, "seed {seed}, step {step}");
            let touched = mount.touched();
            for path in base.keys().chain(expected.keys()) {
                let differs =
                    base.get(path).cloned().flatten() != expected.get(path).cloned().flatten();
                assert!(
                    !differs || touched.iter().any(|it| path.starts_with(it)),
                    "seed {seed}: {path:?}"
                );
            }
        }
    }
}
