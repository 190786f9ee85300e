//! The cases that need the operator: each stays stopped until a new trunk is founded.
//!
//! A test that keeps its clients' record shows that the new trunk has lost no acknowledged land.

use trunkline_simulation::{Image, StoreHealth, World, sweep_with_losses};

use crate::{Outcome, accept_data_loss, assert_lands, assert_no_lands, cluster, lands_within_ms};

#[test]
fn the_promises_hold_after_losses_on_forty_seeds() {
    let summary = sweep_with_losses(0..40, 4);
    assert!(summary.violations.is_empty() && summary.acknowledged > 40 * 50, "{summary}");
}

fn needs_a_new_trunk(world: &mut World) -> usize {
    assert_no_lands(world);
    let survivor = accept_data_loss(world);
    assert_lands(world);
    survivor
}

#[test]
fn a_cluster_with_a_leader_gets_no_new_trunk() -> Outcome {
    let (mut world, [.., dead]) = cluster::<3>()?;
    world.kill(dead);
    assert_eq!(world.accept_data_loss(), None);
    Ok(())
}

#[test]
fn one_replica_is_dead_and_another_restarts() -> Outcome {
    let (mut world, [_, restarted, dead]) = cluster()?;
    world.kill(dead);
    world.kill(restarted);
    world.start(restarted);
    needs_a_new_trunk(&mut world);
    world.start_anew(dead);
    world.finish()
}

#[test]
fn everything_restarts_but_one_replica() -> Outcome {
    let (mut world, hosts @ [.., dead]) = cluster::<5>()?;
    hosts.iter().for_each(|host| world.cut_power(*host));
    world.all_but(&[dead]).into_iter().for_each(|host| world.start(host));
    needs_a_new_trunk(&mut world);
    world.start_anew(dead);
    world.finish()
}

#[test]
fn a_majority_of_disks_is_lost() -> Outcome {
    let (mut world, [survivor, first, second]) = cluster()?;
    for host in [first, second] {
        world.replace_disk(host, Image::default());
        world.start(host);
    }
    assert_eq!(needs_a_new_trunk(&mut world), survivor);
    world.settle()?;
    assert_eq!(world.members(survivor).iter().filter(|member| member.is_voter).count(), 3);
    world.kill(survivor);
    assert_lands(&mut world);
    world.finish()
}

#[test]
fn the_survivor_keeps_the_contents_that_the_blob_store_lacks_and_restarts_alone() -> Outcome {
    let (mut world, [survivor, first, second]) = cluster()?;
    world.set_store(StoreHealth::Down);
    assert_lands(&mut world);
    [first, second].into_iter().for_each(|host| world.kill(host));
    assert_no_lands(&mut world);
    assert!(world.backlog(survivor) > 0);
    accept_data_loss(&mut world);
    assert_no_lands(&mut world);
    world.set_store(StoreHealth::Up);
    assert_lands(&mut world);
    world.cut_power(survivor);
    world.start(survivor);
    assert_lands(&mut world);
    world.finish()
}

/// The returning leader has checkpoints at 256 and 512 of a history that now ends before the first.
#[test]
fn a_replica_that_returns_with_lands_and_trees_that_were_given_up_is_rebuilt() -> Outcome {
    let (mut world, [leader, witness, behind]) = cluster()?;
    let before = world.copy_disk(witness);
    world.cut(&[behind], &[leader, witness]);
    world.direct_clients_to(&[leader]);
    world.run_until("two checkpoints are derived", |world| world.head(leader) > 530)?;
    world.kill(leader);
    world.replace_disk(witness, before);
    world.start(witness);
    world.heal();
    world.direct_clients_to(&[witness, behind]);
    world.forget_clients();
    needs_a_new_trunk(&mut world);
    assert!(world.head(behind) < world.head(leader));
    world.start_anew(leader);
    world.settle()?;
    world.direct_clients_to(&[leader]);
    world.run_until("the first checkpoint is passed again", |world| world.head(leader) > 300)?;
    world.finish()
}

/// The first survivor dies before anybody has copied from it, so the other disk is of the first trunk.
#[test]
fn a_second_loss_continues_from_a_disk_that_never_joined_the_second_trunk() -> Outcome {
    let (mut world, [_, _, lost @ ..]) = cluster::<5>()?;
    lost.into_iter().for_each(|host| world.kill(host));
    assert_no_lands(&mut world);
    let first = world.accept_data_loss().unwrap();
    let second = world.all_but(&[&lost[..], &[first]].concat())[0];
    world.start(first);
    assert_lands(&mut world);
    world.kill(first);
    world.forget_clients();
    world.start(second);
    assert_eq!(needs_a_new_trunk(&mut world), second);
    world.start_anew(first);
    world.finish()
}

#[test]
fn the_survivors_disk_from_before_the_loss_does_not_found_the_new_trunk_again() -> Outcome {
    let (mut world, [survivor, first, second]) = cluster()?;
    [first, second].into_iter().for_each(|host| world.kill(host));
    let before = world.copy_disk(survivor);
    needs_a_new_trunk(&mut world);
    world.kill(survivor);
    let newer = world.copy_disk(survivor);
    world.replace_disk(survivor, before);
    world.start(survivor);
    assert_no_lands(&mut world);
    world.replace_disk(survivor, newer);
    world.start(survivor);
    assert!(lands_within_ms(&mut world, 3000) > 0);
    world.finish()
}
