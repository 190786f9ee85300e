//! Paces each token's lands in very large folders and of huge files, for the sake of the Git gateways.
//!
//! Git has one tree object for a folder of any size. A gateway must hash the whole object again for
//! each changeset that touches the folder, and must do so in order before it can offer the head. So
//! a replica estimates those bytes for each land, and lets a token cause them only at a rate that a
//! gateway can follow. The estimate uses the newest derived tree, and never waits for a newer one.
//!
//! A gateway must also hash every byte of a land's files, so those bytes are paced in the same way.

use std::collections::{HashMap, HashSet};
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tokio::time::Instant;
use trunkline_model::{LandCost, TreeId, TreeItem, TreeNode};
use trunkline_protocol::{Caller, Error, NewChangeset, Result};

use super::Replica;

/// What a Git tree holds for each name, beside the name.
const ENTRY_BYTES: u64 = 28;
/// A changeset is not charged for this much, so ordinary lands are never paced.
const FREE_BYTES: u64 = 128 << 10;
/// A gateway derives about 300 MB of trees a second, and a token can land through every replica.
const BYTES_PER_SECOND: u64 = 32 << 20;
/// How far a token may run ahead of that rate.
const BURST: Duration = Duration::from_secs(16);
/// A stack lands at once, so it cannot be paced. This much takes a gateway about 7 s.
const STACK_BYTES_MAX: u64 = 2 << 30;
/// How far a token's files may run ahead of the same rate. This is 32 GiB, the default limit of one land.
const FILES_BURST: Duration = Duration::from_secs(1024);
/// A land that adds this much to a folder is remembered until the derived tree is likely to have it.
const REMEMBERED_GROWTH_BYTES_MIN: u64 = 64 << 10;
const GROWTH_REMEMBERED_FOR: Duration = Duration::from_secs(30);
const NODE_SIZES_MAX: usize = 1 << 17;
const ACCOUNTS_MAX: usize = 16_384;

/// A hash of a path. The root has 0.
type PathHash = u64;

pub(super) struct FolderPacer {
    hasher: RandomState,
    /// The size in Git of the entries that each node stands for.
    node_bytes: Cache<TreeId, u64>,
    accounts: Cache<String, Arc<Mutex<Account>>>,
}

struct Account {
    /// When the rate will have paid for the token's lands so far.
    paid_at: Instant,
    /// The same for the files of those lands.
    files_paid_at: Instant,
    /// How much the token has added to folders lately, and when that is forgotten.
    growth: HashMap<PathHash, (u64, Instant)>,
}

/// What a land costs a gateway.
#[derive(Default)]
pub(super) struct GatewayCost {
    bytes: u64,
    /// The cost if every folder were empty before. Only this is the same for each copy of a request.
    own_bytes: u64,
    changeset_count: usize,
    /// The size of the land's distinct files, beyond the free bytes.
    file_bytes: u64,
    /// The most that the land adds to each folder that it changes much.
    growth: Vec<(PathHash, u64)>,
}

/// How long the rate takes to pay for this many bytes.
fn duration_of(bytes: u64) -> Duration {
    Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND as f64)
}

/// What a land has been charged. A refused land costs a gateway nothing, so the charge is given back
/// when this is dropped, unless it is kept.
pub(super) struct PaceCharge {
    account: Option<Arc<Mutex<Account>>>,
    cost: GatewayCost,
    /// Whether the land has been accepted, or may yet be.
    pub(super) is_kept: bool,
}

impl Drop for PaceCharge {
    fn drop(&mut self) {
        let Some(account) = self.account.as_ref().filter(|_| !self.is_kept) else { return };
        let mut account = account.lock();
        account.paid_at -= duration_of(self.cost.bytes);
        account.files_paid_at -= duration_of(self.cost.file_bytes);
        for (hash, bytes) in &self.cost.growth {
            if let Some((added, _)) = account.growth.get_mut(hash) {
                *added = added.saturating_sub(*bytes);
            }
        }
    }
}

impl Default for FolderPacer {
    fn default() -> Self {
        FolderPacer {
            hasher: RandomState::new(),
            node_bytes: Cache::new(NODE_SIZES_MAX),
            accounts: Cache::new(ACCOUNTS_MAX),
        }
    }
}

/// A folder that a land touches.
struct Folder {
    tree: Option<TreeId>,
    bytes_before: u64,
    /// A changed name counts as added, which at most doubles the estimate.
    added_bytes: u64,
}

