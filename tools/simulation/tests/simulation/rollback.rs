//! The schedules that the rollback guard exists for. Each is also run without the guard, to show
//! that it does lose a land.

use trunkline_consensus::{Config, DiskAge, Error};
use trunkline_model::TrunkId;
use trunkline_simulation::{Image, Options, StoreHealth, Violation, World};

use crate::{
    Outcome, accept_data_loss, assert_lands, assert_no_lands, busy_cluster, cluster,
    lands_within_ms, without_guard,
};

fn needs_the_guard(replicas: usize, schedule: fn(Options) -> Result<World, Violation>) -> Outcome {
    let mut world = schedule(without_guard(replicas))?;
    world.run_for_ms(10_000);
    let outcome = world.finish();
    assert!(matches!(outcome, Err(Violation::LostLand(_))), "without the guard: {outcome:?}");

    let mut world = schedule(Options::new(replicas))?;
    assert_no_lands(&mut world);
    world.finish()
}

#[test]
fn the_only_other_holder_of_a_land_is_rolled_back_and_the_leader_cut_off() -> Outcome {
    needs_the_guard(3, |options| {
        let (mut world, [leader, witness, behind]) = busy_cluster(1, options)?;
        let before = world.copy_disk(witness);
        world.direct_clients_to(&[leader]);
        world.run_for_ms(100);
        world.cut(&[leader], &[behind]);
        assert!(lands_within_ms(&mut world, 1000) > 0);
        world.cut(&[leader], &[witness]);
        world.replace_disk(witness, before);
        world.start(witness);
        world.direct_clients_to(&[]);
        Ok(world)
    })
}

/// A sends x to B alone. B acknowledges, is rolled back, and hears nothing of x from C, D and E.
/// C then gets x, and A counts A, B and C. Returns A's disk from before x, too.
fn a_forgotten_acknowledgement_is_counted(
    options: Options,
) -> Result<(World, [usize; 5], Image), Violation> {
    let (mut world, hosts @ [a, b, c, d, e]) = busy_cluster(1, options)?;
    world.direct_clients_to(&[a]);
    world.run_for_ms(100);
    let (a_before, b_before) = (world.copy_disk(a), world.copy_disk(b));
    world.cut(&[a], &[c, d, e]);
    world.run_for_ms(50);
    assert_eq!(lands_within_ms(&mut world, 150), 0);
    world.cut(&[a], &[b]);
    world.replace_disk(b, b_before);
    world.start(b);
    assert_eq!(lands_within_ms(&mut world, 50), 0);
    world.cut(&[c], &[b, d, e]);
    world.mend(a, c);
    assert!(lands_within_ms(&mut world, 100) > 0);
    world.direct_clients_to(&[]);
    Ok((world, hosts, a_before))
}

#[test]
fn asking_a_majority_is_not_enough_on_five_replicas() -> Outcome {
    needs_the_guard(5, |options| Ok(a_forgotten_acknowledgement_is_counted(options)?.0))
}

/// A is then rolled back too, and answers B's survey last. All have answered, and none showed x.
#[test]
fn asking_everyone_once_is_not_enough_either() -> Outcome {
    needs_the_guard(5, |options| {
        let (mut world, [a, b, c, ..], a_before) = a_forgotten_acknowledgement_is_counted(options)?;
        world.cut(&[a], &[c]);
        world.replace_disk(a, a_before);
        world.start(a);
        world.mend(a, b);
        Ok(world)
    })
}

