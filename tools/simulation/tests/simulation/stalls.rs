//! Histories in which the voters that have passed the guard can elect nobody without one that waits
//! for the blob store: `journal/bugs/runs-one-restart-during-a-change-of-members-needs-the-blob-store.md`.

use trunkline_simulation::{StoreHealth, World};
use trunkline_state::{Command, FEATURE_LEVEL};

use crate::{Outcome, assert_lands, assert_no_lands, cluster, lands_within_ms};

fn restart_without_the_store(world: &mut World, host: usize) {
    world.set_store(StoreHealth::Down);
    world.cut_power(host);
    world.start(host);
}

#[test]
fn two_of_four_voters_and_a_learner_wait_for_the_blob_store_and_lose_nothing() -> Outcome {
    let (mut world, [leader, damaged, _, _]) = cluster()?;
    world.damage_log(damaged, true);
    world.start(damaged);
    let has_a_learner = |it: &World| it.members(leader).iter().any(|member| !member.is_voter);
    world.run_until("the new disk is a learner", has_a_learner)?;
    restart_without_the_store(&mut world, leader);
    assert_no_lands(&mut world);
    assert!(!world.has_passed_guard(leader));
    world.set_store(StoreHealth::Up);
    world.settle()?;
    assert_lands(&mut world);
    world.finish()
}

#[test]
fn two_voters_below_their_floors_get_the_entries_of_a_third_that_waits() -> Outcome {
    let (mut world, hosts @ [longest, first, second]) = cluster()?;
    world.cut(&[longest], &[first, second]);
    let entry = Command::RaiseFeatureLevel(FEATURE_LEVEL).encode();
    let _uncommitted = world.start_call(longest, |it| async move { it.propose(entry).await });
    world.run_for_ms(50);
    hosts.into_iter().for_each(|host| world.kill(host));
    world.heal();
    hosts.into_iter().for_each(|host| world.start(host));
    let have_floors =
        |it: &World| [first, second].iter().all(|at| it.status(*at).unwrap().term > 0);
    world.run_until("the shorter logs have their floors", have_floors)?;
    assert_eq!(world.leader(), None);
    restart_without_the_store(&mut world, longest);
    assert!(lands_within_ms(&mut world, 10_000) > 0);
    world.set_store(StoreHealth::Up);
    world.finish()
}
