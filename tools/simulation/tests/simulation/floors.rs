//! Restarted replicas vote for no log below their floor, which may rest on a log that is then lost.

use trunkline_simulation::{StoreHealth, Violation, World};
use trunkline_state::{Command, FEATURE_LEVEL};

use crate::{Outcome, assert_lands, assert_no_lands, cluster, lands_within_ms};

/// All replicas restart and pass the guard. Before they elect a leader, the blob store fails and the
/// longest log is damaged.
fn lose_the_longest_log_after_a_restart() -> Result<World, Violation> {
    let (mut world, hosts @ [leader, first, second]) = cluster()?;
    world.cut(&[leader], &[first, second]);
    let entry = Command::RaiseFeatureLevel(FEATURE_LEVEL).encode();
    let _never_committed = world.start_call(leader, |it| async move { it.propose(entry).await });
    world.run_for_ms(50);
    hosts.iter().for_each(|host| world.cut_power(*host));
    world.heal();
    hosts.iter().for_each(|host| world.start(*host));
    let have_floors = |it: &World| hosts.iter().all(|host| it.status(*host).unwrap().term > 0);
    world.run_until("they have their floors", have_floors)?;
    assert_eq!(world.leader(), None);
    world.set_store(StoreHealth::Down);
    world.damage_log(leader, true);
    world.start(leader);
    Ok(world)
}

/// This bug is open: `journal/bugs/log-lost-longest-log-needs-the-blob-store.md`.
#[test]
#[should_panic(expected = "two intact replicas of three took no land")]
fn lands_go_on_without_the_blob_store_when_the_longest_log_is_lost() {
    let mut world = lose_the_longest_log_after_a_restart().unwrap();
    assert!(lands_within_ms(&mut world, 30_000) > 0, "two intact replicas of three took no land");
}

#[test]
fn a_floor_that_no_log_reaches_is_lowered_once_the_blob_store_is_back() -> Outcome {
    let mut world = lose_the_longest_log_after_a_restart()?;
    assert_no_lands(&mut world);
    world.set_store(StoreHealth::Up);
    assert_lands(&mut world);
    world.finish()
}
