//! Random seeds, planted bugs, and a scripted run for each rare schedule. All times are simulated.

mod availability;
mod clean_stops;
mod contents;
mod crashes;
mod disks;
mod floors;
mod losses;
mod membership;
mod regions;
mod reviews;
mod rollback;
mod seeds;
mod stalls;
mod unfit_leaders;

use trunkline_simulation::{Options, Violation, World};

type Outcome = Result<(), Violation>;

/// A cluster that has been landing for a second, and its hosts, the leader first.
fn busy_cluster<const N: usize>(
    seed: u64,
    options: Options,
) -> Result<(World, [usize; N]), Violation> {
    let mut world = World::new(seed, options);
    world.settle()?;
    world.run_for_ms(1000);
    let leader = world.settle()?;
    let hosts = [vec![leader], world.all_but(&[leader])].concat();
    Ok((world, hosts.try_into().expect("one name for each replica")))
}

fn cluster<const N: usize>() -> Result<(World, [usize; N]), Violation> {
    busy_cluster(1, Options::new(N))
}

/// How many lands are acknowledged in the next while.
fn lands_within_ms(world: &mut World, duration_ms: u64) -> usize {
    let before = world.acknowledgements().len();
    world.run_for_ms(duration_ms);
    world.acknowledgements().len() - before
}

/// Lets answers that are already on their way arrive, and then sees no new land for ten seconds.
#[track_caller]
fn assert_no_lands(world: &mut World) {
    assert_eq!(world.count_new_lands_within_ms(100, 10_000), 0);
}

#[track_caller]
fn assert_lands(world: &mut World) {
    assert!(lands_within_ms(world, 3000) > 0);
}

fn without_guard(replicas: usize) -> Options {
    Options { configure: |config| config.skip_rollback_guard = true, ..Options::new(replicas) }
}

/// Founds a new trunk, restarts the running replicas on it, and returns the survivor.
#[track_caller]
fn accept_data_loss(world: &mut World) -> usize {
    let mut running = world.all_but(&[]);
    running.retain(|host| world.status(*host).is_some());
    let survivor = world.accept_data_loss().expect("a replica has data, and none has a leader");
    running.into_iter().for_each(|host| world.start(host));
    survivor
}
