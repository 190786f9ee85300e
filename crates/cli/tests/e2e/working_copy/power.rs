//! Power cuts. The working copy and the node cache are on an ext4 file system of their own, which
//! is shut down without writing anything more.

use insta::assert_snapshot;

use super::interrupted::killer;
use super::{ELSEWHERE, Kind, elsewhere, masked, printed};
use crate::harness::{Cluster, needs};

/// For a mount namespace. `reboot` drops all that has not been synced, checks that it has, and
/// changes the boot id. `come_back` is what a user then runs.
const MACHINE: &str = r#"
export TRUNKLINE_CACHE_DIR=$top/disk/cache LC_ALL=C
trap 'trunkline daemon stop > /dev/null' EXIT
truncate -s 256M image; mkfs.ext4 -q image; mkdir disk; mount -o loop image disk
reboot() {
    cd "$top"
    pid=$(trunkline daemon status --json | perl -ne 'print $1 if /"pid":\s*(\d+)/')
    echo unsynced > disk/canary
    mountpoint -q disk || exit
    # EXT4_IOC_SHUTDOWN, with EXT4_GOING_FLAGS_NOLOGFLUSH.
    perl -e 'open D, "<", "disk"; ioctl D, 0x8004587d, $flags = pack "I", 2 or die'
    kill -KILL $pid
    umount -l disk
    cp image next; mv next image; mount -o loop image disk
    test ! -s disk/canary
    cat /proc/sys/kernel/random/uuid > boot
    mountpoint -q /proc/sys/kernel/random/boot_id || mount --bind boot /proc/sys/kernel/random/boot_id
}
come_back() {
    if [ -d disk/work/.trunkline/upper ]; then trunkline mount disk/work; else trunkline checkout --resume disk/work; fi
    cd disk/work
} > /dev/null
"#;

/// What `script` prints in a new working copy, and then the files at the head.
fn with_power_cuts(kind: Kind, script: &str) -> Option<String> {
    (needs::root() && needs::programs(&["mkfs.ext4", "perl", "unshare"])).then(|| {
        let cluster = Cluster::small();
        elsewhere(&cluster, "mkdir d e; for f in a b c p d/1 d/2 e/1; do echo old > $f; done");
        let make = kind.command();
        let script =
            format!("{ELSEWHERE}{MACHINE}{make} disk/work > /dev/null; cd disk/work\n{script}");
        let shown =
            cluster.finish(cluster.command("unshare").args(["--mount", "bash", "-ec", &script]));
        let shown = shown.ok();
        Kind::Plain.make(&cluster, "landed");
        masked(&(shown + &cluster.shell("cd landed; grep -r '' * | sort | xargs").ok()))
    })
}

#[test]
fn synced_edits_survive_and_nothing_else_lands() {
    let script = "echo synced >> a; echo new > d/new; sync a d/new d
        reboot; come_back; trunkline land -m After";
    for shown in Kind::all().into_iter().filter_map(|kind| with_power_cuts(kind, script)) {
        let files = "a:old a:synced b:old c:old d/1:old d/2:old d/new:new e/1:old p:old";
        assert_eq!(shown, format!("Landed as 2.\n{files}\n"));
    }
}

