//! Writes through a shared memory map, of which the file system hears late or never.

use super::{Kind, elsewhere, printed};
use crate::harness::{Cluster, needs};

/// A command that maps the file `data` as `m`, closes its descriptors, and runs these statements.
/// In them, `run` runs a shell command.
fn while_mapped(statements: &str) -> String {
    let program = format!(
        "import mmap, os, subprocess
run = lambda command: subprocess.run(command, shell=True, check=True, stdout=subprocess.DEVNULL)
m = mmap.mmap(os.open('data', os.O_RDWR), 0)
os.closerange(3, 100)
{statements}"
    );
    format!("python3 -c {}", shlex::try_quote(&program).unwrap())
}

/// Large enough for its hash to be cached.
const LARGE_FILE: &str = "seq 100000 > data";
/// The hash of a file is cached only once the clock has moved past its last change.
const STATUS: &str =
    "run('until touch $HOME/now; [ $HOME/now -nt data ]; do :; done; trunkline status')";

#[test]
fn a_second_write_to_a_mapped_page_is_not_hidden_by_a_cached_hash() {
    if !needs::programs(&["python3"]) {
        return;
    }
    let write = while_mapped(&format!("m[:1] = b'1'; {STATUS}; m[:1] = b'X'"));
    let script = format!("{write}; quietly land -m Mapped; trunkline cat data | sed -n 1p");
    let volatile = needs::overlays().then_some("trunkline checkout --method volatile");
    for command in Kind::all().into_iter().map(Kind::command).chain(volatile) {
        let cluster = Cluster::small();
        elsewhere(&cluster, LARGE_FILE);
        cluster.shell(&format!("{command} work")).ok();
        assert_eq!(printed(&cluster, &format!("HOME=$top; {script}")), "X\n", "{command}");
    }
}

/// There, a write to a page that was first read changes no time at all.
#[test]
fn a_mapped_write_on_a_tmpfs_is_not_hidden_by_a_cached_hash() {
    if !needs::programs(&["python3"]) {
        return;
    }
    let cluster = Kind::Plain.in_new_cluster(LARGE_FILE);
    let write = while_mapped(&format!("m[:1]; {STATUS}; m[:1] = b'X'"));
    let script = format!(
        "HOME=$(mktemp -dp /dev/shm); trap 'rm -r $HOME' EXIT
        quietly checkout $HOME/work --method plain; cd $HOME/work
        {write}; quietly land -m Mapped; trunkline cat data | sed -n 1p"
    );
    assert_eq!(printed(&cluster, &script), "X\n");
}

/// Such an overlay does not tell what kind of file system holds its files.
#[test]
fn a_mapped_write_on_an_overlay_over_a_tmpfs_is_not_hidden_by_a_cached_hash() {
    if !needs::root() || !needs::overlays() || !needs::programs(&["python3", "unshare"]) {
        return;
    }
    let cluster = Kind::Plain.in_new_cluster(LARGE_FILE);
    let write = while_mapped(&format!("m[:1] = b'1'; {STATUS}; m[:1] = b'X'"));
    let script = format!(
        "mkdir memory; mount -t tmpfs memory memory; cd memory; mkdir upper scratch both; HOME=$PWD
        mount -t overlay -o lowerdir=../work,upperdir=upper,workdir=scratch both both; cd both
        {write}; trunkline land -m Mapped > /dev/null; trunkline cat data | sed -n 1p"
    );
    let shown =
        cluster.finish(cluster.command("unshare").args(["--mount", "bash", "-ec", &script]));
    assert_eq!(shown.ok(), "X\n");
}

#[test]
fn a_pull_merges_a_write_to_a_file_that_is_still_mapped() {
    if !needs::programs(&["python3"]) {
        return;
    }
    // Starting a program would write the page back, so the shell starts the pull.
    let write = while_mapped("m[:1] = b'X'; print(flush=True); input()");
    let script = format!(
        "elsewhere 'sed -i s/9/nine/ data'; coproc {{ {write}; }}
        read <&${{COPROC[0]}}; quietly pull; echo >&${{COPROC[1]}}; wait; xargs < data"
    );
    for kind in Kind::all() {
        let cluster = kind.in_new_cluster("seq 9 > data");
        assert_eq!(printed(&cluster, &script), "X 2 3 4 5 6 7 8 nine\n", "{kind:?}");
    }
}

