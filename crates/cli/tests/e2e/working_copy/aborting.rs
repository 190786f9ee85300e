//! Going back from a pull that has met ignored files.

use super::{Kind, printed};
use crate::harness::Cluster;

const WAYS_BACK: [&str; 2] = ["pull --abort", "undo"];

/// Pulls into a conflict and goes back. The secret must be at `path` again, and must not count.
fn assert_secret_comes_back(cluster: &Cluster, way_back: &str, path: &str) {
    assert_eq!(cluster.run_in("work", "pull").code(), 3);
    cluster.run_in("work", way_back).ok();
    assert_eq!(cluster.read(path), "secret\n");
    let status = cluster.run_in("work", "status --json").json();
    assert_eq!(status["changes"], serde_json::json!([]), "{way_back}");
}

#[test]
fn a_hidden_file_without_a_rule_stays_hidden_when_it_moves_back() {
    for way_back in WAYS_BACK {
        for (ours, theirs) in [("work/env", "env/theirs"), ("work/keys/env", "keys")] {
            let cluster = Cluster::small();
            cluster.land("Start", &[(".gitignore", "env\n")]);
            Kind::Plain.make(&cluster, "work");
            cluster.write(ours, "secret\n");
            cluster.land("Remove the rule", &[(".gitignore", "other\n")]);
            cluster.run_in("work", "pull").ok();
            cluster.land("Take the name", &[(theirs, "theirs\n")]);
            assert_secret_comes_back(&cluster, way_back, ours);
        }
    }
}

#[test]
fn an_ignored_file_comes_back_from_behind_the_conflict_of_a_commit() {
    for way_back in WAYS_BACK {
        let cluster = Cluster::small();
        cluster.land("Start", &[("env", "shared\n")]);
        Kind::Plain.make(&cluster, "work");
        std::fs::remove_file(cluster.path("work/env")).unwrap();
        cluster.write("work/.gitignore", "env\n");
        cluster.run_in("work", "commit -m Ignore").ok();
        cluster.write("work/env", "secret\n");
        cluster.land("Edit", &[("env", "shared\nedited\n")]);
        assert_secret_comes_back(&cluster, way_back, "work/env");
    }
}

#[test]
fn a_file_that_counts_since_it_was_moved_aside_moves_back() {
    for (ours, theirs) in [("env", "env/theirs"), ("keys/env", "keys")] {
        for kind in Kind::all() {
            let cluster = kind.in_new_cluster("echo a > a");
            let script = format!(
                "set -e; mkdir -p $(dirname {ours}); echo mine > {ours}
                elsewhere 'echo env > .gitignore'; quietly pull
                echo ours > a; quietly commit -m Ours
                elsewhere 'echo theirs > a; rm .gitignore; mkdir -p $(dirname {theirs}); touch {theirs}'
                code pull; quietly pull --abort; cat {ours}; ls
                quietly status; grep -A 1 'that hides' ../said | tail -n 1"
            );
            let top = ours.split('/').next().unwrap();
            assert_eq!(printed(&cluster, &script), format!("3\nmine\na\n{top}\n  {ours}\n"));
        }
    }
}
