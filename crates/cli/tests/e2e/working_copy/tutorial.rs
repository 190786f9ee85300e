//! The tutorial says what really happens.

use super::{masked, transcript};
use crate::harness::{Cluster, needs, repository};

#[test]
fn the_tutorial_is_a_true_transcript() {
    if !needs::fuse() {
        return;
    }
    let page = std::fs::read_to_string(repository().join("docs/tutorial.md")).unwrap();
    let blocks = page.split("```console\n").skip(1).map(|rest| rest.split("```").next().unwrap());
    let shown: String = blocks.collect();
    let commands: Vec<_> = shown.lines().filter_map(|line| line.strip_prefix("$ ")).collect();
    let real = transcript(&Cluster::small(), ".", &commands.join("\n"));
    assert!(commands.len() > 10 && real == masked(&shown), "it should read:\n{real}");
}
