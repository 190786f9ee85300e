//! `show` and `log` recognize a Git commit wherever it has landed.

use super::{expect_refusal, small_cluster};

#[test]
fn imported_commits_are_found_on_branches_and_in_folders_and_listed_once() {
    let cluster = small_cluster();
    let import = r#"save() { echo $1 > $1; git add -A; git commit -qm $1; }
        git init -q -b main parser; (cd parser; save parse)
        git init -q -b main old; cd old; save start; git branch stable; save feature; git switch -q stable
        for n in 1 2; do
            save fix$n; git switch -qc prepare$n; save release$n; git tag v$n
            git switch -q stable; git merge -q --no-ff -m merge$n prepare$n
        done
        cd ..; trunkline import git old --ref main --branches stable --tags
        trunkline import git parser --prefix libs/parser"#;
    cluster.shell(import).ok();
    for (folder, name, message) in
        [("old", "v2", "release2"), ("old", "stable~3", "fix1"), ("parser", "main", "parse")]
    {
        let id = cluster.shell(&format!("git -C {folder} rev-parse {name}")).ok();
        for digits in [id.trim(), &id[..12]] {
            assert_eq!(cluster.show(digits)["message"].as_str().unwrap().trim(), message);
        }
    }
    for range in ["v1..v2", "v2..stable", "stable..head"] {
        let listed =
            cluster.shell(&format!("trunkline log --oneline {range} | cut -d ' ' -f 2")).ok();
        let git_log =
            format!("git -C old log --first-parent --format=%s {}", range.replace("head", "main"));
        assert_eq!(listed.trim_start_matches("parse\n"), cluster.shell(&git_log).ok(), "{range}");
    }
}

#[test]
fn a_pushed_commit_is_found_on_a_branch_and_then_on_the_trunk() {
    let cluster = small_cluster();
    cluster.land("Start", &[("a", "1")]);
    cluster.shell("trunkline branch create release; git clone -q $GIT/trunk.git app").ok();
    cluster.land("Later", &[("b", "1")]);
    let id = cluster.in_app("save a 2; git push -q origin HEAD:release; git rev-parse HEAD").ok();
    assert_eq!(cluster.show(id.trim())["branch"], "release");
    cluster.in_app("git push -q origin HEAD:main").ok();
    assert_eq!(cluster.show(id.trim())["seq"], 3);
    expect_refusal(cluster.run("show abcdefabcdef"), "no local commit or Git id");
}
