//! Contents that rode in the log, while the blob store is down.

use trunkline_simulation::{Bug, Image, Options, StoreHealth, Violation};

use crate::{Outcome, assert_lands, busy_cluster};

/// The log is cut, and then every disk is replaced in turn. Only snapshots hand the contents on.
fn every_disk_is_replaced(health: StoreHealth, bug: Option<Bug>) -> Outcome {
    let short_log = |config: &mut trunkline_consensus::Config| config.log_keep_count = 5;
    let (mut world, hosts) =
        busy_cluster::<3>(1, Options { configure: short_log, bug, ..Options::new(3) })?;
    world.set_store(health);
    assert_lands(&mut world);
    let backlog = world.backlog(hosts[0]);
    assert!(backlog > world.log_length(hosts[0]) as u64);
    for host in hosts {
        world.replace_disk(host, Image::default());
        world.start(host);
        world.settle()?;
        // A leader that has lost contents takes them for stored, so report the loss and not its effect.
        world.check_contents()?;
        assert!(world.backlog(host) >= backlog);
    }
    let files_read = world.files_read();
    world.run_until("files are read back", |world| world.files_read() > files_read + 3)?;
    world.finish()
}

#[test]
fn contents_outlive_every_disk_that_took_them() -> Outcome {
    let outcome = every_disk_is_replaced(StoreHealth::Down, Some(Bug::SnapshotWithoutContents));
    assert!(matches!(outcome, Err(Violation::LostContent(_))), "with the bug: {outcome:?}");
    every_disk_is_replaced(StoreHealth::Down, None)?;
    every_disk_is_replaced(StoreHealth::Silent, None)
}
