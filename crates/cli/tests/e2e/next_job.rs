//! What one job leaves in a folder or in the node cache does not harm the machine's next job.

use std::fs::{self, File};
use std::os::unix::fs::PermissionsExt;

use serde_json::json;
use trunkline_client::{Client, Config};

use crate::harness::{Cluster, needs, wait_until};

/// Has enough files for a mount.
fn large_cluster() -> Cluster {
    let cluster = Cluster::small();
    cluster.land_numbered(0..300);
    cluster.land("Add", &[("sources/main.c", "text\n")]);
    cluster
}

#[test]
fn a_checkout_is_an_ordinary_folder_unless_another_method_is_named() {
    let cluster = large_cluster();
    assert_eq!(cluster.run("checkout job --json").json()["method"], "plain");
    cluster.shell("mv job moved; rm -r moved").ok();
}

#[test]
fn a_reused_folder_stays_private_by_whichever_path_it_is_named() {
    let cluster = large_cluster();
    for method in ["plain", "overlay", "volatile"] {
        let script = format!(
            "export TRUNKLINE_CHECKOUT_METHOD={method}; mkdir -m 750 work; ln -s work link
            for path in work link link work/sources/..; do trunkline checkout $path --reuse >&2; done
            stat -c %a work; chmod 700 work; trunkline checkout work --reuse >&2; stat -c %a work
            trunkline release link >&2; trunkline checkout link >&2; cat link/sources/main.c
            trunkline release work >&2; rm link"
        );
        assert_eq!(cluster.shell(&script).ok(), "750\n700\ntext\n", "{method}");
    }
}

#[test]
fn files_get_the_group_of_a_folder_with_the_set_group_id_bit() {
    if !needs::root() {
        return;
    }
    let script = "mkdir -p team/auto; chgrp -R 7 team; chmod -R g+s team
        for method in auto volatile memory overlay; do
            trunkline checkout team/$method --method $method >&2; stat -c %g team/$method/sources/main.c
        done";
    assert_eq!(large_cluster().shell(script).ok(), "7\n7\n7\n7\n");
}

#[test]
fn a_checkout_that_gets_no_memory_waits_for_it_only_once() {
    if !(needs::root() && needs::overlays()) {
        return;
    }
    let script = "export TRUNKLINE_CACHE_MEMORY_BYTES=$((50 << 20))
        { trunkline checkout work --method plain; head -c 30M /dev/urandom | split -b 100k - work/
        (cd work; trunkline land -m Add)
        for job in long next; do trunkline checkout $job --method volatile; done; } >&2
        find $TRUNKLINE_CACHE_DIR -name log -exec cat {} + | grep -c 'waited in vain for memory'";
    assert_eq!(Cluster::small().shell(script).ok(), "1\n");
}

#[test]
fn an_overlay_checkout_whose_sync_fails_leaves_nothing() {
    if !(needs::overlays() && needs::programs(&["strace"])) {
        return;
    }
    let script = "trunkline checkout starts-the-daemon >&2
        strace -o /dev/null -e inject=fsync,fdatasync:error=ENOSPC trunkline checkout job --method overlay || echo failed
        test ! -e job; trunkline checkout job --reuse >&2; cat job/sources/main.c";
    assert_eq!(large_cluster().shell(script).ok(), "failed\ntext\n");
}

#[test]
fn a_daemon_that_may_not_mount_makes_way_for_a_release_and_for_a_checkout() {
    if !(needs::root() && needs::overlays() && needs::programs(&["setpriv"])) {
        return;
    }
    let script = "restrict() {
            trunkline daemon stop
            setpriv --bounding-set=-sys_admin --inh-caps=-sys_admin trunkline checkout small --reuse
        }
        restrict; trunkline checkout job --method overlay; restrict; trunkline release --force job";
    large_cluster().shell(script).ok();
}

#[test]
fn a_daemon_whose_network_has_ended_makes_way_for_the_very_next_job() {
    if !(needs::root() && needs::programs(&["ip", "unshare"])) {
        return;
    }
    let cluster = Cluster::small();
    cluster.land("Start", &[("file", "text")]);
    let script = "trunkline down --dir cluster
        unshare --net sh -ec 'ip link set lo up; trunkline up --detach --dir cluster
            trunkline checkout inside; trunkline down --dir cluster'
        trunkline up --detach --dir cluster; trunkline checkout outside";
    cluster.shell(script).ok();
}

