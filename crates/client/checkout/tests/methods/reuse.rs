//! A reused folder holds exactly the new files, whatever the last job did in it.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, symlink};
use std::process::Command;

use rand::SeedableRng;
use rand::rngs::StdRng;
use trunkline_checkout::{Error, Method};
use trunkline_model::{Mode, pack_content};

use crate::fixture::{Machine, Tree, has_changes, read_tree};
use crate::similar::mutate;

/// Each file holds its own path.
fn tree(paths: &str) -> Tree {
    paths.split(' ').map(|path| (path.into(), (Mode::File, path.into()))).collect()
}

#[tokio::test]
async fn nothing_is_left_of_the_last_job() {
    let machine = Machine::new(1 << 30);
    let (root, outside) = (machine.path("job"), machine.path("outside"));
    let files = tree("same shut/same edited exec linked gone a/x b/x through/x");
    machine.reuse(&root, &files, Method::Plain).await.unwrap();
    let status = |path: &str| root.join(path).metadata().unwrap();
    let modified = status("edited").modified();
    let held = ["same", "shut/same", "shut", ".trunkline"]
        .map(|path| File::open(root.join(path)).unwrap());

    fs::write(root.join("edited"), "EDITED").unwrap();
    File::open(root.join("edited")).unwrap().set_modified(modified.unwrap()).unwrap();
    fs::set_permissions(root.join("exec"), Permissions::from_mode(0o755)).unwrap();
    fs::hard_link(root.join("linked"), machine.path("link")).unwrap();
    fs::remove_file(root.join("gone")).unwrap();
    for (from, to) in [("a", "c"), ("b", "a"), ("c", "b")] {
        fs::rename(root.join(from), root.join(to)).unwrap();
    }
    fs::rename(root.join("through"), &outside).unwrap();
    symlink(&outside, root.join("through")).unwrap();
    fs::create_dir_all(root.join("out/.git/empty")).unwrap();
    for path in ["shut/built", "out/built", ".trunkline/notes"] {
        fs::write(root.join(path), "left over").unwrap();
    }
    symlink(outside.join("x"), root.join(".trunkline/unfinished")).unwrap();
    fs::set_permissions(root.join("shut"), Permissions::from_mode(0o000)).unwrap();

    machine.reuse(&root, &files, Method::Plain).await.unwrap();
    assert_eq!(read_tree(&root), files);
    // A process that the last job has left behind holds nothing of the new checkout.
    assert_eq!(held.map(|file| file.metadata().unwrap().nlink()), [0; 4]);
    assert_eq!((status("linked").nlink(), status("shut").mode() & 0o7777), (1, 0o755));
    assert_eq!(fs::read(outside.join("x")).unwrap(), b"through/x");
    assert!(!root.join(".trunkline/notes").exists());
    machine.release_unchanged(&root);
}

#[tokio::test]
async fn no_folder_keeps_the_attributes_that_the_last_job_gave_it() {
    let machine = Machine::new(1 << 30);
    let root = machine.path("job");
    machine.reuse(&root, &tree("open/deep/same"), Method::Plain).await.unwrap();
    // This is how the kernel stores `setfacl -d -m u::rwx,g::rwx,o::rwx`.
    let entries = [1, 4, 32].map(|tag| [tag, 0, 7, 0, 255, 255, 255, 255]);
    let (name, acl) =
        ("system.posix_acl_default", [&[2, 0, 0, 0], entries.as_flattened()].concat());
    rustix::fs::setxattr(root.join("open"), name, &acl, rustix::fs::XattrFlags::empty()).unwrap();

    let files = tree("open/deep/same open/new");
    machine.reuse(&root, &files, Method::Plain).await.unwrap();
    assert_eq!(read_tree(&root), files);
    assert_eq!(root.join("open/new").metadata().unwrap().mode() & 0o777, 0o644);
}

#[tokio::test]
async fn a_write_through_a_memory_map_is_found_where_it_changes_no_time() {
    let machine = Machine::within("/dev/shm".as_ref(), 1 << 30);
    let (root, files) = (machine.path("job"), tree("mapped"));
    machine.reuse(&root, &files, Method::Plain).await.unwrap();
    let script =
        "import mmap; f = open('mapped', 'r+b'); m = mmap.mmap(f.fileno(), 0); m[0] = m[1]";
    assert!(
        Command::new("python3").args(["-c", script]).current_dir(&root).status().unwrap().success()
    );
    assert_ne!(read_tree(&root), files);
    machine.reuse(&root, &files, Method::Plain).await.unwrap();
    assert_eq!(read_tree(&root), files);
}

#[tokio::test]
async fn each_of_a_run_of_jobs_in_one_folder_gets_exactly_its_tree() {
    let (machine, mut files) = (Machine::new(1 << 30), Tree::new());
    let (root, mut random) = (machine.path("job"), StdRng::seed_from_u64(2));
    for round in 0..60 {
        (0..3).for_each(|_| mutate(&mut files, &mut random));
        files.extend(tree("always"));
        machine.reuse(&root, &files, Method::Plain).await.unwrap();
        assert!(read_tree(&root) == files && !has_changes(&root), "round {round}");
    }
    let best = *machine.methods().await.last().unwrap();
    assert_eq!(machine.reuse(&root, &tree("other"), best).await.unwrap(), best);
    assert_eq!(read_tree(&root), tree("other"));
}

#[tokio::test]
async fn another_folder_is_refused_and_a_failure_leaves_no_working_copy() {
    let machine = Machine::new(1 << 30);
    let (home, root) = (machine.path("home"), machine.path("job"));
    fs::create_dir_all(home.join(".trunkline/namesake")).unwrap();
    let refusal = machine.reuse(&home, &tree("a"), Method::Plain).await;
    assert!(
        matches!(refusal, Err(Error::Occupied(_))) && home.join(".trunkline/namesake").exists()
    );

    machine.reuse(&root, &tree("a b"), Method::Plain).await.unwrap();
    let damaged = machine.list(&tree("c"))[0].1.content.into();
    let forged = pack_content(b"x", Mode::File).1[0].packed().clone();
    machine.region.objects.lock().get_mut(&damaged).unwrap().packed = forged;
    assert!(machine.reuse(&root, &tree("a c"), Method::Plain).await.is_err());
    assert_eq!(fs::read_dir(&root).unwrap().count(), 0);
}
