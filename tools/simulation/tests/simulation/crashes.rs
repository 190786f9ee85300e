//! A replica that crashes can rejoin a bare majority, but its disk may be an older copy like any other.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use trunkline_simulation::{Options, StoreHealth, Violation, World};

use crate::{Outcome, assert_lands, assert_no_lands, busy_cluster, cluster};

/// Long enough for the running replicas to issue their standing tickets.
const ISSUE_MS: u64 = 9000;

#[test]
fn the_replicas_of_a_bare_majority_crash_in_turn_and_return_on_old_disks() -> Outcome {
    fn crash_in_turn<const N: usize>() -> Outcome {
        let (mut world, hosts) = cluster::<N>()?;
        let (running, dead) = hosts.split_at(N / 2 + 1);
        dead.iter().for_each(|host| world.cut_power(*host));
        for (is_leader, is_rolled_back) in
            [(false, false), (true, false), (false, true), (true, true)]
        {
            let leader = world.settle()?;
            let host = *running.iter().find(|host| (**host == leader) == is_leader).unwrap();
            let copy = world.copy_disk(host);
            world.run_for_ms(ISSUE_MS);
            world.cut_power(host);
            if is_rolled_back {
                world.replace_disk(host, copy);
            }
            world.run_for_ms(5000);
            world.start(host);
            world.settle()?;
        }
        assert_lands(&mut world);
        dead.iter().for_each(|host| world.start(*host));
        world.finish()
    }
    crash_in_turn::<3>().and(crash_in_turn::<5>())
}

/// The ticket's owner, its holder, and a replica that is cut off.
fn with_tickets(does_owner_lead: bool) -> Result<(World, [usize; 3]), Violation> {
    let (mut world, [leader, follower, absent]) = cluster()?;
    world.cut(&[absent], &[leader, follower]);
    world.run_for_ms(ISSUE_MS);
    Ok((
        world,
        if does_owner_lead { [leader, follower, absent] } else { [follower, leader, absent] },
    ))
}

/// Lands go on without the holder. Then the owner returns on an
/// older disk, and only the holder is there to judge it.
fn assert_ticket_is_void(mut world: World, [owner, holder, absent]: [usize; 3]) -> Outcome {
    let copy = world.copy_disk(owner);
    world.heal();
    world.cut(&[holder], &[owner, absent]);
    world.direct_clients_to(&[owner, absent]);
    world.run_for_ms(6000);
    assert_lands(&mut world);

    world.cut_power(absent);
    world.cut_power(owner);
    world.replace_disk(owner, copy);
    world.reset_connections(holder);
    world.heal();
    world.set_store(StoreHealth::Up);
    world.direct_clients_to(&[]);
    world.start(owner);
    assert_no_lands(&mut world);
    assert!(!world.has_passed_guard(owner));
    world.start(absent);
    world.finish()
}

#[test]
fn a_standing_ticket_is_void_once_its_owner_has_worked_without_the_holder() -> Outcome {
    [true, false].into_iter().try_for_each(|does_owner_lead| {
        let (world, hosts) = with_tickets(does_owner_lead)?;
        assert_ticket_is_void(world, hosts)
    })
}

#[test]
fn an_owner_that_cannot_withdraw_its_ticket_keeps_its_pledge() -> Outcome {
    for does_owner_lead in [true, false] {
        let (mut world, [owner, holder, absent]) = with_tickets(does_owner_lead)?;
        world.heal();
        world.cut(&[holder], &[owner, absent]);
        world.set_store(StoreHealth::Down);
        assert_no_lands(&mut world);
        world.set_store(StoreHealth::Up);
        world.run_for_ms(5000);
        assert_lands(&mut world);
        world.finish()?;
    }
    Ok(())
}

/// The third replica has all entries and can withdraw its own ticket, so it lacks only the owner's vote.
#[test]
fn an_owner_that_cannot_withdraw_its_ticket_answers_nobody_in_a_later_term() -> Outcome {
    let (mut world, [holder, owner, third]) = cluster()?;
    world.cut(&[owner], &[third]);
    world.run_for_ms(ISSUE_MS);
    world.mend(owner, third);
    world.cut(&[holder], &[owner]);
    world.cut_off_from_stores(owner);
    assert_lands(&mut world);
    world.cut(&[holder], &[third]);
    world.direct_clients_to(&[owner, third]);
    assert_no_lands(&mut world);
    world.direct_clients_to(&[]);
    world.heal();
    world.finish()
}

#[test]
fn an_outage_of_the_blob_store_soon_frees_the_owner_from_its_pledge() -> Outcome {
    let (mut world, hosts) = with_tickets(false)?;
    world.set_store(StoreHealth::Silent);
    world.run_for_ms(8000);
    assert_ticket_is_void(world, hosts)
}

#[test]
fn a_blob_store_that_refuses_writes_soon_frees_the_owner_from_its_pledge() -> Outcome {
    let (mut world, hosts @ [owner, holder, absent]) = with_tickets(true)?;
    world.refuse_puts(&hosts, |_| true);
    world.run_for_ms(12_000);
    world.heal();
    world.cut(&[holder], &[owner, absent]);
    assert!(world.count_new_lands_within_ms(100, 9000) > 0);
    world.refuse_puts(&hosts, |_| false);
    world.finish()
}