/// Estimates a stack's cost. This blocks.
pub(super) fn estimate(
    replica: &Replica,
    caller: &Caller,
    stack: &[NewChangeset],
    cost: LandCost,
) -> GatewayCost {
    // A land above the maximum is refused with a better message.
    if replica.git_gateways.is_empty() || caller.grant.is_full_admin() || cost.check().is_err() {
        return GatewayCost::default();
    }
    let (pacer, derived) = (&replica.folder_pacer, replica.derived.current());
    // No land fails for want of derived data, so a node that cannot be read counts as empty.
    let load = |id| replica.derived.node(&derived, id).ok().flatten();
    let account = pacer.accounts.get(caller.account());
    let open = |hash, tree: Option<TreeId>| {
        let recent = account.as_ref().and_then(|it| it.lock().growth.get(&hash).copied());
        let recent = recent.filter(|(_, until)| *until > Instant::now()).map_or(0, |it| it.0);
        let bytes_before = recent + tree.map_or(0, |id| pacer.size_bytes(&load, id));
        Folder { tree, bytes_before, added_bytes: 0 }
    };
    let mut folders = HashMap::from([(0, open(0, derived.newest_tree().checkpoint.root))]);
    let (mut seen, mut bytes, mut own_bytes) = (HashSet::new(), 0, 0);
    for changeset in stack {
        let mut touched = HashSet::new();
        for change in changeset.changes.iter() {
            let (mut parent, mut names) = (0, change.path.elements().peekable());
            while let Some(name) = names.next() {
                let hash = pacer.hasher.hash_one((parent, name));
                let folder = folders.get_mut(&parent).expect("a folder is opened before its names");
                if seen.insert(hash) {
                    folder.added_bytes += ENTRY_BYTES + name.len() as u64;
                }
                touched.insert(parent);
                if let (tree, Some(_)) = (folder.tree, names.peek()) {
                    let find = || tree.and_then(|tree| subfolder(&load, tree, name));
                    folders.entry(hash).or_insert_with(|| open(hash, find()));
                }
                parent = hash;
            }
        }
        let before: u64 = touched.iter().map(|it| folders[it].bytes_before).sum();
        let added: u64 = touched.iter().map(|it| folders[it].added_bytes).sum();
        bytes += (before + added).saturating_sub(FREE_BYTES);
        own_bytes += added.saturating_sub(FREE_BYTES);
    }
    let growth = folders.into_iter().map(|(hash, folder)| (hash, folder.added_bytes));
    let growth = growth.filter(|(_, bytes)| *bytes >= REMEMBERED_GROWTH_BYTES_MIN).collect();
    let file_bytes = file_bytes(stack).saturating_sub(FREE_BYTES);
    GatewayCost { bytes, own_bytes, changeset_count: stack.len(), file_bytes, growth }
}

fn file_bytes(stack: &[NewChangeset]) -> u64 {
    let changes = stack.iter().flat_map(|changeset| changeset.changes.iter());
    let files: HashSet<_> = changes.filter_map(|change| change.file).collect();
    files.iter().map(|file| file.size).fold(0, u64::saturating_add)
}

fn subfolder(
    load: &impl Fn(TreeId) -> Option<Arc<TreeNode>>,
    mut id: TreeId,
    name: &[u8],
) -> Option<TreeId> {
    loop {
        match &*load(id)? {
            TreeNode::Index { shards, .. } => {
                id = shards.get(shards.partition_point(|it| it.last.as_bytes() < name))?.node;
            }
            TreeNode::Leaf(entries) => {
                return match entries.iter().find(|entry| entry.name.as_bytes() == name)?.item {
                    TreeItem::Folder(id) => Some(id),
                    TreeItem::File(_) => None,
                };
            }
        }
    }
}

impl FolderPacer {
    fn size_bytes(&self, load: &impl Fn(TreeId) -> Option<Arc<TreeNode>>, id: TreeId) -> u64 {
        if let Some(bytes) = self.node_bytes.get(&id) {
            return bytes;
        }
        let bytes = match load(id).as_deref() {
            None => return 0,
            Some(TreeNode::Leaf(entries)) => {
                entries.iter().map(|it| ENTRY_BYTES + it.name.as_bytes().len() as u64).sum()
            }
            Some(TreeNode::Index { shards, .. }) => {
                shards.iter().map(|shard| self.size_bytes(load, shard.node)).sum()
            }
        };
        self.node_bytes.insert(id, bytes);
        bytes
    }

    /// Charges a land to its token before it is proposed, or refuses it.
    pub(super) fn charge(&self, caller: &Caller, cost: GatewayCost) -> Result<PaceCharge> {
        if cost.bytes == 0 && cost.file_bytes == 0 && cost.growth.is_empty() {
            return Ok(PaceCharge { account: None, cost, is_kept: false });
        }
        if cost.bytes > STACK_BYTES_MAX && cost.changeset_count > 1 {
            let message = "these commits change very large folders too often for the Git gateways \
                           to follow; land fewer commits at a time";
            if cost.own_bytes > STACK_BYTES_MAX {
                return Err(Error::too_large(message));
            }
            // An earlier copy may have met smaller folders and may still land, so this is no verdict.
            let retry_after_s = Some(GROWTH_REMEMBERED_FOR.as_secs() as u32);
            return Err(Error { retry_after_s, ..Error::overloaded(message) });
        }
        let now = Instant::now();
        let new = || {
            let account = Account { paid_at: now, files_paid_at: now, growth: HashMap::new() };
            Result::<_>::Ok(Arc::new(Mutex::new(account)))
        };
        let shared = self.accounts.get_or_insert_with(caller.account(), new)?;
        let mut account = shared.lock();
        if cost.bytes > 0 && account.paid_at > now + BURST {
            return Err(Error::overloaded(
                "this token lands in very large folders faster than the Git gateways can follow; \
                 retry shortly",
            ));
        }
        let wait = account.files_paid_at.saturating_duration_since(now + FILES_BURST);
        if cost.file_bytes > 0 && !wait.is_zero() {
            let wait_s = wait.as_secs() as u32 + 1;
            let message = format!(
                "this token lands large files faster than the Git gateways can hash them; retry in \
                 {wait_s} s"
            );
            return Err(Error { retry_after_s: Some(wait_s), ..Error::overloaded(message) });
        }
        account.paid_at = account.paid_at.max(now) + duration_of(cost.bytes);
        account.files_paid_at = account.files_paid_at.max(now) + duration_of(cost.file_bytes);
        account.growth.retain(|_, (_, until)| *until > now);
        for (hash, bytes) in cost.growth.iter().copied() {
            // The first land's time stays, so that a folder's growth cannot add up for ever.
            account.growth.entry(hash).or_insert((0, now + GROWTH_REMEMBERED_FOR)).0 += bytes;
        }
        drop(account);
        Ok(PaceCharge { account: Some(shared), cost, is_kept: false })
    }
}
