//! Whatever reads history goes on working without the purged file.

use serde_json::json;

use crate::harness::{Cluster, needs, wait_until};
use crate::review::Person;

/// Land 2 has the purged versions of `conf` and `key`. Land 3 cleans the first and deletes the second.
fn purged_after(script: &str) -> Cluster {
    let cluster = Cluster::small();
    cluster.land("Start", &[("conf", "a\nb\n"), ("kept", "one\n")]);
    cluster
        .land("Leak", &[("conf", "a\nb\nhunter2\nc\n"), ("key", "hunter2\n"), ("kept", "two\n")]);
    cluster.shell(script).ok();
    Person::admin(&cluster)
        .land("clean", &[("conf", "a\nb\nc\n"), ("key", "-"), ("kept", "three\n")])
        .ok();
    ["conf", "key"].into_iter().for_each(|path| drop(cluster.purge(path, 2)));
    cluster
}

#[test]
fn a_checkout_leaves_the_file_out_and_pulls_from_there() {
    let cluster = purged_after("trunkline checkout cached");
    for method in ["plain", "overlay", "volatile"]
        .into_iter()
        .filter(|method| *method == "plain" || needs::overlays())
    {
        let run = cluster.run(&format!("checkout {method} --at 2 --method {method} --json"));
        assert_eq!(run.json()["purged"], json!(["conf", "key"]));
        assert_eq!(cluster.shell(&format!("cd {method}; ls; trunkline diff")).ok(), "kept\n");
        let pull = format!("cd {method}; trunkline pull >&2; cat *; trunkline diff");
        assert_eq!(cluster.shell(&pull).ok(), "a\nb\nc\nthree\n");
    }
    assert!(
        cluster
            .run("checkout text --at 2")
            .to_string()
            .contains("left out key, which an administrator has purged")
    );
    if needs::fuse() {
        assert_eq!(
            cluster.shell("trunkline mount mounted --at 2 >&2; cat mounted/kept").ok(),
            "two\n"
        );
        cluster.expect_failure("cat mounted/key", "mounted/key");
        assert_eq!(cluster.shell("cd mounted; trunkline pull >&2; cat *").ok(), "a\nb\nc\nthree\n");
    }
}

#[test]
fn a_working_copy_that_has_the_file_pulls_and_keeps_its_edits() {
    let cluster =
        purged_after("for name in clean edited committed; do trunkline checkout $name; done");
    assert_eq!(cluster.shell("cd clean; trunkline pull >&2; cat *").ok(), "a\nb\nc\nthree\n");
    assert_eq!(
        cluster.shell("cd clean; trunkline undo >&2 && cat *; trunkline diff").ok(),
        "two\n"
    );
    assert_eq!(
        cluster.shell("cd clean; trunkline pull >&2; cat *; trunkline diff").ok(),
        "a\nb\nc\nthree\n"
    );
    for (name, step) in [("edited", "diff"), ("committed", "commit -m Mine")] {
        cluster
            .shell(&format!(
                "cd {name}; echo mine | tee -a conf key; trunkline {step}; trunkline status"
            ))
            .ok();
        let pull = cluster.shell(&format!("cd {name}; trunkline pull"));
        assert!(pull.to_string().contains("did not merge"), "{pull}");
        let resolve = "grep -q mine conf*; grep -q mine key*; rm conf* key*; echo mine > conf; trunkline pull --continue; trunkline status --json";
        assert_eq!(cluster.shell(&format!("cd {name}; ({resolve}) | tail -n 1")).json()["base"], 3);
    }
}

#[test]
fn going_back_to_a_purged_version_leaves_the_file_out() {
    let mut kinds = vec![("plain", "checkout --method plain")];
    kinds.extend(needs::overlays().then_some(("overlay", "checkout --method overlay")));
    kinds.extend(needs::fuse().then_some(("mounted", "mount")));
    let create =
        |(name, command): &(_, _)| format!("trunkline {command} {name}; echo mine > {name}/conf;");
    let cluster = purged_after(&String::from_iter(kinds.iter().map(create)));
    // The node cache learns of the purge with this checkout.
    cluster.run("checkout other").ok();
    for (name, _) in kinds {
        let run = |script: &str| cluster.shell(&format!("set -e; cd {name}; {script}")).ok();
        for (there, back) in [("revert conf", "undo"), ("shelve", "undo"), ("shelve", "unshelve")] {
            assert!(run(&format!("trunkline {there} 2>&1")).contains("has purged:\n  conf\n"));
            assert_eq!(run("test ! -e conf; trunkline diff --name-only"), "", "{name}");
            let again = format!("trunkline {back} >&2 || test $? = 3; grep -x mine conf");
            assert_eq!(run(&again), "mine\n", "{name}");
        }
        let onward = "trunkline revert conf; trunkline pull";
        assert_eq!(run(&format!("({onward}) >&2; cat *; trunkline diff")), "a\nb\nc\nthree\n");
    }
}

