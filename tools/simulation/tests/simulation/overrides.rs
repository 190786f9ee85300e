//! The cases that need the operator: each stays stopped without the override, and goes on with it.

use std::time::Duration;

use bytes::Bytes;
use trunkline_consensus::{Consensus, Error, Role};
use trunkline_model::{
    Actor, ChangeId, ChangesDigest, DraftVersion, RetryId, Seq, Timestamp, VersionNumber,
};
use trunkline_simulation::{Image, Options, Violation, World};
use trunkline_state::{
    Command, DraftCommand, DraftOperation, FEATURE_LEVEL, NewVersion, decode_reply,
};

use crate::{Outcome, assert_lands, assert_no_lands, busy_cluster, cluster, lands_within_ms};

fn needs_the_override(world: &mut World, host: usize) {
    assert_no_lands(world);
    world
        .call(host, |replica| async move { replica.accept_data_loss(Default::default()).await })
        .unwrap();
    assert_lands(world);
}

#[test]
fn one_replica_is_dead_and_another_restarts() -> Outcome {
    let (mut world, [leader, restarted, dead]) = cluster()?;
    world.kill(dead);
    world.kill(restarted);
    world.start(restarted);
    needs_the_override(&mut world, leader);
    world.start(dead);
    world.finish()
}

#[test]
fn everything_restarts_but_one_replica() -> Outcome {
    let (mut world, hosts @ [_, _, _, last, dead]) = cluster()?;
    hosts.iter().for_each(|host| world.cut_power(*host));
    world.all_but(&[dead]).into_iter().for_each(|host| world.start(host));
    needs_the_override(&mut world, last);
    world.start(dead);
    world.finish()
}

#[test]
fn a_majority_of_disks_is_lost() -> Outcome {
    let (mut world, [survivor, first, second]) = cluster()?;
    for host in [first, second] {
        world.replace_disk(host, Image::default());
        world.start(host);
    }
    needs_the_override(&mut world, first);
    world.settle()?;
    assert_eq!(world.members(survivor).iter().filter(|member| member.is_voter).count(), 3);
    world.kill(survivor);
    assert_lands(&mut world);
    world.finish()
}

#[test]
fn a_replica_that_returns_with_lands_that_were_given_up_is_rebuilt() -> Outcome {
    let (mut world, [leader, witness, behind]) = cluster()?;
    let before = world.copy_disk(witness);
    world.cut(&[behind], &[leader, witness]);
    assert!(lands_within_ms(&mut world, 3000) > 20);
    world.kill(leader);
    world.replace_disk(witness, before);
    world.start(witness);
    world.mend(behind, witness);
    world.direct_clients_to(&[witness, behind]);
    world.forget_clients();
    assert_no_lands(&mut world);
    world
        .call(behind, |replica| async move { replica.accept_data_loss(Default::default()).await })
        .unwrap();
    world.settle()?;
    assert!(world.head(behind) < world.head(leader));
    world.heal();
    world.start(leader);
    world.settle()?;
    world.finish()
}

/// The log entry that saves the first version of a draft.
fn first_save(draft: &str) -> Bytes {
    let (id, actor) = (ChangeId::new(draft).unwrap(), Actor { name: "ada".into(), acts_for: None });
    let (time, retry_id) = (Timestamp(0), RetryId::of(draft));
    let version = DraftVersion {
        number: VersionNumber::default(),
        draft: id.clone(),
        base: Seq::ZERO,
        parent: None,
        message: draft.into(),
        actor: actor.clone(),
        time,
        change_count: 0,
        rebase_of: None,
        digest: ChangesDigest([0; 32]),
        week: 0,
        merged_authors: None,
    };
    let operation = DraftOperation::Save(Box::new(NewVersion::new(None, version, &[], Vec::new())));
    let command = DraftCommand { token: None, actor, time, id, retry_id, operation };
    Command::Draft(Box::new(command)).encode()
}

