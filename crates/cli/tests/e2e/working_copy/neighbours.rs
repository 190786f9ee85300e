//! What lies in or around a working copy and is not its own: other users' state, other mounts and
//! working copies, other commands, and the ignore rules above it.

use insta::assert_snapshot;

use super::{Kind, elsewhere, in_every_kind, transcript};
use crate::harness::{Cluster, needs};

#[test]
fn ignored_files_are_neither_deleted_nor_committed_while_the_rules_cannot_be_had() {
    let cluster = Cluster::small();
    elsewhere(&cluster, "mkdir app; echo 1 > app/file; echo .env > .gitignore");
    cluster.run("checkout work app").ok();
    assert_snapshot!(transcript(&cluster, "work", r"
        echo secret > app/.env; echo new > app/new
        offline() { TRUNKLINE_TOKEN= trunkline $@; }
        offline revert --all
        echo 2 > app/file; offline commit -m All
        offline commit -m Named app/file app/new
        trunkline status; cat app/.env
    "), @r#"
    $ echo secret > app/.env; echo new > app/new
    $ offline() { TRUNKLINE_TOKEN= trunkline $@; }
    $ offline revert --all
    Error: cannot tell whether "app/.env" is ignored, since a `.gitignore` cannot be fetched
    Hint: name or `trunkline track` the new files that you mean, or wait for the cluster
    [exit 75]
    $ echo 2 > app/file; offline commit -m All
    Error: cannot tell whether "app/.env" is ignored, since a `.gitignore` cannot be fetched
    Hint: name or `trunkline track` the new files that you mean, or wait for the cluster
    [exit 75]
    $ offline commit -m Named app/file app/new
    Committed <id> Named (2 files).
    $ trunkline status; cat app/.env
    Based on trunk 1.
    Local commits, oldest first:
      <id> Named (2 files)
    Nothing to commit.
    secret
    "#);
}

#[test]
fn work_goes_on_in_a_mount_that_cannot_fetch_its_rules() {
    if !needs::fuse() {
        return;
    }
    let cluster = Cluster::small();
    elsewhere(&cluster, "echo .env > .gitignore");
    cluster.shell("rm -r cache/node/segments; trunkline daemon stop; trunkline mount work").ok();
    cluster.run("down --dir cluster").ok();
    assert_snapshot!(transcript(&cluster, "work", r"
        echo secret > .env; echo new > new; trunkline commit -m New new
        trunkline status
    "), @"
    $ echo secret > .env; echo new > new; trunkline commit -m New new
    Committed <id> New (1 file).
    $ trunkline status
    warning: a `.gitignore` cannot be fetched, so ignored files may show as added
    Based on trunk 1.
    Local commits, oldest first:
      <id> New (1 file)
    Not committed:
      added    .env
    ");
}

/// Whoever can write to a folder above the current one, such as `/tmp`, can leave a state there.
#[test]
fn another_users_state_is_not_obeyed() {
    if !needs::root() {
        return;
    }
    let cluster = Cluster::small();
    elsewhere(&cluster, "echo 1 > file");
    Kind::Plain.make(&cluster, "shared");
    cluster.write("precious/file", "mine");
    let trap = "ln -s $PWD/precious shared/.trunkline/tmp; chown -Rh 65534 shared/.trunkline";
    cluster.shell(&format!("{trap}; mkdir shared/mine; echo 2 > shared/mine/file")).ok();
    let commit = cluster.run_in("shared/mine", "commit -m Mine");
    assert!(cluster.path("precious/file").exists());
    assert!(commit.to_string().contains("belongs to another user"), "{commit}");
    cluster.run("release --force shared").ok();
}

/// The node cache makes the folder, with the umask of whoever happened to start it.
#[test]
fn a_new_working_copy_is_as_private_as_its_makers_umask_asks() {
    let cluster = Cluster::small();
    elsewhere(&cluster, "echo 1 > file");
    for kind in Kind::all() {
        let script =
            format!("umask 027; {} {kind:?} > /dev/null; stat -c %a {kind:?}", kind.command());
        assert_eq!(cluster.shell(&script).ok(), "750\n");
    }
}

#[test]
fn release_removes_nothing_that_is_mounted_inside() {
    if !needs::root() {
        return;
    }
    let cluster = Kind::Plain.in_new_cluster("echo build > .gitignore");
    cluster.write("shared/file", "kept");
    assert_snapshot!(transcript(&cluster, ".", r"
        mkdir -p 'work/build/a b'; mount --bind shared 'work/build/a b'
        trunkline release work
        umount 'work/build/a b'; trunkline release work; ls shared
    "), @"
    $ mkdir -p 'work/build/a b'; mount --bind shared 'work/build/a b'
    $ trunkline release work
    Error: something else is mounted at $ROOT/work/build/a b
    Hint: unmount or release that first
    [exit 1]
    $ umount 'work/build/a b'; trunkline release work; ls shared
    Released work.
    file
    ");
}

#[test]
fn a_working_copy_inside_another_is_no_part_of_it() {
    assert_snapshot!(in_every_kind("echo 1 > file", r"
        trunkline checkout --method plain inner; echo precious > inner/file; echo 2 > file
        trunkline status; trunkline status inner/file
        trunkline revert --all; cat inner/file
        (cd ..; trunkline release work 2>&1 | grep -c 'has not landed')
    "), @"
    $ trunkline checkout --method plain inner; echo precious > inner/file; echo 2 > file
    Checked out 1 file of trunk 1 into inner.
    $ trunkline status; trunkline status inner/file
    Based on trunk 1.
    Not committed:
      modified file
    Other working copies, which are left alone:
      inner
    Based on trunk 1.
    Other working copies, which are left alone:
      inner
    Nothing to commit.
    $ trunkline revert --all; cat inner/file
    Reverted 1 file.
    precious
    $ (cd ..; trunkline release work 2>&1 | grep -c 'has not landed')
    1
    [exit 1]
    ");
}

/// Only shells keep `PWD` true.
#[test]
fn a_command_in_a_deleted_folder_is_refused_and_touches_no_working_copy() {
    let cluster = Cluster::small();
    elsewhere(&cluster, "echo 1 > file");
    let script =
        "for copy in ours other; do trunkline checkout $copy; echo 2 > $copy/file; done >&2
        top=$PWD; mkdir ours/gone; cd ours/gone; rmdir ../gone
        env PWD=$top/other trunkline revert --all 2>&1 || echo $?
        cat $top/ours/file $top/other/file
        cd ..; trunkline revert --all >&2; cat $top/ours/file $top/other/file";
    assert_snapshot!(cluster.shell(script).ok(), @r#"
    Error: the current folder has been deleted or replaced
    Hint: enter it again with `cd "$PWD"`, or change to another
    1
    2
    2
    1
    2
    "#);
}

#[test]
fn commands_go_on_in_a_folder_that_outlasts_lands_and_pulls() {
    let shown = in_every_kind(
        "mkdir -p app/src; echo 1 > app/src/a",
        r"
        cd app/src; elsewhere 'echo 2 > app/src/a; echo 1 > app/b'; trunkline pull
        trunkline cat a; mkdir new; cd new; echo 3 > c; trunkline land -m New
        trunkline cat c; elsewhere 'rm app/src/new/c; echo 4 > app/src/new/d'; trunkline pull
        trunkline cat d; echo 5 > e; elsewhere 'rm -r app'; trunkline pull
        trunkline status
    ",
    );
    assert!(!shown.contains("[exit") && !shown.contains("Error"), "{shown}");
}

#[test]
fn a_command_in_a_released_working_copy_leaves_the_one_around_it_alone() {
    let cluster = Cluster::small();
    elsewhere(&cluster, "echo 1 > file");
    let script = "top=$PWD; trunkline checkout outer >&2; echo 2 > outer/file
        trunkline checkout outer/inner >&2; cd outer/inner; trunkline release $PWD >&2
        trunkline revert --all >&2 || echo $?; cat $top/outer/file";
    assert_eq!(cluster.shell(script).ok(), "1\n2\n");
}

#[test]
fn a_command_in_a_deleted_working_copy_leaves_the_next_one_of_that_name_alone() {
    let cluster = Cluster::small();
    elsewhere(&cluster, "mkdir app; echo 1 > app/file");
    for folder in ["work", "work/app"] {
        let script = format!(
            "top=$PWD; trunkline checkout work >&2; cd {folder}
            (cd $top; rm -r work; trunkline checkout work; echo 2 > work/app/file) >&2
            trunkline revert --all >&2 || echo $?; cd $top; cat work/app/file; rm -r work"
        );
        assert_eq!(cluster.shell(&script).ok(), "1\n2\n", "in {folder}");
    }
}

#[test]
fn a_command_in_a_replaced_mount_is_refused_until_it_enters_the_new_one() {
    if !needs::fuse() {
        return;
    }
    let cluster = Cluster::small();
    elsewhere(&cluster, "mkdir app; echo 1 > app/file");
    let script = r#"top=$PWD
        for copy in ours other; do trunkline mount $copy; echo 2 > $copy/app/file; done >&2
        sync */app/file; cd ours/app; trunkline daemon stop >&2
        for copy in ours other; do trunkline mount $top/$copy; done >&2
        env PWD=$top/other/app trunkline revert --all 2>&1 || echo $?
        cd "$PWD"; trunkline revert --all >&2; cat $top/ours/app/file $top/other/app/file"#;
    assert_snapshot!(cluster.shell(script).ok(), @r#"
    Error: the current folder is in a mount that has stopped
    Hint: enter it again with `cd "$PWD"`; if that fails, `trunkline mount DIR` brings the mount back
    75
    1
    2
    "#);
}

#[test]
fn commands_that_mount_one_folder_at_once_get_one_mount() {
    if !needs::fuse() {
        return;
    }
    let cluster = Cluster::small();
    elsewhere(&cluster, "echo 1 > file");
    for round in 0..10 {
        let script = format!(
            "for n in $(seq 8); do trunkline mount work{round} > /dev/null & done; wait
            grep -c \" $PWD/work{round} \" /proc/self/mounts; cat work{round}/file"
        );
        assert_eq!(cluster.shell(&script).to_string(), "1\n1\n");
    }
}

#[test]
fn commands_that_resume_one_overlay_at_once_get_one_mount() {
    crate::harness::hide_mounts_from_other_tests();
    if !needs::root() {
        return;
    }
    let cluster = Kind::Overlay.in_new_cluster("echo 1 > file");
    let script = "umount work
        for n in $(seq 8); do trunkline checkout --resume work > /dev/null & done; wait
        grep -c \" $PWD/work \" /proc/self/mounts; cat work/file";
    (0..5).for_each(|_| assert_eq!(cluster.shell(script).to_string(), "1\n1\n"));
}

/// The kernel writes a mapped file back with many requests at once.
#[test]
fn a_landed_file_is_copied_once_however_many_writes_wait_for_it() {
    if !(needs::fuse() && needs::programs(&["python3"])) {
        return;
    }
    let cluster = Kind::Mount.in_new_cluster("head -c 16M /dev/urandom > large");
    let pid = cluster.run("daemon status --json").json()["pid"].clone();
    let written = || cluster.shell(&format!("sed -n 's/^wchar: //p' /proc/{pid}/io")).ok();
    let written_mib = || written().trim().parse::<u64>().unwrap() >> 20;
    cluster.shell("cp work/large expected").ok();
    let before_mib = written_mib();
    let change = "import mmap, sys
for name in sys.argv[1:]:
    with open(name, 'r+b') as file, mmap.mmap(file.fileno(), 0) as mapped:
        for at in range(0, 16 << 20, 1 << 19): mapped[at] = 1
        mapped.flush()";
    cluster.write("change.py", change);
    cluster.shell("python3 change.py work/large expected").ok();
    let spent_mib = written_mib() - before_mib;
    assert!(spent_mib < 4 * 16, "{spent_mib} MiB were written");
    cluster.shell("trunkline daemon stop; cmp work/.trunkline/upper/large expected").ok();
}