#[test]
fn a_replica_that_forgot_a_term_does_not_follow_the_deposed_leader() -> Outcome {
    needs_the_guard(3, |options| {
        let (mut world, [deposed, first, second]) = busy_cluster(1, options)?;
        let before = [first, second].map(|host| (host, world.copy_disk(host)));
        world.set_paused(deposed, true);
        world.cut(&[deposed], &[first, second]);
        // Some lands wait on it. Later ones would have bases that it has never heard of.
        world.direct_clients_to(&[deposed]);
        world.run_for_ms(50);
        world.direct_clients_to(&[first, second]);
        assert!(lands_within_ms(&mut world, 2000) > 0);
        let leader = world.settle()?;
        let (voter, image) = before.into_iter().find(|(host, _)| *host != leader).unwrap();

        // It hears from the leader only for as long as the guard needs, and is left with the other.
        world.cut(&[leader], &[voter]);
        world.replace_disk(voter, image);
        world.start(voter);
        world.mend(deposed, voter);
        world.set_paused(deposed, false);
        world.run_for_ms(50);
        world.mend(leader, voter);
        world.run_until("it has its floor", |world| world.status(voter).unwrap().term > 0)?;
        world.cut(&[leader], &[voter]);
        world.direct_clients_to(&[deposed]);
        Ok(world)
    })
}

#[test]
fn a_rolled_back_replica_returns_under_a_leader_while_another_is_dead() -> Outcome {
    let (mut world, [_, rolled_back, dead, ..]) = cluster::<5>()?;
    let before = world.copy_disk(rolled_back);
    world.kill(dead);
    assert_lands(&mut world);
    let head = world.head(rolled_back);
    world.replace_disk(rolled_back, before);
    world.start(rolled_back);
    world.settle()?;
    assert!(world.head(rolled_back) >= head);
    world.finish()
}

#[test]
fn a_majority_restarts_and_one_of_it_is_rolled_back() -> Outcome {
    let (mut world, [leader, rolled_back, _]) = cluster()?;
    let before = world.copy_disk(rolled_back);
    assert_lands(&mut world);
    world.cut_power(leader);
    world.replace_disk(rolled_back, before);
    world.start(leader);
    world.start(rolled_back);
    assert_lands(&mut world);
    world.finish()
}

#[test]
fn a_disk_from_before_a_replacement_becomes_the_member_again() -> Outcome {
    let (mut world, [_, follower, _]) = cluster()?;
    let first_life = world.copy_disk(follower);
    for image in [Image::default(), first_life] {
        world.replace_disk(follower, image);
        world.start(follower);
        let leader = world.settle()?;
        assert_eq!(world.members(leader).iter().map(|m| m.is_voter).collect::<Vec<_>>(), [true; 3]);
    }
    world.finish()
}

#[test]
fn a_replaced_machine_does_not_answer_a_survey_for_its_successor() -> Outcome {
    successor_holds_the_only_copy(|_, _| {})
}

#[test]
fn a_replaced_machine_with_an_empty_disk_does_not_answer_for_its_successor() -> Outcome {
    successor_holds_the_only_copy(|world, old| {
        world.replace_disk(old, Image::default());
        world.start(old);
    })
}

/// `last_step` gets the old machine, just before the leader restarts on an older disk.
fn successor_holds_the_only_copy(last_step: fn(&mut World, usize)) -> Outcome {
    let (mut world, [leader, old, behind]) = cluster()?;
    world.kill(old);
    let (new, _) = world.add_host(&format!("r{old}"));
    world.start(new);
    assert_eq!(world.settle()?, leader);
    world.start(old);
    world.run_for_ms(1000);
    let before = world.copy_disk(leader);
    world.direct_clients_to(&[leader]);
    world.cut(&[behind], &[leader, new]);
    assert_lands(&mut world);
    world.kill(new);
    world.replace_disk(leader, before);
    last_step(&mut world, old);
    world.start(leader);
    world.heal();
    stays_stopped_until_the_successor_returns(world, old, new)
}

fn stays_stopped_until_the_successor_returns(mut world: World, old: usize, new: usize) -> Outcome {
    world.run_for_ms(5000);
    assert_eq!(world.leader(), None);
    world.kill(old);
    world.start(new);
    world.finish()
}