/// Gives the number of a draft's first version, which is saved unless it exists.
fn first_version(world: &mut World, host: usize, draft: &str) -> VersionNumber {
    let entry = first_save(draft);
    let reply = world.call(host, |replica| async move { replica.propose(entry).await }).unwrap();
    match decode_reply(&reply).unwrap() {
        Ok(trunkline_state::Outcome::Drafted(receipt)) => receipt.version,
        other => panic!("{other:?}"),
    }
}

/// A cut-off leader holds a save whose number the others give to another. `lose` then takes their logs.
fn no_save_takes_a_lost_number(lose: impl FnOnce(&mut World, [usize; 2], Image)) -> Outcome {
    let (mut world, [leader, first, second]) = cluster()?;
    let raise = Command::RaiseFeatureLevel(FEATURE_LEVEL).encode();
    world.call(leader, |replica| async move { replica.propose(raise).await }).unwrap();
    let committed = first_version(&mut world, leader, "committed");
    let older_disk = world.copy_disk(second);
    world.cut(&[leader], &[first, second]);
    let entry = first_save("cut-off");
    world.call(leader, |replica| async move { replica.propose(entry).await }).unwrap_err();
    let lost = first_version(&mut world, first, "lost");
    lose(&mut world, [first, second], older_disk);
    world.forget_clients();
    needs_the_override(&mut world, leader);
    assert_eq!(first_version(&mut world, leader, "committed"), committed);
    assert!(first_version(&mut world, leader, "cut-off") > lost);
    Ok(())
}

#[test]
fn a_save_that_only_a_cut_off_leader_held_does_not_take_a_lost_number() -> Outcome {
    no_save_takes_a_lost_number(|world, others, _| others.into_iter().for_each(|it| world.kill(it)))
}

#[test]
fn no_save_takes_a_lost_number_if_an_older_disk_completes_the_majority() -> Outcome {
    no_save_takes_a_lost_number(|world, [dead, rolled_back], older_disk| {
        world.kill(dead);
        world.replace_disk(rolled_back, older_disk);
        world.start(rolled_back);
        world.heal();
    })
}

/// It has checkpoints at 256 and 512 of a history that now ends before the first.
#[test]
fn trees_that_were_derived_from_lands_that_were_given_up_are_not_served() -> Outcome {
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
    needs_the_override(&mut world, behind);
    world.start(leader);
    world.settle()?;
    world.direct_clients_to(&[leader]);
    world.run_until("the first checkpoint is passed again", |world| world.head(leader) > 300)?;
    world.finish()
}

#[test]
fn two_overrides_at_once_choose_the_same_survivor() -> Outcome {
    (1..=8).try_for_each(two_overrides_at_once)
}

/// Three replicas of five are dead, and the two survivors have equal logs.
fn two_survivors(seed: u64) -> Result<(World, [usize; 2]), Violation> {
    let (mut world, hosts) = busy_cluster::<5>(seed, Options::new(5))?;
    let [leader, first, second, ..] = hosts;
    // The survivors' logs become equal, because no client reaches a running replica.
    world.kill(hosts[3]);
    world.kill(hosts[4]);
    world.direct_clients_to(&[hosts[3]]);
    world.run_for_ms(5000);
    world.kill(leader);
    world.run_for_ms(2000);
    world.direct_clients_to(&[first, second]);
    Ok((world, [first, second]))
}

fn two_overrides_at_once(seed: u64) -> Outcome {
    let (mut world, [first, second]) = two_survivors(seed)?;
    let orders = [first, second].map(|host| {
        world.start_call(host, |replica| async move {
            replica.accept_data_loss(Default::default()).await
        })
    });
    assert!(orders.map(|order| world.wait_for(order)).contains(&Ok(())));
    assert_lands(&mut world);
    let leads = |host| world.status(host).is_some_and(|status| status.role == Role::Leader);
    assert!(leads(first) != leads(second));
    world.finish()
}

