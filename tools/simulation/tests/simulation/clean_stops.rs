//! A disk from a clean stop may be an older copy like any other.

use trunkline_simulation::StoreHealth;

use crate::{Outcome, assert_lands, assert_no_lands, cluster};

/// Neither the paused leader nor the blob store has heard that the other two went on without it.
#[test]
fn a_disk_from_a_clean_stop_does_not_rejoin_a_leader_that_missed_an_override() -> Outcome {
    let (mut world, [leader, forgetful, holder]) = cluster()?;
    world.stop(forgetful);
    let stopped_disk = world.copy_disk(forgetful);
    world.cut(&[leader], &[forgetful, holder]);
    world.set_paused(leader, true);
    world.direct_clients_to(&[forgetful, holder]);
    world.start(forgetful);
    world.run_for_ms(5000);
    world.kill(forgetful);
    world.start(forgetful);
    world.run_for_ms(5000);
    world.call(holder, |it| async move { it.accept_data_loss(Default::default()).await }).unwrap();
    world.set_store(StoreHealth::Down);
    world.forget_clients();
    world.run_for_ms(2000);
    assert_lands(&mut world);

    world.kill(holder);
    world.replace_disk(forgetful, stopped_disk);
    world.set_store(StoreHealth::Up);
    world.heal();
    world.set_paused(leader, false);
    world.direct_clients_to(&[]);
    world.start(forgetful);
    assert_no_lands(&mut world);
    world.start(holder);
    world.finish()
}
