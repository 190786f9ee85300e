//! Policies and drafts, when entries race, come twice or come late.

use bytes::Bytes;
use trunkline_model::{
    Actor, ChangeId, CheckResult, Comment, DraftChange, DraftEvent, DraftEventKind, DraftVersion,
    Extensions, Guard, RetryId, Revision, Seq, Timestamp, VersionNumber, Vote,
};
use trunkline_state::{
    Command, DRAFTS_FEATURE_LEVEL, DataLoss, DraftCommand, DraftHistoryEntry, DraftOperation,
    DraftRecord, DraftRoom, ENTRY_BYTES, EntryHeader, NewVersion, Outcome, PolicyEdit, Proposal,
    QUEUE_FEATURE_LEVEL, QueueEntry, QueueStep, Refusal, Reply, STRICT_RULES_FEATURE_LEVEL,
    WaitingSubmit, drafts_in_state, policies_in_force, read_draft_event, read_version,
    version_changes,
};

use crate::support::{Trunk, changes, header, path, proposal, token};

fn raised() -> Trunk {
    let mut trunk = Trunk::default();
    trunk.command(Command::RaiseFeatureLevel(DRAFTS_FEATURE_LEVEL)).unwrap();
    trunk
}

fn entry(proposal: Proposal, policy_version: Option<u64>) -> Bytes {
    EntryHeader::judged_by(&proposal.into_entries(Vec::new()).verdict, policy_version).unwrap()
}

/// A land on the head that writes a folder's `POLICY`.
fn policy_edit(trunk: &Trunk, id: &str, folder: &str) -> Proposal {
    policy_edit_by(None, trunk, id, folder)
}

fn policy_edit_by(writer: Option<&str>, trunk: &Trunk, id: &str, folder: &str) -> Proposal {
    let (text, writer) = (Some(id.into()), writer.map(String::from));
    let edit = PolicyEdit {
        folder: path(folder),
        text,
        is_imported: false,
        writer,
        has_checked_inputs: None,
    };
    let mut header = header(id);
    header.extensions.insert(Extensions::POLICY_EDITS, PolicyEdit::encode_all(vec![edit]));
    let list = changes(format!("{folder}/POLICY").trim_start_matches('/'));
    Proposal::new(token(0), trunk.info().head, [(header, &list)]).unwrap()
}

fn set_policy(trunk: &mut Trunk, folder: &str) {
    let (id, version) = (format!("policy {}", trunk.info().head), trunk.info().policy_version);
    trunk.apply(entry(policy_edit(trunk, &id, folder), version)).unwrap();
}

#[test]
fn lands_go_on_across_the_rise_and_must_be_judged_once_a_policy_exists() {
    let mut trunk = Trunk::default();
    let asserting = || proposal(0, &[("asserting", "b")]).unwrap().with_unchanged(vec![path("c")]);
    let too_early = Err(Refusal::FeatureNotEnabled(DRAFTS_FEATURE_LEVEL));
    assert_eq!(trunk.send(asserting().into_entries_of(Vec::new(), 40)), too_early);
    assert_eq!(trunk.send(policy_edit(&trunk, "early", "").into_entries(Vec::new())), too_early);
    assert_eq!(trunk.land(0, "an ordinary file", "POLICY"), Ok(1));

    trunk.command(Command::RaiseFeatureLevel(DRAFTS_FEATURE_LEVEL)).unwrap();
    assert_eq!(trunk.land(1, "proposed before the rise", "a"), Ok(2));
    assert_eq!(trunk.send(asserting().into_entries(Vec::new())), Ok(3));
    assert_eq!(policies_in_force(&trunk.0).unwrap(), []);

    set_policy(&mut trunk, "lib");
    assert_eq!(trunk.land(4, "not judged", "elsewhere"), Err(Refusal::PolicyChanged));
}

