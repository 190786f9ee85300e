//! Searching: the command against ripgrep, and the search node with its API and its page.

mod like_ripgrep;
mod node;

use crate::harness::{Cluster, wait_until};

/// Makes the search node build its index, and waits until that has reached the head.
pub fn wait_until_indexed(cluster: &Cluster) {
    assert_eq!(cluster.run("grep never-written").code(), 1);
    let head = cluster.run("head --json").json()["seq"].as_u64().unwrap();
    wait_until("the head is indexed", || {
        cluster.metric("search-1", "trunkline_search_indexed") == head
    });
}
