//! A machine with a real node cache, which fetches from memory.

use std::collections::{BTreeMap, HashMap};
use std::fs;
use std::io::{Cursor, Read, Write};
use std::os::fd::BorrowedFd;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use futures::StreamExt;
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::runtime::Handle;
use trunkline_checkout::{
    DormantCheckout, Durability, EmptiedRoot, Error, Ids, Listing, LookupBudget, LowerLayers,
    Method, MountPoint, Overlays, Owner, Result, Supplier, Target, send_contents,
};
use trunkline_model::{Mode, ObjectId, RepoPath, Selection, Seq, TrunkId, pack_content};
use trunkline_node_cache::{CachedContents, NodeCache, Upstream};
use trunkline_protocol::{PackedObject, Stream};
use trunkline_working_copy::{Layout, Origin};

const TRUNK: TrunkId = TrunkId([1; 16]);

const MEMORY_BYTES: u64 = 1 << 30;

pub type Tree = BTreeMap<Vec<u8>, (Mode, Vec<u8>)>;

#[derive(Default)]
pub struct Region {
    pub objects: Mutex<HashMap<ObjectId, PackedObject>>,
}

impl Upstream for Region {
    fn objects(&self, ids: Vec<ObjectId>) -> Stream<Vec<PackedObject>> {
        let objects = self.objects.lock();
        let batch = ids.iter().map(|id| objects[id].clone()).collect();
        futures::stream::iter([Ok(batch)]).boxed()
    }
}

pub struct Machine {
    overlays: Arc<Overlays>,
    pub cache: NodeCache,
    memory_bytes: u64,
    pub contents: CachedContents,
    pub region: Arc<Region>,
    roots: Mutex<Vec<PathBuf>>,
    folder: TempDir,
}

impl Machine {
    pub fn new(capacity_bytes: u64) -> Self {
        Machine::with_memory(capacity_bytes, MEMORY_BYTES)
    }

    pub fn with_memory(capacity_bytes: u64, memory_bytes: u64) -> Self {
        Machine::open(&std::env::temp_dir(), capacity_bytes, memory_bytes)
    }

    /// It has no memory, so its overlays have images.
    pub fn within(parent: &Path, capacity_bytes: u64) -> Self {
        Machine::open(parent, capacity_bytes, 0)
    }

    /// Preloads every overlay, as a machine does on which many jobs start.
    pub fn busy(mut self, capacity_bytes: u64) -> Self {
        // On an old kernel, one node cache cannot serve two sets of overlays.
        self.restart(capacity_bytes);
        self.overlays = Arc::new(Overlays::with_budget(LookupBudget::none()));
        self
    }

    fn open(parent: &Path, capacity_bytes: u64, memory_bytes: u64) -> Self {
        let (folder, region) = (TempDir::new_in(parent).unwrap(), Arc::<Region>::default());
        let cache =
            NodeCache::open(&folder.path().join("cache"), capacity_bytes, memory_bytes).unwrap();
        let (contents, (overlays, roots)) = (cache.contents(TRUNK, region.clone()), <_>::default());
        Machine { overlays, cache, memory_bytes, contents, region, roots, folder }
    }

