//! `purge`: the secret goes from every file, nothing else goes with it, and nothing brings it back.

mod erasing;
mod leftovers;
mod old_revisions;
pub mod sharing;

use std::collections::BTreeSet;
use std::fs;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::Value;
use trunkline_model::{Mode, pack_content};

use crate::harness::{Cluster, wait_until};

/// Lines that compress, and that no other seed gives.
fn text(seed: u64, bytes: usize) -> String {
    let mut random = StdRng::seed_from_u64(seed);
    (0..bytes / 25).map(|_| format!("value = {:016x}\n", random.random::<u64>())).collect()
}

/// A file's text, and the bytes by which each of its forms can be recognised.
struct Secret {
    text: String,
    needles: Vec<Vec<u8>>,
}

impl Secret {
    /// A password in the middle of [`text`].
    fn within(seed: u64, bytes: usize) -> Self {
        let password = format!("{:032x}\n", StdRng::seed_from_u64(!seed).random::<u128>());
        let mut text = text(seed, bytes);
        text.insert_str(text.len() / 50 * 25, &password);
        let objects = pack_content(text.as_bytes(), Mode::File).1;
        let has_password = |plain: &[u8]| String::from_utf8_lossy(plain).contains(&password);
        let holder = objects.iter().find(|object| has_password(&object.unpack().plain)).unwrap();
        let stored = holder.packed()[holder.packed().len() / 2 - 12..][..24].to_vec();
        Secret { text, needles: vec![password.into(), stored] }
    }

    /// Those of these folders in which a file holds the secret, plain or compressed.
    fn holders(&self, cluster: &Cluster, folders: &str) -> BTreeSet<String> {
        let escape = |needle: &Vec<u8>| {
            String::from_iter(needle.iter().map(|byte| format!("\\x{byte:02x}")))
        };
        let pattern = Vec::from_iter(self.needles.iter().map(escape)).join("|");
        let pattern = regex::bytes::Regex::new(&format!("(?-u){pattern}")).unwrap();
        let listing = cluster.shell(&format!("find {folders} -type f -printf '%H %p\\n'")).stdout();
        let files = listing.lines().map(|line| line.split_once(' ').unwrap());
        let holds = |path| fs::read(cluster.path(path)).is_ok_and(|bytes| pattern.is_match(&bytes));
        files.filter(|(_, path)| holds(path)).map(|(folder, _)| folder.into()).collect()
    }

    #[track_caller]
    fn expect_gone(&self, cluster: &Cluster, folders: &str) {
        assert_eq!(self.holders(cluster, folders), BTreeSet::new());
    }
}

impl Cluster {
    #[track_caller]
    pub fn purge(&self, path: &str, at: impl std::fmt::Display) -> Value {
        self.run(&format!("purge {path} --at {at} --reason 'a leak' --json")).json()
    }

    /// The nodes for which any purge waits.
    fn unfinished_nodes(&self) -> BTreeSet<String> {
        let mut status = None;
        wait_until("the replicas answer", || {
            status.insert(self.run("purge status --json")).code() == 0
        });
        let mut names = BTreeSet::new();
        for purge in
            status.unwrap().json()["purges"].as_array().filter(|all| !all.is_empty()).unwrap()
        {
            let waiting: Vec<String> =
                serde_json::from_value(purge["waiting_for"].clone()).unwrap();
            assert_eq!(purge["done"], waiting.is_empty());
            names.extend(waiting);
        }
        names
    }

    pub fn wait_until_erased(&self) {
        wait_until("every purge is done", || self.unfinished_nodes().is_empty());
    }

    pub fn wait_until_servers_have_erased(&self) {
        wait_until("every purge waits only for backups", || {
            self.unfinished_nodes().iter().all(|name| name.starts_with("backup:"))
        });
    }

    #[track_caller]
    fn expect_purged_everywhere(&self, revision_and_path: &str) {
        for node in self.manifest().nodes {
            wait_until("the node answers that the file is purged", || {
                let answer = self.get(&node.name, &format!("/v1/file/{revision_and_path}"));
                assert_ne!(answer.status, 200, "{}", node.name);
                answer.status == 410 && answer.json()["error"] == "purged"
            });
        }
    }

    #[track_caller]
    fn expect_failure(&self, script: &str, words: &str) {
        let run = self.shell(script);
        assert!(
            run.code() != 0 && run.to_string().contains(words),
            "expected {words:?} in:\n{run}"
        );
    }
}
