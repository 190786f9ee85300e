//! Restarted replicas vote for no log below their floor, which may rest on a log that is then lost.

use trunkline_simulation::{Options, StoreHealth, Violation, World};
use trunkline_state::{Command, FEATURE_LEVEL};

use crate::{Outcome, assert_lands, assert_no_lands, busy_cluster, cluster, lands_within_ms};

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

/// Acknowledged lands are left on one disk, whose replica restarts while the blob store is down.
fn restart_the_only_holder_of_some_lands(options: Options) -> Result<World, Violation> {
    let (mut world, [leader, forgetful, behind]) = busy_cluster(1, options)?;
    let before = world.copy_disk(forgetful);
    world.cut(&[behind], &[leader, forgetful]);
    assert_lands(&mut world);
    world.kill(leader);
    world.replace_disk(forgetful, before);
    world.heal();
    world.start(leader);
    world.start(forgetful);
    world.run_until("it has a floor", |world| world.status(forgetful).unwrap().term > 0)?;
    assert_eq!(world.leader(), None);
    world.set_store(StoreHealth::Down);
    world.kill(leader);
    world.start(leader);
    Ok(world)
}

#[test]
fn a_running_majority_copies_the_entries_that_only_a_restarted_replica_holds() -> Outcome {
    let options = Options { configure: |config| config.log_keep_count = 10_000, ..Options::new(3) };
    let mut world = restart_the_only_holder_of_some_lands(options)?;
    assert!(lands_within_ms(&mut world, 10_000) > 0);
    world.finish()
}

#[test]
fn a_majority_that_lags_by_more_than_the_log_waits_for_the_blob_store() -> Outcome {
    let options = Options { configure: |config| config.log_keep_count = 5, ..Options::new(3) };
    let mut world = restart_the_only_holder_of_some_lands(options)?;
    assert_no_lands(&mut world);
    world.set_store(StoreHealth::Up);
    assert!(lands_within_ms(&mut world, 10_000) > 0);
    world.finish()
}