#[test]
fn a_judgement_is_lost_only_to_a_policy_that_concerns_the_land() {
    let holds_after = |changed: &str, land: &dyn Fn(&Trunk) -> Proposal| {
        let mut trunk = raised();
        set_policy(&mut trunk, "first");
        set_policy(&mut trunk, changed);
        (0..100).for_each(|_| set_policy(&mut trunk, "busy"));
        let reply = trunk.apply(entry(land(&trunk), Some(1)));
        assert!(matches!(reply, Ok(_) | Err(Refusal::PolicyChanged)), "{reply:?}");
        reply.is_ok()
    };
    let files = |_: &Trunk| proposal(0, &[("1", "a/b/c a/bb/d"), ("2", "e/f")]).unwrap();
    let policy = |trunk: &Trunk| policy_edit(trunk, "edit", "a/b");
    for (changed, holds_for_files, holds_for_policy) in [
        ("", false, false),
        ("a", false, false),
        ("a/b", false, false),
        ("a/bb", false, true),
        ("e", false, true),
        ("a/b/deep/down", true, false),
        ("a/bbb", true, true),
        ("b", true, true),
    ] {
        let holds = (holds_after(changed, &files), holds_after(changed, &policy));
        assert_eq!(holds, (holds_for_files, holds_for_policy), "{changed:?}");
    }
}

#[test]
fn two_policies_of_one_writer_are_not_both_judged_by_the_room_before_them() {
    let mut trunk = raised();
    set_policy(&mut trunk, "first");
    let mut land = |writer, folder| {
        let land = policy_edit_by(Some(writer), &trunk, folder, folder);
        trunk.apply(entry(land, Some(1))).map(drop)
    };
    let replies = [land("mallory", "a"), land("ada", "b"), land("mallory", "c")];
    assert_eq!(replies, [Ok(()), Ok(()), Err(Refusal::PolicyChanged)]);
}

#[test]
fn a_long_land_that_is_judged_again_sends_only_its_last_entry_again() {
    let mut trunk = raised();
    let long = proposal(0, &[("long", "lib/a lib/b")]).unwrap().into_entries_of(Vec::new(), 40);
    long.ahead.into_iter().for_each(|fragment| assert!(trunk.command(fragment).is_ok()));
    set_policy(&mut trunk, "lib");
    assert_eq!(trunk.apply(long.verdict.clone()), Err(Refusal::PolicyChanged));
    let judged_again = EntryHeader::judged_by(&long.verdict, Some(1)).unwrap();
    assert_eq!(trunk.apply(judged_again), Ok(Outcome::Landed(Seq(2))));
}

fn id() -> ChangeId {
    ChangeId::new("draft").unwrap()
}

fn actor(name: &str) -> Actor {
    Actor { name: name.into(), acts_for: None }
}

fn act(trunk: &mut Trunk, name: &str, retry_id: &str, operation: DraftOperation) -> Reply {
    let (token, actor, retry_id) = (Some(token(0)), actor(name), RetryId::of(retry_id));
    let command = DraftCommand {
        is_by_administrator: None,
        token,
        actor,
        time: Timestamp(0),
        id: id(),
        retry_id,
        operation,
    };
    trunk.apply(command.into_entries(ENTRY_BYTES).verdict)
}

fn save(previous: Option<u64>) -> DraftOperation {
    let list = changes("a");
    let version = DraftVersion {
        number: VersionNumber::default(),
        draft: id(),
        base: Seq::ZERO,
        parent: None,
        message: String::new(),
        actor: actor("ada"),
        time: Timestamp(0),
        change_count: 1,
        rebase_of: None,
        digest: list.digest(),
        week: 0,
        merged_authors: None,
        omits_landed_parents: None,
        marks_git_commit: None,
        pushed_commit: None,
    };
    let changes = [DraftChange::new(list[0].clone(), None)];
    DraftOperation::Save(Box::new(NewVersion::new(
        previous.map(VersionNumber),
        version,
        &changes,
        Vec::new(),
    )))
}

