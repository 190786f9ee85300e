//! Writes through a memory map that a mount cannot save when the kernel sends them.

use std::io::{BufRead, BufReader, Write};
use std::process::{Child, Stdio};

use rustix::process::Signal;

use super::{Kind, elsewhere, kill_daemon};
use crate::harness::{Cluster, needs, wait_until};

/// A program that has mapped a file and read its first page.
struct Mapper(Child);

impl Mapper {
    fn of(cluster: &Cluster, path: &str) -> Self {
        let program = "import mmap, os, sys
m = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0); m[0]; print(flush=True)
for line in sys.stdin: exec(line); print(flush=True)";
        let mut command = cluster.command("python3");
        command.args(["-c", program, path]).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut mapper = Mapper(command.spawn().unwrap());
        assert!(mapper.has_answered());
        mapper
    }

    /// Runs a statement about the map `m`, and tells whether the program has survived it.
    fn run(&mut self, statement: &str) -> bool {
        writeln!(self.0.stdin.as_mut().unwrap(), "{statement}").unwrap();
        self.has_answered()
    }

    fn has_answered(&mut self) -> bool {
        BufReader::new(self.0.stdout.as_mut().unwrap()).read_line(&mut String::new()).unwrap() > 0
    }
}

impl Drop for Mapper {
    fn drop(&mut self) {
        self.0.wait().unwrap();
    }
}

/// A mount with the large file `d/data`, of which the node cache holds nothing.
fn cold_mount() -> Option<Cluster> {
    (needs::fuse() && needs::programs(&["python3"])).then(|| {
        let cluster = Cluster::small();
        elsewhere(
            &cluster,
            "mkdir d; echo > kept; { echo old; head -c 20000000 /dev/urandom; } > d/data",
        );
        cluster.shell("trunkline daemon stop; rm -r cache; trunkline mount work").ok();
        cluster
    })
}

fn first_line(cluster: &Cluster, path: &str) -> String {
    cluster.shell(&format!("head -n 1 {path}")).ok()
}

#[test]
fn a_mapped_write_in_an_outage_is_kept_even_across_a_restart() {
    let Some(cluster) = cold_mount() else { return };
    let mut mapper = Mapper::of(&cluster, "work/d/data");
    let signal = |signal| ["replica-1", "cache-1"].map(|node| cluster.signal(node, signal));
    signal(Signal::STOP);
    assert!(mapper.run("m[:3] = b'new'; m.close()"));
    drop(mapper);
    let reread = "dd if=work/d/data iflag=nocache count=0; head -n 1 work/d/data";
    assert_eq!(cluster.shell(reread).ok(), "new\n");
    let status = cluster.run_in("work", "status");
    assert!(status.code() == 75 && status.to_string().contains("d/data"), "{status}");

    kill_daemon(&cluster);
    signal(Signal::CONT);
    wait_until("the cluster answers", || cluster.run("head").code() == 0);
    cluster.shell("trunkline mount work; cd work; trunkline land -m Mapped").ok();
    assert!(cluster.run("cat d/data").output.stdout.starts_with(b"new\n"));
}

#[test]
fn a_mapped_write_to_a_file_that_cannot_be_fetched_is_named_until_the_file_is_deleted() {
    let Some(cluster) = cold_mount() else { return };
    let mut mapper = Mapper::of(&cluster, "work/d/data");
    assert!(mapper.run("m[:3] = b'new'"));
    cluster.land("Remove", &[("d/data", "clean")]);
    cluster.run("purge d/data --at 1 --reason Secret").ok();
    drop(mapper);
    let release = cluster.run("release work");
    assert!(release.code() == 1 && release.to_string().contains("saved to d/data"), "{release}");
    let status = cluster.shell("cd work; rm d/data; trunkline status").ok();
    assert!(status.contains("deleted  d/data"), "{status}");
}

#[test]
fn a_mapped_write_to_a_file_that_a_pull_has_replaced_is_kept_as_in_a_checkout() {
    for theirs in ["echo theirs > d/data", "rm -r d"] {
        let Some(cluster) = cold_mount() else { return };
        let mut mapper = Mapper::of(&cluster, "work/d/data");
        elsewhere(&cluster, theirs);
        cluster.run_in("work", "pull").ok();
        assert!(mapper.run("m[0]; m[:3] = b'new'; m.close()"));
        let status = cluster.run_in("work", "status");
        let kept = ".trunkline/displaced/2/overwritten/d/data";
        assert!(status.to_string().contains(kept), "{theirs}: {status}");
        assert_eq!(first_line(&cluster, &format!("work/{kept}")), "new\n");
        assert_eq!(cluster.run("release work").code(), 1);
    }
}

