//! Checkouts that name thousands of paths, which the node cache lists from tree nodes.

use crate::harness::{Cluster, wait_until};

fn requests(cluster: &Cluster, route: &str) -> u64 {
    let name = format!(r#"trunkline_http_requests_total{{route="/rpc/{route}",status="200"}}"#);
    cluster.metric("cache-1", &name)
}

/// Checks out the paths in the file `list`, and compares the result with the writer's files.
fn assert_job_matches(cluster: &Cluster) {
    let job = r#"trunkline checkout job --method volatile --paths-from list
        sums() { find "$@" -type f | sort | xargs cksum; }
        (cd work; sums $(cat ../list)) > expected; (cd job; sums *) > found
        cmp expected found; trunkline release job"#;
    cluster.shell(job).ok();
}

/// A view holds the newest changes itself. They reach a tree only in the views of later lands.
fn run_jobs_until_asked_for(cluster: &Cluster, route: &str) {
    wait_until(route, || {
        cluster.shell("cd work; echo more >> other/file; trunkline land -m More").ok();
        assert_job_matches(cluster);
        requests(cluster, route) > 0
    });
}

#[test]
fn a_machine_lists_a_long_selection_itself_unless_the_tree_is_too_deep() {
    let cluster = Cluster::with("--replicas 1 --caches 1");
    let make = "trunkline checkout work --method plain; cd work; mkdir -p wide whole/inner other
        seq 9200 | cut -c 1-2 | split -a 3 -l 1 - wide/; seq 9 | split -l 1 - whole/inner/; echo 1 > other/file
        trunkline land -m Start; (ls -d wide/* | sed '0~10d'; echo whole) > ../list";
    cluster.shell(make).ok();
    run_jobs_until_asked_for(&cluster, "tree-nodes");
    let asked = requests(&cluster, "tree-nodes");
    assert_job_matches(&cluster);
    assert_eq!(requests(&cluster, "tree-nodes"), asked, "the machine has kept the nodes");

    let edit = "cd work; echo 2 > wide/aaa; echo 3 > whole/new; rm whole/inner/ab
        trunkline land -m Edit";
    cluster.shell(edit).ok();
    assert_job_matches(&cluster);
    assert_eq!(requests(&cluster, "compressed-manifest"), 0);

    let deepen = "cd work; deep=whole/$(seq -s/ 60); mkdir -p $deep
        seq 1100 | split -a 3 -l 1 - $deep/; trunkline land -m Deep";
    cluster.shell(deepen).ok();
    run_jobs_until_asked_for(&cluster, "compressed-manifest");
}
