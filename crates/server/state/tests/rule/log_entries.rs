//! Fragments, inline contents, tokens and feature levels, when entries come twice, late or not at all.

use std::io::ErrorKind;

use bytes::Bytes;
use trunkline_model::{Mode, Seq, codec, pack_content};
use trunkline_state::{
    Command, EntryHeader, FEATURE_LEVEL, InlineObject, KeyRange, Outcome, Proposal, Refusal, Table,
    Tables, revocations, staged_lands, unstored_object,
};

use crate::support::{Trunk, changes, header, proposal, token};

fn object(text: &str) -> InlineObject {
    pack_content(text.as_bytes(), Mode::File).1.remove(0).into()
}

fn in_transit(trunk: &Trunk) -> usize {
    let count = |table| trunk.0.scan(table, &KeyRange::prefix(b"")).count();
    count(Table::Pending) + count(Table::Contents)
}

#[test]
fn a_land_between_the_fragments_of_a_long_one_goes_first() {
    let mut trunk = Trunk::default();
    let long = proposal(0, &[("long", "a b c")]).unwrap().into_entries_of(Vec::new(), 40);
    assert!(long.ahead.len() > 2);
    long.ahead.into_iter().rev().for_each(|fragment| assert!(trunk.command(fragment).is_ok()));
    assert_eq!(trunk.land(0, "short", "b"), Ok(1));
    assert!(matches!(trunk.apply(long.verdict), Err(Refusal::Conflict(_))));
    assert_eq!(in_transit(&trunk), 0);
}

#[test]
fn a_long_land_that_lacks_a_fragment_is_retryable_and_its_stage_can_be_cleared() {
    let mut trunk = Trunk::default();
    let cut = || proposal(0, &[("long", "a b c")]).unwrap().into_entries_of(Vec::new(), 40);
    let mut broken = cut();
    broken.ahead.remove(1);
    assert_eq!(trunk.send(broken), Err(Refusal::FragmentsMissing));
    assert_eq!(trunk.send(cut()), Ok(1));

    trunk.command(cut().ahead.remove(0)).unwrap();
    assert_eq!(in_transit(&trunk), 1);
    for id in staged_lands(&trunk.0).unwrap().into_keys() {
        trunk.command(Command::AbandonLand(id)).unwrap();
    }
    assert_eq!((in_transit(&trunk), staged_lands(&trunk.0).unwrap().len()), (0, 0));
}

#[test]
fn inline_contents_are_kept_until_a_mark_covers_them() {
    let mut trunk = Trunk::default();
    let mut land = |id, list, text| {
        trunk.send(proposal(0, &[(id, list)]).unwrap().into_entries(vec![object(text)]))
    };
    assert_eq!(land("1", "a", "first"), Ok(1));
    assert_eq!(land("2", "b", "second"), Ok(2));
    assert!(matches!(land("3", "b", "refused"), Err(Refusal::Conflict(_))));
    let held = |trunk: &Trunk| {
        let is_held =
            |text| unstored_object(&trunk.0, object(text).id).unwrap() == Some(object(text));
        ["first", "second", "refused"].map(is_held)
    };
    assert_eq!((held(&trunk), trunk.info().backlog.objects), ([true, true, false], 2));

    for late_duplicate in [1, 0, 1] {
        trunk.command(Command::StoredThrough(late_duplicate)).unwrap();
        assert_eq!(held(&trunk), [false, true, false]);
    }
    trunk.command(Command::StoredThrough(2)).unwrap();
    assert_eq!((in_transit(&trunk), trunk.info().backlog.bytes), (0, 0));
}