fn review(vote: Option<Vote>, comment_bytes: usize, is_owner: bool) -> DraftOperation {
    let comment = Comment { text: "x".repeat(comment_bytes), ..Comment::default() };
    let comments = Vec::from_iter((comment_bytes > 0).then_some(comment));
    DraftOperation::Review {
        version: VersionNumber(1),
        vote,
        comments,
        resolutions: Vec::new(),
        is_owner,
    }
}

fn record(trunk: &Trunk) -> DraftRecord {
    DraftRecord::read(&trunk.0, &id()).unwrap().unwrap()
}

#[test]
fn a_late_copy_of_a_command_does_not_undo_a_later_command() {
    let mut trunk = raised();
    let first = act(&mut trunk, "ada", "1", save(None));
    act(&mut trunk, "ada", "2", save(Some(1))).unwrap();
    assert_eq!(act(&mut trunk, "ada", "1", save(None)), first);
    assert_eq!(act(&mut trunk, "bob", "1", save(Some(1))), Err(Refusal::DraftChanged));
    for (retry_id, vote) in [("1", Vote::Approve), ("2", Vote::Withdraw), ("1", Vote::Approve)] {
        act(&mut trunk, "olga", retry_id, review(Some(vote), 0, true)).unwrap();
    }
    let record = record(&trunk);
    assert_eq!(
        (record.versions.len(), record.reviews[0].vote, record.events),
        (2, Vote::Withdraw, vec![1, 2, 3, 4])
    );
}

#[test]
fn a_submit_is_refused_if_a_vote_came_after_it_was_judged_but_not_if_a_comment_did() {
    let mut trunk = raised();
    act(&mut trunk, "ada", "1", save(None)).unwrap();
    let judge = |trunk: &Trunk| {
        let revisions = Some(vec![record(trunk).revision]);
        entry(proposal(0, &[("draft", "a")]).unwrap().with_draft_revisions(revisions), None)
    };
    let submit = judge(&trunk);
    act(&mut trunk, "olga", "1", review(Some(Vote::Withdraw), 0, true)).unwrap();
    assert_eq!(trunk.apply(submit), Err(Refusal::DraftChanged));

    let submit = judge(&trunk);
    act(&mut trunk, "olga", "2", review(None, 10, true)).unwrap();
    assert_eq!(trunk.apply(submit), Ok(Outcome::Landed(Seq(1))));
    assert_eq!(
        act(&mut trunk, "olga", "3", review(Some(Vote::Block), 0, true)),
        Err(Refusal::DraftLanded(Seq(1)))
    );
    assert_eq!(record(&trunk).landed_version, Some(VersionNumber(1)));
}

#[test]
fn a_flood_of_comments_keeps_neither_an_author_from_saving_nor_an_owner_from_blocking() {
    let mut trunk = raised();
    act(&mut trunk, "ada", "1", save(None)).unwrap();
    let flood = |trunk: &mut Trunk, name, is_owner| {
        let comment =
            |n: u32| act(trunk, name, &format!("flood {n}"), review(None, 60_000, is_owner));
        assert_eq!((0..100).map(comment).find_map(Result::err), Some(Refusal::DraftFull));
    };
    flood(&mut trunk, "stranger", false);
    act(&mut trunk, "ada", "2", save(Some(1))).unwrap();
    flood(&mut trunk, "ada", true);
    act(&mut trunk, "olga", "1", review(Some(Vote::Block), 0, true)).unwrap();
    flood(&mut trunk, "olga", true);
    act(&mut trunk, "olga", "2", review(Some(Vote::Withdraw), 0, true)).unwrap();
}

