//! Overlays on a Linux before 6.16. `setarch` makes the node cache take this kernel for one.

use super::{Kind, kill_daemon};
use crate::harness::{hide_mounts_from_other_tests, needs};

#[test]
fn an_old_kernel_gets_overlays_that_outlive_the_node_cache() {
    if !(needs::overlays() && needs::programs(&["setarch"])) {
        return;
    }
    hide_mounts_from_other_tests();
    let cluster = Kind::Plain.in_new_cluster("mkdir src; echo landed | tee src/a > src/b");
    let script = "trunkline daemon stop
        for job in one two; do setarch --uname-2.6 trunkline checkout $job --method overlay; done
        echo edited > one/src/a; umount one; trunkline checkout --resume one
        findmnt one | grep upperdir=/job/";
    cluster.shell(script).ok();
    kill_daemon(&cluster);
    let shown = cluster.shell("cat one/src/a one/src/b two/src/a").ok();
    assert_eq!(shown, "edited\nlanded\nlanded\n");
    cluster
        .shell("(cd one; trunkline land -m Edit); trunkline release one; trunkline release two")
        .ok();
    assert_eq!(cluster.run("cat src/a").ok(), "edited\n");
}
