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
    let mut cluster = Cluster::small();
    for name in ["AUTHOR_NAME", "AUTHOR_EMAIL", "COMMITTER_NAME", "COMMITTER_EMAIL"] {
        cluster.set_variable(&format!("GIT_{name}"), "a");
    }
    cluster.set_variable("no_proxy", "*");
    let real = transcript(&cluster, ".", &commands.join("\n"));
    // Git pads the lines that come from a server.
    let real = String::from_iter(real.lines().flat_map(|line| [line.trim_end(), "\n"]));
    let shown = String::from_iter(shown.lines().flat_map(|line| [line.trim_end(), "\n"]));
    assert!(commands.len() > 10 && real == masked(&shown), "it should read:\n{real}");
}
