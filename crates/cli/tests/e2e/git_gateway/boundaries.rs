//! Histories that must end at an imported merge or after a purged file.

use super::{expect_refusal, small_cluster, two_gateways};
use crate::harness::{Cluster, needs, wait_until};
use crate::proxies::start_nginx;

/// The lands 2 and 4 of 5 are imported merges.
fn with_merges(cluster: Cluster) -> Cluster {
    let import = "git init -q -b main source; cd source; mkdir app
        save() { echo $1 > app/$1; git add -A; git commit -qm $1; }; save start
        for topic in one two; do
            git switch -qc $topic; save $topic; git switch -q main; git merge -q --no-ff --no-edit $topic; save after-$topic
        done; trunkline import git .";
    cluster.shell(import).ok();
    cluster
}

fn purge_first_land(cluster: &Cluster) {
    cluster.land("Leak", &[("app/key", "secret\n")]);
    cluster.land("Clean", &[("app/key", "none\n")]);
    cluster.run("purge app/key --at 1 --reason Leak").ok();
    wait_until("the purge is done", || cluster.run("purge status").to_string().contains("done"));
}

#[test]
fn a_clone_goes_on_pulling_when_a_new_ref_ends_at_an_older_merge() {
    let cluster = with_merges(small_cluster());
    cluster.shell("git clone -q $GIT/trunk.git; cp -r trunk second; git clone -q --filter=blob:none $GIT/trunk.git partial").ok();
    cluster.run("branch create old --at 3").ok();
    cluster.land("Later", &[("new", "new\n")]);
    let pull = |clone: &str| {
        cluster.shell(&format!(
            "cd {clone}; git pull -q --rebase; git fsck --strict; git rev-list --count HEAD; git rev-list --count origin/old"
        ))
    };
    cluster.shell("git clone -q $GIT/trunk.git new").ok();
    for clone in ["trunk", "partial", "new"] {
        assert_eq!(pull(clone).ok(), "3\n2\n");
    }

    // Each of these needs the other version of the protocol, and gets it at its second attempt.
    let single = || cluster.shell("git clone -q --single-branch -b old $GIT/trunk.git single");
    expect_refusal(single(), "try again");
    single().ok();
    assert_ne!(pull("second").code(), 0);
    assert_eq!(pull("second").ok(), "3\n2\n");
}

#[test]
fn after_a_purge_a_new_clone_works_and_the_advice_brings_an_old_one_up_to_date() {
    let cluster = with_merges(small_cluster());
    cluster.shell("git clone -q $GIT/trunk.git:/app.git; git clone -q $GIT/trunk.git").ok();
    cluster.run("tag create before").ok();
    cluster.land("Leak", &[("app/key", "secret\n")]);
    cluster.land("Clean", &[("app/key", "none\n")]);
    cluster.land("Later", &[("app/later", "1\n")]);
    cluster.run("purge app/key --at 6 --reason Leak").ok();
    wait_until("the purge is done", || cluster.run("purge status").to_string().contains("done"));
    for (url, flags) in
        [("trunk.git", ""), ("trunk.git:/app.git", ""), ("trunk.git:/app.git", "--depth 4")]
    {
        let clone = format!(
            "rm -rf new; git clone -q {flags} $GIT/{url} new; cd new; git fsck --strict; git log --format=%s"
        );
        assert_eq!(cluster.shell(&clone).ok(), "Later\nClean\n");
    }
    cluster.shell("cd new; echo 2 > later; git commit -qam Pushed; git push -q; git pull -q").ok();

    expect_refusal(
        cluster.in_app("save mine 1; git pull --rebase"),
        "`git fetch --filter=blob:none`",
    );
    let advice = "git fetch -q --filter=blob:none; git pull -q --rebase; git log -2 --format=%s";
    assert_eq!(cluster.in_app(advice).ok(), "Write mine\nPushed\n");
}