/// The second override surveys the sole voter just before its election, and stops it just afterwards.
/// Neither override is repeated.
#[test]
fn an_override_does_not_leave_the_survivor_of_another_stopped() -> Outcome {
    let accept =
        |replica: Consensus| async move { replica.accept_data_loss(Default::default()).await };
    for seed in 1..=2 {
        let (mut rehearsal, [first, _]) = two_survivors(seed)?;
        let began = rehearsal.now();
        let _order = rehearsal.start_call(first, accept);
        rehearsal.run_until("a survivor leads", |world| world.leader().is_some())?;
        let election_ms = (rehearsal.now() - began).as_millis() as u64;
        for delay_ms in (election_ms.saturating_sub(48)..election_ms).step_by(6) {
            let (mut world, [first, second]) = two_survivors(seed)?;
            let earlier = world.start_call(first, accept);
            world.run_for_ms(delay_ms);
            let later = world.call(second, accept);
            assert_eq!(world.wait_for(earlier), Ok(()));
            let lands = lands_within_ms(&mut world, 3000);
            assert!(lands > 0, "seed {seed}, {delay_ms} ms apart: {later:?}");
            world.finish()?;
        }
    }
    Ok(())
}

/// The error must not be retryable, because a new request would go on without `silent`.
fn refuses_if_cut_off_after_the_survey(world: &mut World, asker: usize, silent: usize) {
    let choose_slowly = |lowest, _| async move {
        tokio::time::sleep(Duration::from_secs(1)).await;
        Ok(lowest)
    };
    let order = world.start_call(asker, move |replica| async move {
        replica.accept_data_loss_in(Default::default(), choose_slowly).await
    });
    world.run_for_ms(500);
    world.cut(&[silent], &world.all_but(&[silent]));
    let outcome = world.wait_for(order);
    assert!(matches!(outcome, Err(Error::Refused(_))), "{outcome:?}");
}

/// The operator has accepted the loss of one replica, and the other may only be cut off.
#[test]
fn an_override_that_starts_over_does_not_give_up_its_majority() -> Outcome {
    let (mut world, [leader, restarted, dead]) = cluster()?;
    world.kill(dead);
    world.kill(restarted);
    world.start(restarted);
    world.run_for_ms(3000);
    refuses_if_cut_off_after_the_survey(&mut world, leader, restarted);
    world.heal();
    needs_the_override(&mut world, leader);
    world.start(dead);
    world.finish()
}

/// All three replicas answer at first, but only one holds the newest lands.
#[test]
fn an_override_that_starts_over_does_not_give_up_the_best_log() -> Outcome {
    let (mut world, [leader, rolled_back, behind]) = cluster()?;
    let older_disk = world.copy_disk(rolled_back);
    world.kill(behind);
    assert_lands(&mut world);
    world.kill(leader);
    world.replace_disk(rolled_back, older_disk);
    // Only one replica can finish its survey, so none is elected.
    world.cut(&[leader], &[behind]);
    [leader, rolled_back, behind].into_iter().for_each(|host| world.start(host));
    world.run_for_ms(3000);
    refuses_if_cut_off_after_the_survey(&mut world, rolled_back, leader);
    world.heal();
    world.finish()
}

/// Two of five replicas survive, so the override stops nobody. It waits for the silent ones in each
/// round of its survey, and the better survivor is cut off during the first or the second.
#[test]
fn an_override_does_not_give_up_a_survivor_that_falls_silent_during_its_survey() -> Outcome {
    for delay_ms in [500, 2500] {
        let (mut world, [leader, behind, lost @ ..]) = cluster::<5>()?;
        world.kill(behind);
        assert_lands(&mut world);
        world.cut(&lost, &[leader, behind]);
        lost.iter().for_each(|host| world.cut_power(*host));
        world.run_for_ms(3000);
        world.start(behind);
        world.run_for_ms(3000);
        let order = world.start_call(behind, |replica| async move {
            replica.accept_data_loss(Default::default()).await
        });
        world.run_for_ms(delay_ms);
        world.cut(&[leader], &[behind]);
        let outcome = world.wait_for(order);
        assert!(matches!(outcome, Err(Error::Refused(_))), "{delay_ms} ms: {outcome:?}");
        world.heal();
        lost.iter().for_each(|host| world.start(*host));
        world.finish()?;
    }
    Ok(())
}

