//! Takes purged files out of the kernel's cache, which would otherwise serve them without asking.

use std::sync::Weak;

use tokio::task::block_in_place;
use tokio::time::sleep;
use trunkline_model::Tombstones;

use crate::limits::PURGE_CHECK_INTERVAL;
use crate::server::MountServer;

/// Runs until the mount is dropped. The checks of the mount's token bring the tombstones.
pub(crate) async fn keep_forgetting(server: Weak<MountServer>) {
    let mut forgotten_count = 0;
    while let Some(server) = server.upgrade() {
        let tombstones = server.source().contents.tombstones();
        if tombstones.len() != forgotten_count {
            block_in_place(|| forget(&server, &tombstones));
            forgotten_count = tombstones.len();
        }
        drop(server);
        sleep(PURGE_CHECK_INTERVAL).await;
    }
}

fn forget(server: &MountServer, tombstones: &Tombstones) {
    let tree = server.tree.lock();
    let files = tree.inodes.base_files();
    let purged = Vec::from_iter(files.filter(|(_, file)| tombstones.covers(file.content)));
    // The kernel waits for the reads that are under way, and those need the tree's lock.
    drop(tree);
    purged.into_iter().for_each(|(number, _)| server.invalidate(number));
}