/// The newcomer is in the membership, under the name of a voter that holds more than it does.
#[test]
fn a_learner_does_not_answer_for_the_voter_that_it_is_to_replace() -> Outcome {
    let (mut world, [leader, voter, behind]) = cluster()?;
    let (learner, _) = world.add_host(&format!("r{voter}"));
    world.slow_disk(learner, 300);
    world.start(learner);
    world.run_until("it is a learner", |world| world.members(behind).len() == 4)?;
    world.cut(&[learner, behind], &[leader, voter]);
    world.run_for_ms(100);
    let before = world.copy_disk(leader);
    world.direct_clients_to(&[leader]);
    assert_lands(&mut world);
    world.kill(voter);
    world.replace_disk(leader, before);
    world.start(leader);
    world.heal();
    stays_stopped_until_the_successor_returns(world, learner, voter)
}

/// Neither remaining disk has heard of the successor, so only the blob store names it. The successor
/// has either a new disk or the old machine's.
#[test]
fn an_emptied_machine_does_not_hide_that_it_was_replaced() -> Outcome {
    for moves_the_disk in [false, true] {
        let (mut world, [leader, old, behind]) = cluster()?;
        let (new, _) = world.add_host(&format!("r{old}"));
        world.direct_clients_to(&[leader]);
        let before = world.copy_disk(leader);
        if moves_the_disk {
            world.kill(old);
            world.replace_disk(new, world.copy_disk(old));
            world.run_for_ms(2000);
        }
        world.start(new);
        if moves_the_disk {
            // The move itself needs the third replica until the last moment.
            world.run_until("the move is proposed", |world| {
                world.members(leader).iter().any(|it| it.member.address == new.to_string())
            })?;
        }
        world.cut(&[behind], &[leader, old, new]);
        world.run_until("the successor is a voter", |world| {
            world.status(new).is_some_and(|status| status.role.is_ready())
        })?;
        assert_lands(&mut world);
        world.kill(new);
        world.replace_disk(old, Image::default());
        world.replace_disk(leader, before);
        world.run_for_ms(100);
        world.start(old);
        world.start(leader);
        world.heal();
        stays_stopped_until_the_successor_returns(world, old, new)?;
    }
    Ok(())
}

/// Its disk is a copy from just after a loss. Since then the others have become voters again.
#[test]
fn a_replica_that_was_once_the_only_voter_does_not_lead_alone_again() -> Outcome {
    let (mut world, [survivor, first, second]) = cluster()?;
    world.kill(first);
    world.kill(second);
    world.run_for_ms(2000);
    accept_data_loss(&mut world);
    assert_lands(&mut world);
    let before = world.copy_disk(survivor);
    world.start_anew(first);
    world.start_anew(second);
    world.settle()?;
    assert_lands(&mut world);
    world.cut(&[survivor], &[first, second]);
    world.replace_disk(survivor, before);
    world.start(survivor);
    world.run_for_ms(10_000);
    assert!(!world.status(survivor).unwrap().role.is_ready());
    world.finish()
}

/// Its disk is a copy from before the cluster grew, and only its seeds name the other replicas.
#[test]
fn the_first_replica_of_a_cluster_that_has_grown_asks_its_seeds() -> Outcome {
    let configure = |config: &mut Config| config.seeds = ["0", "1", "2"].map(String::from).into();
    let (mut world, [first]) = busy_cluster(1, Options { configure, ..Options::new(1) })?;
    let before = world.copy_disk(first);
    for name in ["r1", "r2"] {
        let (host, member) = world.add_host(name);
        world.start(host);
        world.call(first, |replica| async move { replica.add_member(member).await }).unwrap();
        world.settle()?;
    }
    assert_lands(&mut world);
    world.replace_disk(first, before);
    world.start(first);
    world.run_for_ms(3000);
    world.finish()
}