/// Saves the draft's next version as release 0.1.0 did after `era` losses of data, and returns its number.
fn save_in_era(trunk: &mut Trunk, era: u64, time: Timestamp) -> Result<u64, Refusal> {
    let newest = DraftRecord::read(&trunk.0, &id()).unwrap().map(|it| it.newest().0);
    let DraftOperation::Save(mut new) = save(newest) else { unreachable!() };
    new.era = (era > 0).then_some(era);
    let (operation, retry_id) =
        (DraftOperation::Save(new), RetryId::of(format!("after {newest:?}")));
    let (token, actor) = (Some(token(0)), actor("ada"));
    let command = DraftCommand {
        is_by_administrator: None,
        token,
        actor,
        time,
        id: id(),
        retry_id,
        operation,
    };
    trunk.apply(command.into_entries(ENTRY_BYTES).verdict)?;
    Ok(record(trunk).newest().0)
}

#[test]
fn the_first_save_of_an_era_skips_ahead() {
    let mut trunk = raised();
    trunk.command(Command::RaiseFeatureLevel(STRICT_RULES_FEATURE_LEVEL)).unwrap();
    assert_eq!(
        [0, 1, 1, 0, 1, 2].map(|era| save_in_era(&mut trunk, era, Timestamp(0)).unwrap()),
        [1, 1_000_000_002, 1_000_000_003, 1_000_000_004, 1_000_000_005, 2_000_000_006]
    );
}

#[test]
fn a_skip_that_was_lost_is_not_repeated_even_soon_after_an_earlier_skip() {
    const NOW: i64 = 1_800_000_000;
    // The clock of the earlier skip was right, or a year ahead.
    for earlier_skip in [NOW - 60, NOW + 365 * 86_400] {
        let [lost, kept] = [NOW, NOW + 5].map(|time| {
            let mut trunk = raised();
            trunk.command(Command::RaiseFeatureLevel(STRICT_RULES_FEATURE_LEVEL)).unwrap();
            save_in_era(&mut trunk, 1, Timestamp(earlier_skip)).unwrap();
            save_in_era(&mut trunk, 2, Timestamp(time)).unwrap()
        });
        assert!(kept >= lost + 5000, "{lost} was lost, and {kept} was given out");
    }
}

/// The entry of Ada's command about any draft.
fn entry_about(draft: &str, retry_id: &str, operation: DraftOperation) -> Bytes {
    let id = ChangeId::new(draft).unwrap();
    let (token, actor, retry_id) = (Some(token(0)), actor("ada"), RetryId::of(retry_id));
    let command = DraftCommand {
        is_by_administrator: None,
        token,
        actor,
        time: Timestamp(0),
        id,
        retry_id,
        operation,
    };
    command.into_entries(ENTRY_BYTES).verdict
}

/// The entry that release 0.1.0 wrote.
fn first_loss(time: Timestamp, unconfirmed_saves: u64) -> DataLoss {
    DataLoss { era: 1, time, unconfirmed_saves, unconfirmed_lands: Some(0) }
}

