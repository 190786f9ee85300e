//! The audit stream has each event once, and only for what took effect.

use trunkline_model::{Extensions, Selection, Seq, Timestamp};
use trunkline_protocol::{AuditEntry, AuditKind, HookChange, HookSettings, Identity};
use trunkline_state::{
    AUDIT_FEATURE_LEVEL, AUTHORITY_FEATURE_LEVEL, Command, HookCommand, KeyRange, NameHistory,
    Proposal, Table, Tables, TokenId, audit_events_after, read_hooks,
};

use crate::support::{Trunk, changes, header, token};

fn stream(trunk: &Trunk) -> Vec<(u64, AuditEntry)> {
    let events = audit_events_after(&trunk.0, 0).map(Result::unwrap);
    events.map(|event| (event.number, event.entry)).collect()
}

fn entry(kind: AuditKind) -> AuditEntry {
    AuditEntry { time: Timestamp(7), by: "ada".into(), kind }
}

fn override_policy(trunk: &mut Trunk, id: &str, files: &str) -> bool {
    let mut header = header(id);
    header.extensions.insert(Extensions::POLICY_OVERRIDE, b"outage".to_vec());
    let proposal = Proposal::new(token(1), Seq::ZERO, [(header, &changes(files))]).unwrap();
    trunk.apply(proposal.proposed_at(Timestamp(7)).into_entries(Vec::new()).verdict).is_ok()
}

#[test]
fn duplicates_refusals_and_earlier_feature_levels_make_no_event() {
    let mut trunk = Trunk::default();
    assert!(override_policy(&mut trunk, "early", "a"));
    trunk.command(Command::RaiseFeatureLevel(AUDIT_FEATURE_LEVEL)).unwrap();
    assert!(!override_policy(&mut trunk, "conflicting", "a"));
    let revoked = entry(AuditKind::NameRevoked { name: "bob".into() });
    for _ in 0..2 {
        assert!(override_policy(&mut trunk, "late", "b"));
        let command = Command::Revoke { name: "bob".into(), through: 1 }.encode();
        trunk
            .command(Command::Audited { entry: revoked.clone().into(), command, retry_id: None })
            .unwrap();
    }
    let overridden = entry(AuditKind::PolicyOverridden { at: "2".into(), reason: "outage".into() });
    assert_eq!(stream(&trunk), [(1, overridden), (2, revoked)]);
}

#[test]
fn the_history_of_names_includes_the_events_from_before_its_feature_level() {
    let mut trunk = Trunk::default();
    trunk.command(Command::RaiseFeatureLevel(AUDIT_FEATURE_LEVEL)).unwrap();
    let account = |subject: &str| Identity { issuer: "id".into(), subject: subject.into() };
    let bound = |subject| AuditKind::NameBound { name: "king".into(), identity: account(subject) };
    let signed_in = AuditKind::SignedIn { identity: account("1"), serial: 1 };
    for kind in [signed_in, bound("mistyped"), bound("1")] {
        let (entry, command) = (entry(kind).into(), Command::Noop.encode());
        trunk.command(Command::Audited { entry, command, retry_id: None }).unwrap();
    }
    assert!(NameHistory::read(&trunk.0, "ada").unwrap().is_none());
    trunk.command(Command::RaiseFeatureLevel(AUTHORITY_FEATURE_LEVEL)).unwrap();
    for name in ["ada", "king"] {
        let history = NameHistory::read(&trunk.0, name).unwrap().unwrap();
        assert!(!history.is_self_chosen(&trunk.0).unwrap());
        let mut accounts = history.accounts();
        accounts.dedup();
        assert_eq!(accounts, [account("1")]);
    }
}

#[test]
fn a_hook_from_an_earlier_level_is_paused_only_by_a_later_revocation() {
    let mut trunk = Trunk::default();
    trunk.command(Command::RaiseFeatureLevel(AUDIT_FEATURE_LEVEL)).unwrap();
    let revoke = |trunk: &mut Trunk, name: &str, through| {
        let entry = entry(AuditKind::NameRevoked { name: name.into() }).into();
        let command = Command::Revoke { name: name.into(), through }.encode();
        trunk.command(Command::Audited { entry, command, retry_id: None }).unwrap();
    };
    let paused =
        |trunk: &Trunk| Vec::from_iter(read_hooks(&trunk.0).unwrap().iter().map(|it| it.is_paused));
    revoke(&mut trunk, "max", 1);
    for (name, version) in [("eve", None), ("max", Some(1))] {
        let settings = HookSettings {
            id: name.into(),
            url: String::new(),
            secret: [0; 32],
            kinds: Vec::new(),
            paths: Selection::everything(),
        };
        let (token, change) = (TokenId::new(name.into(), 2), HookChange::Add(settings));
        let command = HookCommand { token, time: Timestamp(7), version, change, host: None };
        trunk.command(Command::ChangeHooks(command.into())).unwrap();
    }
    revoke(&mut trunk, "eve", 3);
    assert_eq!(paused(&trunk), [false, false]);
    trunk.command(Command::RaiseFeatureLevel(AUTHORITY_FEATURE_LEVEL)).unwrap();
    assert_eq!(paused(&trunk), [true, false]);
    revoke(&mut trunk, "max", 4);
    assert_eq!(paused(&trunk), [true, true]);
}

proptest::proptest! {
    #[test]
    fn the_history_of_names_is_the_same_whenever_the_feature_level_rises(
        steps in proptest::collection::vec((0..3, "[abA]", "[123]"), 1..12),
    ) {
        let rows_with_raise_after = |count: usize| {
            let mut commands = Vec::from_iter(steps.iter().cloned().zip(0..).map(|((kind, name, subject), time)| {
                let (identity, by) = (Identity { issuer: "id".into(), subject }, name.clone());
                let kind = match kind {
                    0 => AuditKind::NameBound { name, identity },
                    1 => AuditKind::SignedIn { identity, serial: 1 },
                    _ => AuditKind::TokenCreated {
                        name,
                        serial: 1,
                        expires: Timestamp(99),
                        role: trunkline_protocol::Role::Land,
                        paths: Vec::new(),
                        acts_for: None,
                        offline: false,
                    },
                };
                let entry = AuditEntry { time: Timestamp(time), by, kind }.into();
                Command::Audited { entry, command: Command::Noop.encode(), retry_id: None }
            }));
            commands.insert(count, Command::RaiseFeatureLevel(AUTHORITY_FEATURE_LEVEL));
            let mut trunk = Trunk::default();
            trunk.command(Command::RaiseFeatureLevel(AUDIT_FEATURE_LEVEL)).unwrap();
            // Some of the sign-ins are refused.
            commands.into_iter().for_each(|command| drop(trunk.command(command)));
            let rows = trunk.0.scan(Table::Metadata, &KeyRange::prefix(b"name"));
            Vec::from_iter(rows.map(Result::unwrap))
        };
        for count in 1..=steps.len() {
            assert_eq!(rows_with_raise_after(count), rows_with_raise_after(0));
        }
    }
}
