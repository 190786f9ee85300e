//! Restarted replicas vote for no log below their floor, which may rest on a log that is then lost.

use trunkline_consensus::Member;
use trunkline_simulation::{Image, Options, StoreHealth, Violation, World};
use trunkline_state::{Command, FEATURE_LEVEL};

use crate::{Outcome, assert_lands, busy_cluster, cluster, lands_within_ms};

/// All replicas restart and pass the guard. Before they elect a leader, the blob store fails and the
/// longest log is damaged.
fn lose_the_longest_log_after_a_restart(
    append_uncommitted: fn(&mut World, usize),
) -> Result<World, Violation> {
    let (mut world, hosts @ [leader, first, second]) = cluster()?;
    world.cut(&[leader], &[first, second]);
    append_uncommitted(&mut world, leader);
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

#[test]
fn lands_go_on_without_the_blob_store_when_the_longest_log_is_lost() -> Outcome {
    let mut world = lose_the_longest_log_after_a_restart(|world, leader| {
        let entry = Command::RaiseFeatureLevel(FEATURE_LEVEL).encode();
        drop(world.start_call(leader, |it| async move { it.propose(entry).await }));
    })?;
    assert!(lands_within_ms(&mut world, 30_000) > 0, "two intact replicas of three took no land");
    world.finish()
}

/// Three replicas shrink to two, and one of those goes back to a disk from before that. Only the leader
/// then has the change of members, and the lands after it. Returns that host.
fn forget_a_removal(is_recorded: bool) -> Result<(World, usize), Violation> {
    let (mut world, [leader, forgetful, behind]) = cluster()?;
    let before = world.copy_disk(forgetful);
    if !is_recorded {
        world.refuse_puts(&[leader], |key| key.starts_with("positions/"));
    }
    world.cut(&[behind], &[leader, forgetful]);
    world.direct_clients_to(&[leader]);
    world.call(leader, |it| async move { it.remove_member(&format!("r{behind}")).await }).unwrap();
    assert_lands(&mut world);
    world.replace_disk(forgetful, before);
    world.start(forgetful);
    world.run_until("it has a floor", |world| world.has_passed_guard(forgetful))?;
    Ok((world, leader))
}

/// Empties the host's disk, expects no leader, and returns what the disk held.
fn lose_the_disk_and_elect_nobody(world: &mut World, host: usize) -> Image {
    world.kill(host);
    let lost = world.copy_disk(host);
    world.replace_disk(host, Image::default());
    world.reset_connections(host);
    world.heal();
    world.start(host);
    world.run_for_ms(30_000);
    assert_eq!(world.leader(), None);
    lost
}

/// The record that a replica read long ago does not show that the cluster has outgrown it since.
#[test]
fn without_the_blob_store_no_floor_falls_below_a_change_of_members() -> Outcome {
    let (mut world, leader) = forget_a_removal(false)?;
    world.set_store(StoreHealth::Down);
    let lost = lose_the_disk_and_elect_nobody(&mut world, leader);
    // Both voters have lost the last lands, so no recovery can do without this disk.
    world.replace_disk(leader, lost);
    world.start(leader);
    world.refuse_puts(&[], |_| false);
    world.set_store(StoreHealth::Up);
    finish_without_the_removed_replica(world)
}

fn finish_without_the_removed_replica(mut world: World) -> Outcome {
    world.run_until("there is a leader", |world| world.leader().is_some())?;
    let members = world.members(world.leader().unwrap());
    let is_removed = |host: &usize| members.iter().all(|it| it.member.name != format!("r{host}"));
    world.kill((0..3).find(is_removed).expect("the removal is kept"));
    world.finish()
}

#[test]
fn the_blob_store_shows_a_removal_that_every_disk_has_forgotten() -> Outcome {
    let (mut world, leader) = forget_a_removal(true)?;
    let lost = lose_the_disk_and_elect_nobody(&mut world, leader);
    world.replace_disk(leader, lost);
    world.start(leader);
    finish_without_the_removed_replica(world)
}

#[test]
fn a_lost_change_of_members_that_never_committed_stops_lands_until_the_blob_store_is_back()
-> Outcome {
    let mut world = lose_the_longest_log_after_a_restart(|world, leader| {
        let member = Member { name: "new".into(), address: "9".into() };
        drop(world.start_call(leader, |it| async move { it.add_member(member).await }));
    })?;
    assert_eq!(lands_within_ms(&mut world, 30_000), 0);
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
fn a_majority_that_lags_by_more_than_the_log_copies_a_snapshot() -> Outcome {
    let options = Options { configure: |config| config.log_keep_count = 5, ..Options::new(3) };
    let mut world = restart_the_only_holder_of_some_lands(options)?;
    assert!(lands_within_ms(&mut world, 10_000) > 0);
    world.finish()
}

/// Two former leaders each end in entries that were never committed.
fn copy_over_diverged_logs(options: Options) -> Outcome {
    let (mut world, hosts) = busy_cluster::<3>(1, options)?;
    let mut copies = Vec::new();
    for _ in 0..2 {
        let leader = world.settle()?;
        world.cut(&[leader], &hosts);
        for _ in 0..2000 {
            let entry = Command::RaiseFeatureLevel(1).encode();
            drop(world.start_call(leader, |it| async move { it.propose(entry).await }));
        }
        world.run_for_ms(2000);
        copies.push((leader, world.copy_disk(leader)));
        world.heal();
        world.run_for_ms(3000);
    }
    assert_lands(&mut world);
    let diverged = [copies[0].0, copies[1].0];
    let holder = world.all_but(&diverged)[0];
    world.kill(holder);
    copies.into_iter().for_each(|(host, copy)| world.replace_disk(host, copy));
    hosts.iter().for_each(|host| world.start(*host));
    world.cut_off_from_stores(holder);
    world.run_until("they have floors", |it| {
        diverged.iter().all(|host| it.has_passed_guard(*host))
    })?;
    assert!(lands_within_ms(&mut world, 15_000) > 0);
    world.finish()
}

#[test]
fn a_majority_whose_logs_have_diverged_replaces_their_tails() -> Outcome {
    let options = Options::new(3);
    copy_over_diverged_logs(Options { configure: |it| it.log_keep_count = 10_000, ..options })?;
    copy_over_diverged_logs(Options { configure: |it| it.log_keep_count = 5, ..options })
}

/// To the three machines this looks like an emptied disk and a restart beside a replica that kept running.
#[test]
fn a_replica_that_kept_running_does_not_stand_in_for_the_blob_store() -> Outcome {
    let (mut world, hosts @ [emptied, restarted, dropped]) = cluster()?;
    let before = world.copy_disk(restarted);
    world.cut(&[dropped], &Vec::from_iter(0..6));
    world
        .call(emptied, |it| async move { it.remove_member(&format!("r{dropped}")).await })
        .unwrap();
    for name in ["r3", "r4", "r5"] {
        let (host, member) = world.add_host(name);
        world.call(emptied, |replica| async move { replica.add_member(member).await }).unwrap();
        world.start(host);
        world.settle()?;
    }
    assert_lands(&mut world);

    world.set_store(StoreHealth::Down);
    world.replace_disk(emptied, Image::default());
    world.replace_disk(restarted, before);
    world.reset_connections(dropped);
    world.heal();
    world.cut(&hosts, &world.all_but(&hosts));
    world.direct_clients_to(&hosts);
    hosts.iter().for_each(|host| world.start(*host));
    world.run_for_ms(45_000);
    assert!(hosts.iter().all(|host| world.status(*host).unwrap().leader.is_none()));
    world.kill(dropped);
    world.finish()
}
