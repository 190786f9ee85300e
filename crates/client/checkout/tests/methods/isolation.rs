//! Nothing that a job does in its overlay reaches a later job, which may inherit its files.

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::SystemTime;

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use trunkline_checkout::Method;
use trunkline_model::Mode;

use crate::fixture::{Machine, Tree, read_tree};
use crate::memory::machine_with_overlays;
use crate::trees::{release_all, tree};

/// What a job may do to the file `$1`, in the folder `$2`.
const CHANGES: [&str; 12] = [
    "cp -p $1 times; printf '!' | dd of=$1 conv=notrunc status=none; touch -r times $1",
    "python3 -c \"import mmap, sys; file = open('$1', 'r+b'); map = mmap.mmap(file.fileno(), 0); map[0] ^= 1\"",
    "python3 -c \"import os; [os.setxattr(path, 'trusted.note', b'1') for path in ('$1', '$2')]\"",
    "chmod 700 $1 $2",
    "chown 7 $1 $2",
    "rm $1",
    "rm $1; mkdir $1",
    "ln $1 second",
    "mv $1 moved; cp -p moved $1; echo more >> $1",
    "mkdir $2/output; touch $2/output/built $2/.hidden",
    "mv $2 moved; ln -s $PWD/moved $2",
    "mv a/a swapped && mv a/b a/a && mv swapped a/b",
];

/// Keeps only a memory map of `view/x`. Python's own `mmap` would keep a descriptor too.
const WRITE_THROUGH_MAP: &str = "import ctypes, mmap, os, sys
libc, file = ctypes.CDLL(None), os.open('view/x', os.O_RDWR)
libc.mmap.restype = ctypes.c_void_p
address = libc.mmap(None, 1, mmap.PROT_WRITE, mmap.MAP_SHARED, file, 0)
os.close(file); os.system('umount -l view; echo ready'); sys.stdin.read(); ctypes.memset(address, 0, 1)";

/// Its mounts are private. A copy of one in another test's namespace would keep its memory in use.
#[expect(unsafe_code, reason = "unsharing is unsafe for descriptor tables, which stay shared here")]
async fn machine() -> Option<Machine> {
    use rustix::mount::{MountPropagationFlags as Flags, mount_change};
    // SAFETY: only the mounts, the root, the current folder and the umask become private.
    if unsafe { rustix::thread::unshare_unsafe(rustix::thread::UnshareFlags::NEWNS) }.is_ok() {
        mount_change("/", Flags::PRIVATE | Flags::REC).unwrap();
    }
    machine_with_overlays(1 << 30, 1 << 20).await
}

fn shell(folder: &Path, script: &str) -> Command {
    let mut command = Command::new("sh");
    command.current_dir(folder).args(["-c", script, "sh"]);
    command
}

fn change(root: &Path, script: &str, file: &str) -> bool {
    let folder = Path::new(file).parent().unwrap();
    shell(root, script).arg(file).arg(folder).output().unwrap().status.success()
}

async fn check_out(machine: &Machine, job: &str, files: &Tree) {
    let (root, start) = (machine.path(job), SystemTime::now());
    machine.checkout(&root, files, Method::Overlay).await.unwrap();
    assert_eq!(read_tree(&root), *files);
    let paths = files.keys().map(|path| root.join(str::from_utf8(path).unwrap()));
    for file in paths.filter(|path| !path.is_symlink()) {
        for path in file.ancestors().take_while(|path| *path != root) {
            let found = path.metadata().unwrap();
            assert!(found.modified().unwrap() >= start, "{path:?}");
            assert!([0o644, 0o755].contains(&(found.mode() & 0o7777)), "{path:?}");
            assert!(found.uid() == 0 && (found.is_dir() || found.nlink() == 1), "{path:?}");
            assert!(rustix::fs::getxattr(path, "trusted.note", &mut [0; 1]).is_err(), "{path:?}");
        }
    }
}

fn files() -> Tree {
    tree(&[("a/a/x", "one"), ("a/b/x", "two"), ("a/kept/x", "three")])
}

#[tokio::test]
async fn the_next_job_sees_no_kind_of_change() {
    let Some(machine) = machine().await else { return };
    check_out(&machine, "job", &files()).await;
    for script in CHANGES {
        assert!(change(&machine.path("job"), script, "a/a/x"), "{script}");
        release_all(&machine, &["job"]);
        check_out(&machine, "job", &files()).await;
    }

    machine.cache.forget_trees();
    release_all(&machine, &["job"]);
    assert_eq!(machine.cache.memory_bytes(), 0);
}

