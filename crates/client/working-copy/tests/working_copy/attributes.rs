//! Files that a `.gitattributes` wants converted, or merged in another way.

use std::fs;
use std::process::Command;

use trunkline_model::{Selection, Seq};
use trunkline_working_copy::{Error, NeededConversion};

use crate::sandbox::{Sandbox, numbers};

const LFS_POINTER: &str = "version https://git-lfs.github.com/spec/v1\noid sha256:00\nsize 5\n";

fn refusal(sandbox: &Sandbox) -> Option<NeededConversion> {
    match sandbox.open().land(Some("Add")) {
        Err(Error::Unconverted { mut files, .. }) => Some(files.remove(0).1),
        other => other.map(|_| None).unwrap(),
    }
}

/// Whether Git would store other bytes than those of the file at `path`.
fn git_converts(sandbox: &Sandbox, path: &str) -> bool {
    let git = |arguments: &[&str]| {
        let mut git = Command::new("git");
        git.env("GIT_CONFIG_GLOBAL", "/dev/null").env("GIT_CONFIG_NOSYSTEM", "1");
        // The working copy's own `.git` keeps Git out.
        git.env("GIT_DIR", sandbox.path(".trunkline/repository")).env("GIT_WORK_TREE", ".");
        let output = git.args(arguments).current_dir(sandbox.root()).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        output.stdout
    };
    git(&["init", "-q"]);
    git(&["hash-object", path]) != git(&["hash-object", "--no-filters", path])
}

#[test]
fn a_file_is_refused_exactly_if_git_would_convert_it() {
    let rules = [
        ("* text", ""),
        ("* text=auto", ""),
        ("* text=auto eol=crlf", ""),
        ("*.bat eol=crlf", ""),
        ("*.bat -text eol=lf", ""),
        ("*.bat crlf", ""),
        ("* text\n*.bat binary", ""),
        ("* text", "*.bat -text"),
        ("* text", "*.bat !text"),
        ("* -text", "/a.bat text"),
        ("/a.bat text\nin/ text", ""),
        ("in/** ident", ""),
        ("[attr]dos text eol=crlf", "*.bat dos"),
        ("", "[attr]dos text\n*.bat dos"),
        ("\u{feff}*.bat text\r\n", ""),
    ];
    for (outer, inner) in rules {
        for text in ["a\nb\n", "a\r\nb\n", "a\rb\r\n", "a\0\r\n", "$Id: 12 $\n", "$Id$\n"] {
            let sandbox = Sandbox::new(&[(".gitattributes", outer), ("in/.gitattributes", inner)]);
            sandbox.write("in/a.bat", text);
            let is_refused = refusal(&sandbox).is_some();
            assert_eq!(
                is_refused,
                git_converts(&sandbox, "in/a.bat"),
                "{outer:?} {inner:?} {text:?}"
            );
        }
    }
}

#[test]
fn a_file_lands_only_in_its_stored_form() {
    let filter = |name: &str| Some(NeededConversion::Filter(name.to_owned()));
    let encoding = Some(NeededConversion::Encoding("UTF-16LE".to_owned()));
    let cases = [
        ("filter=cipher", "password", filter("cipher")),
        ("filter=lfs", "whole", filter("lfs")),
        ("filter=lfs", LFS_POINTER, None),
        ("-filter", "plain", None),
        ("working-tree-encoding=UTF-16LE", "a\0b\0", encoding),
        ("working-tree-encoding=UTF-16LE", "ab", None),
    ];
    for (attribute, text, expected) in cases {
        let sandbox = Sandbox::new(&[("list", "old")]);
        sandbox.write(".gitattributes", &format!("new {attribute}"));
        sandbox.write("new", text);
        assert_eq!(refusal(&sandbox), expected, "{attribute}");
        assert!(sandbox.open().stack().is_empty(), "a refused file is not committed");
    }
}

#[test]
fn a_file_that_has_crlf_on_the_trunk_keeps_it_under_text_auto() {
    let sandbox = Sandbox::new(&[(".gitattributes", "* text=auto"), ("dos", "a\r\n")]);
    sandbox.write("dos", "b\r\n");
    assert_eq!(refusal(&sandbox), None);
}