/// Each override is repeated while it fails, as the command does.
#[test]
fn overrides_that_overlap_leave_a_majority_with_a_leader() -> Outcome {
    for seed in 0..40 {
        let (mut world, [leader, restarted, dead]) = busy_cluster(seed, Options::new(3))?;
        world.kill(dead);
        world.kill(restarted);
        world.start(restarted);
        world.run_for_ms(3000);
        [leader, restarted].into_iter().for_each(|host| world.slow_disk(host, 40));
        let orders = [leader, restarted, leader].map(|host| {
            let order = world.start_call(host, |replica| async move {
                let accept = || replica.accept_data_loss(Default::default());
                // The command gives up after this long.
                let deadline = tokio::time::Instant::now() + Duration::from_secs(8);
                while matches!(accept().await, Err(Error::Unavailable(_)))
                    && tokio::time::Instant::now() < deadline
                {}
            });
            world.run_for_ms(3 * seed);
            order
        });
        orders.into_iter().for_each(|order| world.wait_for(order));
        assert!(lands_within_ms(&mut world, 3000) > 0, "seed {seed}");
    }
    Ok(())
}

/// The leader first finds the entries that both histories share, and only then those that differ.
#[test]
fn a_replica_with_lands_that_were_given_up_gets_no_vote_before_it_is_rebuilt() -> Outcome {
    let keep_the_log = |config: &mut trunkline_consensus::Config| config.log_keep_count = 100_000;
    for seed in 1..=10 {
        let (mut world, [leader, witness, behind]) =
            busy_cluster(seed, Options { configure: keep_the_log, ..Options::new(3) })?;
        world.run_for_ms(3000);
        world.cut(&[behind], &[leader, witness]);
        world.run_for_ms(500);
        world.kill(leader);
        world.kill(witness);
        world.heal();
        world.forget_clients();
        world.run_for_ms(1000);
        world
            .call(
                behind,
                |replica| async move { replica.accept_data_loss(Default::default()).await },
            )
            .unwrap();
        world.settle()?;
        for host in [leader, witness] {
            world.degrade_links(host, 20 * seed, 0.0);
            world.start(host);
        }
        world.settle()?;
        world.finish()?;
    }
    Ok(())
}

/// Wherever a power cut ends an override, another override finishes the work, and no land is lost.
#[test]
fn an_interrupted_override_with_a_majority_can_be_repeated() -> Outcome {
    for seed in 0..24 {
        let (mut world, [leader, restarted, dead]) = busy_cluster(seed, Options::new(3))?;
        world.kill(dead);
        world.run_for_ms(100);
        world.kill(restarted);
        world.start(restarted);
        world.run_for_ms(3000);
        let hosts = [leader, restarted];
        hosts.into_iter().for_each(|host| world.slow_disk(host, 20));
        let [asker, victim] = [seed % 2, seed / 2 % 2].map(|it| hosts[it as usize]);
        let accept =
            |replica: Consensus| async move { replica.accept_data_loss(Default::default()).await };
        let _interrupted = world.start_call(asker, accept);
        world.run_for_ms(seed * 7);
        world.cut_power(victim);
        world.start(victim);
        world.run_for_ms(1000);
        if seed / 4 % 2 == 1 {
            world.start(dead);
        }
        if lands_within_ms(&mut world, 5000) == 0 {
            world.call(asker, accept).unwrap();
        }
        assert!(lands_within_ms(&mut world, 5000) > 0, "seed {seed}");
        world.start(dead);
        world.finish()?;
    }
    Ok(())
}