#[tokio::test]
async fn a_process_that_a_job_left_behind_reaches_no_file_of_the_next_job() {
    let Some(machine) = machine().await else { return };
    fs::create_dir(machine.path("view")).unwrap();
    let later = "echo ready; read line; cat secret; echo scribble >x; echo scribble >&3";
    let bound = "mount --bind a/a ../view; cd ../view; umount ../job";
    for script in [
        format!("cd a/a; {later}"),
        format!("exec 3>>a/a/x; cd ../view; {later}"),
        format!("exec unshare -m sh -c '{bound}; cd ..; echo ready; read line; cd view; {later}'"),
        format!("exec unshare -m sh -c '{bound}; umount -l .; {later}'"),
        format!("exec unshare -m sh -c '{bound}; exec 3>>x; cd ..; umount -l view; {later}'"),
        format!("exec unshare -m sh -c '{bound}; cd ..; exec python3 -c \"$WRITE_THROUGH_MAP\"'"),
    ] {
        check_out(&machine, "job", &files()).await;
        let mut command = shell(&machine.path("job"), &script);
        command.env("WRITE_THROUGH_MAP", WRITE_THROUGH_MAP);
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null());
        let mut left_behind = command.spawn().unwrap();
        let mut lines = BufReader::new(left_behind.stdout.take().unwrap()).lines();
        assert_eq!(lines.next().unwrap().unwrap(), "ready");
        machine.release(machine.path("job"), true).unwrap();

        check_out(&machine, "next", &files()).await;
        fs::write(machine.path("next/a/a/secret"), "secret\n").unwrap();
        left_behind.wait().unwrap();
        assert!(lines.all(|line| line.unwrap() != "secret"), "{script}");
        fs::remove_file(machine.path("next/a/a/secret")).unwrap();
        assert_eq!(read_tree(&machine.path("next")), files(), "{script}");
        release_all(&machine, &["next"]);
    }
}

#[tokio::test]
async fn a_descriptor_of_a_process_that_is_older_than_the_job_reaches_no_file_of_the_next_job() {
    let Some(machine) = machine().await else { return };
    check_out(&machine, "job", &files()).await;
    let kept = File::open(machine.path("job/a/a/x")).unwrap();
    machine.release(machine.path("job"), true).unwrap();
    check_out(&machine, "next", &files()).await;
    let _ = fs::write(format!("/proc/self/fd/{}", kept.as_raw_fd()), "scribble");
    assert_eq!(read_tree(&machine.path("next")), files());

    let run = |script| assert!(shell(&machine.path("."), script).status().unwrap().success());
    run("mkdir view && mount --bind next/a/a view");
    let kept = File::open(machine.path("view/x")).unwrap();
    run("umount --lazy view");
    machine.release(machine.path("next"), true).unwrap();
    check_out(&machine, "last", &files()).await;
    let _ = fs::write(format!("/proc/self/fd/{}", kept.as_raw_fd()), "scribble");
    assert_eq!(read_tree(&machine.path("last")), files());
}

#[tokio::test]
async fn a_mount_that_no_process_shows_keeps_only_its_own_files_and_their_memory() {
    use rustix::mount::{OpenTreeFlags, open_tree};
    let Some(machine) = machine().await else { return };
    check_out(&machine, "job", &files()).await;
    let bind = OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC;
    let hidden = File::from(open_tree(rustix::fs::CWD, machine.path("job/a/a"), bind).unwrap());
    machine.release(machine.path("job"), true).unwrap();
    assert_ne!(machine.cache.running_memory_bytes(), 0);

    check_out(&machine, "next", &files()).await;
    assert_ne!(hidden.metadata().unwrap().dev(), machine.path("next").metadata().unwrap().dev());
    let _ = fs::write(format!("/proc/self/fd/{}/x", hidden.as_raw_fd()), "scribble");
    assert_eq!(read_tree(&machine.path("next")), files());
    drop(hidden);
    release_all(&machine, &["next"]);
}

/// Files at paths of few names, so that one tree has a file where the next has a folder.
fn random_tree(random: &mut StdRng) -> Tree {
    let mut files = Tree::new();
    for _ in 0..random.random_range(1..80) {
        let depth = *[2, 3, 4, 4, 4, 4, 4, 4].choose(random).unwrap();
        let names = Vec::from_iter((0..depth).map(|_| *["a", "b", "a.b"].choose(random).unwrap()));
        let path = names.join("/");
        let overlaps = |other: &Vec<u8>| {
            let other = Path::new(str::from_utf8(other).unwrap());
            other.starts_with(&path) || Path::new(&path).starts_with(other)
        };
        let file = match random.random_range(0..12) {
            0 => (Mode::Gitlink, Vec::new()),
            1 => (Mode::Symlink, b"nowhere".into()),
            2 => (Mode::Exec, path.clone().into()),
            3 => (Mode::File, b"another version".into()),
            _ => (Mode::File, path.clone().into()),
        };
        if !files.keys().any(overlaps) {
            files.insert(path.into(), file);
        }
    }
    files
}

#[tokio::test]
async fn overlapping_jobs_that_change_their_files_each_get_exactly_their_own() {
    let Some(machine) = machine().await else { return };
    let random = &mut StdRng::seed_from_u64(1);
    for _ in 0..40 {
        for job in ["one", "two"] {
            let files = random_tree(random);
            check_out(&machine, job, &files).await;
            let file = str::from_utf8(files.keys().choose(random).unwrap()).unwrap();
            change(&machine.path(job), CHANGES.choose(random).unwrap(), file);
        }
        release_all(&machine, &["one", "two"]);
        machine.wait_until(|| machine.cache.memory_bytes() <= 1 << 20);
    }
}
