//! Five replicas over three regions, with a blob store in each of the first two.

use trunkline_simulation::{Options, StoreHealth, Violation, World, sweep_with_regions};

use crate::{Outcome, assert_lands, assert_no_lands, busy_cluster};

fn cluster_with_regions<const N: usize>() -> Result<(World, [usize; N]), Violation> {
    let (mut world, hosts) = busy_cluster(1, Options { has_regions: true, ..Options::new(N) })?;
    world.wait_for_feature_level().map(|()| (world, hosts))
}

#[test]
fn the_promises_hold_while_regions_are_lost() {
    let summary = sweep_with_regions(0..30, 2);
    assert!(summary.violations.is_empty() && summary.files_read > 30 * 50, "{summary}");
}

#[test]
fn lands_and_reads_go_on_without_any_one_region() -> Outcome {
    let (mut world, hosts) = cluster_with_regions::<5>()?;
    for region in 0..3 {
        world.lose_region(region);
        let read_before = world.files_read();
        assert!(world.count_new_lands_within_ms(100, 2900) > 0);
        assert!(world.files_read() > read_before);
        world.check_contents()?;
        world.bring_stores_back();
        hosts.into_iter().for_each(|host| world.start(host));
        world.settle()?;
    }
    world.finish()
}

#[test]
fn without_a_region_the_survivors_restart_in_turn_and_one_moves_to_a_new_machine() -> Outcome {
    let (mut world, _) = cluster_with_regions::<5>()?;
    world.lose_region(0);
    world.settle()?;
    for survivor in 2..5 {
        world.stop(survivor);
        world.start(survivor);
        world.settle()?;
        assert_lands(&mut world);
    }
    let (successor, _) = world.add_host("r4");
    world.start(successor);
    world.run_until("it has taken over", |world| {
        world.status(successor).is_some_and(|status| status.role.is_ready())
    })?;
    world.run_for_ms(1000);
    world.kill(4);
    assert_lands(&mut world);
    [0, 1].into_iter().for_each(|host| world.start(host));
    world.finish()
}

#[test]
fn replicas_start_together_although_one_of_two_stores_fails_most_requests() -> Outcome {
    let (mut world, hosts) = cluster_with_regions::<3>()?;
    world.set_store(StoreHealth::Flaky);
    for _ in 0..10 {
        hosts.into_iter().for_each(|host| world.kill(host));
        // Now both of the others must finish a survey.
        world.replace_disk(hosts[0], Default::default());
        hosts.into_iter().for_each(|host| world.start(host));
        world.settle()?;
    }
    Ok(())
}

/// The first store has missed the record that names the new members, so it must not vouch alone.
#[test]
fn an_old_disk_does_not_trust_the_one_store_that_it_reaches() -> Outcome {
    let (mut world, [first]) = cluster_with_regions()?;
    world.set_store(StoreHealth::Down);
    world.run_for_ms(1000);
    let old_disk = world.copy_disk(first);
    for name in ["second", "third"] {
        let (host, member) = world.add_host(name);
        world.call(first, |replica| async move { replica.add_member(member).await }).unwrap();
        world.start(host);
        world.settle()?;
    }
    assert_lands(&mut world);

    world.replace_disk(first, old_disk);
    world.cut_off_region(0);
    world.set_store(StoreHealth::Up);
    world.start(first);
    world.direct_clients_to(&[first]);
    world.run_for_ms(5000);
    assert_no_lands(&mut world);
    world.finish()
}
