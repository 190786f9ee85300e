//! How long clients wait, and when there is an election.

use std::time::Duration;

use trunkline_consensus::Config;
use trunkline_simulation::{Options, World};

use crate::{Outcome, assert_lands, assert_no_lands, busy_cluster, cluster};

/// The longest time without an acknowledgement, from just before `fault` until 3 s after.
fn gap_around(world: &mut World, fault: impl FnOnce(&mut World)) -> Duration {
    let first = world.acknowledgements().len() - 1;
    fault(world);
    world.run_for_ms(3000);
    let times = [&world.acknowledgements()[first..], &[world.now()]].concat();
    times.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap()
}

fn fails_over<const N: usize>(fault: fn(&mut World, usize)) -> Outcome {
    for seed in 0..20 {
        let (mut world, hosts) = busy_cluster::<N>(seed, Options::new(N))?;
        let gap = gap_around(&mut world, |world| fault(world, hosts[0]));
        assert!(gap <= Duration::from_secs(1), "seed {seed}, {N} replicas: {gap:?}");
        world.start(hosts[0]);
        world.finish()?;
    }
    Ok(())
}

#[test]
fn a_killed_leader_is_replaced_within_a_second() -> Outcome {
    fails_over::<3>(World::kill).and(fails_over::<5>(World::kill))
}

#[test]
fn a_silently_cut_off_leader_is_replaced_within_a_second() -> Outcome {
    let cut_off = |world: &mut World, leader| world.cut(&[leader], &world.all_but(&[leader]));
    fails_over::<3>(cut_off).and(fails_over::<5>(cut_off))
}

#[test]
fn a_hand_over_is_faster_than_an_election() -> Outcome {
    let (mut world, [leader, ..]) = cluster::<3>()?;
    let gap = gap_around(&mut world, |world| {
        world.call(leader, |replica| async move { replica.hand_over().await }).unwrap();
        world.call(leader, |replica| async move { replica.shutdown().await });
        world.kill(leader);
    });
    assert!(gap < Duration::from_millis(300), "{gap:?}");
    world.finish()
}

#[test]
fn a_starved_leader_hands_over_only_to_a_replica_that_is_well() -> Outcome {
    let (mut world, hosts @ [leader, lagging, heir]) = cluster()?;
    world.direct_clients_to(&[leader, heir]);
    world.slow_disk(lagging, 5000);
    hosts.iter().for_each(|host| world.set_starved(*host, true));
    world.run_for_ms(3000);
    world.set_starved(lagging, false);
    world.run_for_ms(2000);
    assert_eq!(world.leader(), Some(leader));

    let gap = gap_around(&mut world, |world| world.set_starved(heir, false));
    assert!(gap < Duration::from_millis(300), "{gap:?}");
    assert_eq!(world.leader(), Some(heir));
    world.finish()
}

#[test]
fn the_lead_returns_to_a_preferred_replica_that_has_stayed_well() -> Outcome {
    let (mut world, [leader, preferred, ..]) = cluster::<5>()?;
    world.prefer_as_leader(preferred);
    for _ in 0..3 {
        world.kill(preferred);
        world.run_for_ms(2000);
        world.start(preferred);
        world.run_for_ms(7000);
        assert_eq!(world.leader(), Some(leader));
    }
    world.run_for_ms(3000);
    let gap = gap_around(&mut world, |_| {});
    assert!(gap < Duration::from_millis(300), "{gap:?}");
    assert_eq!(world.leader(), Some(preferred));
    world.finish()
}

/// Five replicas whose round trips take up to 80, 160 and 240 ms. Two are lost, with the leader.
#[test]
fn the_loss_of_the_leaders_region_pauses_lands_for_under_three_seconds() -> Outcome {
    for (seed, round_trip_ms) in [80, 160, 240].into_iter().cycle().take(6).enumerate() {
        let (mut world, hosts @ [leader, neighbour, ..]) =
            busy_cluster::<5>(seed as u64, Options::new(5))?;
        let term = world.status(leader).unwrap().term;
        hosts.iter().for_each(|host| world.degrade_links(*host, round_trip_ms / 4, 0.0));
        world.direct_clients_to(&hosts[2..]);
        world.run_for_ms(5000);
        assert_eq!(world.status(leader).unwrap().term, term, "{round_trip_ms} ms");
        let gap = gap_around(&mut world, |world| {
            [leader, neighbour].iter().for_each(|host| world.cut_power(*host));
        });
        assert!(gap < Duration::from_secs(3), "{round_trip_ms} ms: {gap:?}");
        [leader, neighbour].iter().for_each(|host| world.start(*host));
        world.finish()?;
    }
    Ok(())
}

