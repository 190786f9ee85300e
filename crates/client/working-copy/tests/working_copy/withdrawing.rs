//! What the user has taken back does not land.

use std::fs;

use trunkline_model::{Selection, Seq};
use trunkline_working_copy::LandStatus;

use crate::sandbox::{Sandbox, numbers, select};

type Action = fn(&Sandbox);

/// A working copy whose land of a secret has got no answer, and has not arrived.
fn after_an_outage() -> Sandbox {
    let attempt = |calls| {
        let sandbox = Sandbox::new(&[("code", "old")]);
        sandbox.write("code", "new");
        sandbox.commit("Fix");
        sandbox.write("secret", "password");
        sandbox.commit("Mistake");
        sandbox.trunk.history().calls_left = Some(calls);
        sandbox.open().land(None).unwrap_err();
        sandbox.trunk.history().calls_left = None;
        let status = sandbox.open().land_status();
        (status == LandStatus::Unanswered).then_some(sandbox)
    };
    (0..9).find_map(attempt).unwrap()
}

#[test]
fn an_unanswered_land_is_not_sent_again_once_its_commits_are_taken_back() {
    let ways: [Action; 5] = [
        |sandbox| sandbox.open().shelve("task").unwrap(),
        |sandbox| drop(sandbox.open().drop_commit().unwrap()),
        |sandbox| sandbox.open().restore(2).unwrap(),
        |sandbox| {
            fs::remove_file(sandbox.path("secret")).unwrap();
            sandbox.open().amend(None, &Selection::everything()).unwrap();
        },
        |sandbox| {
            sandbox.open().shelve("task").unwrap();
            sandbox.open().unshelve("task").unwrap();
        },
    ];
    for (number, take_back) in ways.into_iter().enumerate() {
        let sandbox = after_an_outage();
        take_back(&sandbox);
        assert_eq!(sandbox.open().pull().unwrap().seq, Seq(1), "way {number}");
        assert_eq!(sandbox.open().land_status(), LandStatus::Idle);
    }
}

#[test]
fn a_change_that_the_stack_takes_back_does_not_undo_an_equal_land() {
    let edited = numbers(1).replace('5', "edited");
    let ways: [(&str, Action); 3] = [
        ("list", |sandbox| sandbox.write("list", &numbers(1))),
        ("new", |sandbox| fs::remove_file(sandbox.path("new")).unwrap()),
        ("new", |sandbox| fs::rename(sandbox.path("new"), sandbox.path("moved")).unwrap()),
    ];
    for (path, take_back) in ways {
        let sandbox = Sandbox::new(&[("list", &numbers(1))]);
        sandbox.write(path, &edited);
        sandbox.write("other", "meant");
        sandbox.commit("Try");
        take_back(&sandbox);
        sandbox.commit("Take it back");
        sandbox.trunk.land_texts(&[(path, Some(&edited), None)]);
        assert_eq!(sandbox.open().pull().unwrap().unresolved, select(path).paths());
        sandbox.open().revert(&select(path)).unwrap();
        let seq = sandbox.open().land(None).unwrap().seq;
        assert_eq!(sandbox.trunk.texts_at(seq)[path], edited);
    }
}
