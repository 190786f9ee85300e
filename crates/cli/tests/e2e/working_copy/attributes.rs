//! `.gitattributes` in each kind of working copy. The library's tests have the rules themselves.

use insta::assert_snapshot;

use super::{Kind, elsewhere, in_every_kind, printed};

const RULES: &str = r"mkdir app; seq 9 > app/lock; echo make > app/old.bat
    printf '*.secret filter=cipher\n*.bat eol=crlf\nlock -merge\n' > .gitattributes";

#[test]
fn a_file_that_git_would_convert_is_refused() {
    let script = r"echo password > app/new.secret; printf 'make\r\n' > app/build.bat
        trunkline land -m Add
        rm app/new.secret; trunkline draft save -m Add 2>&1 | sed -n 2p
        sed -i 's/\r$//' app/build.bat; trunkline land -m Add";
    assert_snapshot!(in_every_kind(RULES, script), @r#"
    $ echo password > app/new.secret; printf 'make\r\n' > app/build.bat
    $ trunkline land -m Add
    Error: `.gitattributes` asks for a conversion of these files, and Trunkline converts nothing:
    - app/build.bat must be stored with LF line ends, not CRLF
    - app/new.secret must pass through the filter `cipher`
    Hint: commit a filtered file in a Git clone that has the filter, and push it; `trunkline git-url` gives the URL
    Hint: convert the line ends with `sed -i 's/\r$//' FILE`
    [exit 1]
    $ rm app/new.secret; trunkline draft save -m Add 2>&1 | sed -n 2p
    - app/build.bat must be stored with LF line ends, not CRLF
    [exit 1]
    $ sed -i 's/\r$//' app/build.bat; trunkline land -m Add
    New files in this commit:
      app/build.bat
    Landed as 2.
    "#);
}

#[test]
fn the_attributes_above_a_checkouts_paths_apply() {
    let cluster = Kind::Plain.in_new_cluster(RULES);
    cluster.shell("set -e; trunkline release work; trunkline checkout work app").ok();
    // A commit does not wait for attributes that are not cached, but nothing is sent without them.
    let script = r"printf 'make\r\n' > app/old.bat; quietly commit -m Add
        code land; code draft save; quietly drop; code commit -m Add; quietly revert app
        sed -i s/1/ours/ app/lock";
    assert_eq!(printed(&cluster, script), "1\n1\n1\n");
    elsewhere(&cluster, "sed -i s/9/theirs/ app/lock");
    assert_eq!(printed(&cluster, "code pull"), "3\n");
}

#[test]
fn a_new_working_copy_names_the_attributes_that_it_does_not_obey() {
    for kind in Kind::all() {
        let cluster = kind.in_new_cluster(RULES);
        let said = cluster.shell(&format!("{} second 2>&1", kind.command())).ok();
        assert!(said.contains("not as Git checks them out: eol=crlf, filter=cipher\n"), "{said}");
    }
}

#[test]
fn a_checkout_names_the_attributes_within_and_above_its_paths() {
    let cluster = Kind::Plain.in_new_cluster(
        "mkdir -p team/app/deep team/other; touch team/app/file team/other/file
        echo '*.x eol=crlf' > .gitattributes; echo '*.x ident' > team/.gitattributes
        echo '*.x filter=deep' > team/app/deep/.gitattributes
        echo '*.x filter=other' > team/other/.gitattributes",
    );
    for kind in [Kind::Plain, Kind::Overlay].into_iter().filter(|kind| kind.is_possible()) {
        for (path, named, files) in [
            ("team/app", "eol=crlf, filter=deep, ident", 2),
            ("team/app/file", "eol=crlf, ident", 1),
        ] {
            let script = format!("{} second {path} 2>&1; trunkline release second", kind.command());
            let said = cluster.shell(&script).ok();
            assert!(said.contains(&format!("checks them out: {named}\n")), "{said}");
            assert!(said.contains(&format!("Checked out {files} file")), "{said}");
        }
    }
}
