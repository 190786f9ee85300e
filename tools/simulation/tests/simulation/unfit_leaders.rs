//! A leader keeps the lead only while it can do its work, or while no other replica could.

use trunkline_consensus::Config;
use trunkline_repo::ReadService;
use trunkline_simulation::{Options, StoreHealth, World};
use trunkline_state::Command;

use crate::{Outcome, assert_lands, busy_cluster, cluster};

fn is_ready(world: &World, host: usize) -> bool {
    world.status(host).unwrap().role.is_ready()
}

#[track_caller]
fn assert_no_election_within_ms(world: &mut World, duration_ms: u64) {
    let leader = world.leader().unwrap();
    let before = world.status(leader);
    world.run_for_ms(duration_ms);
    assert_eq!((world.leader(), world.status(leader)), (Some(leader), before));
}

/// The fault lasts, and the lead moves once.
fn is_replaced<const N: usize>(fault: fn(&mut World, usize), within_ms: u64) -> Outcome {
    let (mut world, hosts) = cluster::<N>()?;
    world.direct_clients_to(&hosts[1..]);
    fault(&mut world, hosts[0]);
    world.run_for_ms(within_ms);
    assert_ne!(world.leader(), Some(hosts[0]));
    assert_no_election_within_ms(&mut world, 15_000);
    assert_lands(&mut world);
    world.finish()
}

#[test]
fn a_leader_that_nobody_can_call_is_replaced() -> Outcome {
    is_replaced::<3>(World::block_calls_to, 13_000)?;
    is_replaced::<5>(World::block_calls_to, 13_000)
}

#[test]
fn a_leader_whose_disk_hangs_is_replaced() -> Outcome {
    let hang = |world: &mut World, host| world.set_disk_hanging(host, true);
    is_replaced::<3>(hang, 7000).and(is_replaced::<5>(hang, 7000))
}

#[test]
fn a_leader_that_cannot_read_what_a_follower_lacks_is_replaced() -> Outcome {
    let configure =
        |config: &mut Config| (config.log_keep_count, config.log_cache_bytes) = (1_000_000, 20_000);
    let (mut world, [leader, behind, other]) =
        busy_cluster(1, Options { configure, ..Options::new(3) })?;
    world.kill(behind);
    world.run_for_ms(3000);
    world.set_log_reads_hanging(leader, true);
    world.start(behind);
    world.run_for_ms(20_000);
    assert_eq!(world.leader(), Some(other));
    assert!(is_ready(&world, behind));
    assert_lands(&mut world);
    world.set_log_reads_hanging(leader, false);
    world.finish()
}

#[test]
fn a_leader_that_alone_lacks_the_blob_store_is_replaced() -> Outcome {
    is_replaced::<3>(World::cut_off_from_stores, 20_000)
}

#[test]
fn a_replica_whose_disk_hangs_is_not_ready_until_the_disk_answers() -> Outcome {
    let (mut world, [leader, follower, ..]) = cluster::<5>()?;
    [leader, follower].into_iter().for_each(|host| world.set_disk_hanging(host, true));
    world.run_for_ms(20_000);
    assert!(!is_ready(&world, leader) && !is_ready(&world, follower));
    world.finish()
}

#[test]
fn a_preferred_replica_gets_the_lead_only_once_it_reaches_the_blob_store() -> Outcome {
    is_preferred_only_after(World::cut_off_from_stores)
}

#[test]
fn a_preferred_replica_gets_the_lead_only_once_calls_pass_both_ways() -> Outcome {
    is_preferred_only_after(|world, host| world.block_calls(&[host], &world.all_but(&[host])))?;
    is_preferred_only_after(|world, host| world.drop_large_packets(&[host], &world.all_but(&[])))
}

fn is_preferred_only_after(fault: fn(&mut World, usize)) -> Outcome {
    let (mut world, [_, preferred, _]) = cluster()?;
    world.prefer_as_leader(preferred);
    world.kill(preferred);
    world.start(preferred);
    world.settle()?;
    fault(&mut world, preferred);
    assert_no_election_within_ms(&mut world, 25_000);
    world.heal();
    world.run_until("it leads", |world| world.leader() == Some(preferred))?;
    world.finish()
}

