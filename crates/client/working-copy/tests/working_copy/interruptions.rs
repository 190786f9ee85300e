//! Commands whose trunk stops answering at each of their calls in turn.

use trunkline_model::Seq;
use trunkline_working_copy::{Error, LandConditions, LandStatus, Result, WorkingCopy};

use crate::sandbox::{Sandbox, Texts, numbers};

/// Two commits and an edit. The trunk has renamed their file, and changed the first commit's line.
fn diverged() -> Sandbox {
    let sandbox = Sandbox::new(&[("list", &numbers(1)), ("other", "old")]);
    for (line, message) in [("1", "First"), ("5", "Second")] {
        sandbox.replace("list", line, message);
        sandbox.commit(message);
    }
    sandbox.replace("list", "9", "uncommitted");
    let moved = numbers(1).replace('1', "theirs");
    sandbox.trunk.land_texts(&[
        ("list", None, None),
        ("moved", Some(&moved), Some("list")),
        ("other", Some("new"), None),
    ]);
    sandbox
}

/// Pulls, resolves and lands, from whatever state it finds.
fn work_to_the_end(sandbox: &Sandbox) -> Result<()> {
    let open = || WorkingCopy::open(sandbox.root(), &sandbox.trunk);
    match open()?.pull() {
        Ok(_) | Err(Error::Unresolved(..)) => {}
        Err(error) => return Err(error),
    }
    for (path, text) in sandbox.texts().iter().filter(|(_, text)| text.contains("<<<")) {
        sandbox.write(
            path,
            &String::from_iter(
                text.split_inclusive('\n').filter(|it| !it.starts_with(['<', '=', '>'])),
            ),
        );
    }
    match open()?.land(None) {
        Err(Error::NoCommit) => Ok(()),
        other => other?.base_move.map(drop),
    }
}

/// Runs `command` with ever more calls allowed until it succeeds, and checks each outcome.
fn cut_off_at_every_call(
    prepare: impl Fn() -> Sandbox,
    command: impl Fn(&Sandbox) -> Result<()>,
    check: impl Fn(&Sandbox),
) {
    for calls in 0.. {
        let sandbox = prepare();
        sandbox.trunk.history().calls_left = Some(calls);
        let outcome = command(&sandbox);
        sandbox.trunk.history().calls_left = None;
        if outcome.is_err() {
            command(&sandbox).unwrap();
        }
        check(&sandbox);
        if outcome.is_ok() {
            return assert!(calls >= 2, "the command made only {calls} calls");
        }
    }
}

#[test]
fn each_commit_lands_once_with_its_own_edit() {
    cut_off_at_every_call(diverged, work_to_the_end, |sandbox| {
        let first = numbers(1).replace('1', "First\ntheirs");
        let second = first.replace('5', "Second");
        assert_eq!(sandbox.trunk.history().head(), Seq(4));
        assert_eq!(
            [3, 4].map(|seq| sandbox.trunk.texts_at(Seq(seq))["moved"].clone()),
            [&*first, &*second]
        );
        let files =
            [("moved".into(), second.replace('9', "uncommitted")), ("other".into(), "new".into())];
        assert_eq!(sandbox.texts(), Texts::from(files));
    });
}

#[test]
fn an_abort_goes_back_in_the_end() {
    let stopped = || {
        let sandbox = diverged();
        assert_eq!(sandbox.open().pull().unwrap().unresolved.len(), 1);
        sandbox
    };
    let abort =
        |sandbox: &Sandbox| match WorkingCopy::open(sandbox.root(), &sandbox.trunk)?.abort_pull() {
            Err(Error::NoUnfinishedPull) => Ok(()),
            other => other,
        };
    let before = diverged().texts();
    cut_off_at_every_call(stopped, abort, |sandbox| {
        assert_eq!(sandbox.texts(), before);
        let working_copy = sandbox.open();
        assert_eq!((working_copy.origin().base, working_copy.stack().len()), (Seq(1), 2));
    });
}

#[test]
fn a_land_whose_upload_has_expired_uploads_once_more() {
    let sandbox = Sandbox::new(&[("list", "old")]);
    sandbox.write("list", "new");
    sandbox.commit("Edit");
    sandbox.trunk.history().uploads_to_lose = 3;
    assert!(matches!(sandbox.open().land(None), Err(Error::Trunk(_))));
    assert_eq!(sandbox.trunk.history().uploads_to_lose, 1);
    assert_eq!(sandbox.open().land(None).unwrap().seq, Seq(2));
    assert_eq!(sandbox.trunk.texts_at(Seq(2))["list"], "new");
}

/// A commit of `app`, and the condition that `lib` is unchanged.
fn relying_on_lib() -> (Sandbox, LandConditions) {
    let sandbox = Sandbox::new(&[("app", "old"), ("lib", "old")]);
    sandbox.write("app", "new");
    sandbox.commit("Edit");
    (sandbox, LandConditions { unchanged: vec!["lib".parse().unwrap()], override_reason: None })
}

#[test]
fn a_resent_land_that_fails_its_conditions_is_not_sent_again_without_them() {
    let unanswered = |calls| {
        let (sandbox, conditions) = relying_on_lib();
        sandbox.trunk.land_texts(&[("lib", Some("new"), None)]);
        sandbox.trunk.history().calls_left = Some(calls);
        sandbox.open().land_with(None, conditions).unwrap_err();
        let status = sandbox.open().land_status();
        (status == LandStatus::Unanswered).then_some(sandbox)
    };
    let sandbox = (0..9).find_map(unanswered).unwrap();
    sandbox.trunk.history().calls_left = None;
    assert!(sandbox.open().land(None).is_err());
    assert_eq!(sandbox.trunk.history().head(), Seq(2));
    assert_eq!(sandbox.open().land_status(), LandStatus::Idle);
}

#[test]
fn a_commit_whose_id_landed_before_its_base_lands_only_under_a_new_id() {
    let (sandbox, _) = relying_on_lib();
    sandbox.trunk.land_texts(&[("app", Some("new"), None)]);
    sandbox.trunk.land_texts(&[("app", Some("old"), None)]);
    sandbox.open().pull().unwrap();
    // An older version left this state when it pulled past a land of the commit, and its backout.
    let id = sandbox.open().stack()[0].change_id.clone();
    sandbox.trunk.history().lands[1].0.header.change_id = id;

    assert!(sandbox.open().land(None).is_err());
    sandbox.open().pull().unwrap();
    assert_eq!(sandbox.open().land(None).unwrap().seq, Seq(4));
}
