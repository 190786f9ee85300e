//! Members come and go under load.

use trunkline_simulation::{Image, Options, StoreHealth, World};

use crate::{Outcome, assert_lands, cluster};

fn voters(world: &World, host: usize) -> Vec<String> {
    let members = world.members(host);
    assert!(members.iter().all(|member| member.is_voter), "{members:?}");
    members.iter().map(|m| format!("{}@{}", m.member.name, m.member.address)).collect()
}

#[test]
fn three_grow_to_five_and_then_lose_their_leader_for_good() -> Outcome {
    let (mut world, [leader, follower, _]) = cluster()?;
    for name in ["r3", "r4"] {
        let (host, member) = world.add_host(name);
        world.start(host);
        world.run_for_ms(1000);
        assert!(!world.status(host).unwrap().role.is_ready(), "it joined uninvited");
        world.call(follower, |replica| async move { replica.add_member(member).await }).unwrap();
        world.settle()?;
    }
    assert_eq!(voters(&world, leader), ["r0@0", "r1@1", "r2@2", "r3@3", "r4@4"]);

    let name = format!("r{leader}");
    world.call(follower, |replica| async move { replica.remove_member(&name).await }).unwrap();
    world.run_for_ms(2000);
    assert_ne!(world.leader(), Some(leader));
    assert_eq!(voters(&world, follower).len(), 4);
    world.kill(leader);

    // The seeds and its disk may now name only followers.
    world.replace_disk(follower, Image::default());
    world.start(follower);
    world.finish()
}

#[test]
fn an_empty_replica_elsewhere_replaces_the_member_of_its_name() -> Outcome {
    for place in 0..2 {
        let (mut world, hosts) = cluster::<3>()?;
        let old = hosts[place];
        let (new, _) = world.add_host(&format!("r{old}"));
        world.start(new);
        world.settle()?;
        assert_lands(&mut world);
        assert_eq!(voters(&world, new)[old], format!("r{old}@{new}"));
        world.kill(old);
        world.kill(hosts[2]);
        world.run_for_ms(2000);
        assert_lands(&mut world);
        world.finish()?;
    }
    Ok(())
}

#[test]
fn a_removal_that_would_lose_the_majority_is_refused() -> Outcome {
    removal_is_refused_beside(|world, _, host| world.kill(host))
}

#[test]
fn a_removal_that_would_leave_the_majority_to_a_hanging_disk_is_refused() -> Outcome {
    removal_is_refused_beside(|world, leader, host| {
        world.direct_clients_to(&[leader]);
        world.set_disk_hanging(host, true)
    })
}

#[test]
fn a_newcomer_whose_disk_hangs_gets_no_vote_that_the_majority_would_need() -> Outcome {
    let (mut world, [leader, _, dead]) = cluster()?;
    world.kill(dead);
    // The newcomer stays a learner until the blob store has recorded it.
    world.set_store(StoreHealth::Down);
    let (host, member) = world.add_host("r3");
    world.call(leader, |replica| async move { replica.add_member(member).await }).unwrap();
    world.start(host);
    world.run_for_ms(3000);
    world.set_disk_hanging(host, true);
    world.set_store(StoreHealth::Up);
    world.run_for_ms(8000);
    assert_lands(&mut world);
    world.start(dead);
    world.finish()
}

/// `fault` gets the leader, and the host that it must break.
fn removal_is_refused_beside(fault: fn(&mut World, usize, usize)) -> Outcome {
    let (mut world, [leader, alive, dead]) = cluster()?;
    fault(&mut world, leader, dead);
    world.run_for_ms(2000);
    let mut remove = |host| {
        world
            .call(leader, |replica| async move { replica.remove_member(&format!("r{host}")).await })
    };
    assert!(remove(alive).is_err());
    assert_eq!(remove(dead), Ok(()));
    world.kill(dead);
    assert_lands(&mut world);
    world.finish()
}

fn is_ready(world: &World, host: usize) -> bool {
    world.status(host).is_some_and(|status| status.role.is_ready())
}

#[test]
fn a_replaced_machine_that_returns_does_not_oust_its_successor() -> Outcome {
    successor_stays_after(World::kill)
}

#[test]
fn a_replaced_machine_with_an_empty_or_damaged_disk_does_not_oust_its_successor() -> Outcome {
    successor_stays_after(|world, host| world.replace_disk(host, Image::default()))?;
    successor_stays_after(|world, host| world.damage_log(host, true))
}

/// A machine that was replaced before generations existed has the same one as its successor.
#[test]
fn an_empty_machine_of_the_same_generation_takes_no_vote_and_loses_no_land() -> Outcome {
    let options = Options { configure: |config| config.generation = 0, ..Options::new(3) };
    let (mut world, [leader, member, _]) = crate::busy_cluster(1, options)?;
    let (twin, _) = world.add_host(&format!("r{member}"));
    world.start(twin);
    world.run_for_ms(5000);
    assert!(!is_ready(&world, twin));
    assert_eq!(voters(&world, leader)[member], format!("r{member}@{member}"));
    world.kill(leader);
    assert_lands(&mut world);
    assert!(!is_ready(&world, twin), "a new leader has admitted it");
    world.kill(twin);
    world.start(leader);
    world.finish()
}

fn successor_stays_after(failure: fn(&mut World, usize)) -> Outcome {
    let (mut world, [leader, old, other]) = cluster()?;
    failure(&mut world, old);
    let (new, _) = world.add_host(&format!("r{old}"));
    world.start(new);
    world.settle()?;
    world.start(old);
    world.run_for_ms(5000);
    assert!(!is_ready(&world, old));
    assert_eq!(voters(&world, leader)[old], format!("r{old}@{new}"));
    world.kill(old);
    world.kill(other);
    assert_lands(&mut world);
    world.finish()
}

#[test]
fn a_successor_that_was_ousted_while_it_was_cut_off_notices_and_rejoins() -> Outcome {
    let (mut world, [leader, old, other]) = cluster()?;
    world.kill(old);
    let (new, _) = world.add_host(&format!("r{old}"));
    world.start(new);
    world.settle()?;
    world.cut(&[new], &[leader, old, other]);
    world.start(old);
    world.run_until("the old machine is a member", |world| is_ready(world, old))?;
    world.heal();
    world.run_until("the successor notices", |world| !is_ready(world, new))?;
    world.kill(old);
    world.settle()?;
    assert_eq!(voters(&world, leader)[old], format!("r{old}@{new}"));
    world.finish()
}

/// It would hear of no later revocation.
#[test]
fn a_removed_replica_that_keeps_running_stops_answering() -> Outcome {
    for place in 0..2 {
        let (mut world, hosts) = cluster::<3>()?;
        let (removed, name) = (hosts[place], format!("r{}", hosts[place]));
        world.call(hosts[2], |replica| async move { replica.remove_member(&name).await }).unwrap();
        world.run_until("it notices", |world| !is_ready(world, removed))?;
        world.kill(removed);
        world.finish()?;
    }
    Ok(())
}
