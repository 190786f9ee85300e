//! Git users during and after an upgrade.

use rustix::process::Signal;

use super::version::Version;
use crate::git_gateway::{expect_refusal, for_git};
use crate::harness::{Cluster, needs, wait_until};

#[test]
fn an_old_gateway_serves_git_from_upgraded_replicas_and_keeps_the_ids_of_drafts() {
    let Some(old) = Version::oldest() else { return };
    let cluster = for_git(old.start_cluster("--replicas 1 --caches 1"));
    cluster.clone_app();
    let review = "git push -q origin HEAD:refs/for/main";
    let upgrade = |name| {
        cluster.stop(name, Signal::TERM);
        Version::newest().start_node(&cluster, name);
        wait_until("the gateway serves", || cluster.in_app("git fetch").code() == 0);
    };
    let before = "git switch -qc topic; save a 1; git commit -q --amend -m One -m 'Change-Id: I1'";
    cluster.in_app(&format!("{before}; {review}")).ok();
    upgrade("replica-1");
    cluster.wait_for_newest_feature_level();
    cluster.in_app("git switch -q main; save b 1; save b 2; git push -q").ok();
    upgrade("cache-1");
    cluster.in_app("save b 3; save b 4; git push -q; git clone -q $GIT/trunk.git ../whole").ok();
    assert_eq!(cluster.shell("cat whole/app/b").ok(), "4\n");

    let amend =
        format!("git switch -q topic; echo 2 > a; git commit -qa --amend --no-edit; {review}");
    cluster.in_app(&amend).ok();
    let fetch =
        || cluster.in_app("git fetch -q origin refs/drafts/d2; git rev-parse FETCH_HEAD").ok();
    let served = fetch();
    let on_top = "git switch -q --detach FETCH_HEAD; save c 1; git rebase -q main; git push origin HEAD:refs/heads/main";
    expect_refusal(cluster.in_app(on_top), "of a draft");

    upgrade("git-1");
    assert_eq!(fetch(), served);
    expect_refusal(cluster.in_app("git push origin topic:main"), "trunkline submit d2");
}

#[test]
fn a_draft_that_was_served_without_a_mark_gets_one() {
    let Some(old) = Version::second_release() else { return };
    let cluster = for_git(old.start_cluster("--replicas 1 --caches 1"));
    let start = "git init -q -b main app; cd app; git remote add origin $GIT/trunk.git";
    cluster.shell(start).ok();
    wait_until("the gateway serves", || cluster.in_app("git fetch").code() == 0);
    cluster.in_app("save a 0; git push -q origin main").ok();
    let review = "save a 1; git push -q origin HEAD:refs/for/main";
    wait_until("the cluster takes drafts", || {
        cluster.in_app(&format!("git reset -q --hard origin/main; {review}")).code() == 0
    });
    let fetch = "git fetch -q origin refs/drafts/d1; git log -1 --format=%ae FETCH_HEAD";
    assert_eq!(cluster.in_app(fetch).ok(), "\n");

    old.shell(&cluster, "trunkline down --dir cluster");
    Version::newest().start_node(&cluster, "git-1");
    wait_until("the gateway serves", || cluster.in_app(fetch).code() == 0);
    assert_eq!(cluster.in_app(fetch).ok(), "d1@draft.trunkline.invalid\n");
}

/// From 8.23 on, libcurl leaves the user out of the URL that it reports, and Git then forgets that user.
const NEW_LIBCURL: &str = r#"#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <string.h>
int curl_easy_getinfo(void *handle, int what, char **answer) {
    int code = ((int (*)(void *, int, ...))dlsym(RTLD_NEXT, "curl_easy_getinfo"))(handle, what, answer);
    char *at = !code && what == 0x100001 ? strchr(*answer, '@') : NULL;
    return at && asprintf(answer, "http://%s", at + 1) < 0 ? -1 : code;
}"#;

#[test]
fn old_and_new_clones_keep_their_tokens_with_a_libcurl_that_hides_the_user() {
    let Some(old) = Version::oldest().filter(|_| needs::programs(&["cc"])) else { return };
    let cluster = for_git(Cluster::small());
    cluster.land("Start", &[("app/a", "a\n")]);
    let tokens = "mkdir -p $HOME; for name in ada ada-2 bob@example.com; do
        trunkline token create --role land --name $name > $name.token; done";
    cluster.shell(tokens).ok();
    old.shell(&cluster, "git clone -q $(trunkline git-url app --token $(cat ada.token)) ada");
    let script = format!(
        "cc -shared -fPIC -xc - -o libcurl.so -ldl <<'END'\n{NEW_LIBCURL}\nEND
        export LD_PRELOAD=$PWD/libcurl.so
        url() {{ trunkline git-url app --token $(cat $1.token); }}
        git clone -q $(url ada) again
        for name in ada-2 bob@example.com; do git clone -q $(url $name) $name; done
        for clone in ada again ada-2 bob@example.com; do
            (cd $clone; git pull -q; touch $clone; git add .; git commit -qm Add; git push -q)
        done"
    );
    cluster.shell(&script).ok();
    let author = |seq| cluster.run(&format!("show --json {seq}")).json()["author"].clone();
    assert_eq!([2, 3, 4, 5].map(author), ["ada", "ada", "ada-2", "bob@example.com"]);
}

#[test]
fn a_range_is_refused_only_if_an_old_import_has_recorded_nothing_about_its_merges() {
    for (old, is_known) in [(Version::second_release(), false), (Version::oldest(), true)] {
        let Some(old) = old else { return };
        let cluster = for_git(old.start_cluster("--replicas 1 --caches 1"));
        let history = "git init -q -b main old; cd old
            commit() { for name; do git commit -q --allow-empty -m $name; done; }
            merge() { git switch -q --detach $1; commit $2; git switch -q $1; git merge -q --no-ff -m Merge HEAD@{1}; }
            commit start; merge main 'a b'; git branch stable; merge stable c
            git switch -q main; commit d; git tag v2";
        cluster.shell(history).ok();
        let import =
            "trunkline import git old --ref main --branches stable --tags >&2 && echo done || true";
        wait_until("the old cluster takes branches", || old.shell(&cluster, import) == "done\n");
        old.shell(&cluster, "trunkline down --dir cluster");
        Version::newest().start_node(&cluster, "git-1");
        let listed = cluster.run("log --oneline stable..v2");
        match is_known {
            true => assert_eq!(listed.ok(), "3 d\n"),
            false => expect_refusal(listed, "the merge stable@1 has not recorded"),
        }
    }
}
