//! A replica that stops cleanly can rejoin a bare majority, but its disk may be an older copy like any other.

use trunkline_simulation::{Image, StoreHealth, Violation, World};

use crate::{Outcome, assert_lands, assert_no_lands, cluster};

/// The second host has stopped with a ticket, which the first holds. The third is dead.
fn stopped_with_a_ticket() -> Result<(World, [usize; 3], Image), Violation> {
    let (mut world, hosts @ [_, stopped, dead]) = cluster()?;
    world.kill(dead);
    world.stop(stopped);
    let copy = world.copy_disk(stopped);
    Ok((world, hosts, copy))
}

/// The stopped replica runs again. Lands go on without the holder, and without a record of their term.
/// Then the ticket comes back, and only the holder is there to judge it.
fn assert_ticket_is_void(
    mut world: World,
    [holder, stopped, third]: [usize; 3],
    copy: Image,
) -> Outcome {
    world.cut(&[holder], &[stopped, third]);
    world.set_store(StoreHealth::Down);
    world.direct_clients_to(&[stopped, third]);
    world.run_for_ms(6000);
    assert_lands(&mut world);

    world.cut_power(third);
    world.cut_power(stopped);
    world.replace_disk(stopped, copy);
    world.heal();
    world.set_store(StoreHealth::Up);
    world.direct_clients_to(&[]);
    world.start(stopped);
    assert_no_lands(&mut world);
    assert!(!world.has_passed_guard(stopped));
    world.start(third);
    world.finish()
}

#[test]
fn two_replicas_of_three_restart_in_turn_again_and_again() -> Outcome {
    let (mut world, [leader, follower, dead]) = cluster()?;
    world.kill(dead);
    for host in [follower, leader, leader, follower] {
        world.stop(host);
        world.run_for_ms(3000);
        world.start(host);
        world.settle()?;
        assert_lands(&mut world);
    }
    world.start(dead);
    world.finish()
}

/// The leader has stepped down during the stall, and the stop meets each phase of the next election.
#[test]
fn a_replica_that_is_stopped_soon_after_a_stall_rejoins() -> Outcome {
    fn stall_and_restart<const N: usize>() -> Outcome {
        let (mut world, hosts) = cluster::<N>()?;
        let (running, dead) = hosts.split_at(N / 2 + 1);
        dead.iter().for_each(|host| world.kill(*host));
        running.iter().for_each(|host| world.slow_disk(*host, 40));
        for (delay_ms, &stalled) in (0..800).step_by(20).zip(running.iter().rev().cycle()) {
            world.set_paused(stalled, true);
            world.run_for_ms(600 + delay_ms * 7 % 1500);
            world.set_paused(stalled, false);
            world.run_for_ms(delay_ms);
            world.stop(stalled);
            world.run_for_ms(1000);
            world.start(stalled);
            world.settle()?;
        }
        dead.iter().for_each(|host| world.start(*host));
        world.finish()
    }
    stall_and_restart::<3>().and(stall_and_restart::<5>())
}

/// The leader is silent for both others, but has not missed them yet.
fn stopped_without_a_leader() -> Result<(World, [usize; 3], Image), Violation> {
    let (mut world, [leader, stopped, holder]) = cluster()?;
    let without_ticket = world.copy_disk(stopped);
    world.set_paused(leader, true);
    world.run_for_ms(100);
    world.stop(stopped);
    Ok((world, [holder, stopped, leader], without_ticket))
}

#[test]
fn a_replica_that_is_stopped_just_after_the_leader_died_rejoins() -> Outcome {
    let (mut world, [_, stopped, leader], _) = stopped_without_a_leader()?;
    world.cut_power(leader);
    world.start(stopped);
    world.settle()?;
    assert_lands(&mut world);
    world.start(leader);
    world.finish()
}

#[test]
fn a_ticket_is_void_after_a_marker_from_a_leader_that_never_held_it() -> Outcome {
    let (mut world, hosts @ [holder, stopped, leader], without_ticket) =
        stopped_without_a_leader()?;
    let (with_ticket, term) = (world.copy_disk(stopped), world.status(holder).unwrap().term);
    world.set_paused(leader, false);
    world.replace_disk(stopped, without_ticket);
    // Without the blob store no survey finishes, which would void the ticket too.
    world.set_store(StoreHealth::Down);
    world.start(stopped);
    world.settle()?;
    assert_eq!(world.status(holder).unwrap().term, term);
    assert_ticket_is_void(world, hosts, with_ticket)
}