#[test]
fn a_loss_renumbers_the_versions_that_nothing_shows_to_have_committed() {
    const SKIP: u64 = 1_800_000_000_000;
    // The drafts are named after the numbers of their first versions.
    let saves = ["1", "2", "3", "4"].map(|draft| entry_about(draft, "first", save(None)));
    let mut vote = review(Some(Vote::Approve), 0, true);
    let DraftOperation::Review { version, .. } = &mut vote else { unreachable!() };
    *version = VersionNumber(3);
    for (last_entry, unconfirmed_saves, expected) in [
        (Command::Noop.encode(), 3, [1, SKIP, SKIP + 1, SKIP + 2]),
        (entry_about("3", "end", DraftOperation::Abandon), 3, [1, SKIP, SKIP + 1, SKIP + 2]),
        (entry_about("3", "vote", vote), 3, [1, 2, 3, SKIP]),
        (entry_about("2", "second", save(Some(2))), 4, [1, SKIP + 2, SKIP, SKIP + 1]),
    ] {
        let mut trunk = raised();
        trunk.command(Command::RaiseFeatureLevel(STRICT_RULES_FEATURE_LEVEL)).unwrap();
        let log = [&saves[..], &[last_entry]].concat();
        log.iter().for_each(|entry| assert!(trunk.apply(entry.clone()).is_ok()));
        let loss = first_loss(Timestamp(SKIP as i64 / 1000), unconfirmed_saves);
        trunk.command(Command::FollowLoss(loss)).unwrap();

        for (draft, number) in (1..).zip(expected.map(VersionNumber)) {
            let id = ChangeId::new(draft.to_string()).unwrap();
            let record = DraftRecord::read(&trunk.0, &id).unwrap().unwrap();
            assert_eq!(record.newest(), number);
            let version = read_version(&trunk.0, number).unwrap().unwrap();
            assert_eq!(version_changes(&trunk.0, &version, &path("")).unwrap().items.len(), 1);
            let listed = drafts_in_state(&trunk.0, record.state, None).map(Result::unwrap);
            assert!(listed.filter(|it| it.1 == id).eq([(number, id.clone())]));
            let last_event = read_draft_event(&trunk.0, *record.events.last().unwrap()).unwrap();
            assert_eq!(last_event.version, number);

            let first = record.versions[0];
            let old = read_version(&trunk.0, VersionNumber(draft)).unwrap();
            assert_eq!(old.is_some(), first.0 == draft);
            let again = trunk.apply(saves[draft as usize - 1].clone());
            assert!(matches!(again, Ok(Outcome::Drafted(it)) if it.version == first), "{again:?}");
        }
    }
}

#[test]
fn a_save_that_was_proposed_before_a_loss_and_is_applied_after_it_skips_ahead() {
    let mut trunk = strict_with_draft();
    trunk.command(Command::FollowLoss(first_loss(Timestamp(0), 0))).unwrap();
    assert_eq!(save_in_era(&mut trunk, 0, Timestamp(0)), Ok(1_000_000_002));
}

/// A trunk under the strict rules, with a draft by Ada.
fn strict_with_draft() -> Trunk {
    let mut trunk = raised();
    trunk.command(Command::RaiseFeatureLevel(STRICT_RULES_FEATURE_LEVEL)).unwrap();
    act(&mut trunk, "ada", "first", save(None)).unwrap();
    trunk
}

/// Repeats an operation until it is refused.
fn fill(trunk: &mut Trunk, name: &str, operation: &DraftOperation) {
    let events = record(trunk).events.len();
    let send = |n: u32| act(trunk, name, &format!("fill {events} {n}"), operation.clone());
    assert_eq!((0..3000).map(send).find_map(Result::err), Some(Refusal::DraftFull));
}

#[test]
fn an_author_lands_other_files_under_a_drafts_id_only_before_the_strict_rules() {
    let mut old = raised();
    act(&mut old, "ada", "first", save(None)).unwrap();
    assert_eq!(old.land(0, "draft", "other"), Ok(1));

    let mut trunk = strict_with_draft();
    assert_eq!(trunk.land(0, "draft", "other"), Err(Refusal::ChangeIdOfDraft(id())));
    assert_eq!(trunk.land(0, "draft", "a"), Ok(1));
}

#[test]
fn a_direct_land_of_a_blocked_draft_must_have_been_judged_with_its_newest_votes() {
    let mut trunk = strict_with_draft();
    set_policy(&mut trunk, "");
    let land = entry(proposal(1, &[("draft", "a")]).unwrap(), Some(1));
    let judge = |trunk: &Trunk| {
        let revision = DraftRecord::joint_revision([&record(trunk)]);
        EntryHeader::judged_with_drafts(&land, Some(revision)).unwrap()
    };
    let early = judge(&trunk);
    act(&mut trunk, "olga", "1", review(Some(Vote::Block), 0, true)).unwrap();
    assert_eq!(trunk.apply(land.clone()), Err(Refusal::PolicyChanged));
    assert_eq!(trunk.apply(early), Err(Refusal::PolicyChanged));
    assert_eq!(trunk.apply(judge(&trunk)), Ok(Outcome::Landed(Seq(2))));
}

