//! Pushes to a folder that lies beneath `.gitignore` and `.gitattributes` files.

use super::{expect_refusal, small_cluster};
use crate::harness::Cluster;

/// The clone `app` is of the folder `team/app`.
fn cluster_with(files: &[(&str, &str)]) -> Cluster {
    let cluster = small_cluster();
    cluster.land("Rules", &[&[("team/app/a", "a\n")], files].concat());
    cluster.shell("git clone -q $GIT/trunk.git:/team/app.git; cd app; trunkline git-hook").ok();
    cluster
}

/// Commits what the script leaves, expects a refusal, and drops the commit.
#[track_caller]
fn refuse(cluster: &Cluster, script: &str, words: &str) {
    cluster.in_app(&format!("{script}; git add -A; git commit -qm Work")).ok();
    for target in ["main", "refs/for/main"] {
        expect_refusal(cluster.in_app(&format!("git push origin HEAD:{target}")), words);
    }
    cluster.in_app("git reset -q --hard origin/main").ok();
}

#[track_caller]
fn accept(cluster: &Cluster, script: &str) {
    cluster.in_app(&format!("{script}; git add -A; git commit -qm Work; git push -q")).ok();
}

#[test]
fn a_new_file_that_a_rule_above_the_folder_ignores_lands_only_on_request() {
    let cluster = cluster_with(&[
        (".gitignore", "\u{feff}.env\r\n*.log\r\n/team/app/out/\r\n/top\r\n"),
        ("team/.gitignore", "!keep.log\napp/local\n"),
        ("team/app/old.log", "tracked\n"),
    ]);
    refuse(&cluster, "echo secret > .env", r#"is ignored by the trunk's ".gitignore""#);
    refuse(&cluster, "mkdir -p x out; touch x/y.log", r#""x/y.log""#);
    refuse(&cluster, "mkdir -p out; echo 1 > out/keep.log", r#""out/keep.log""#);
    refuse(&cluster, "echo 1 > local", "team/.gitignore");
    // A file stays in the history, even if a later commit deletes it.
    refuse(&cluster, "save .env secret; rm .env", ".env");
    refuse(&cluster, "mv a .env", ".env");

    accept(&cluster, "echo 1 | tee top keep.log old.log");
    accept(&cluster, "git mv old.log moved.log");
    accept(&cluster, "printf '!own.log\\nforced.log\\n' > .gitignore; echo 2 > own.log");
    accept(&cluster, "echo 3 > forced.log; git add -f forced.log");
    cluster.land("Meanwhile", &[("team/app/b", "b\n")]);
    cluster.in_app("save .env example; git push -o skip-outer-rules; save c 1; git push").ok();
    assert_eq!(cluster.cat("team/app/.env"), "example\n");
}

#[test]
fn a_file_that_attributes_above_the_folder_would_convert_is_refused() {
    let attributes = "[attr]hidden filter=crypt\n* text=auto\n*.secret hidden\n*.bat eol=crlf text\n\
                      *.psd filter=lfs\n*.raw binary\n";
    let cluster = cluster_with(&[(".gitattributes", attributes), ("team/app/legacy", "old\r\n")]);
    refuse(&cluster, "echo password > new.secret", "the filter `crypt`");
    refuse(&cluster, "mv a moved.secret", "the filter `crypt`");
    refuse(&cluster, "cp legacy copy.bat", "LF line ends");
    refuse(&cluster, "echo picture > new.psd", "the filter `lfs`");
    refuse(&cluster, r"printf 'a\r\n' > build.bat", "LF line ends");
    refuse(&cluster, r"printf 'a\r\n' > a", "LF line ends");

    accept(
        &cluster,
        r"printf 'new\r\n' | tee legacy data.raw; printf '\0\r\n' > data; echo a > b.bat",
    );
    accept(&cluster, "echo '*.secret filter=crypt' > .gitattributes; echo sealed > new.secret");
}
