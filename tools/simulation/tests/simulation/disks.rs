//! Damaged, diverged, full and slow disks.

use trunkline_consensus::Role;
use trunkline_model::{Change, ChangeId, Changes, Mode, Seq, pack_content};
use trunkline_protocol::{LandRequest, NewChangeset};
use trunkline_repo::WriteService;
use trunkline_simulation::{Image, Options, StoreHealth, World};

use crate::{Outcome, assert_lands, assert_no_lands, busy_cluster, cluster};

fn has_role(world: &World, host: usize, role: Role) -> bool {
    world.status(host).is_some_and(|status| status.role == role)
}

#[test]
fn a_damaged_log_does_not_vote_and_is_repaired() -> Outcome {
    let (mut world, [leader, damaged, _]) = cluster()?;
    world.kill(leader);
    world.damage_log(damaged, true);
    world.start(damaged);
    assert_no_lands(&mut world);
    assert!(has_role(&world, damaged, Role::Rebuilding));
    world.start(leader);
    world.finish()
}

#[test]
fn a_replica_whose_state_differs_stops_answering_and_is_repaired() -> Outcome {
    for place in 0..2 {
        let (mut world, hosts) = cluster::<3>()?;
        let wrong = hosts[place];
        world.corrupt_state(wrong);
        let since = world.now();
        world.run_until("it notices", |world| has_role(world, wrong, Role::Rebuilding))?;
        assert!((world.now() - since).as_secs() < 4);
        world.finish()?;
    }
    Ok(())
}

#[test]
fn two_that_differ_both_stop_answering_until_the_third_decides() -> Outcome {
    let keep_the_log = |config: &mut trunkline_consensus::Config| config.log_keep_count = 100_000;
    let (mut world, [leader, wrong, away]) =
        busy_cluster(1, Options { configure: keep_the_log, ..Options::new(3) })?;
    world.kill(away);
    world.corrupt_state(wrong);
    world.run_until("both stop", |world| {
        [leader, wrong].iter().all(|h| has_role(world, *h, Role::Rebuilding))
    })?;
    assert_no_lands(&mut world);
    world.start(away);
    world.finish()
}

#[test]
fn a_full_disk_acknowledges_nothing_and_returns_by_itself() -> Outcome {
    let (mut world, [leader, first, _]) = cluster()?;
    world.set_disk_full(leader, true);
    world.run_for_ms(1000);
    assert_lands(&mut world);
    assert!(!world.status(leader).unwrap().role.is_ready());
    world.set_disk_full(first, true);
    assert_no_lands(&mut world);
    world.finish()
}

#[test]
fn a_disk_that_was_full_for_a_moment_needs_no_answer_from_a_dead_replica() -> Outcome {
    for place in 0..2 {
        let (mut world, hosts) = cluster::<3>()?;
        world.kill(hosts[2]);
        world.set_disk_full(hosts[place], true);
        assert_no_lands(&mut world);
        world.set_disk_full(hosts[place], false);
        world.settle()?;
        assert_lands(&mut world);
        world.finish()?;
    }
    Ok(())
}

/// The process remembers its promises, although the disk that it opens again has forgotten them.
#[test]
fn a_disk_that_comes_back_older_after_a_failure_helps_to_elect_nobody_who_lacks_lands() -> Outcome {
    let (mut world, [leader, witness, behind]) = cluster()?;
    let before = world.copy_disk(witness);
    world.cut(&[behind], &[leader, witness]);
    assert_lands(&mut world);
    world.set_disk_full(witness, true);
    world.run_until("its log has failed", |world| has_role(world, witness, Role::Failed))?;
    // The first attempt to reopen the disk makes the state fail too.
    world.run_for_ms(1500);
    world.kill(leader);
    world.replace_disk_under_process(witness, before);
    world.set_disk_full(witness, false);
    world.heal();
    assert_no_lands(&mut world);
    world.start(leader);
    world.finish()
}

/// The land confirms its base, and then waits for the blob store while the state goes back.
#[test]
fn a_base_is_not_refused_by_a_state_that_went_back_during_the_land() -> Outcome {
    let (mut world, [_, follower, _]) = cluster()?;
    let (file, objects) = pack_content(b"only the blob store has this", Mode::File);
    let put = world.send(follower, |_, _, store| async move { store.put_all(objects).await });
    world.wait_for(put).unwrap();
    world.set_store(StoreHealth::Silent);
    let base = world.head(follower);
    let changeset = NewChangeset {
        change_id: ChangeId::new("waiting").unwrap(),
        message: "Wait for the blob store".into(),
        authorship: None,
        changes: Changes::new(vec![Change::write("new".parse().unwrap(), file)]).unwrap(),
        git_commit: None,
    };
    let request = LandRequest { base: Seq(base), stack: vec![changeset], ..Default::default() };
    let verdict = world
        .send(follower, |replica, admin, _| async move { replica.land(&admin, request).await });
    world.run_for_ms(100);
    world.set_disk_full(follower, true);
    world.run_until("the state goes back", |world| world.head(follower) < base)?;
    world.set_store(StoreHealth::Up);
    let error = world.wait_for(verdict).unwrap_err();
    assert!(error.is_retryable(), "{error}");
    Ok(())
}

#[test]
fn the_log_does_not_grow_with_history() -> Outcome {
    let short_log = |config: &mut trunkline_consensus::Config| config.log_keep_bytes = 10_000;
    let (mut world, [leader, follower, dead]) =
        busy_cluster(1, Options { configure: short_log, ..Options::new(3) })?;
    world.kill(dead);
    world.run_for_ms(60_000);
    assert!(world.head(leader) > 1000);
    assert!(world.log_length(leader).max(world.log_length(follower)) < 150);
    world.start(dead);
    world.finish()
}

#[test]
fn a_snapshot_whose_sender_lost_power_does_not_hold_up_the_next() -> Outcome {
    let (mut world, [leader, wiped, ..]) = cluster::<5>()?;
    world.slow_disk(leader, 600);
    world.replace_disk(wiped, Image::default());
    world.start(wiped);
    world.run_for_ms(1200);
    assert_eq!(world.head(wiped), 0);
    world.cut_power(leader);
    let since = world.now();
    world.settle()?;
    assert!((world.now() - since).as_secs() < 5);
    world.finish()
}
