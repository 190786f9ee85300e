//! The audit stream has each event once, and only for what took effect.

use trunkline_model::{Extensions, Seq, Timestamp};
use trunkline_protocol::{AuditEntry, AuditKind, Identity};
use trunkline_state::{
    AUDIT_FEATURE_LEVEL, AUTHORITY_FEATURE_LEVEL, Command, NameHistory, Proposal,
    audit_events_after,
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
        let mut accounts = history.into_accounts();
        accounts.dedup();
        assert_eq!(accounts, [account("1")]);
    }
}