#[test]
fn an_owner_who_is_an_author_can_block_a_draft_that_its_creator_has_filled() {
    let mut trunk = strict_with_draft();
    act(&mut trunk, "olga", "1", save(Some(1))).unwrap();
    fill(&mut trunk, "ada", &review(None, 60_000, false));
    act(&mut trunk, "olga", "2", review(Some(Vote::Block), 0, true)).unwrap();
}

#[test]
fn a_stranger_who_becomes_an_author_leaves_room_for_the_creator_and_for_other_reviewers() {
    let mut trunk = strict_with_draft();
    fill(&mut trunk, "mallory", &review(None, 60_000, false));
    act(&mut trunk, "mallory", "1", save(Some(1))).unwrap();
    fill(&mut trunk, "mallory", &review(None, 60_000, true));
    fill(&mut trunk, "mallory", &review(Some(Vote::Block), 0, true));
    act(&mut trunk, "ada", "2", save(Some(2))).unwrap();
    act(&mut trunk, "bob", "1", review(Some(Vote::Approve), 100, false)).unwrap();
}

#[test]
fn a_strangers_submit_that_loses_a_race_does_not_replace_the_submit_that_waits() {
    let mut trunk = strict_with_draft();
    let mut wait = |name: &str| {
        let submit = WaitingSubmit {
            token: token(0),
            actor: actor(name),
            is_full_admin: false,
            expires: Timestamp(0),
            retry_id: RetryId::of(name),
        };
        act(
            &mut trunk,
            name,
            "wait",
            DraftOperation::Wait { version: VersionNumber(1), submit, entry: None },
        )
    };
    wait("bob").unwrap();
    assert_eq!(wait("mallory"), Err(Refusal::DraftChanged));
    wait("ada").unwrap();
}

/// A stranger can save a version with a file whose policy requires any checks from that stranger.
#[test]
fn a_stranger_cannot_fill_a_draft_with_the_checks_of_their_own_policy() {
    let report = |name: String| {
        let (version, at) = (VersionNumber(2), Revision::Draft(VersionNumber(2)));
        let result = CheckResult { name, at, passed: true, link: None, guard: None };
        DraftOperation::Check { version, result, is_required: true, full_name: None }
    };
    let request = |n: u32| DraftOperation::RequestChecks {
        reporters: None,
        version: VersionNumber(2),
        names: Vec::from_iter((0..100).map(|it| format!("{n} {it}"))),
    };
    let floods: [&dyn Fn(u32) -> DraftOperation; 3] =
        [&|_| report("same".into()), &|n| report(n.to_string()), &request];
    let has_room = floods.map(|flood| {
        let mut trunk = strict_with_draft();
        act(&mut trunk, "mallory", "save", save(Some(1))).unwrap();
        let send = |n: u32| act(&mut trunk, "mallory", &n.to_string(), flood(n));
        assert_eq!((0..10_000).map(send).find_map(Result::err), Some(Refusal::DraftFull));
        act(&mut trunk, "ada", "again", save(Some(2))).is_ok()
            && !DraftRoom::read(&trunk.0, &record(&trunk), STRICT_RULES_FEATURE_LEVEL)
                .unwrap()
                .is_full()
    });
    assert_eq!(has_room, [true; 3]);
}

#[test]
fn a_renewal_that_an_older_backup_records_as_a_save_is_restored_as_a_renewal() {
    let (mut source, mut restored) = (raised(), raised());
    act(&mut source, "ada", "1", save(None)).unwrap();
    let version = read_version(&source.0, VersionNumber(1)).unwrap().unwrap();
    let changes = version_changes(&source.0, &version, &path("")).unwrap().items;
    for (number, week) in [(1, 0), (2, 3)] {
        let entry = DraftHistoryEntry {
            event: DraftEvent { number, ..read_draft_event(&source.0, 1).unwrap() },
            version: Some(DraftVersion { week, ..version.clone() }),
            changes: changes.clone(),
            is_void: None,
            standing: None,
        };
        restored.command(Command::RestoreDraftEvent(Box::new(entry))).unwrap();
    }
    assert_eq!(read_draft_event(&restored.0, 2).unwrap().kind, DraftEventKind::Renewed { week: 3 });
    assert_eq!(read_version(&restored.0, version.number).unwrap().unwrap().week, 3);
}