/// Neither its disk nor its seeds name the other replicas, and they do not answer.
#[test]
fn the_first_replica_of_a_cluster_that_has_grown_does_not_lead_alone() -> Outcome {
    for health in [StoreHealth::Up, StoreHealth::Down] {
        let (mut world, [first]) = cluster()?;
        let before = world.copy_disk(first);
        for name in ["r1", "r2"] {
            let (host, member) = world.add_host(name);
            world.start(host);
            world.call(first, |replica| async move { replica.add_member(member).await }).unwrap();
            world.settle()?;
        }
        assert_lands(&mut world);
        world.set_store(health);
        world.cut(&[first], &[1, 2]);
        world.replace_disk(first, before);
        world.start(first);
        world.run_for_ms(10_000);
        assert!(!world.status(first).unwrap().role.is_ready());
        world.finish()?;
    }
    Ok(())
}

/// They are a minority of the five, but a majority of the three that their disks name. Their seeds
/// may or may not show that the cluster has grown.
#[test]
fn two_disks_from_before_the_cluster_grew_do_not_form_the_old_cluster() -> Outcome {
    let name_all = |config: &mut Config| config.seeds = ["0", "3", "4"].map(String::from).into();
    for (health, options) in [
        (StoreHealth::Up, Options::new(3)),
        (StoreHealth::Down, Options::new(3)),
        (StoreHealth::Silent, Options::new(3)),
        (StoreHealth::Down, Options { configure: name_all, ..Options::new(3) }),
    ] {
        let (mut world, old @ [leader, follower, behind]) = busy_cluster(1, options)?;
        let before = [leader, follower].map(|host| (host, world.copy_disk(host)));
        world.kill(behind);
        for name in ["r3", "r4"] {
            let (host, member) = world.add_host(name);
            world.start(host);
            world.call(leader, |replica| async move { replica.add_member(member).await }).unwrap();
            world.settle()?;
        }
        assert_lands(&mut world);
        world.set_store(health);
        world.cut(&old, &[3, 4]);
        before.into_iter().for_each(|(host, image)| world.replace_disk(host, image));
        old.into_iter().for_each(|host| world.start(host));
        world.run_for_ms(15_000);
        assert!(old.iter().all(|host| !world.status(*host).unwrap().role.is_ready()));
        world.finish()?;
    }
    Ok(())
}

fn rewrite_record(world: &mut World, host: usize) -> Result<(), Error> {
    world.call(host, |replica| async move { replica.rewrite_record(DiskAge::Unknown).await })
}

fn wait_with(world: &World, hosts: &[usize], advice: &str) -> bool {
    let awaited = |host: &usize| world.status(*host)?.waiting_for;
    hosts.iter().all(|host| awaited(host).is_some_and(|awaited| awaited.contains(advice)))
}

#[test]
fn without_the_blob_store_replicas_restart_in_turn_but_not_together() -> Outcome {
    for health in [StoreHealth::Down, StoreHealth::Silent] {
        let (mut world, hosts) = cluster::<3>()?;
        world.set_store(health);
        for host in hosts {
            world.kill(host);
            world.start(host);
            world.settle()?;
        }
        assert_lands(&mut world);
        hosts.into_iter().for_each(|host| world.kill(host));
        hosts.into_iter().for_each(|host| world.start(host));
        assert_no_lands(&mut world);
        assert!(wait_with(&world, &hosts, "bring the blob store back"));
        world.finish()?;
    }
    Ok(())
}

#[test]
fn a_damaged_record_is_rewritten_and_nothing_is_lost() -> Outcome {
    let (mut world, hosts) = cluster::<3>()?;
    let damage = world.send(0, |_, _, store| async move {
        let folder = format!("positions/{}", TrunkId([0; 16]));
        for name in store.list_named(&folder).await.unwrap() {
            store.put_named(&format!("{folder}/{name}"), "garbled".into()).await.unwrap();
        }
    });
    world.wait_for(damage);
    hosts.into_iter().for_each(|host| world.kill(host));
    hosts.into_iter().for_each(|host| world.start(host));
    assert_no_lands(&mut world);
    assert!(wait_with(&world, &hosts, "rewrite-record"));
    rewrite_record(&mut world, 0).unwrap();
    world.settle()?;
    assert_lands(&mut world);
    hosts.into_iter().for_each(|host| world.kill(host));
    hosts.into_iter().for_each(|host| world.start(host));
    world.finish()
}

