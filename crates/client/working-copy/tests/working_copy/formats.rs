//! States that other versions of the program wrote, and working copies of other trunks.

use std::fs;
use std::path::Path;

use trunkline_model::{Selection, Seq, TrunkId};
use trunkline_working_copy::{
    ChangedPaths, Error, WorkingCopy, has_unlanded_work, origin, reattach,
};
use xxhash_rust::xxh3::xxh3_64;

use crate::sandbox::{Sandbox, numbers};
use crate::trunk::MemoryTrunk;

/// The folder `version_6` was written by the last release with that format. It holds two commits
/// after a pull in which the first commit conflicted, and a file that is tracked despite a rule.
#[test]
fn commits_in_a_state_of_version_6_are_landed() {
    let sandbox =
        Sandbox::new(&[(".gitignore", "*.o\n"), ("list", &numbers(1)), ("old", &numbers(11))]);
    sandbox.trunk.land_texts(&[("list", Some(&numbers(1).replace('1', "theirs")), None)]);
    let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/working_copy/version_6/.");
    let script = "rm .trunkline/* && cp -r \"$0\" .trunkline && mv old new && echo run > run && chmod +x run";
    let mut copy = std::process::Command::new("sh");
    assert!(
        copy.args(["-c", script])
            .arg(fixture)
            .current_dir(sandbox.root())
            .status()
            .unwrap()
            .success()
    );
    sandbox.replace("list", "1\n", "<<<<<<< ours\nours\n=======\ntheirs\n>>>>>>> theirs\n");
    sandbox.write("kept.o", "kept\n");
    sandbox.trunk.history().lands[1].0.id = origin(sandbox.root()).unwrap().base_id;

    assert!(matches!(sandbox.open().land(None), Err(Error::Unresolved(..))));
    sandbox.resolve_all();
    assert_eq!(sandbox.open().land(Some("Third")).unwrap().seq, Seq(5));
    let describe =
        |(summary, changes): &(trunkline_protocol::Summary, trunkline_model::Changes)| {
            let paths = Vec::from_iter(
                changes.iter().map(|it| (&it.path, it.file.map(|it| it.mode), &it.copied_from)),
            );
            format!("{} {paths:?}", summary.header.message)
        };
    let lands = Vec::from_iter(sandbox.trunk.history().lands[2..].iter().map(describe));
    let second = r#"Second [("new", Some(File), Some("old")), ("old", None, None), ("run", Some(Exec), None)]"#;
    assert_eq!(
        lands,
        [
            r#"First [("list", Some(File), None)]"#,
            second,
            r#"Third [("kept.o", Some(File), None)]"#
        ]
    );
    assert_eq!(sandbox.trunk.texts_at(Seq(5)), sandbox.texts());
    assert!(!sandbox.open().has_unlanded_work().unwrap());
}

#[test]
fn a_newer_state_is_opened_only_if_nothing_would_be_dropped() {
    let sandbox = Sandbox::new(&[("a", "1")]);
    sandbox.write("a", "2");
    sandbox.commit("Ours");
    let path = sandbox.path(".trunkline/state");
    let current = fs::read(&path).unwrap();
    // After the magic comes an array of fields. This gives it 23 fields, of which the last is `last`.
    let write = |version: u8, last: u8| {
        let (null, start) = (0xf6, b"trunkline".len());
        let mut bytes = current[..current.len() - 8].to_vec();
        bytes.resize(bytes.len() + 22 - usize::from(bytes[start + 1] & 0x1f), null);
        (bytes[start], bytes[start + 1]) = (version, 0x80 + 23);
        bytes.push(last);
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        fs::write(&path, bytes).unwrap();
    };
    let is_refused =
        || matches!(WorkingCopy::open(sandbox.root(), &sandbox.trunk), Err(Error::NewerVersion(_)));

    write(8, 0xf6);
    assert!(is_refused(), "a newer frame");
    write(7, 1);
    assert!(is_refused(), "an unknown field that is in use");
    assert!(has_unlanded_work(sandbox.root(), &ChangedPaths::Anywhere).is_err());
    assert_eq!(origin(sandbox.root()).unwrap().base, Seq(1));
    write(7, 0xf6);
    assert_eq!(sandbox.open().land(None).unwrap().seq, Seq(2), "an unknown field that is empty");
}

#[test]
fn a_working_copy_joins_only_a_trunk_that_has_its_base() {
    let sandbox = Sandbox::new(&[("a", "1")]);
    for text in ["2", "3"] {
        sandbox.write("a", text);
        sandbox.commit(text);
    }
    let (other, new_id) = (MemoryTrunk::default(), TrunkId([2; 16]));
    for _ in ["it is shorter", "it has another land 1"] {
        let Err(Error::BaseNotOnTrunk(Seq(1), Some(copies))) =
            reattach(sandbox.root(), new_id, &other)
        else {
            panic!("it was not refused");
        };
        let first = sandbox.open().stack()[0].change_id.as_str()[..8].to_owned();
        assert_eq!(fs::read_to_string(copies.join(first).join("a")).unwrap(), "2");
        assert_ne!(origin(sandbox.root()).unwrap().trunk, new_id);
        other.land_texts(&[("a", Some("other"), None)]);
    }
    reattach(sandbox.root(), new_id, &sandbox.trunk).unwrap();
    assert_eq!(sandbox.open().origin().trunk, new_id);
    assert!(sandbox.open().edits(&Selection::everything()).unwrap().is_empty());
    assert_eq!(sandbox.open().land(None).unwrap().seq, Seq(3));
}