#[test]
fn a_mapped_write_under_a_revoked_token_is_saved_with_the_next_token() {
    let Some(cluster) = cold_mount() else { return };
    let token = cluster.run("token create --name ada --role land --json").json()["token"].take();
    let as_ada = |script: &str| cluster.shell(&format!("export TRUNKLINE_TOKEN={token}; {script}"));
    as_ada("trunkline daemon stop; trunkline mount work").ok();
    let mut mapper = Mapper::of(&cluster, "work/d/data");
    cluster.run("token revoke ada").ok();
    wait_until("the mount refuses reads", || {
        cluster.shell("cat work/kept").to_string().contains("Permission denied")
    });
    assert!(mapper.run("m[:3] = b'new'; m.close()"));
    let status = as_ada("cd work; trunkline status");
    let cause = "saved to d/data yet: the mount's token has been revoked";
    assert!(status.code() == 1 && status.to_string().contains(cause), "{status}");
    assert_eq!(cluster.run_in("work", "diff --name-only").ok(), "d/data\n");
    assert_eq!(first_line(&cluster, "work/d/data"), "new\n");
}

#[test]
fn stopping_the_node_cache_saves_a_mapped_write_and_fails_the_next() {
    let Some(cluster) = cold_mount() else { return };
    let mut mapper = Mapper::of(&cluster, "work/d/data");
    assert!(mapper.run("m[:3] = b'new'"));
    cluster.run("daemon stop").ok();
    assert!(!mapper.run("m[:3] = b'end'"), "nobody could save that");
    cluster.run("mount work").ok();
    assert_eq!(first_line(&cluster, "work/d/data"), "new\n");
    assert_eq!(cluster.run_in("work", "diff --name-only").ok(), "d/data\n");
}

#[test]
fn a_mapped_write_that_a_killed_node_cache_has_missed_is_reported() {
    for (ending, note) in [("pass", "d%data"), ("m.close()", "an-unknown-file")] {
        let Some(cluster) = cold_mount() else { return };
        let mut mapper = Mapper::of(&cluster, "work/d/data");
        assert!(mapper.run("m[:3] = b'new'"));
        kill_daemon(&cluster);
        assert!(mapper.run(ending));
        cluster.run("mount work").ok();
        let (note, release) = (format!("lost-write-in-{note}"), cluster.run("release work"));
        assert!(release.code() == 1 && release.to_string().contains(&note), "{release}");
        assert!(cluster.run_in("work", "status").to_string().contains(&note));
        cluster.shell(&format!("rm work/.trunkline/{note}; trunkline release work")).ok();
    }
}

#[test]
fn a_mapped_write_on_a_full_disk_is_saved_once_there_is_room_or_else_reported() {
    if !(needs::fuse() && needs::root() && needs::programs(&["python3", "unshare"])) {
        return;
    }
    let cluster = Kind::Plain.in_new_cluster("echo old > landed");
    let script = r#"trunkline daemon stop >&2; trap 'cd /; trunkline daemon stop >&2' EXIT
        top=$PWD; mkdir small; mount -t tmpfs -o size=4m small small
        trunkline mount small/work >&2; cd small/work; truncate -s 4 sparse
        write_on_full_disk() {
            cat /dev/zero > ../filler 2> /dev/null || :
            python3 -c "import mmap, os; mmap.mmap(os.open('$1', os.O_RDWR), 0)[:4] = b'new\n'"
        }
        for file in landed sparse; do
            write_on_full_disk $file
            trunkline status 2>&1 | grep -o "saved to $file.*No space"
            rm ../filler; trunkline land -m Mapped >&2; trunkline cat $file
        done
        truncate -s 4 lost; write_on_full_disk lost; cd $top; trunkline daemon stop >&2
        rm small/filler; trunkline mount small/work 2>&1 | grep -o 'lost-write-in-[a-z]*'"#;
    let shown = cluster.finish(cluster.command("unshare").args(["--mount", "bash", "-ec", script]));
    let refusal = "yet: cannot use the mount's folder: No space";
    let expected = format!(
        "saved to landed {refusal}\nnew\nsaved to sparse {refusal}\nnew\nlost-write-in-lost\n"
    );
    assert_eq!(shown.ok(), expected);
}