    /// Loses all that a daemon has in memory.
    pub fn restart(&mut self, capacity_bytes: u64) {
        self.cache =
            NodeCache::open(&self.path("cache"), capacity_bytes, self.memory_bytes).unwrap();
        self.contents = self.cache.contents(TRUNK, self.region.clone());
        self.overlays = Arc::default();
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    /// The methods that work here, the fastest last.
    pub async fn methods(&self) -> Vec<Method> {
        let root = self.path("probe");
        match self.checkout(&root, &Tree::new(), Method::Overlay).await {
            Err(Error::CannotMount(cause)) if !self.must_mount() => {
                skip_overlays(&cause);
                vec![Method::Plain]
            }
            outcome => {
                outcome.unwrap();
                self.release(root, true).unwrap();
                vec![Method::Plain, Method::Overlay]
            }
        }
    }

    /// Where all is known to be in place, a refusal is a bug and not a reason to test less.
    fn must_mount(&self) -> bool {
        const EXT4: u32 = 0xEF53;
        let release = fs::read_to_string("/proc/sys/kernel/osrelease").unwrap();
        let version: Vec<u32> = release.split('.').map_while(|part| part.parse().ok()).collect();
        version >= vec![6, 16]
            && rustix::mount::fsopen("erofs", rustix::mount::FsOpenFlags::FSOPEN_CLOEXEC).is_ok()
            && rustix::fs::statfs(self.folder.path()).unwrap().f_type as u32 == EXT4
    }

    pub fn list(&self, tree: &Tree) -> Listing {
        let pack = |(path, (mode, bytes)): (&Vec<u8>, &(Mode, Vec<u8>))| {
            let (file, objects) = pack_content(bytes, *mode);
            for object in objects {
                self.region.objects.lock().entry(object.id()).or_insert_with(|| object.into());
            }
            (RepoPath::new(path).unwrap(), file)
        };
        let mut files: Vec<_> = tree.iter().map(pack).collect();
        files.sort_by(|left, right| left.0.cmp(&right.0));
        files.into()
    }

    pub async fn checkout(&self, root: &Path, tree: &Tree, method: Method) -> Result<Method> {
        let target = Target::claim(root)?;
        let files = self.list(tree);
        self.roots.lock().push(target.root().to_owned());
        let origin = origin();
        let modified = LowerLayers::are_wanted(&files, method, &owner()).then(SystemTime::now);
        let mut supplier = self.supplier(files.clone());
        let fill = move || target.fill(&origin, &files, method, modified, &mut supplier);
        tokio::task::spawn_blocking(fill).await.unwrap()
    }

    pub async fn resume(&self, root: &Path, tree: &Tree) -> Result<()> {
        let dormant = DormantCheckout::lock(root)?.unwrap();
        let mut supplier = self.supplier(self.list(tree));
        tokio::task::spawn_blocking(move || dormant.resume(&mut supplier)).await.unwrap()
    }

    pub fn release(&self, root: PathBuf, force: bool) -> Result<()> {
        self.take_down(&root, force, EmptiedRoot::Remove)
    }

    pub async fn reuse(&self, root: &Path, tree: &Tree, method: Method) -> Result<Method> {
        match self.take_down(root, true, EmptiedRoot::Keep) {
            Ok(()) | Err(Error::NotAWorkingCopy(_)) => self.checkout(root, tree, method).await,
            Err(error) => Err(error),
        }
    }

    fn take_down(&self, root: &Path, force: bool, emptied: EmptiedRoot) -> Result<()> {
        trunkline_checkout::release(root, force, emptied, |root| {
            self.overlays.detach(root.try_clone_to_owned().unwrap(), &owner()).unwrap().unwrap();
            Ok(())
        })
    }

    /// Releases a checkout in which a scan must find no change.
    pub fn release_unchanged(&self, root: &Path) {
        assert!(!has_changes(root), "{root:?}");
        self.release(root.to_owned(), true).unwrap();
    }

    fn supplier(&self, files: Listing) -> InProcess {
        InProcess {
            overlays: self.overlays.clone(),
            contents: self.contents.clone(),
            files,
            layers: None,
            bytes: Cursor::default(),
        }
    }

    /// Notices the overlays that the kernel has freed, as the daemon does every second.
    pub fn tidy(&self) {
        self.overlays.tidy();
    }

    /// Waits until the kernel has freed all but `count` overlays.
    pub fn wait_for_overlays(&self, count: usize) {
        self.wait_until(|| self.overlays.count() == count);
    }

    #[track_caller]
    pub fn wait_until(&self, holds: impl Fn() -> bool) {
        let deadline = Instant::now() + Duration::from_secs(120);
        while !holds() {
            assert!(Instant::now() < deadline, "{} bytes are in use", self.cache.memory_bytes());
            self.tidy();
            std::thread::sleep(Duration::from_millis(10));
        }
    }

    pub fn wipe_cache(&self) {
        fs::remove_dir_all(self.path("cache")).unwrap();
    }
}

/// The daemon's half of a checkout, called directly instead of over a socket.
struct InProcess {
    overlays: Arc<Overlays>,
    contents: CachedContents,
    files: Listing,
    layers: Option<LowerLayers>,
    bytes: Cursor<Vec<u8>>,
}

pub fn origin() -> Origin {
    Origin {
        draft: None,
        branch: None,
        trunk: TRUNK,
        base: Seq(1),
        selection: Selection::everything(),
        layout: Layout::Checkout,
        base_id: Default::default(),
    }
}

pub fn settings() -> trunkline_node_cache::FileSettings {
    trunkline_node_cache::FileSettings::new(0, SystemTime::now())
}

fn owner() -> Owner {
    Owner { ids: Ids::own(), process: None, is_trusted: true }
}

impl Supplier for InProcess {
    fn wait_for_layers(&mut self) -> Result<()> {
        let layers = LowerLayers::fetch(self.files.clone(), settings(), &self.contents);
        self.layers = Some(Handle::current().block_on(layers)?);
        Ok(())
    }