#[test]
fn a_revocation_binds_the_next_entry_and_never_a_later_token() {
    let mut trunk = Trunk::default();
    let admin = trunkline_state::TokenId::new("root".into(), 0);
    let mut take_serial = || match trunk.command(Command::TakeSerial(admin.clone())) {
        Ok(Outcome::Serial(serial)) => serial,
        other => panic!("{other:?}"),
    };
    let [old, through, new] = [(); 3].map(|()| take_serial());
    for _ in 0..2 {
        trunk.command(Command::Revoke { name: "ada".into(), through }).unwrap();
    }
    assert_eq!(revocations(&trunk.0).unwrap(), [("ada".into(), through)].into());

    let mut land = |serial| {
        let proposal = Proposal::new(token(serial), Seq(0), [(header("1"), &changes("a"))]);
        trunk.send(proposal.unwrap().into_entries(Vec::new()))
    };
    assert_eq!(land(old), Err(Refusal::TokenRevoked));
    assert_eq!(land(new), Ok(1));
    assert!(trunk.command(Command::TakeSerial(token(old))).is_err());
}

#[test]
fn a_new_token_in_the_list_removes_only_those_that_have_expired() {
    use trunkline_model::Timestamp;
    use trunkline_state::{TokenRecord, token_records};

    let mut trunk = Trunk::default();
    let record = |serial, created, expires| {
        let (created, expires) = (Timestamp(created), Timestamp(expires));
        Command::RecordToken(TokenRecord { serial, created, expires, description: "d".into() })
    };
    assert_eq!(trunk.command(record(1, 0, 9)), Err(Refusal::FeatureNotEnabled(2)));
    trunk.command(Command::RaiseFeatureLevel(2)).unwrap();
    for (serial, created, expires) in [(1, 0, 50), (2, 0, 9), (3, 0, 10), (4, 10, 20), (4, 10, 20)]
    {
        trunk.command(record(serial, created, expires)).unwrap();
    }
    let after =
        |cursor| Vec::from_iter(token_records(&trunk.0, cursor).map(|it| it.unwrap().serial));
    assert_eq!(after((Timestamp(0), 0)), [3, 4, 1]);
    assert_eq!(after((Timestamp(20), 4)), [1]);

    trunk.command(Command::RaiseFeatureLevel(6)).unwrap();
    trunk.command(record(5, 9000, 9999)).unwrap();
    let count = token_records(&trunk.0, (Timestamp(0), 0)).count();
    assert_eq!(count, 4, "a proposer's clock may be ahead, so it removes nothing");
}

#[test]
fn used_quota_adds_up_without_duplicates_and_is_forgotten_once_it_has_refilled() {
    use trunkline_model::Timestamp;
    use trunkline_state::{QuotaUse, quota_uses};

    let mut trunk = Trunk::default();
    // The quota refills by one byte a second.
    let record = |id, account: &str, bytes, time| {
        let (account, time) = (account.into(), Timestamp(time));
        Command::RecordQuotaUse {
            id,
            added: QuotaUse { account, bytes, bytes_per_day: 86_400, time },
        }
    };
    assert_eq!(trunk.command(record(1, "ada", 100, 0)), Err(Refusal::FeatureNotEnabled(4)));
    trunk.command(Command::RaiseFeatureLevel(4)).unwrap();
    for (id, time) in [(1, 0), (2, 30), (1, 0)] {
        trunk.command(record(id, "ada", 100, time)).unwrap();
    }
    assert_eq!(quota_uses(&trunk.0).unwrap()["ada"].bytes_at(Timestamp(50)), 150);
    trunk.command(record(3, "bob", 100, 200)).unwrap();
    assert_eq!(Vec::from_iter(quota_uses(&trunk.0).unwrap().into_keys()), ["bob"]);
}

