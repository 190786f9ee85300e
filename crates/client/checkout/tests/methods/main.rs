//! Both methods against the real kernel. Where this user may not mount, overlays must be refused
//! cleanly, and `Auto` must give a plain folder. The tests then say what they skipped, and fail in CI.

mod damage;
mod faulty_supplier;
mod fixture;
mod isolation;
mod memory;
mod reuse;
mod similar;
mod trees;

use std::fs;
use std::io::Write;
use std::os::unix::fs::PermissionsExt;

use fixture::{Machine, Tree, has_changes, read_tree};
use rustix::mount::{MountPropagationFlags, mount_change};
use rustix::thread::{UnshareFlags, unshare_unsafe};
use trunkline_checkout::{Error, Method, Target, is_dormant};
use trunkline_model::Mode;

/// Every mode, sizes around the block and chunk limits, odd names, and a folder of many blocks.
fn awkward_tree() -> Tree {
    let mut tree = Tree::new();
    let bytes = |size: usize| (0..size).map(|at| (at * at / 7 + size) as u8).collect::<Vec<_>>();
    let mut add = |path: &[u8], mode, bytes: Vec<u8>| tree.insert(path.to_vec(), (mode, bytes));
    for size in [0, 1, 511, 512, 513, 4096, 8192, 8193, 70_000, 1 << 20, (3 << 20) + 5] {
        add(format!("sizes/{size}").as_bytes(), Mode::File, bytes(size));
    }
    for number in 0..400 {
        add(
            format!("wide/{}{number}", "n".repeat(number % 250)).as_bytes(),
            Mode::File,
            bytes(number),
        );
    }
    // Folders of every size around the most that fits beside an inode, and into a block.
    for length in 100..=255 {
        for name in ["a".repeat(255), "b".repeat(length)] {
            add(format!("edge/{length}/{name}").as_bytes(), Mode::File, Vec::new());
        }
    }
    for name in
        [&b"!"[..], b"-", b".a", b"a.b", b"a/b", b"a b", b"\xff\xfe", b"README", &[b'x'; 255]]
    {
        add(name, Mode::File, name.to_vec());
    }
    add(("d/".repeat(300) + "deep").as_bytes(), Mode::Exec, b"#!/bin/sh\necho ran\n".to_vec());
    add(b"links/out", Mode::Symlink, b"/etc".to_vec());
    add(b"links/long", Mode::Symlink, vec![b'y'; 4095]);
    add(b"links/module", Mode::Gitlink, Vec::new());
    tree
}

#[tokio::test]
async fn every_method_gives_exactly_the_tree_and_releases_it() {
    // An overlay has an image on the disk, an image with some contents in memory, and a tree.
    for memory_bytes in [0, 1_100_000, 1 << 30] {
        give_exactly_the_tree(Machine::with_memory(0, memory_bytes), awkward_tree()).await;
    }
    give_exactly_the_tree(Machine::new(0).busy(1 << 30), awkward_tree()).await;
}

async fn give_exactly_the_tree(machine: Machine, tree: Tree) {
    for method in machine.methods().await {
        let root = machine.path("new/job");
        assert_eq!(machine.checkout(&root, &tree, method).await.unwrap(), method);
        assert!(read_tree(&root) == tree, "{method:?}");
        let script = root.join("d/".repeat(300) + "deep");
        assert_eq!(std::process::Command::new(script).output().unwrap().stdout, b"ran\n");
        machine.release_unchanged(&root);
        assert!(!root.exists());
    }
}

/// The awkward tree, without the folders that an overlay could not move.
fn shallow_awkward_tree() -> Tree {
    let mut tree = awkward_tree();
    tree.retain(|path, _| path.iter().rposition(|byte| *byte == b'/') < Some(256));
    tree
}