    fn is_in_use(&mut self, root: BorrowedFd) -> Result<bool> {
        Overlays::is_in_use(&root.try_clone_to_owned().unwrap(), &owner())
    }

    fn attach(&mut self, root: BorrowedFd, _: BorrowedFd, durability: Durability) -> Result<()> {
        let place = MountPoint {
            root: root.try_clone_to_owned().unwrap(),
            durability,
            inner_ids: Ids::own(),
        };
        self.overlays.attach(self.layers.take().unwrap(), place, &owner(), Box::new(())).map(drop)
    }

    fn contents(&mut self) -> Result<&mut dyn Read> {
        let send = send_contents(&self.files, &self.contents, self.bytes.get_mut());
        Handle::current().block_on(send)?.unwrap();
        Ok(&mut self.bytes)
    }
}

impl Drop for Machine {
    fn drop(&mut self) {
        for root in self.roots.get_mut() {
            let _ = rustix::mount::unmount(&*root, rustix::mount::UnmountFlags::DETACH);
        }
    }
}

/// Says what a test leaves out, and why. CI may leave out nothing.
fn skip_overlays(cause: &std::io::Error) {
    let test = std::thread::current().name().unwrap_or_default().to_owned();
    let line = format!("SKIPPED overlays in {test}: they need root and Linux 6.16: {cause}\n");
    assert!(std::env::var("CI").as_deref() != Ok("true"), "{line}");
    // Not printed, which would be hidden when the test passes. `scripts/test` shows the file.
    let mut list: Box<dyn Write> = match std::env::var_os("SKIPPED_TESTS_FILE") {
        Some(path) => Box::new(fs::File::options().append(true).open(path).unwrap()),
        None => Box::new(std::io::stderr()),
    };
    list.write_all(line.as_bytes()).unwrap();
}

/// All but the working copy's own state. An empty folder counts as a submodule link.
pub fn read_tree(root: &Path) -> Tree {
    let (mut tree, mut unread) = (Tree::new(), vec![root.to_owned()]);
    while let Some(path) = unread.pop() {
        let metadata = path.symlink_metadata().unwrap();
        let file = if metadata.is_dir() {
            let before = unread.len();
            let entries = fs::read_dir(&path).unwrap().map(|entry| entry.unwrap().path());
            unread.extend(
                entries.filter(|path| !path.ends_with(".trunkline") && !path.ends_with(".git")),
            );
            if unread.len() > before {
                continue;
            }
            (Mode::Gitlink, Vec::new())
        } else if metadata.is_symlink() {
            (Mode::Symlink, fs::read_link(&path).unwrap().into_os_string().into_encoded_bytes())
        } else {
            let is_executable = metadata.permissions().mode() & 0o100 != 0;
            (if is_executable { Mode::Exec } else { Mode::File }, fs::read(&path).unwrap())
        };
        tree.insert(path.strip_prefix(root).unwrap().as_os_str().as_encoded_bytes().to_vec(), file);
    }
    tree
}

pub fn has_changes(root: &Path) -> bool {
    let anywhere = trunkline_working_copy::ChangedPaths::Anywhere;
    trunkline_working_copy::has_unlanded_work(root, &anywhere).unwrap()
}