#[test]
fn a_fault_that_all_replicas_share_causes_no_election() -> Outcome {
    fn share_faults<const N: usize>() -> Outcome {
        let (mut world, hosts) = cluster::<N>()?;
        for health in [StoreHealth::Down, StoreHealth::Silent, StoreHealth::Flaky] {
            world.set_store(health);
            assert_no_election_within_ms(&mut world, 25_000);
            world.set_store(StoreHealth::Up);
            assert_no_election_within_ms(&mut world, 5000);
        }
        hosts.iter().for_each(|host| world.set_disk_hanging(*host, true));
        assert_no_election_within_ms(&mut world, 15_000);
        assert!(hosts.iter().all(|host| is_ready(&world, *host)));
        for host in hosts.into_iter().rev() {
            world.set_disk_hanging(host, false);
            assert_no_election_within_ms(&mut world, 1000);
        }
        world.finish()
    }
    share_faults::<1>().and(share_faults::<3>())
}

/// Its only follower could not be elected without calling it.
#[test]
fn a_leader_that_nobody_can_call_stays_if_nobody_could_replace_it() -> Outcome {
    let (mut world, [leader, _, dead]) = cluster()?;
    world.kill(dead);
    world.block_calls_to(leader);
    world.direct_clients_to(&[leader]);
    assert_no_election_within_ms(&mut world, 20_000);
    assert_lands(&mut world);
    world.start(dead);
    world.finish()
}

#[test]
fn a_follower_whose_disk_hangs_under_a_sound_leader_is_not_ready() -> Outcome {
    let options =
        Options { configure: |config| config.log_keep_count = 100_000, ..Options::new(3) };
    let (mut world, [leader, follower, _]) = busy_cluster(1, options)?;
    world.direct_clients_to(&[leader]);
    world.set_disk_hanging(follower, true);
    world.run_for_ms(12_000);
    for _ in 0..50 {
        assert!(!is_ready(&world, follower));
        world.run_for_ms(500);
    }
    world.finish()
}

#[test]
fn a_leader_whose_large_packets_are_lost_is_replaced() -> Outcome {
    fn lose_sent(world: &mut World, host: usize) {
        world.drop_large_packets(&[host], &world.all_but(&[host]));
        // Together these fill a large packet, so the leader's log becomes the longest.
        for _ in 0..1000 {
            let entry = Command::RaiseFeatureLevel(1).encode();
            drop(world.start_call(host, |it| async move { it.propose(entry).await }));
        }
    }
    is_replaced::<3>(lose_sent, 18_000)?;
    is_replaced::<5>(lose_sent, 18_000)?;
    is_replaced::<3>(|it, host| it.drop_large_packets(&it.all_but(&[host]), &[host]), 18_000)
}

#[test]
fn the_lead_leaves_a_region_that_nobody_can_call() -> Outcome {
    let (mut world, hosts) = cluster::<5>()?;
    let (near, far) = hosts.split_at(2);
    far.iter().for_each(|host| world.degrade_links(*host, 30, 0.0));
    world.block_calls(far, near);
    world.direct_clients_to(far);
    world.run_for_ms(13_000);
    assert!(far.contains(&world.leader().unwrap()));
    assert_no_election_within_ms(&mut world, 15_000);
    assert_lands(&mut world);
    world.finish()
}

#[test]
fn a_leader_whose_contents_the_blob_store_refuses_is_replaced() -> Outcome {
    is_replaced::<3>(|world, host| world.refuse_puts(&[host], is_no_probe), 45_000)
}

#[test]
fn contents_that_no_replica_can_store_do_not_pass_the_lead_around() -> Outcome {
    let (mut world, hosts) = cluster::<3>()?;
    world.refuse_puts(&hosts, is_no_probe);
    world.run_for_ms(90_000);
    assert_no_election_within_ms(&mut world, 50_000);
    world.refuse_puts(&[], is_no_probe);
    world.finish()
}

fn is_no_probe(key: &str) -> bool {
    key != "write-probe"
}

#[test]
fn a_follower_that_cannot_call_its_leader_says_so() -> Outcome {
    let (mut world, [leader, follower, _]) = cluster()?;
    let reports_ready = |world: &mut World| {
        world.run_for_ms(10_000);
        let ready = world.send(follower, |replica, _, _| async move { replica.status().ready });
        world.wait_for(ready)
    };
    world.block_calls(&[follower], &[leader]);
    assert!(!reports_ready(&mut world));
    world.heal();
    assert!(reports_ready(&mut world));
    world.finish()
}