#[test]
fn a_ticket_is_void_after_a_survey() -> Outcome {
    let (mut world, hosts @ [_, stopped, third]) = cluster()?;
    let without_ticket = world.copy_disk(stopped);
    world.direct_clients_to(&[stopped]);
    world.cut(&[third], &[stopped]);
    world.stop(stopped);
    world.kill(third);
    let with_ticket = world.copy_disk(stopped);
    world.heal();
    world.run_for_ms(2000);
    world.replace_disk(stopped, without_ticket);
    [stopped, third].into_iter().for_each(|host| world.start(host));
    world.run_until("both have surveyed", |world| {
        world.has_passed_guard(stopped) && world.has_passed_guard(third)
    })?;
    // No election has changed the holder's term, so only the blob store knows.
    world.cut_power(third);
    world.replace_disk(stopped, with_ticket);
    world.start(stopped);
    assert_no_lands(&mut world);
    assert!(!world.has_passed_guard(stopped));
    hosts.into_iter().for_each(|host| world.start(host));
    world.finish()
}

#[test]
fn a_ticket_is_void_after_a_marker() -> Outcome {
    let (mut world, hosts @ [_, stopped, third]) = cluster()?;
    let without_ticket = world.copy_disk(stopped);
    world.cut(&[third], &[stopped]);
    world.stop(stopped);
    let with_ticket = world.copy_disk(stopped);
    world.replace_disk(stopped, without_ticket);
    world.start(stopped);
    world.settle()?;
    world.heal();
    assert_ticket_is_void(world, hosts, with_ticket)
}

#[test]
fn a_ticket_is_void_after_its_use() -> Outcome {
    let (mut world, hosts @ [_, stopped, _], copy) = stopped_with_a_ticket()?;
    world.run_for_ms(2000);
    world.start(stopped);
    world.run_until("it has used its ticket", |world| world.has_passed_guard(stopped))?;
    world.replace_disk(stopped, copy);
    world.start(stopped);
    assert_no_lands(&mut world);
    hosts.into_iter().for_each(|host| world.start(host));
    world.finish()
}

/// The holder has not heard that a new trunk was founded.
#[test]
fn a_ticket_is_void_after_an_accepted_loss() -> Outcome {
    let (mut world, hosts @ [holder, stopped, third], _) = stopped_with_a_ticket()?;
    world.cut(&[holder], &[third]);
    world.start(third);
    world.run_for_ms(5000);
    world.direct_clients_to(&[third]);
    let survivor = world.accept_data_loss_among(&[third]).unwrap();
    world.forget_clients();
    world.start(survivor);
    world.run_until("it leads", |world| world.leader() == Some(survivor))?;

    world.start(stopped);
    world.run_for_ms(5000);
    assert!(!world.has_passed_guard(stopped));
    hosts.into_iter().for_each(|host| world.start_anew(host));
    world.finish()
}

/// A leader of that term could have given the replica a marker.
#[test]
fn a_ticket_is_void_once_one_holder_is_in_a_later_term() -> Outcome {
    let (mut world, hosts @ [leader, holder, stopped, fourth, fifth]) = cluster()?;
    world.cut(&[stopped], &[fourth, fifth]);
    world.stop(stopped);
    world.heal();
    world.set_store(StoreHealth::Down);
    world.cut(&[leader], &hosts[1..]);
    world.run_for_ms(3000);
    [fourth, fifth].into_iter().for_each(|host| world.cut_power(host));
    world.run_for_ms(2000);
    world.heal();
    world.set_store(StoreHealth::Up);
    world.start(stopped);
    world.run_for_ms(5000);
    assert!(!world.has_passed_guard(stopped) && world.has_passed_guard(holder));
    hosts.into_iter().for_each(|host| world.start(host));
    world.finish()
}

/// The paused leader has not heard that a new trunk was founded. With the stopped disk it would have a
/// majority of the old one.
#[test]
fn a_disk_from_a_clean_stop_does_not_rejoin_a_leader_that_missed_a_loss() -> Outcome {
    let (mut world, [leader, stopped, holder]) = cluster()?;
    world.stop(stopped);
    world.cut(&[leader], &[stopped, holder]);
    world.run_for_ms(5000);
    world.direct_clients_to(&[holder]);
    let survivor = world.accept_data_loss_among(&[holder]).unwrap();
    world.set_paused(leader, true);
    world.forget_clients();
    world.start(survivor);
    world.run_until("it leads", |world| world.leader() == Some(survivor))?;
    assert_lands(&mut world);

    world.kill(holder);
    world.heal();
    world.set_paused(leader, false);
    world.direct_clients_to(&[]);
    world.start(stopped);
    assert_no_lands(&mut world);
    [holder, leader, stopped].into_iter().for_each(|host| world.start_anew(host));
    world.finish()
}