#[tokio::test]
async fn volatile_takes_an_overlay_only_for_many_files_and_where_it_can() {
    let (machine, many, deep) = (Machine::new(1 << 30), shallow_awkward_tree(), awkward_tree());
    let few: Tree = many.clone().into_iter().take(5).collect();
    let has_overlays = machine.methods().await.contains(&Method::Overlay);
    let best = if has_overlays { Method::Volatile } else { Method::Plain };
    let by_default = machine.checkout(&machine.path("auto"), &many, Method::default()).await;
    assert_eq!(by_default.unwrap(), Method::Plain);
    for (name, tree, expected) in
        [("few", &few, Method::Plain), ("many", &many, best), ("deep", &deep, Method::Plain)]
    {
        let method = machine.checkout(&machine.path(name), tree, Method::Volatile).await.unwrap();
        assert_eq!(method, expected);
    }
    // No kernel takes an image from tmpfs, so this fails late, after the layers have been made.
    let machine = Machine::within("/dev/shm".as_ref(), 1 << 30);
    let root = machine.path("job");
    let refusal = machine.checkout(&root, &many, Method::Overlay).await;
    assert!(matches!(refusal, Err(Error::CannotMount(_))) && !root.exists());
    assert_eq!(machine.checkout(&root, &many, Method::Volatile).await.unwrap(), Method::Plain);
    assert!(read_tree(&root) == many && !is_dormant(&root));
}

#[tokio::test]
async fn a_job_changes_neither_its_neighbour_nor_the_cache_and_keeps_its_work() {
    let (machine, tree) = (Machine::new(1 << 30), awkward_tree());
    for method in machine.methods().await {
        let [vandal, neighbour, later] =
            ["a", "b", "c"].map(|n| machine.path(&format!("{method:?}{n}")));
        machine.checkout(&vandal, &tree, method).await.unwrap();
        machine.checkout(&neighbour, &tree, method).await.unwrap();
        let mut file = fs::File::options().write(true).open(vandal.join("sizes/70000")).unwrap();
        file.write_all(b"scribble").unwrap();
        // Changing only a file's name or mode must copy its bytes too.
        fs::rename(vandal.join("sizes/8193"), vandal.join("renamed")).unwrap();
        let large = vandal.join(format!("sizes/{}", 1 << 20));
        fs::set_permissions(&large, fs::Permissions::from_mode(0o777)).unwrap();
        fs::File::options().write(true).open(large).unwrap().set_len(9000).unwrap();
        assert!(fs::read(vandal.join("renamed")).unwrap() == tree[&b"sizes/8193"[..]].1);
        fs::rename(vandal.join("wide"), vandal.join("moved")).unwrap();
        fs::remove_file(vandal.join("sizes/1")).unwrap();
        machine.checkout(&later, &tree, method).await.unwrap();
        assert!(read_tree(&neighbour) == tree && read_tree(&later) == tree);

        let changed = read_tree(&vandal);
        assert!(has_changes(&vandal) && !has_changes(&neighbour));
        let refusal = machine.release(vandal.clone(), false);
        assert!(matches!(refusal, Err(Error::State(_))) && read_tree(&vandal) == changed);
        machine.release(vandal.clone(), true).unwrap();
        assert!(!vandal.exists());
    }
}

#[tokio::test]
async fn a_crafted_listing_cannot_write_through_a_symlink() {
    let machine = Machine::new(1 << 30);
    let outside = machine.path("outside");
    fs::create_dir(&outside).unwrap();
    let link = (Mode::Symlink, outside.as_os_str().as_encoded_bytes().to_vec());
    let tree = Tree::from([(b"a".to_vec(), link), (b"a/b".to_vec(), (Mode::File, b"x".to_vec()))]);
    for method in machine.methods().await {
        assert!(machine.checkout(&machine.path("new/job"), &tree, method).await.is_err());
        assert_eq!(fs::read_dir(&outside).unwrap().count(), 0);
        assert!(!machine.path("new").exists(), "a failed checkout leaves nothing");
    }
}