#[test]
fn a_land_takes_a_write_to_a_file_that_is_still_mapped() {
    if !needs::programs(&["python3"]) {
        return;
    }
    // Starting a program would write the page back, so the shell starts the commands.
    let write = while_mapped("for byte in b'XY': m[0] = byte; print(flush=True); input()");
    let script = format!(
        "coproc {{ {write}; }}
        for round in 1 2; do
            read <&${{COPROC[0]}}; code land -m Mapped; trunkline cat data | sed -n 1p
            echo >&${{COPROC[1]}}
        done; wait"
    );
    for kind in Kind::all() {
        let cluster = kind.in_new_cluster(LARGE_FILE);
        assert_eq!(printed(&cluster, &script), "0\nX\n0\nY\n", "{kind:?}");
    }
}

#[test]
fn a_mount_sees_a_mapped_write_on_a_kernel_without_openat2() {
    if !(needs::fuse() && needs::programs(&["python3", "strace"])) {
        return;
    }
    let cluster = Kind::Mount.in_new_cluster(LARGE_FILE);
    // Such a kernel lacks `close_range` too. The node cache inherits the tracer, which ends with it.
    let remount = "trunkline daemon stop; strace -DD -f --seccomp-bpf -qq -o /dev/null \\
        -e trace=openat2,close_range -e inject=openat2,close_range:error=ENOSYS \
        trunkline mount work &> /dev/null";
    cluster.shell(remount).ok();
    let write = while_mapped("m[0] = ord('X'); print(flush=True); input()");
    let script = format!(
        "coproc {{ {write}; }}
        read <&${{COPROC[0]}}; trunkline diff --name-only; echo >&${{COPROC[1]}}; wait"
    );
    assert_eq!(printed(&cluster, &script), "data\n");
}

/// The kernel stops writing back for `syncfs` once many requests are under way.
#[test]
fn a_mount_sees_writes_to_many_files_that_are_still_mapped() {
    if !(needs::fuse() && needs::programs(&["python3"])) {
        return;
    }
    let cluster =
        Kind::Mount.in_new_cluster("seq 9 > data; for n in {1..900}; do seq 6000 > $n; done");
    let write = while_mapped(
        "import resource; resource.setrlimit(resource.RLIMIT_NOFILE, (2000, 2000))
maps = [mmap.mmap(os.open(str(n), os.O_RDWR), 0) for n in range(1, 901)]
for m in maps: m[::8192] = b'XXXX'
print(flush=True); input()",
    );
    let script = format!(
        "coproc {{ {write}; }}
        read <&${{COPROC[0]}}; trunkline diff --name-only | wc -l; echo >&${{COPROC[1]}}; wait"
    );
    assert_eq!(printed(&cluster, &script), "900\n");
}

/// The kernel may write nothing back for `syncfs` while its requests are taken up by reads.
#[test]
fn a_mount_with_many_waiting_reads_does_not_pass_over_a_mapped_write() {
    if !(needs::fuse() && needs::programs(&["python3"])) {
        return;
    }
    let files = "seq 9 > data; mkdir {1..900}; for n in {1..900}; do echo $n > $n/file; done";
    let cluster = Kind::Mount.in_new_cluster(files);
    let nodes = ["replica-1", "cache-1"].map(|name| cluster.node(name).pid.unwrap().to_string());
    let nodes = nodes.join(" ");
    let write = while_mapped(
        "files = [os.open(f'{n}/file', os.O_RDONLY) for n in range(1, 901)]
m[0]; print(flush=True); input()
for file in files: os.posix_fadvise(file, 0, 0, os.POSIX_FADV_WILLNEED)
m[0] = ord('X'); print(flush=True); input()",
    );
    let script = format!(
        "coproc {{ {write}; }}
        read <&${{COPROC[0]}}; kill -STOP {nodes}; echo >&${{COPROC[1]}}; read <&${{COPROC[0]}}
        code diff --name-only; kill -CONT {nodes}
        until trunkline diff --name-only 2> /dev/null; do :; done; echo >&${{COPROC[1]}}; wait"
    );
    assert_eq!(printed(&cluster, &script), "75\ndata\n");
}
