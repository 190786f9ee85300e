//! Clones and fetches.

use serde_json::json;

use super::{expect_refusal, small_cluster};

#[test]
fn a_folder_is_a_repository_with_a_commit_for_each_land_that_touched_it() {
    let cluster = small_cluster();
    cluster.land("A file with the folder's name", &[("a/b", "file")]);
    let file_to_folder = json!([{"path": "a/b", "delete": true}, {"path": "a/b/x", "text": "1"}]);
    cluster.land_changes("First", file_to_folder);
    cluster.land("Elsewhere", &[("a/b.c", "2"), ("a/bb/x", "3")]);
    cluster.land("Second", &[("a/b/deep/y", "4"), ("z", "5")]);
    for version in [0, 2] {
        let shown = cluster.shell(&format!(
            "git -c protocol.version={version} clone -q $GIT/trunk.git:/a/b.git v{version}; cd v{version}
             git fsck --strict; git branch --show-current; git log --format=%s; git ls-files"
        ));
        assert_eq!(shown.ok(), "main\nSecond\nFirst\ndeep/y\nx\n");
    }
    let emptied =
        json!([{"path": "a/b/x", "delete": true}, {"path": "a/b/deep/y", "delete": true}]);
    cluster.land_changes("Gone", emptied);
    for clone in ["v0", "v2"] {
        let script =
            format!("cd {clone}; git pull -q; git fsck --strict; git log -1 --format=%s; ls");
        assert_eq!(cluster.shell(&script).ok(), "Gone\n");
    }
}

#[test]
fn the_trunk_can_be_cloned_shallow_sparse_and_partial_and_then_deepened() {
    let cluster = small_cluster();
    for round in 0..5 {
        cluster.land_numbered(round * 20..(round + 1) * 20);
    }
    for version in [0, 2] {
        let shown = cluster.shell(&format!(
            "git config --file gitconfig protocol.version {version}
             export GIT_CONFIG_GLOBAL=$PWD/gitconfig
             git clone -q --depth 1 --filter=blob:none --sparse $GIT/trunk.git v{version}; cd v{version}
             git sparse-checkout set folder-3; find folder-* -type f | wc -l
             git rev-list --objects --missing=print HEAD | grep -c '^?'
             git fetch -q --deepen 2; git rev-list --count HEAD
             git fetch -q --unshallow; git rev-list --count HEAD; git fsck --strict"
        ));
        assert_eq!(shown.ok(), "10\n90\n3\n5\n");
    }
}

#[test]
fn large_files_modes_and_odd_names_survive_a_push_and_a_clone() {
    let cluster = small_cluster();
    cluster.clone_app();
    let script = r"head -c 5000000 /dev/urandom > large; : > empty; chmod +x a; ln -s a link
        echo x > $'caf\xe9 \n'; git add -A
        git update-index --add --cacheinfo 160000,1111111111111111111111111111111111111111,module
        git commit -qm 'All kinds'; git push -q; git rev-parse HEAD";
    let pushed = cluster.in_app(script).ok();
    let again = "git clone -q $GIT/trunk.git:/app.git again; cd again; git fsck --strict; git rev-parse HEAD";
    assert_eq!(cluster.shell(again).ok(), pushed);
    cluster.shell("trunkline cat app/large | cmp - app/large").ok();
}

#[test]
fn a_fetch_that_is_too_large_is_told_what_to_run_instead() {
    let cluster = small_cluster();
    cluster.land_numbered(0..100);
    cluster.stop("git-1", rustix::process::Signal::TERM);
    cluster.configure("git-1", "objects_max", 50);
    cluster.restart();
    let advice = "git clone --depth 1 --filter=blob:none --sparse";
    expect_refusal(cluster.shell("git clone $GIT/trunk.git"), advice);
    cluster.shell(&format!("{advice} $GIT/trunk.git; git clone $GIT/trunk.git:/folder-1.git")).ok();
    expect_refusal(
        cluster.shell("git ls-remote $GIT/trunk.git:/folder-1"),
        "/trunk.git:/SOME/FOLDER.git",
    );
    let unknown = "cd trunk; git fetch origin 1111111111111111111111111111111111111111";
    expect_refusal(cluster.shell(unknown), "has no object 1111");
}

#[test]
fn a_land_whose_file_list_has_several_pages_is_derived_whole() {
    let cluster = small_cluster();
    let write = |number: u32| json!({"path": format!("{}/{number}", number % 3), "text": "same"});
    cluster.land_changes("Many files", (0..15_000).map(write).collect());
    let count = "for name in '' :/0.git :/1.git :/2.git; do
        rm -rf bare; git clone -q --bare $GIT/trunk.git$name bare; git -C bare ls-tree -r main | wc -l; done";
    assert_eq!(cluster.shell(count).ok(), "15000\n5000\n5000\n5000\n");
}

#[test]
fn a_clone_or_an_import_that_parts_a_submodule_from_its_url_says_so() {
    let cluster = small_cluster();
    let source = r#"git init -q -b main source; cd source
        printf '[submodule "dep"]\npath = app/dep\nurl = https://example.com/dep\n' > .gitmodules
        git add -A; git update-index --add --cacheinfo 160000,$(echo | git hash-object --stdin),app/dep
        git commit -qm Start; trunkline import git . 2>&1"#;
    let mentions_it = |script: &str| cluster.shell(script).ok().contains(".gitmodules");
    assert!(!mentions_it(source));
    assert!(mentions_it("trunkline import git source --prefix second 2>&1"));
    assert!(mentions_it("git clone $GIT/trunk.git:/app.git 2>&1"));
    assert!(!mentions_it("git clone $GIT/trunk.git:/second.git 2>&1"));
}

#[test]
fn git_fetches_a_land_by_its_number() {
    let cluster = small_cluster();
    cluster.clone_app();
    cluster.run("branch create release/1").ok();
    cluster.land("Beside", &[("other/c", "2\n")]);
    cluster.land("Later", &[("app/a", "later\n")]);
    cluster.in_app("save a fix; save a more; git push -q origin HEAD:release/1").ok();
    let fetch = |land| {
        cluster
            .in_app(&format!("git fetch -q origin refs/lands/{land} 2>&1; git show FETCH_HEAD:a"))
    };
    let found = ["2", "3", "release/1@0", "release/1@1"].map(|land| fetch(land).ok());
    assert_eq!(found, ["a\n", "later\n", "a\n", "fix\n"]);
    for land in ["0", "4", "release/1@3", "release/2@1", "d1"] {
        expect_refusal(fetch(land), "couldn't find remote ref");
    }
}
