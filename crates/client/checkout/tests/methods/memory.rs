//! Contents in memory are bounded, kept while an overlay may read them, and then freed.

use std::fs::{self, File};
use std::os::fd::AsRawFd;

use trunkline_checkout::{LowerLayers, Method};
use trunkline_model::Mode;

use crate::fixture::{Machine, Tree, read_tree};

const MIB: u64 = 1 << 20;

/// 12 MiB, in files that each get a memory file of their own.
fn tree(folder: &str) -> Tree {
    let file = |number: u8| {
        (format!("{folder}/{number}").into(), (Mode::File, vec![number; MIB as usize / 2]))
    };
    (0..24).map(file).collect()
}

pub async fn machine_with_overlays(capacity_bytes: u64, memory_bytes: u64) -> Option<Machine> {
    let machine = Machine::with_memory(capacity_bytes, memory_bytes);
    machine.methods().await.contains(&Method::Overlay).then_some(machine)
}

#[tokio::test]
async fn jobs_too_large_for_a_tree_share_one_copy_of_each_content_and_the_rest_goes_to_the_disk() {
    for memory_bytes in [12 * MIB, 4 * MIB, 0] {
        let Some(machine) = machine_with_overlays(1 << 30, memory_bytes).await else { return };
        for job in ["one", "two"] {
            machine.checkout(&machine.path(job), &tree(job), Method::Overlay).await.unwrap();
            assert!(read_tree(&machine.path(job)) == tree(job));
        }
        assert_eq!(machine.cache.memory_bytes(), memory_bytes);
    }
}

#[tokio::test]
async fn evicted_files_last_until_the_last_user_of_a_released_overlay_has_gone() {
    // A tree's inodes count too, so the second limit is just too small for a tree.
    for memory_bytes in [64 * MIB, 12 * MIB] {
        let Some(machine) = machine_with_overlays(0, memory_bytes).await else { return };
        outlast_a_release(machine).await;
    }
}

async fn outlast_a_release(machine: Machine) {
    let (root, mut other) = (machine.path("job"), tree("other"));
    machine.checkout(&root, &tree("job"), Method::Overlay).await.unwrap();
    // A process whose current folder is in the overlay keeps it alive in the same way.
    let folder = File::open(root.join("job")).unwrap();
    machine.release(root, true).unwrap();

    // The memory of a job that is released later is freed, which shows that eviction has run.
    other.values_mut().for_each(|(_, bytes)| bytes[0] = b'!');
    machine.checkout(&machine.path("other"), &other, Method::Overlay).await.unwrap();
    machine.release(machine.path("other"), true).unwrap();
    machine.wait_for_overlays(1);
    machine.wait_until(|| machine.cache.memory_bytes() / MIB == 12);

    for number in 0..24 {
        let bytes = fs::read(format!("/proc/self/fd/{}/{number}", folder.as_raw_fd())).unwrap();
        assert!(bytes == vec![number; MIB as usize / 2]);
    }
    drop(folder);
    machine.wait_until(|| machine.cache.memory_bytes() == 0);
}

#[tokio::test]
async fn an_overlay_of_one_small_file_holds_its_image_and_the_whole_segment() {
    let Some(machine) = machine_with_overlays(1 << 30, 0).await else { return };
    let file = |number: u8| (format!("{number}").into(), (Mode::File, vec![number; 4096]));
    machine
        .checkout(&machine.path("all"), &(0..128).map(file).collect(), Method::Plain)
        .await
        .unwrap();
    let one = LowerLayers::fetch(
        machine.list(&Tree::from([file(7)])),
        crate::fixture::settings(),
        &machine.contents,
    )
    .await;
    assert!((128 * 4096 + 1..MIB).contains(&one.unwrap().held_bytes()));
}

#[tokio::test]
async fn a_symlink_that_is_too_long_for_the_kernel_is_refused() {
    let Some(machine) = machine_with_overlays(0, 64 * MIB).await else { return };
    let tree = Tree::from([(b"link".to_vec(), (Mode::Symlink, vec![b'x'; 20_000]))]);
    assert!(machine.checkout(&machine.path("job"), &tree, Method::Overlay).await.is_err());
}

#[tokio::test]
async fn a_caller_fills_only_its_share_of_the_memory_and_its_idle_files_make_way() {
    let Some(machine) = machine_with_overlays(1 << 30, 17 * MIB).await else { return };
    let pin = async |user: &str, container: &str, mark: u8| {
        let mut files = tree("job");
        files.values_mut().for_each(|(_, bytes)| bytes[0] = mark);
        let files = Vec::from_iter(machine.list(&files).iter().map(|(_, file)| *file));
        let contents = machine.contents.clone().for_caller(user.into(), container.into());
        let pinned = contents.with_memory_share().pin(&files).await.unwrap();
        let is_in_memory = |index: &usize| pinned.locate(*index).1.is_some();
        ((0..files.len()).filter(is_in_memory).count(), pinned)
    };
    // A container may have 16 of these files in memory, and a user 25.
    let jobs = [pin("a", "1", 1).await, pin("a", "2", 2).await, pin("b", "1", 3).await];
    assert_eq!(jobs.each_ref().map(|(count, _)| *count), [16, 9, 9]);
    drop(jobs);
    drop(pin("a", "1", 4).await);
    assert_eq!(pin("a", "1", 5).await.0, 16);
}