/// The committed files are not synced by whoever wrote them, and must not come back as edits.
#[test]
fn commits_and_pulls_survive_with_their_files() {
    let script = "elsewhere 'echo pulled | tee p > d/pulled; rm d/2'; trunkline pull > /dev/null
        echo committed >> b; echo added > d/added; rm c; mv e moved; trunkline commit -m One > /dev/null
        reboot; come_back; trunkline status; trunkline land -m After; reboot; come_back; trunkline status";
    for shown in Kind::all().into_iter().filter_map(|kind| with_power_cuts(kind, script)) {
        insta::allow_duplicates! { assert_snapshot!(shown, @"
        Based on trunk 2.
        Local commits, oldest first:
          <id> One (5 files)
        Nothing to commit.
        Landed as 3.
        Based on trunk 3.
        Nothing to commit.
        a:old b:committed b:old d/1:old d/added:added d/pulled:pulled moved/1:old p:pulled
        ") }
    }
}

/// So many files are synced with their whole file system, and not one by one.
#[test]
fn a_large_pull_survives_with_no_command_after_it() {
    let script =
        "elsewhere 'mkdir -p n/n; for f in a d/1 n/n/{1..600}; do echo new > $f; done; rm e/1'
        sync -f .; trunkline pull
        reboot; come_back; trunkline status; cat a d/1 n/n/* | uniq -c; ls";
    for shown in Kind::all().into_iter().filter_map(|kind| with_power_cuts(kind, script)) {
        let expected = "At trunk 2; 603 files changed.\nBased on trunk 2.\nNothing to commit.\n    \
                        602 new\na\nb\nc\nd\nn\np\n";
        assert!(shown.starts_with(expected), "{shown}");
    }
}

#[test]
fn a_large_commit_survives_with_its_files() {
    let script = "mkdir n; for n in {1..600}; do echo $n > n/$n; done; rm c; trunkline commit -m Many &> /dev/null
        reboot; come_back; trunkline status | tail -1; trunkline land -m After; trunkline cat n/600";
    for shown in Kind::all().into_iter().filter_map(|kind| with_power_cuts(kind, script)) {
        assert!(shown.starts_with("Nothing to commit.\nLanded as 2.\n600\n"), "{shown}");
    }
}

#[test]
fn what_may_be_either_damage_or_an_edit_lands_only_when_the_user_says_so() {
    let script = "chmod +x a; : > b; rm c; mv e moved; sync b .
        reboot; come_back; trunkline land -m After 2>&1 || echo exit $?
        rm -r moved; trunkline revert a e; trunkline resolve b c; trunkline land -m After";
    let Some(shown) = with_power_cuts(Kind::Plain, script) else { return };
    assert_snapshot!(shown, @"
    Repaired 3 files that a power cut had damaged.
    The machine went down before this checkout was synced, which may be why 5 files changed. `trunkline revert` restores one, and `trunkline resolve` keeps the change.
    Error: these files have conflicts that are not resolved
      a
      b
      c
      e/1
      moved/1
    Hint: edit each until no `<<<<<<<` or `>>>>>>>` line is left; remove or rename any `~local` one
    Hint: or keep a file as it is with `trunkline resolve PATH`, adding `--keep-markers` if it has such lines
    Hint: or take the landed one with `trunkline revert PATH`; after an uncommitted rename, move away whatever is at the old name, and revert that name too
    exit 3
    Reverted 2 files.
    Resolved 2 conflicts.
    Landed as 2.
    a:old d/1:old d/2:old e/1:old p:old
    ");
}

/// The state reaches the disk by the kernel's own doing, and the files that came later do not.
#[test]
fn nothing_that_a_volatile_overlay_has_lost_lands_unless_the_user_says_so() {
    let script =
        "cd $top; trunkline release disk/work > /dev/null; elsewhere 'seq 300 | xargs touch'
        trunkline checkout disk/work --method volatile > /dev/null; cd disk/work
        elsewhere 'echo pulled > p'; trunkline pull > /dev/null; echo kept >> a; sync -f ..
        echo lost >> b; echo synced > ../other; sync ../other
        reboot; come_back; (trunkline land -m After 2>&1 || echo exit $?) | grep -v Hint
        trunkline revert b; trunkline resolve a; trunkline land -m After";
    let Some(shown) = needs::overlays().then(|| with_power_cuts(Kind::Plain, script)).flatten()
    else {
        return;
    };
    assert_snapshot!(shown, @"
    The machine went down before this checkout was synced, which may be why 2 files changed. `trunkline revert` restores one, and `trunkline resolve` keeps the change.
    Error: these files have conflicts that are not resolved
      a
      b
    exit 3
    Reverted 1 file.
    Resolved 1 conflict.
    Landed as 4.
    a:kept a:old b:old c:old d/1:old d/2:old e/1:old p:pulled
    ");
}

/// Without a journal the state's new name can reach the disk before those of the files. The lower
/// layer then shows old versions where nothing says that the overlay was touched.
#[test]
fn a_pull_that_a_volatile_overlay_has_lost_without_a_trace_is_made_again() {
    let script =
        "cd $top; trunkline release disk/work > /dev/null; elsewhere 'seq 300 | xargs touch'
        trunkline checkout disk/work --method volatile > /dev/null; cd disk/work
        elsewhere 'echo pulled | tee -a p > d/new; rm d/2'; trunkline pull > /dev/null; sync -f ..
        reboot; rm -r disk/work/.trunkline/layers/upper/{p,d}
        come_back; trunkline status 2>&1; echo mine >> p; trunkline land -m After; ls d";
    let Some(shown) = needs::overlays().then(|| with_power_cuts(Kind::Plain, script)).flatten()
    else {
        return;
    };
    assert_snapshot!(shown, @"
    Repaired 3 files that a power cut had damaged.
    Based on trunk 3.
    Nothing to commit.
    Landed as 4.
    1
    new
    a:old b:old c:old d/1:old d/new:pulled e/1:old p:mine p:old p:pulled
    ");
}

/// The state is emptied by hand, as a power cut does before `checkout` has returned.
#[test]
fn a_checkout_whose_state_never_reached_the_disk_says_that_its_files_did_not_either() {
    let script = "cd $top; trunkline checkout disk/job --method volatile > /dev/null
        echo synced > disk/other; sync disk/other; reboot; test ! -s disk/job/a
        : > disk/job/.trunkline/state
        (cd disk/job; trunkline land -m After 2>&1 || echo exit $?) | sed s,$top/,,
        trunkline release --force disk/job";
    let Some(shown) = with_power_cuts(Kind::Plain, script) else { return };
    assert_snapshot!(shown, @"
    Error: disk/job/.trunkline/state is empty, as happens if the power fails just after a checkout
    Hint: the files may be damaged too: save only those that you wrote, `trunkline release --force` it, and check out again
    exit 1
    Released disk/job.
    a:old b:old c:old d/1:old d/2:old e/1:old p:old
    ");
}

#[test]
fn a_checkout_has_its_state_on_the_disk_when_it_returns() {
    // The node cache is stopped, so that only the command itself can have synced anything.
    let script = "cd $top; trunkline release disk/work > /dev/null; trunkline daemon stop > /dev/null
        strace -f -y -qq -o calls -e trace=fsync -b execve trunkline checkout disk/work --method plain > /dev/null
        grep -c 'work/.trunkline/state>' calls
        echo mine > disk/work/new; sync disk/work/new disk/work
        reboot; come_back; trunkline status > /dev/null 2>&1; trunkline land -m After";
    let shown = needs::programs(&["strace"]).then(|| with_power_cuts(Kind::Plain, script));
    if let Some(shown) = shown.flatten() {
        assert_eq!(
            shown,
            "1\nLanded as 2.\na:old b:old c:old d/1:old d/2:old e/1:old new:mine p:old\n"
        );
    }
}

#[test]
fn a_volatile_checkout_keeps_its_state_through_a_power_cut() {
    let script = "cd $top; trunkline checkout disk/job --method volatile > /dev/null
        echo mine > disk/job/new; sync disk/job/new disk/job
        reboot; cd disk/job; trunkline status > /dev/null 2>&1; trunkline land -m After";
    if let Some(shown) = with_power_cuts(Kind::Plain, script) {
        assert_eq!(
            shown,
            "Landed as 2.\na:old b:old c:old d/1:old d/2:old e/1:old new:mine p:old\n"
        );
    }
}

/// Syncing another file makes the renames durable, but not the mount's record of the deletions.
#[test]
fn a_plan_deletes_again_what_a_power_cut_has_brought_back_in_a_mount() {
    if !needs::programs(&["strace"]) || !needs::fuse() {
        return;
    }
    let script = format!(
        "({} trunkline backout 1) > /dev/null 2>&1 || ls | xargs
        touch ../other; sync ../other
        reboot; come_back; trunkline status > /dev/null 2>&1; ls",
        killer("renameat", 3)
    );
    if let Some(shown) = with_power_cuts(Kind::Mount, &script) {
        assert_eq!(shown, "c d e p\na:old b:old c:old d/1:old d/2:old e/1:old p:old\n");
    }
}

/// Makes the marker of a plain checkout name another boot, and waits until the clock has moved on.
const IMITATE_REBOOT: &str = "ln -sfn another-boot .trunkline/unsynced
    until touch ../now; [ -n \"$(find ../now -newer .trunkline/unsynced)\" ]; do :; done";

#[test]
fn a_damaged_file_that_is_edited_before_the_first_command_becomes_a_conflict() {
    let cluster = Kind::Plain.in_new_cluster("seq 2000 | tee zeroed short > whole");
    let script = format!(
        "dd if=/dev/zero of=zeroed bs=512 seek=2 count=2 conv=notrunc status=none; truncate -s 1024 short
        {IMITATE_REBOOT}
        echo mine | tee -a zeroed short >> whole
        code land -m Edits; grep '^  ' ../said; tail -qn1 zeroed whole"
    );
    assert_eq!(printed(&cluster, &script), "3\n  short\n  zeroed\nmine\nmine\n");
}

/// Otherwise the next command would merge a torn file as if it were an edit.
#[test]
fn a_pull_records_no_plan_while_the_files_are_unsynced() {
    let cluster = Kind::Plain.in_new_cluster("echo old > a");
    let script = "elsewhere 'echo new > a'; ls .trunkline | grep -c unsynced
        quietly pull; ls .trunkline | grep -c unsynced || true";
    assert_eq!(printed(&cluster, script), "1\n0\n");
}