#[test]
fn a_ref_that_has_a_purged_file_is_listed_only_by_its_name() {
    let cluster = small_cluster();
    cluster.land("Start", &[("app/a", "1\n")]);
    cluster.land("Leak", &[("app/deep/key", "secret\n")]);
    let refs = "trunkline tag create early --at 1; trunkline tag create leaked -m Notes
        trunkline branch create closed; trunkline branch close closed
        trunkline checkout work; cd work; echo 2 > app/a; trunkline draft save -m Draft";
    cluster.shell(refs).ok();
    cluster.land("Clean", &[("app/deep/key", "none\n")]);
    // This branch has the content under another name, and in a land of its own.
    let copy = "git clone -q $GIT/trunk.git:/app.git; cd app; git push -q origin HEAD:refs/heads/copy
        git push -q origin HEAD:refs/heads/open; echo secret > moved; git add moved; git commit -qm Copy
        git push -q origin HEAD:copy; trunkline branch close copy";
    cluster.shell(copy).ok();
    cluster.run("purge app/deep/key --at 2 --reason Leak").ok();

    for (url, flags) in [("trunk.git", ""), ("trunk.git:/app.git", ""), ("trunk.git", "--mirror")] {
        let clone = format!(
            "rm -rf new; git clone -q {flags} $GIT/{url} new; cd new; git fsck --strict; git fetch -q --tags
            git for-each-ref --format='%(refname:lstrip=-1)' | grep -vx HEAD | sort -u"
        );
        assert_eq!(cluster.shell(&clone).ok(), "early\nmain\nopen\n");
    }
    let by_name = "git clone -q --filter=blob:none $GIT/trunk.git:/app.git partial; cd partial
        git fetch -q origin tag leaked closed refs/drafts/d1:draft; git show leaked:a origin/closed:a draft:a";
    assert_eq!(cluster.shell(by_name).ok(), "1\n1\n2\n");
    expect_refusal(cluster.shell("git -C partial show leaked:deep/key"), "purged");
}

#[test]
fn a_fetch_that_wants_the_head_twice_is_not_taken_for_a_clone() {
    let cluster = small_cluster();
    purge_first_land(&cluster);
    cluster.shell("git clone -q $GIT/trunk.git:/app.git; git init -q job").ok();
    for head in ["$(git -C app rev-parse HEAD)", "refs/lands/2", "HEAD"] {
        let fetch =
            format!("git -C job fetch $GIT/trunk.git:/app.git {head} 'refs/heads/*:refs/all/*'");
        expect_refusal(cluster.shell(&fetch), "purged");
    }
}

#[test]
fn a_clone_that_ends_after_the_newest_merge_accepts_a_ref_that_ends_at_it() {
    let cluster = with_merges(small_cluster());
    cluster.shell("git clone -q --depth 1 --no-single-branch $GIT/trunk.git").ok();
    cluster.run("branch create old --at 4").ok();
    cluster.land("Later", &[("new", "new\n")]);
    // The first attempt shows the gateway that this clone needs the other version of the protocol.
    let pull = "cd trunk; git pull -q || git pull -q; git fsck --strict; cat new; git rev-list --count origin/old";
    assert_eq!(cluster.shell(pull).ok(), "new\n1\n");
}