#[test]
fn a_filtered_file_can_be_moved_and_backed_out_but_no_plain_file_can_take_its_place() {
    let rules = (".gitattributes", "*.secret filter=cipher");
    let sandbox = Sandbox::new(&[rules, ("a.secret", "svefg"), ("plain", "text")]);
    sandbox.trunk.land_texts(&[("a.secret", Some("frpbaq"), None)]);
    sandbox.open().pull().unwrap();
    sandbox.open().back_out(Seq(2), "Undo").unwrap();
    sandbox.open().land(None).unwrap();
    fs::rename(sandbox.path("a.secret"), sandbox.path("b.secret")).unwrap();
    assert_eq!(refusal(&sandbox), None);
    assert_eq!(sandbox.trunk.texts_at(Seq(4))["b.secret"], "svefg");
    fs::rename(sandbox.path("plain"), sandbox.path("c.secret")).unwrap();
    assert!(refusal(&sandbox).is_some());
}

#[test]
fn a_filter_that_a_pull_brings_holds_back_an_older_commit() {
    let sandbox = Sandbox::new(&[("list", "old")]);
    sandbox.write("new.secret", "password");
    sandbox.commit("Add");
    fs::remove_file(sandbox.path("new.secret")).unwrap();
    sandbox.commit("Remove");
    sandbox.trunk.land_texts(&[(".gitattributes", Some("*.secret filter=cipher"), None)]);
    sandbox.open().pull().unwrap();
    // An uncommitted edit of the attributes does not count.
    fs::remove_file(sandbox.path(".gitattributes")).unwrap();
    let refused = sandbox.open().land(None);
    assert!(
        matches!(refused, Err(Error::Unconverted { commit: Some(subject), .. }) if subject == "Add")
    );
}

#[test]
fn a_pull_merges_as_the_new_attributes_say() {
    let ours = numbers(1).replace('1', "ours");
    let cases = [
        ("merge", "9", Some(ours.replace('9', "theirs"))),
        ("merge=union", "1", Some(numbers(1).replace('1', "ours\ntheirs"))),
        ("-merge", "9", None),
        ("binary", "9", None),
        ("merge=lockfile", "9", None),
    ];
    for ((attribute, line, merged), is_committed) in
        cases.iter().flat_map(|case| [(case, false), (case, true)])
    {
        let sandbox = Sandbox::new(&[("list", &numbers(1))]);
        sandbox.write("list", &ours);
        if is_committed {
            sandbox.commit("Edit");
        }
        sandbox.trunk.land_texts(&[
            (".gitattributes", Some(&format!("list {attribute}")), None),
            ("list", Some(&numbers(1).replace(line, "theirs")), None),
        ]);
        sandbox.open().pull().unwrap();
        let status = sandbox.open().status(&Selection::everything()).unwrap();
        assert_eq!(status.unresolved.is_empty(), merged.is_some(), "{attribute}");
        assert_eq!(&sandbox.texts()["list"], merged.as_ref().unwrap_or(&ours), "{attribute}");
    }
}

#[test]
fn a_filtered_file_moves_only_with_its_filter() {
    for (name, stored) in [("cipher", "svefg"), ("lfs", LFS_POINTER)] {
        let rule = format!("old/* filter={name}");
        let sandbox = Sandbox::new(&[(".gitattributes", &rule), ("old/key", stored)]);
        fs::rename(sandbox.path("old"), sandbox.path("new")).unwrap();
        assert_eq!(refusal(&sandbox), Some(NeededConversion::LeaveFilter(name.to_owned())));
        sandbox.replace(".gitattributes", "old", "new");
        assert_eq!(refusal(&sandbox), None);
    }
}

#[test]
fn a_folder_moves_with_its_own_attributes() {
    let rules = ("old/.gitattributes", "* text=auto\nkey filter=cipher");
    let sandbox = Sandbox::new(&[rules, ("old/dos", "a\r\n"), ("old/key", "svefg")]);
    fs::rename(sandbox.path("old"), sandbox.path("new")).unwrap();
    assert_eq!(refusal(&sandbox), None);
}