/// Deletes the records and the pointers to them. Returns how many records there were.
fn delete_records(world: &mut World, host: usize) -> usize {
    let count = world.send(host, |_, _, store| async move {
        let folder = format!("positions/{}", TrunkId([0; 16]));
        let names = store.list_named(&folder).await.unwrap();
        for name in &names {
            store.delete_named(&format!("{folder}/{name}")).await.unwrap();
        }
        names.iter().filter(|name| !name.starts_with("newest-")).count()
    });
    world.wait_for(count)
}

#[test]
fn the_leader_replaces_a_record_that_has_vanished() -> Outcome {
    let (mut world, [leader, ..]) = cluster::<3>()?;
    assert!(delete_records(&mut world, leader) > 0);
    world.run_for_ms(31_000);
    assert_eq!(world.leader(), Some(leader));
    assert_eq!(delete_records(&mut world, leader), 1);
    world.finish()
}

#[test]
fn an_older_disk_does_not_lead_alone_when_the_records_have_vanished() -> Outcome {
    let (mut world, [first]) = cluster()?;
    let before = world.copy_disk(first);
    for name in ["r1", "r2"] {
        let (host, member) = world.add_host(name);
        world.start(host);
        world.call(first, |replica| async move { replica.add_member(member).await }).unwrap();
        world.settle()?;
    }
    assert_lands(&mut world);
    assert!(delete_records(&mut world, first) > 0);
    [1, 2].into_iter().for_each(|host| world.set_paused(host, true));
    world.replace_disk(first, before);
    world.start(first);
    assert_no_lands(&mut world);
    assert!(wait_with(&world, &[first], "damaged or missing"));
    assert!(matches!(rewrite_record(&mut world, first), Err(Error::Refused(_))));
    world.finish()
}

#[test]
fn records_that_have_vanished_are_rewritten_once_every_voter_answers() -> Outcome {
    let (mut world, hosts) = cluster::<3>()?;
    assert!(matches!(rewrite_record(&mut world, 0), Err(Error::Refused(_))));
    assert!(delete_records(&mut world, 0) > 0);
    hosts.into_iter().for_each(|host| world.kill(host));
    [0, 1].into_iter().for_each(|host| world.start(host));
    world.run_for_ms(500);
    assert!(matches!(rewrite_record(&mut world, 0), Err(Error::Refused(_))));
    world.start(2);
    assert_no_lands(&mut world);
    assert!(wait_with(&world, &hosts, "rewrite-record"));
    rewrite_record(&mut world, 0).unwrap();
    assert_lands(&mut world);
    hosts.into_iter().for_each(|host| world.kill(host));
    hosts.into_iter().for_each(|host| world.start(host));
    world.finish()
}

#[test]
fn several_voters_need_no_pointer_to_the_newest_commit() -> Outcome {
    let (mut world, hosts) = cluster::<3>()?;
    let loss = world.send(0, |_, _, store| async move {
        store.delete_named(&format!("positions/{}/newest-commit", TrunkId([0; 16]))).await.unwrap();
    });
    world.wait_for(loss);
    hosts.into_iter().for_each(|host| world.kill(host));
    hosts.into_iter().for_each(|host| world.start(host));
    world.finish()
}

#[test]
fn a_new_machine_gets_no_vote_until_the_blob_store_names_it() -> Outcome {
    let (mut world, [first, _, _]) = cluster()?;
    world.set_store(StoreHealth::Down);
    let (host, member) = world.add_host("r3");
    world.start(host);
    world.call(first, |replica| async move { replica.add_member(member).await }).unwrap();
    world.run_for_ms(5000);
    assert_eq!(world.members(first).iter().filter(|member| member.is_voter).count(), 3);
    world.finish()
}

