//! A file that the user has made private stays private.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use trunkline_model::Selection;

use crate::sandbox::{Sandbox, numbers};

#[test]
fn no_command_opens_a_private_file_to_other_users() {
    let sandbox = Sandbox::new(&[("merged", &numbers(1)), ("old", &numbers(11)), ("pulled", "1")]);
    let assert_private = |paths: &[&str]| {
        for path in paths {
            assert_eq!(
                sandbox.path(path).metadata().unwrap().permissions().mode() & 0o77,
                0,
                "{path}"
            );
        }
    };
    sandbox.replace("merged", "9", "secret");
    sandbox.replace("old", "19", "secret");
    sandbox.write("added", "secret");
    for path in ["added", "merged", "old", "pulled"] {
        fs::set_permissions(sandbox.path(path), PermissionsExt::from_mode(0o600)).unwrap();
    }
    sandbox.trunk.land_texts(&[
        ("merged", Some(&numbers(1).replace('1', "theirs")), None),
        ("new", Some(&numbers(11)), Some("old")),
        ("old", None, None),
        ("pulled", Some("2"), None),
    ]);
    let all = ["added", "merged", "new", "pulled", ".trunkline/objects"];
    sandbox.open().pull().unwrap();
    assert_private(&all);
    sandbox.open().shelve("task").unwrap();
    sandbox.open().unshelve("task").unwrap();
    assert_private(&all);
    sandbox.open().revert(&Selection::everything()).unwrap();
    assert_private(&all[1..]);
    sandbox.open().undo().unwrap();
    assert_private(&all);
}

#[test]
fn no_command_opens_what_lay_in_a_private_folder() {
    let sandbox = Sandbox::new(&[("old/list", &numbers(1))]);
    let mode = |path| sandbox.path(path).metadata().unwrap().permissions().mode() & 0o777;
    sandbox.write("keys/deep/deploy", "secret");
    sandbox.replace("old/list", "9", "secret");
    for path in ["keys", "old"] {
        fs::set_permissions(sandbox.path(path), PermissionsExt::from_mode(0o700)).unwrap();
    }
    sandbox.open().shelve("task").unwrap();
    assert!(!sandbox.path("keys").exists());
    sandbox.open().unshelve("task").unwrap();
    assert_eq!(mode("keys"), 0o700);

    sandbox
        .trunk
        .land_texts(&[("new/list", Some(&numbers(1)), Some("old/list")), ("old/list", None, None)]);
    sandbox.open().pull().unwrap();
    assert_eq!(mode("new/list"), 0o600);
    sandbox.open().undo().unwrap();
    assert_eq!(mode("old"), 0o700);
}