#[test]
fn everything_is_back_within_a_second_of_a_restart() -> Outcome {
    for replicas in [1, 3, 5] {
        let mut world = World::new(1, Options::new(replicas));
        assert_lands(&mut world);
        let gap = gap_around(&mut world, |world| {
            (0..replicas).for_each(|host| world.cut_power(host));
            (0..replicas).for_each(|host| world.start(host));
        });
        assert!(gap <= Duration::from_secs(1), "{replicas} replicas: {gap:?}");
        world.finish()?;
    }
    Ok(())
}

#[test]
fn without_a_majority_every_request_fails_within_five_seconds() -> Outcome {
    let (mut world, [leader, first, second]) = cluster()?;
    world.cut(&[leader], &[first, second]);
    world.cut(&[first], &[second]);
    assert_no_lands(&mut world);
    assert!(world.slowest_answer() < Duration::from_secs(5));
    world.finish()
}

/// With the shorter silence, the first such lands are applied while answers still count as on their way.
#[test]
fn a_land_without_a_majority_is_noticed() -> Outcome {
    let planted: [fn(&mut Config); 2] = [
        |config| config.silence_acknowledges_after = Some(Duration::from_millis(40)),
        |config| config.silence_acknowledges_after = Some(Duration::from_millis(150)),
    ];
    for configure in planted {
        let (mut world, [leader, first, second]) =
            busy_cluster(1, Options { configure, ..Options::new(3) })?;
        world.direct_clients_to(&[leader]);
        world.run_for_ms(100);
        world.cut(&[leader], &[first, second]);
        world.cut(&[first], &[second]);
        assert!(world.count_new_lands_within_ms(100, 10_000) > 0);
    }
    Ok(())
}

#[test]
fn a_leader_that_cannot_hear_makes_way() -> Outcome {
    let (mut world, [leader, first, second]) = cluster()?;
    world.cut_one_way(&[first, second], &[leader]);
    world.run_for_ms(2000);
    assert_lands(&mut world);
    world.finish()
}

#[test]
fn a_leader_that_reaches_only_one_of_four_makes_way() -> Outcome {
    let (mut world, [leader, _, first, second, dead]) = cluster()?;
    world.kill(dead);
    world.cut(&[leader], &[first, second]);
    world.run_for_ms(2000);
    assert_lands(&mut world);
    world.finish()
}

#[test]
fn there_is_no_needless_election() -> Outcome {
    let (mut world, hosts @ [leader, follower, _]) = cluster()?;
    let term = world.status(leader).unwrap().term;

    // One follower loses the leader, and comes back.
    world.cut(&[leader], &[follower]);
    assert_lands(&mut world);
    world.heal();
    assert_lands(&mut world);

    // The machine that they all share stalls, and the leader wakes last.
    hosts.iter().for_each(|host| world.set_paused(*host, true));
    world.run_for_ms(3000);
    for host in hosts.into_iter().rev() {
        world.set_paused(host, false);
        world.run_for_ms(50);
    }
    assert_lands(&mut world);

    // Every fsync takes longer than the election timeout.
    hosts.iter().for_each(|host| world.slow_disk(*host, 900));
    world.run_for_ms(5000);
    assert_lands(&mut world);

    world.finish()?;
    assert_eq!(world.status(follower).unwrap().term, term);
    Ok(())
}

#[test]
fn a_leader_is_elected_on_slow_disks_and_links() -> Outcome {
    let (mut world, hosts @ [leader, ..]) = cluster::<3>()?;
    for host in hosts {
        world.slow_disk(host, 400);
        world.degrade_links(host, 50, 0.0);
    }
    world.kill(leader);
    world.run_for_ms(10_000);
    assert_lands(&mut world);
    world.finish()
}
