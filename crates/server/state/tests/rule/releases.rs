//! Release branches and tags in the state.

use trunkline_model::{BranchNumber, RefName, ReleaseEvent, RetryId, Seq, Tag, Timestamp};
use trunkline_state::{
    Command, FEATURE_LEVEL, Outcome, PathConflict, Refusal, ReleaseCommand, Reply,
};

use crate::support::{Trunk, path, proposal, token};

fn name(text: &str) -> RefName {
    text.parse().unwrap()
}

fn on(branch: u32, lands: u32) -> u64 {
    BranchNumber(branch).at(lands).0
}

fn branch(text: &str, base: u64) -> ReleaseEvent {
    ReleaseEvent::BranchCreated(name(text), Seq(base))
}

fn tag(text: &str, at: u64) -> ReleaseEvent {
    let (message, created_by, time) = (String::new(), "ada".into(), Timestamp(0));
    ReleaseEvent::TagCreated(Tag {
        name: name(text),
        at: Seq(at),
        branch: None,
        message,
        created_by,
        time,
        git_tag: None,
    })
}

impl Trunk {
    /// Trunk 1 has the files `a` and `dir/b`, and two branches start there.
    fn with_branches() -> Self {
        let mut trunk = Trunk::default();
        trunk.command(Command::RaiseFeatureLevel(FEATURE_LEVEL)).unwrap();
        trunk.land(0, "start", "a dir/b").unwrap();
        for text in ["release/1", "release/2"] {
            trunk.release(text, branch(text, 1)).unwrap();
        }
        trunk
    }

    fn release(&mut self, retry_id: &str, event: ReleaseEvent) -> Reply {
        let (token, retry_id) = (token(0), RetryId::of(retry_id));
        self.command(Command::ChangeReleases(Box::new(ReleaseCommand {
            time: Default::default(),
            token,
            retry_id,
            policy_version: None,
            event,
        })))
    }
}

#[test]
fn each_branch_has_its_own_numbers_conflicts_and_change_ids() {
    let mut trunk = Trunk::with_branches();
    for (base, landed) in [(on(1, 0), on(1, 1)), (1, 2), (on(2, 0), on(2, 1))] {
        assert_eq!(trunk.land(base, "fix", "a -dir/b"), Ok(landed));
        assert_eq!(trunk.land(base, "fix", "a -dir/b"), Ok(landed), "a retry");
        assert!(
            matches!(trunk.land(base, "fix", "c"), Err(Refusal::ChangeIdReused(_, seq)) if seq.0 == landed)
        );
        let conflicts = ["a/beneath", "dir"]
            .map(|text| PathConflict { path: path(text), touched_by: Seq(landed) });
        assert_eq!(
            trunk.land(base, "late", "a/beneath dir free"),
            Err(Refusal::Conflict(conflicts.into()))
        );
        assert_eq!(trunk.land_stack(base, &[("one", "c"), ("two", "-c c/d")]), Ok(landed + 2));
    }
    assert_eq!(trunk.info().head, Seq(4));
    assert!(matches!(trunk.land(on(1, 4), "early", "e"), Err(Refusal::UnknownBase { .. })));
    assert_eq!(trunk.land(on(3, 0), "nowhere", "e"), Err(Refusal::UnknownRelease));
}

#[test]
fn a_conflict_is_named_before_a_misfit_as_on_the_trunk() {
    let mut trunk = Trunk::with_branches();
    let misfit = || {
        let proposal = proposal(on(1, 0), &[("delete", "-new")]).unwrap();
        proposal.with_misfit_at_base(Some("no such file".into())).into_entries(Vec::new())
    };
    assert_eq!(trunk.send(misfit()), Err(Refusal::MisfitAtBase("no such file".into())));
    trunk.land(on(1, 0), "add", "new").unwrap();
    assert!(matches!(trunk.send(misfit()), Err(Refusal::Conflict(_))));
}

#[test]
fn a_closed_branch_answers_retries_and_takes_nothing_new() {
    let mut trunk = Trunk::with_branches();
    trunk.land(on(1, 0), "fix", "a").unwrap();
    trunk.release("close", ReleaseEvent::BranchClosed(name("release/1"))).unwrap();
    assert_eq!(trunk.land(on(1, 0), "fix", "a"), Ok(on(1, 1)));
    assert_eq!(trunk.land(on(1, 1), "more", "a"), Err(Refusal::BranchClosed));
    assert_eq!(trunk.release("tag", tag("v1", on(1, 1))), Ok(Outcome::Done));
    assert_eq!(trunk.release("again", branch("next", on(1, 1))), Err(Refusal::BranchOfBranch));
}

#[test]
fn no_name_is_used_twice_and_a_late_copy_brings_no_tag_back() {
    let mut trunk = Trunk::with_branches();
    trunk.release("create", tag("v/1", 1)).unwrap();
    trunk.release("delete", ReleaseEvent::TagDeleted(name("v/1"))).unwrap();
    let events = trunk.info().releases().event_count;
    assert_eq!(trunk.release("create", tag("v/1", 1)), Ok(Outcome::Done));
    let tags = ["v/1", "V/1", "v", "v/1/rc", "release/1"].map(|text| tag(text, 1));
    let branches = ["v/1", "Release/1", "release", "release/1/x"].map(|text| branch(text, 1));
    for event in tags.into_iter().chain(branches) {
        assert!(
            matches!(trunk.release("clash", event.clone()), Err(Refusal::NameTaken(_))),
            "{event:?}"
        );
    }
    assert_eq!(trunk.info().releases().event_count, events);
    assert_eq!(trunk.release("other folder", tag("release/1/rc", 1)), Ok(Outcome::Done));
}

#[test]
fn nothing_is_created_while_a_replica_may_be_too_old() {
    let mut trunk = Trunk::default();
    trunk.command(Command::RaiseFeatureLevel(4)).unwrap();
    assert_eq!(trunk.release("early", branch("one", 0)), Err(Refusal::FeatureNotEnabled(5)));
    assert_eq!(trunk.land(on(1, 0), "early", "a"), Err(Refusal::FeatureNotEnabled(5)));
}
