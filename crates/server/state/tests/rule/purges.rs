//! The log orders a purge against the lands and uploads that were under way.

use trunkline_model::{Mode, Seq, Timestamp, Tombstone, pack_content};
use trunkline_protocol::{HistoryPosition, NewPurge};
use trunkline_state::{Command, KeyRange, Outcome, PurgeTotals, Refusal, Table, Tables};

use crate::support::{Trunk, file, path, proposal, token};

fn purge(content: trunkline_model::ContentId, checked_land: u64, earlier_count: u64) -> Command {
    let tombstone = Tombstone::new(content, path("key"));
    let checked = HistoryPosition { land: Seq(checked_land), ..Default::default() };
    let purge = Box::new(NewPurge { tombstone, reason: "leak".into(), checked, earlier_count });
    Command::Purge { token: token(0), time: Timestamp(0), purge }
}

fn trunk() -> Trunk {
    let mut trunk = Trunk::default();
    trunk.command(Command::RaiseFeatureLevel(5)).unwrap();
    trunk
}

#[test]
fn a_purge_is_refused_if_it_has_missed_a_land_of_its_content_or_another_purge() {
    let mut trunk = trunk();
    trunk.land(0, "a", "a").unwrap();
    assert_eq!(trunk.command(purge(file(1).content, 0, 0)), Err(Refusal::PurgeOutdated));
    for _duplicate in 0..2 {
        assert_eq!(trunk.command(purge(file(2).content, 0, 0)), Ok(Outcome::Done));
    }
    assert_eq!(trunk.command(purge(file(3).content, 1, 0)), Err(Refusal::PurgeOutdated));
    assert_eq!((trunk.info().tombstone_count(), trunk.info().last_audit_event), (Some(1), Some(1)));
}

#[test]
fn entries_from_before_a_purge_bring_nothing_back() {
    let (mut trunk, (secret, objects)) = (trunk(), pack_content(b"secret", Mode::File));
    let uploads = [Command::Upload, Command::NamedUpload, Command::StagedUpload]
        .map(|kind| kind(vec![(&objects[0]).into()]));
    for command in uploads.iter().chain([&purge(secret.content, 0, 0)]).chain(&uploads) {
        trunk.command(command.clone()).unwrap();
    }
    let land = proposal(0, &[("a", "a")]).unwrap();
    assert_eq!(
        trunk.send(land.clone().into_entries(vec![objects[0].clone().into()])),
        Err(Refusal::PurgedMeanwhile)
    );
    assert_eq!(trunk.0.scan(Table::Contents, &KeyRange::prefix(b"")).count(), 0);
    assert_eq!(trunk.info().purges, Some(PurgeTotals { tombstones: 1, late_entries: 4 }));
    assert_eq!(trunk.send(land.with_tombstone_count(Some(1)).into_entries(Vec::new())), Ok(1));
}