/// The copy is from the running replica, or from before a process that ends at its first land.
#[test]
fn a_single_replica_on_an_older_disk_waits_for_the_newer_disk_or_the_operator() -> Outcome {
    for restarts in [false, true] {
        let (mut world, [only]) = cluster()?;
        let before = world.copy_disk(only);
        if restarts {
            world.kill(only);
            world.start(only);
            let count = world.acknowledgements().len();
            world.settle()?;
            world.run_until("a land", |world| world.acknowledgements().len() > count)?;
        } else {
            assert_lands(&mut world);
        }
        world.kill(only);
        let newer = world.copy_disk(only);
        world.replace_disk(only, before.clone());
        world.start(only);
        assert_no_lands(&mut world);
        assert!(world.status(only).unwrap().waiting_for.unwrap().contains("a newer disk"));
        world.replace_disk(only, newer);
        world.start(only);
        assert_lands(&mut world);

        // The second loss finds a disk that is older than the first.
        for _ in 0..2 {
            world.replace_disk(only, before.clone());
            world.start(only);
            world.forget_clients();
            world.run_for_ms(1000);
            assert!(rewrite_record(&mut world, only).is_err());
            accept_data_loss(&mut world);
            world.settle()?;
            world.kill(only);
            world.start(only);
            assert_lands(&mut world);
            world.run_for_ms(3000);
        }
        world.finish()?;
    }
    Ok(())
}

/// The replica dies a moment after the copy, between two of its periodic records. An earlier outage of the
/// blob store makes no difference once it is over.
#[test]
fn a_single_replica_notices_a_copy_that_lacks_only_its_last_lands() -> Outcome {
    for earlier in [StoreHealth::Up, StoreHealth::Down, StoreHealth::Silent] {
        let (mut world, [only]) = cluster()?;
        world.set_store(earlier);
        world.run_for_ms(3000);
        world.set_store(StoreHealth::Up);
        world.run_for_ms(11_000);
        let (before, head) = (world.copy_disk(only), world.head(only));
        world.run_until("a later land is shown", |world| world.head(only) > head + 20)?;
        world.kill(only);
        let newer = world.copy_disk(only);
        world.replace_disk(only, before);
        world.start(only);
        assert_no_lands(&mut world);
        assert!(wait_with(&world, &[only], "a newer disk"));
        world.replace_disk(only, newer);
        world.start(only);
        world.finish()?;
    }
    Ok(())
}

/// The copy is from the start of the outage, so it lacks whatever the replica has logged since.
#[test]
fn a_single_replica_shows_no_land_that_the_blob_store_has_not_noted() -> Outcome {
    for health in [StoreHealth::Down, StoreHealth::Silent] {
        let (mut world, [only]) = cluster()?;
        world.set_store(health);
        world.run_for_ms(500);
        let (before, head) = (world.copy_disk(only), world.head(only));
        assert_no_lands(&mut world);
        assert_eq!(world.head(only), head);
        world.call(only, |replica| async move { replica.read_barrier().await }).unwrap();
        world.call(only, |replica| async move { replica.shutdown().await });
        world.replace_disk(only, before);
        world.set_store(StoreHealth::Up);
        world.start(only);
        assert_lands(&mut world);
        world.finish()?;
    }
    Ok(())
}

#[test]
fn empty_disks_never_start_a_cluster() -> Outcome {
    for replicas in [1, 3] {
        let mut world = World::new(1, Options::new(replicas));
        assert_lands(&mut world);
        (0..replicas).for_each(|host| world.replace_disk(host, Image::default()));
        (0..replicas).for_each(|host| world.start(host));
        assert_no_lands(&mut world);
        assert_eq!(world.accept_data_loss(), None);
        assert_eq!(world.leader(), None);
    }
    Ok(())
}
