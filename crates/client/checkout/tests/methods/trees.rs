//! A job inherits the files of finished jobs, and still has an ordinary folder of its own.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use trunkline_checkout::Method;
use trunkline_model::Mode;

use crate::fixture::{Machine, Tree, read_tree};
use crate::memory::machine_with_overlays;

const MIB: u64 = 1 << 20;

pub fn tree(files: &[(&str, &str)]) -> Tree {
    let file = |(path, text): &(&str, &str)| ((*path).into(), (Mode::File, (*text).into()));
    files.iter().map(file).collect()
}

async fn check_out(machine: &Machine, job: &str, tree: &Tree) {
    machine.checkout(&machine.path(job), tree, Method::Overlay).await.unwrap();
    assert_eq!(read_tree(&machine.path(job)), *tree);
}

/// A released job's tree is idle once it has given back its share of the memory.
pub fn release_all(machine: &Machine, jobs: &[&str]) {
    jobs.iter().for_each(|job| machine.release(machine.path(job), true).unwrap());
    machine.wait_until(|| machine.cache.running_memory_bytes() == 0);
}

fn links_and_ctime(path: &Path) -> (u64, i64, i64) {
    let file = path.metadata().unwrap();
    (file.nlink(), file.ctime(), file.ctime_nsec())
}

#[tokio::test]
async fn a_job_inherits_folders_and_files_of_several_jobs_with_new_times_and_without_their_edits() {
    let Some(machine) = machine_with_overlays(1 << 30, 64 * MIB).await else { return };
    check_out(&machine, "one", &tree(&[("a/whole/x", "1"), ("a/part", "2"), ("a/left", "3")]))
        .await;
    check_out(&machine, "two", &tree(&[("a/part", "old"), ("b/y", "4")])).await;
    let inode = |path: &str| machine.path(path).metadata().unwrap().ino();
    let before = ["one/a/whole/x", "one/a/part", "two/b/y"].map(inode);
    fs::write(machine.path("one/a/whole/x"), "edited").unwrap();
    assert_eq!(inode("one/a/whole/x"), before[0]);
    fs::write(machine.path("two/b/built"), "").unwrap();
    let built_at = machine.path("two/b/built").metadata().unwrap().modified().unwrap();
    release_all(&machine, &["one", "two"]);

    let third = tree(&[("a/whole/x", "1"), ("a/part", "2"), ("a/new", "5"), ("b/y", "4")]);
    check_out(&machine, "three", &third).await;
    assert_eq!(["three/a/whole/x", "three/a/part", "three/b/y"].map(inode), before);
    let modified = |path| machine.path("three").join(path).metadata().unwrap().modified().unwrap();
    assert!(modified("a/new") > built_at);
    assert_eq!(["a/whole/x", "a/part", "b/y"].map(modified), [modified("a/new"); 3]);

    // The first job's folder `a` has lost two of its files, and must not be handed on as whole.
    check_out(&machine, "four", &tree(&[("a/whole/x", "1"), ("a/part", "2"), ("a/left", "3")]))
        .await;
}

#[tokio::test]
async fn files_have_one_link_and_a_still_ctime_while_other_jobs_come_and_go() {
    let Some(machine) = machine_with_overlays(1 << 30, 64 * MIB).await else { return };
    let (machine, files) = (machine.busy(1 << 30), tree(&[("a/x", "1"), ("y", "2")]));
    check_out(&machine, "one", &files).await;
    let before = links_and_ctime(&machine.path("one/a/x"));
    assert_eq!(before.0, 1);
    for job in ["two", "three"] {
        check_out(&machine, job, &files).await;
        machine.release(machine.path(job), true).unwrap();
    }
    assert_eq!(links_and_ctime(&machine.path("one/a/x")), before);

    // A reader must see a write through another descriptor, although the write copies the file up.
    let reader = File::open(machine.path("one/y")).unwrap();
    fs::write(machine.path("one/y"), "edited").unwrap();
    assert_eq!(std::io::read_to_string(reader).unwrap(), "edited");
}

#[tokio::test]
async fn a_process_that_a_job_left_behind_keeps_its_files_and_sees_none_of_the_next_job() {
    let Some(machine) = machine_with_overlays(1 << 30, 64 * MIB).await else { return };
    let first = tree(&[("a/x", "1"), ("a/y", "2")]);
    check_out(&machine, "one", &first).await;
    let left_behind = File::open(machine.path("one")).unwrap();
    machine.release(machine.path("one"), true).unwrap();
    let second = tree(&[("a/x", "1"), ("a/secret", "3")]);
    check_out(&machine, "two", &second).await;

    let old = Path::new("/proc/self/fd").join(left_behind.as_raw_fd().to_string());
    assert_eq!(fs::read(old.join("a/x")).unwrap(), b"1");
    assert!(!old.join("a/secret").exists());
    let _ = fs::write(old.join("a/x"), "scribble");
    assert_eq!(read_tree(&machine.path("two")), second);
}

#[tokio::test]
async fn a_job_waits_for_the_memory_of_a_short_job_but_not_of_a_long_one() {
    let Some(machine) = machine_with_overlays(1 << 30, MIB).await else { return };
    let large = "x".repeat(600_000);
    let files = tree(&[("file", &large)]);
    check_out(&machine, "short", &files).await;
    let (listing, contents) = (machine.list(&files), machine.contents.clone());
    let mut waiting = std::pin::pin!(contents.tree(&listing, crate::fixture::settings()));
    assert!(futures::poll!(&mut waiting).is_pending());
    release_all(&machine, &["short"]);
    let long = waiting.await.unwrap();
    assert!(long.is_some());

    assert!(contents.tree(&listing, crate::fixture::settings()).await.unwrap().is_none());
    check_out(&machine, "with an image", &files).await;
    assert!(machine.cache.memory_bytes() <= MIB);
}