/// Makes ada's draft an entry of the queue.
fn queued() -> Trunk {
    let mut trunk = strict_with_draft();
    trunk.apply(Command::RaiseFeatureLevel(QUEUE_FEATURE_LEVEL).encode()).unwrap();
    let submit = WaitingSubmit {
        token: token(0),
        actor: actor("ada"),
        is_full_admin: false,
        expires: Timestamp(0),
        retry_id: RetryId::of("wait"),
    };
    let (version, paths) = (VersionNumber(1), [(); 2].map(|()| Guard::from_iter([])));
    let entry = Some(Box::new(QueueEntry::new(id(), version, actor("ada"), paths)));
    act(&mut trunk, "ada", "wait", DraftOperation::Wait { version, submit, entry }).unwrap();
    trunk
}

#[test]
fn a_step_of_the_queue_is_refused_if_the_record_has_changed_since_a_leader_read_it() {
    let mut trunk = queued();
    let DraftRecord { revision, entry, .. } = record(&trunk);
    let step = |step| DraftOperation::Queue { revision, step: Box::new(step) };
    act(&mut trunk, "ada", "new leader", step(QueueStep::Enter(*entry.clone().unwrap()))).unwrap();
    let late = act(&mut trunk, "ada", "old leader", step(QueueStep::Leave(String::new())));
    assert_eq!(late, Err(Refusal::DraftChanged));
    assert!(QueueEntry::read(&trunk.0, &id()).unwrap().unwrap().place > entry.unwrap().place);
}

#[test]
fn a_strangers_save_that_races_a_submit_and_a_rebase_that_races_its_end_are_refused() {
    let mut trunk = queued();
    assert_eq!(act(&mut trunk, "mallory", "2", save(Some(1))), Err(Refusal::DraftChanged));
    let for_submit = |previous| {
        let DraftOperation::Save(mut new) = save(Some(previous)) else { unreachable!() };
        new.for_submit = Some((id(), RetryId::of("wait")));
        DraftOperation::Save(new)
    };
    act(&mut trunk, "ada", "2", for_submit(1)).unwrap();
    assert_eq!(record(&trunk).entry.unwrap().version, VersionNumber(2));
    act(&mut trunk, "ada", "3", save(Some(2))).unwrap();
    assert_eq!(QueueEntry::all(&trunk.0).count(), 0);
    assert_eq!(act(&mut trunk, "ada", "4", for_submit(3)), Err(Refusal::DraftChanged));
}

#[test]
fn an_approval_that_was_stored_without_its_token_is_voided_by_name() {
    for revoked in ["olga".into(), trunkline_protocol::Revocations::name_of_serial(5, "olga")] {
        let mut trunk = Trunk::default();
        trunk.command(Command::RaiseFeatureLevel(2)).unwrap();
        act(&mut trunk, "ada", "save", save(None)).unwrap();
        for name in ["olga", "pat"] {
            act(&mut trunk, name, "vote", review(Some(Vote::Approve), 0, true)).unwrap();
        }
        trunk.command(Command::Revoke { name: revoked, through: 9 }).unwrap();
        let mut judged = record(&trunk);
        judged.void_by_name(&trunk.0).unwrap();
        assert_eq!(Vec::from_iter(judged.reviews.iter().map(|it| &it.actor.name)), ["pat"]);
        assert_eq!(judged.revision, record(&trunk).revision);
    }
}