#[test]
fn diffs_blame_and_an_export_work_and_a_backout_is_refused() {
    let cluster = purged_after("trunkline show -p 2; trunkline blame conf");
    for command in ["show -p 2", "show -p 3", "diff --from 2", "log -p", "export git"] {
        let output = cluster.run(command).ok();
        assert!(output.contains("two") && !output.contains("hunter2"), "{command}: {output}");
    }
    for page in ["/v1/diff/2/3/", "/v1/blame/3/conf"] {
        assert_eq!(cluster.get("cache-1", page).status, 200, "{page}");
    }
    let blame = cluster.run("blame conf").stdout();
    assert_eq!(
        Vec::from_iter(blame.lines().filter_map(|line| line.split_whitespace().next())),
        ["1", "1", "?3"]
    );
    cluster.shell("git init -q copy; trunkline export git | git -C copy fast-import").ok();
    cluster.run("checkout work").ok();
    for command in ["cat key --at 2", "blame conf --at 2", "backout 3"] {
        cluster.expect_failure(&format!("cd work; trunkline {command}"), "has purged the content");
    }
    assert_eq!(cluster.shell("cd work; cat *; trunkline diff --stack").ok(), "a\nb\nc\nthree\n");
}

#[test]
fn blame_says_which_lines_a_purged_version_may_have_written() {
    let cluster = purged_after("trunkline blame conf");
    let (admin, warning) = (Person::admin(&cluster), "that of land 2 has been purged");
    let missing = json!([{"seq": 2, "cause": "purged"}]);
    // The blame of land 4 goes on from the remembered blame of land 3.
    admin.land("more", &[("conf", "a\nb\nc\nd\n")]).ok();
    for at in [3, 4] {
        let answer = admin.get(&format!("/v1/blame/{at}/conf")).ok();
        assert_eq!(answer["missing_versions"], missing);
        assert_eq!(answer["ranges"][0], json!({"line": 1, "count": 2, "seq": 1}));
        assert_eq!(
            answer["ranges"][1],
            json!({"line": 3, "count": 1, "seq": 3, "may_be_older": true})
        );
        let page = String::from_utf8(cluster.get("cache-1", &format!("/blame/{at}/conf")).body);
        assert!(page.unwrap().contains(warning));
    }
    cluster.run("checkout work").ok();
    for place in [".", "work"] {
        let script = format!("cd {place}; trunkline blame conf");
        assert!(cluster.shell(&script).to_string().contains(warning), "in {place}");
    }
    let printed = cluster.run("blame conf --json").json();
    assert_eq!(
        (&printed["missing_versions"], &printed["lines"][2]["may_be_older"]),
        (&missing, &json!(true))
    );

    admin.land("rewrite", &[("conf", "a\nd\n")]).ok();
    assert_eq!(admin.get("/v1/blame/5/conf").ok().get("missing_versions"), None);
}

#[test]
fn a_draft_on_a_purged_version_shows_none_of_its_lines_and_conflicts() {
    let cluster = purged_after(
        "trunkline checkout work --method plain; cd work; echo mine > conf; trunkline draft save -m Mine",
    );
    let diff = cluster.run("draft diff d1").ok();
    assert!(diff.contains("conf") && !diff.contains("hunter2"), "{diff}");
    cluster.expect_failure("cd work; trunkline draft rebase", "does not merge cleanly");
}

#[test]
fn a_mount_stops_serving_a_purged_file_that_it_has_read() {
    if !needs::fuse() {
        return;
    }
    let cluster = Cluster::small();
    // The running job keeps the node cache's unpacked copies in place.
    let script = "trunkline checkout work --method plain; cd work; seq 300 | split -l 1
        echo hunter2 > key; seq 500000 > dump; ln -s hunter3 link; trunkline land -m Leak
        rm key dump link; trunkline land -m Clean; cd ..
        trunkline checkout job --at 1; trunkline mount mounted --at 1
        cat mounted/key mounted/dump > /dev/null; readlink mounted/link";
    cluster.shell(script).ok();
    for (read, path) in [("cat", "key"), ("head -c 1", "dump"), ("readlink", "link")] {
        cluster.purge(path, 1);
        wait_until("the mount refuses the file", || {
            cluster.shell(&format!("{read} mounted/{path}")).code() != 0
        });
    }
    assert_eq!(cluster.read("mounted/xaa"), "1\n");
}