#[test]
fn a_standing_ticket_is_issued_soon_after_the_blob_store_takes_writes_again() -> Outcome {
    let (mut world, hosts @ [_, follower, dead]) = cluster()?;
    world.refuse_puts(&hosts, |key| key.starts_with("tickets/"));
    world.kill(dead);
    world.run_for_ms(60_000);
    world.refuse_puts(&hosts, |_| false);
    world.run_for_ms(ISSUE_MS);
    world.kill(follower);
    world.start(follower);
    world.finish()
}

#[test]
fn a_standing_ticket_is_void_after_a_marker() -> Outcome {
    let (mut world, [holder, owner, absent]) = cluster()?;
    world.cut(&[owner], &[absent]);
    world.run_for_ms(ISSUE_MS);
    world.kill(owner);
    world.set_store(StoreHealth::Down);
    world.start(owner);
    assert_eq!(world.settle()?, holder);
    // The third replica has a ticket too, which it withdraws because of the outage.
    world.run_for_ms(8000);
    assert_ticket_is_void(world, [owner, holder, absent])
}

#[test]
fn a_standing_ticket_is_void_after_its_use() -> Outcome {
    let (mut world, [owner, ..]) = with_tickets(false)?;
    world.kill(owner);
    world.run_for_ms(2000);
    world.start(owner);
    world.run_until("it has used its ticket", |world| world.has_passed_guard(owner))?;
    world.kill(owner);
    world.start(owner);
    assert_no_lands(&mut world);
    world.finish()
}

/// The owner's disk and the third replica lack the same lands, which are newer than the ticket.
#[test]
fn an_owner_on_an_old_disk_elects_nobody_who_lacks_the_holders_entries() -> Outcome {
    let (mut world, [holder, owner, third]) = cluster()?;
    world.cut(&[owner], &[third]);
    world.run_for_ms(ISSUE_MS);
    let copy = world.copy_disk(owner);
    world.cut(&[holder], &[third]);
    assert_lands(&mut world);
    world.replace_disk(owner, copy);
    world.run_for_ms(5000);
    world.start(owner);
    world.run_until("it has used its ticket", |world| world.has_passed_guard(owner))?;
    world.heal();
    world.cut(&[holder], &[owner, third]);
    assert_no_lands(&mut world);
    world.finish()
}

/// The faults of the other random runs seldom last long enough for a standing ticket.
fn shift_the_majority_and_roll_back<const N: usize>(seed: u64) -> Outcome {
    let (mut world, hosts) = busy_cluster::<N>(seed, Options::new(N))?;
    let random = &mut StdRng::seed_from_u64(seed);
    let cut_off_a_minority = |world: &mut World, random: &mut StdRng| {
        let minority = Vec::from_iter(hosts.choose_multiple(random, N / 2).copied());
        hosts.iter().filter(|_| random.random()).for_each(|host| world.reset_connections(*host));
        world.heal();
        world.cut(&minority, &world.all_but(&minority));
        minority
    };
    let absent = cut_off_a_minority(&mut world, random);
    world.run_for_ms(ISSUE_MS);
    let victim = *world.all_but(&absent).choose(random).unwrap();
    let copy = world.copy_disk(victim);
    for _ in 0..random.random_range(0..5) {
        let host = if random.random() { victim } else { *hosts.choose(random).unwrap() };
        match random.random_range(0..6) {
            0 => world.cut_power(host),
            1 => world.stop(host),
            2 => world.set_store(*[StoreHealth::Down, StoreHealth::Flaky].choose(random).unwrap()),
            _ => drop(cut_off_a_minority(&mut world, random)),
        }
        world.start(host);
        world.run_for_ms(random.random_range(0..4000));
    }
    world.cut_power(victim);
    world.replace_disk(victim, copy);
    world.reset_connections(victim);
    world.heal();
    world.cut(&absent, &world.all_but(&absent));
    world.set_store(StoreHealth::Up);
    world.start(victim);
    world.run_for_ms(6000);
    world.finish()
}

#[test]
fn no_land_is_lost_when_a_bare_majority_shifts_and_a_disk_goes_back() {
    let first: u64 = std::env::var("TRUNKLINE_SEED").map_or(0, |seed| seed.parse().unwrap());
    for seed in first..first + 12 {
        let run = [shift_the_majority_and_roll_back::<3>, shift_the_majority_and_roll_back::<5>];
        run[seed as usize % 2](seed)
            .unwrap_or_else(|violation| panic!("seed {seed}: {violation:?}"));
    }
}

/// The follower's ticket is held only by the leader, which drops it when the third replica returns.
#[test]
fn a_ticket_that_its_holder_has_dropped_soon_stops_holding_up_elections() -> Outcome {
    let (mut world, [leader, _, dead]) = crate::cluster()?;
    world.kill(dead);
    world.run_for_ms(12_000);
    world.start(dead);
    world.run_for_ms(1500);
    world.set_store(StoreHealth::Silent);
    world.kill(leader);
    world.start(leader);
    assert!(crate::lands_within_ms(&mut world, 5000) > 0 && world.leader().is_some());
    world.finish()
}