#[test]
fn an_offered_git_head_starts_at_the_trunks_head_and_never_falls() {
    let mut trunk = Trunk::default();
    let offer = |seq| Command::OfferGitHead { repository: [1; 16], seq: Seq(seq) };
    let offered = |trunk: &Trunk| trunkline_state::offered_git_head(&trunk.0, &[1; 16]).unwrap();
    trunk.land(0, "1", "a").unwrap();
    trunk.land(1, "2", "b").unwrap();
    trunk.command(Command::RaiseFeatureLevel(4)).unwrap();
    assert_eq!(trunk.command(offer(1)), Err(Refusal::FeatureNotEnabled(5)));
    trunk.command(Command::RaiseFeatureLevel(5)).unwrap();
    assert_eq!(offered(&trunk), None);
    trunk.command(offer(1)).unwrap();
    trunk.land(2, "3", "c").unwrap();
    trunk.land(3, "4", "d").unwrap();
    for (seq, recorded) in [(1, 2), (3, 3), (2, 3), (9, 4)] {
        trunk.command(offer(seq)).unwrap();
        assert_eq!(offered(&trunk), Some(Seq(recorded)));
    }
}

/// An older replica cannot decode `LandedEarlier`, and the quota charges only for `Landed`.
#[test]
fn only_a_later_copy_of_a_land_is_told_so_and_only_from_feature_level_4_on() {
    for (level, later) in [(3, Outcome::Landed(Seq(2))), (4, Outcome::LandedEarlier(Seq(2)))] {
        let mut trunk = Trunk::default();
        trunk.command(Command::RaiseFeatureLevel(level)).unwrap();
        let stack = proposal(0, &[("lower", "a"), ("upper", "b")]).unwrap();
        let entry = stack.into_entries(Vec::new()).verdict;
        assert_eq!(trunk.apply(entry.clone()), Ok(Outcome::Landed(Seq(2))));
        assert_eq!(trunk.apply(entry), Ok(later));
    }
}

#[test]
fn states_that_differ_have_different_digests() {
    let digest = |list| {
        let mut trunk = Trunk::default();
        trunk.land(0, "1", list).unwrap();
        trunk.land(1, "2", "").unwrap();
        trunk.info().digest
    };
    assert_eq!(digest("a"), digest("a"));
    assert_ne!(digest("a"), digest("b"));
}

#[test]
fn a_command_from_a_higher_feature_level_is_refused_unread() {
    let (mut trunk, level) = (Trunk::default(), FEATURE_LEVEL + 1);
    let header = codec::encode(&EntryHeader {
        feature_level: level,
        memory_bytes: 0,
        turn: None,
        policy_version: None,
        drafts_revision: None,
        uploader: None,
        attempt: None,
    });
    let entry = Bytes::from([&header[..], b"a command that this version lacks"].concat());
    assert_eq!(trunk.apply(entry), Err(Refusal::FeatureNotEnabled(level)));
    assert_eq!(trunk.land(0, "next", "a"), Ok(1));
}

#[test]
fn the_feature_level_never_falls_and_never_passes_this_version() {
    let mut trunk = Trunk::default();
    for level in [FEATURE_LEVEL, 0] {
        assert_eq!(trunk.command(Command::RaiseFeatureLevel(level)), Ok(Outcome::Done));
        assert_eq!(trunk.info().feature_level, FEATURE_LEVEL);
    }
    let failure = trunk.0.apply(&[Command::RaiseFeatureLevel(FEATURE_LEVEL + 1).encode()]);
    let failure = failure.unwrap_err();
    assert_eq!(failure.kind(), ErrorKind::Unsupported);
    assert!(failure.to_string().contains("upgrade this replica"), "{failure}");
}

#[test]
fn only_one_entry_is_judged_in_each_turn_even_if_it_is_refused() {
    let mut trunk = Trunk::default();
    let mut send = |id, list, turn| {
        let entry = proposal(0, &[(id, list)]).unwrap().into_entries(Vec::new()).verdict;
        trunk.apply(EntryHeader::for_turn(&entry, turn).unwrap())
    };
    assert_eq!(send("first", "a", 0), Ok(Outcome::Landed(Seq(1))));
    assert_eq!(send("second", "b", 0), Err(Refusal::TurnTaken));
    assert!(matches!(send("conflicting", "a", 1), Err(Refusal::Conflict(_))));
    assert_eq!(send("second", "b", 1), Err(Refusal::TurnTaken));
    assert_eq!(send("second", "b", 2), Ok(Outcome::Landed(Seq(2))));
}