#[test]
fn a_clone_is_known_by_its_own_request_at_any_gateway() {
    let cluster = two_gateways();
    purge_first_land(&cluster);
    cluster.run("branch create release/1").ok();
    for flags in ["", "--single-branch", "--mirror", "--no-tags", "-b release/1"] {
        let clone = format!(
            "rm -rf new; git clone -q {flags} $GIT/trunk.git new; cd new; git fsck --strict; git log --format=%s"
        );
        assert_eq!(cluster.shell(&clone).ok(), "Clean\n");
    }

    let ask = r#"ask() {
            { for line in "command=$2" agent=git/2.47.3 - "${@:3}"; do
                if [ "$line" = - ]; then printf 0001; else printf %04x%s $((${#line} + 4)) "$line"; fi
              done; printf 0000
            } | curl -sS -H 'Content-Type: application/x-git-upload-pack-request' --data-binary @- $1/trunk.git/git-upload-pack
        }"#;
    let list = "ask $GIT ls-refs symrefs 'ref-prefix HEAD' 'ref-prefix refs/heads/' > listing";
    cluster.shell(&format!("{ask}; {list}")).ok();
    // While that clone is under way, a fetch with the same token is not taken for it.
    let fetch = "git init -q job; git -C job fetch $GIT/trunk.git HEAD 'refs/heads/*:refs/all/*'";
    expect_refusal(cluster.shell(fetch), "purged");
    let pack = "mapfile -t wants < <(sed -En 's/^....(.{40}).*/want \\1/p' listing)
        ask $SECOND fetch \"${wants[@]}\" done > answer; grep -ac -e shallow-info -e PACK answer";
    assert_eq!(cluster.shell(&format!("{ask}; {pack}")).ok(), "2\n");
}

#[test]
fn every_gateway_knows_which_boundaries_a_tokens_clones_have() {
    let cluster = with_merges(two_gateways());
    cluster.shell("git clone -q $GIT/trunk.git").ok();
    cluster.run("branch create old --at 3").ok();
    let pull = "cd trunk; git remote set-url origin $SECOND/trunk.git; git pull -q; git rev-list --count origin/old";
    assert_eq!(cluster.shell(pull).ok(), "2\n");
}

#[test]
fn a_pull_works_if_its_listing_and_its_pack_come_from_different_gateways() {
    if !needs::programs(&["nginx"]) {
        return;
    }
    let cluster = with_merges(two_gateways());
    let [first, second] = ["git-1", "git-2"].map(|name| cluster.node(name).url);
    let address = format!("127.0.0.1:{}", cluster.port(20));
    let by_method = format!(
        "listen {address}; proxy_http_version 1.1;
        location / {{ proxy_pass {first}; if ($request_method = POST) {{ proxy_pass {second}; }} }}"
    );
    let _nginx = start_nginx(&cluster, &by_method);
    cluster.shell(&format!("git clone -q http://me:$TRUNKLINE_TOKEN@{address}/trunk.git")).ok();
    cluster.run("branch create old --at 3").ok();
    cluster.land("Later", &[("new", "new\n")]);
    // The documents allow one failure after such a branch.
    let pull = "cd trunk; git pull -q --rebase || git pull -q --rebase
        cat new; git rev-list --count origin/old";
    assert_eq!(cluster.shell(pull).ok(), "new\n2\n");
}

#[test]
fn after_a_purge_a_clone_downloads_nothing_that_its_reference_has() {
    let cluster = small_cluster();
    purge_first_land(&cluster);
    cluster.land("Library", &[("lib/a", "a\n"), ("lib/sub/b", "b\n")]);
    cluster.shell("git clone -q $GIT/trunk.git:/lib.git").ok();
    // Git does not name the head if it has named a branch that starts there.
    let branch = "echo 1 > a; git commit -qam Fix; git push -q origin HEAD^:refs/heads/rel
        git push -q origin HEAD:rel; git reset -q --hard HEAD^";
    for before in ["true", branch] {
        let clone = format!(
            "(cd lib; {before}); rm -rf job; git clone -q --reference lib $GIT/trunk.git:/lib.git job
            cd job; git fsck --strict; cat sub/b; git count-objects -v | grep -e ^count -e in-pack"
        );
        assert_eq!(cluster.shell(&clone).ok(), "b\ncount: 0\nin-pack: 0\n");
    }
}

#[test]
fn after_a_purge_a_branch_whose_upstream_is_head_is_pulled() {
    let cluster = small_cluster();
    purge_first_land(&cluster);
    cluster
        .shell("git clone -q $GIT/trunk.git:/app.git; git -C app config branch.main.merge HEAD")
        .ok();
    for flag in ["--no-tags", "--tags", "--ff-only"] {
        cluster.land("Later", &[("app/new", flag)]);
        assert_eq!(cluster.in_app(&format!("git pull -q {flag}; cat new")).ok(), flag);
    }
}