#[tokio::test]
async fn other_peoples_folders_are_left_alone() {
    let machine = Machine::new(1 << 30);
    let home = machine.path("home");
    fs::create_dir_all(home.join(".trunkline/namesake")).unwrap();
    for path in [home.clone(), home.join("missing/..")] {
        assert!(matches!(Target::claim(&path), Err(Error::Occupied(_))));
    }
    let refusal = machine.release(home.clone(), true);
    assert!(matches!(refusal, Err(Error::NotAWorkingCopy(_))));
    assert!(home.join(".trunkline/namesake").exists() && !home.join("missing").exists());

    let job = machine.path("job");
    let claimed = Target::claim(&job).unwrap();
    let rival = std::thread::spawn(move || Target::claim(&job));
    fs::write(claimed.root().join(".trunkline/half written"), "").unwrap();
    // No condition shows that the rival is waiting. A slow machine only makes this check lenient.
    std::thread::sleep(std::time::Duration::from_millis(200));
    assert!(!rival.is_finished(), "the rival did not wait for the first claim");
    drop(claimed);
    let second = rival.join().unwrap().expect("it has waited until the first was undone");
    assert!(!second.root().join(".trunkline/half written").exists());
}

#[tokio::test]
async fn an_overlay_outlives_its_cache_and_comes_back_with_its_work() {
    // Another test's new mount namespace would get a copy of the overlay, and keep it in use.
    #[expect(unsafe_code, reason = "it is unsafe for descriptor tables, which stay shared here")]
    // SAFETY: only the mounts, the root, the current folder and the umask become private.
    if unsafe { unshare_unsafe(UnshareFlags::NEWNS) }.is_ok() {
        mount_change("/", MountPropagationFlags::REC | MountPropagationFlags::PRIVATE).unwrap();
    }
    if !Machine::new(0).methods().await.contains(&Method::Overlay) {
        return;
    }
    let capacity_bytes = 1 << 30;
    for (machine, method) in [
        (Machine::new(capacity_bytes), Method::Overlay),
        (Machine::new(capacity_bytes).busy(1 << 30), Method::Volatile),
        (Machine::with_memory(capacity_bytes, 0), Method::Overlay),
    ] {
        let tree = if method == Method::Overlay { awkward_tree() } else { shallow_awkward_tree() };
        outlive_the_cache(&machine, &tree, method).await;
    }
}

async fn outlive_the_cache(machine: &Machine, tree: &Tree, method: Method) {
    let root = machine.path("job");
    fs::create_dir(&root).unwrap();
    fs::set_permissions(&root, fs::Permissions::from_mode(0o700)).unwrap();
    assert_eq!(machine.checkout(&root, tree, method).await.unwrap(), method);
    assert_eq!(root.metadata().unwrap().permissions().mode() & 0o777, 0o700);
    machine.wipe_cache();
    assert!(read_tree(&root) == *tree);
    fs::write(root.join("sizes/513"), "edited").unwrap();
    fs::rename(root.join("wide"), root.join("a/moved")).unwrap();
    fs::rename(root.join("sizes/70000"), root.join("renamed")).unwrap();
    fs::rename(root.join("sizes"), root.join("a/sizes")).unwrap();
    fs::remove_file(root.join("-")).unwrap();
    let changed = read_tree(&root);

    rustix::mount::unmount(&root, rustix::mount::UnmountFlags::DETACH).unwrap();
    assert!(matches!(Target::claim(&root), Err(Error::Dormant(_))));
    assert!(matches!(machine.release(root.clone(), false), Err(Error::Dormant(_))));
    machine.resume(&root, tree).await.unwrap();
    assert!(read_tree(&root) == changed);

    // A resume that is killed while it empties the work folder leaves no such folder.
    rustix::mount::unmount(&root, rustix::mount::UnmountFlags::DETACH).unwrap();
    fs::remove_dir_all(root.join(".trunkline/layers/work")).unwrap();
    machine.resume(&root, tree).await.unwrap();
    assert!(read_tree(&root) == changed);

    // `rm -rf` takes all but the mount, which must still be releasable.
    assert!(fs::remove_dir_all(&root).is_err());
    machine.release(root.clone(), true).unwrap();
    assert!(!root.exists());
}
