//! A disk from a clean stop may be an older copy like any other.

use crate::{Outcome, assert_lands, assert_no_lands, cluster};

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