#[test]
fn a_daemon_notices_that_the_ca_file_was_replaced() {
    let [cluster, other] = [(); 2].map(|()| Cluster::with("--replicas 1 --caches 1 --tls"));
    cluster.write("ca.pem", other.shell("cat $TRUNKLINE_CA").ok());
    let script = "right=$TRUNKLINE_CA; export TRUNKLINE_CA=$PWD/ca.pem
        trunkline checkout job >&2 || echo refused; cp $right ca.pem; trunkline checkout job >&2";
    assert_eq!(cluster.shell(script).ok(), "refused\n");
}

#[test]
fn a_file_that_is_purged_after_the_listing_is_left_out() {
    let cluster = Cluster::small();
    let leak = cluster.land("Leak", &[(".gitattributes", "# None\n"), ("key", "secret\n")]);
    cluster.land("Clean", &[("key", "clean\n")]);
    // The checkout waits for this lock between its listing and its contents.
    fs::create_dir_all(cluster.path("job/.trunkline")).unwrap();
    std::thread::scope(|scope| {
        let lock = File::open(cluster.path("job/.trunkline")).unwrap();
        lock.lock().unwrap();
        let job = scope.spawn(|| cluster.run(&format!("checkout job --at {leak} --json")));
        wait_until("the listing has fetched the attributes", || {
            cluster.run("daemon status --json").stdout().contains(r#"\"region\""#)
        });
        cluster.purge("key", leak);
        lock.unlock().unwrap();
        assert_eq!(job.join().unwrap().json()["purged"], json!(["key"]));
    });
}

#[test]
fn a_path_whose_files_are_all_purged_is_not_called_absent() {
    let cluster = Cluster::small();
    let leak = cluster.land("Leak", &[("keys/key", "secret\n"), ("keys.txt", "text\n")]);
    cluster.land("Clean", &[("keys/key", "clean\n")]);
    cluster.purge("keys/key", leak);
    for path in ["keys", "keys/key"] {
        let made =
            cluster.run(&format!("checkout job --reuse --at {leak} {path} key --json")).json();
        assert_eq!([&made["purged"], &made["absent"]], [&json!(["keys/key"]), &json!(["key"])]);
    }
}

#[test]
fn a_resume_names_a_purged_file_and_does_not_take_it_for_deleted() {
    if !(needs::root() && needs::overlays()) {
        return;
    }
    crate::harness::hide_mounts_from_other_tests();
    let cluster = Cluster::small();
    let leak = cluster.land("Leak", &[("key", "secret\n"), ("edited", "hidden\n")]);
    cluster.shell("trunkline checkout job --method overlay; echo clean > job/edited").ok();
    cluster.land("Clean", &[("key", "clean\n"), ("edited", "clean\n")]);
    ["key", "edited"].into_iter().for_each(|path| drop(cluster.purge(path, leak)));
    let resumed = cluster.shell("umount job; trunkline checkout job --resume --json").json();
    assert_eq!(resumed["purged"], json!(["key"]));
    let script = "cd job; cat edited; trunkline pull >&2; cat key";
    assert_eq!(cluster.shell(script).ok(), "clean\nclean\n");
}

#[test]
fn a_resume_names_the_purged_files_of_untouched_and_of_moved_folders() {
    if !(needs::root() && needs::overlays()) {
        return;
    }
    crate::harness::hide_mounts_from_other_tests();
    let cluster = Cluster::small();
    let leak = cluster.land("Leak", &[("app/key", "secret\n"), ("old/key", "hidden\n")]);
    let script =
        "trunkline checkout job --method overlay; cd job; mv old new; trunkline commit -m Move";
    cluster.shell(script).ok();
    cluster.land("Clean", &[("app/key", "clean\n"), ("old/key", "clean too\n")]);
    ["app/key", "old/key"].into_iter().for_each(|path| drop(cluster.purge(path, leak)));
    let resumed = cluster.shell("umount job; trunkline checkout job --resume --json").json();
    assert_eq!(resumed["purged"], json!(["app/key", "new/key"]));
    let script = "set -e; cd job; trunkline diff --name-only; trunkline pull >&2; cat */key";
    assert_eq!(cluster.shell(script).ok(), "clean\nclean too\n");
}

#[test]
fn a_resume_brings_back_a_mount_that_has_stopped() {
    if !needs::fuse() {
        return;
    }
    let cluster = Cluster::small();
    cluster.land("Add", &[("file", "text\n")]);
    cluster
        .shell("trunkline mount work; trunkline daemon stop; trunkline checkout work --resume")
        .ok();
    assert_eq!(cluster.read("work/file"), "text\n");
}

#[test]
fn a_killed_resume_does_not_make_a_purged_file_a_deleted_one() {
    if !(needs::root() && needs::overlays() && needs::programs(&["strace"])) {
        return;
    }
    crate::harness::hide_mounts_from_other_tests();
    let cluster = Cluster::small();
    let leak = cluster.land("Leak", &[("key", "secret\n"), ("code", "text\n")]);
    cluster.shell("for job in 1 2 3; do trunkline checkout job$job --method overlay; done").ok();
    cluster.land("Clean", &[("key", "clean\n")]);
    cluster.purge("key", leak);
    let script = "for job in 1 2 3; do umount job$job
        strace -f -o /dev/null -e inject=rename,renameat,renameat2:signal=KILL:when=$job \\
            trunkline checkout job$job --resume >&2 || true
        trunkline checkout job$job --resume >&2; (cd job$job; ls; trunkline diff --name-only); done";
    assert_eq!(cluster.shell(script).ok(), "code\ncode\ncode\n");
}

#[test]
fn a_purged_file_that_revert_leaves_out_of_a_mount_is_not_a_deleted_one() {
    if !needs::fuse() {
        return;
    }
    let cluster = Cluster::small();
    let leak = cluster.land("Leak", &[("app/key", "secret\n")]);
    cluster.shell("trunkline mount work; echo mine > work/app/key").ok();
    cluster.land("Other", &[("other", "text\n")]);
    cluster.land("Clean", &[("app/key", "clean\n")]);
    cluster.purge("app/key", leak);
    // A listing makes the node cache learn of the purge.
    cluster.run("checkout job").ok();
    let script = "set -e; cd work; trunkline revert app/key >&2; trunkline diff --name-only
        trunkline pull --to 2 >&2; trunkline diff --name-only; trunkline pull >&2; cat app/key
        rm app/key; trunkline diff --name-only";
    assert_eq!(cluster.shell(script).ok(), "clean\napp/key\n");
}

#[test]
fn a_folder_with_a_long_path_can_be_moved_in_a_volatile_checkout() {
    let (cluster, deep) = (large_cluster(), ["a-long-package-name"; 14].join("/"));
    cluster.land("Deep", &[(&format!("{deep}/util/a"), "text\n")]);
    cluster.run("checkout job --method volatile").ok();
    fs::rename(cluster.path(&format!("job/{deep}/util")), cluster.path("job/util")).unwrap();
}

#[test]
fn a_running_client_notices_that_the_ca_file_was_replaced() {
    let [cluster, other] = [(); 2].map(|()| Cluster::with("--replicas 1 --caches 1 --tls"));
    let setting = |name: &str| cluster.shell(&format!("printenv TRUNKLINE_{name}")).ok();
    let config = Config::new(&setting("URL"), &setting("TOKEN"));
    cluster.write("ca.pem", other.shell("cat $TRUNKLINE_CA").ok());
    let client = Client::new(Config { ca_file: Some(cluster.path("ca.pem")), ..config }).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    assert!(runtime.block_on(client.open_transport(&client.urls()[0])).is_err());
    cluster.write("ca.pem", cluster.shell("cat $TRUNKLINE_CA").ok());
    runtime.block_on(client.view(trunkline_model::Seq::ZERO)).unwrap();
}

#[test]
fn root_does_not_resume_another_users_checkout() {
    if !(needs::root() && needs::overlays()) {
        return;
    }
    let cluster = Cluster::small();
    let script = "trunkline checkout job --method overlay; umount job; mkdir -m 755 outside
        cd job/.trunkline/layers/work; rm -r work; ln -s ../../../../outside work; cd -
        chown -R 7 job; trunkline checkout job --resume";
    assert_eq!(cluster.shell(script).code(), 1);
    assert_eq!(cluster.path("outside").metadata().unwrap().permissions().mode() & 0o777, 0o755);
}

#[test]
fn a_job_that_can_start_no_thread_gets_the_right_bytes_after_a_submodule() {
    if !needs::programs(&["git", "strace"]) {
        return;
    }
    let script = "git init -q git; cd git; echo right > b; git add b
        git update-index --add --cacheinfo 160000,$(git hash-object b),a
        git -c user.name=Ann -c user.email=ann@example.com commit -qm Start; cd ..
        trunkline import git git >&2; trunkline checkout starts-the-daemon >&2
        strace -o /dev/null -e inject=clone,clone3:error=EAGAIN trunkline checkout job >&2; cat job/b";
    assert_eq!(Cluster::small().shell(script).ok(), "right\n");
}
