//! Faults drawn at random. They overlap freely, with one limit, which is the promise's own: at
//! most a minority of disks has forgotten something at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use crate::host::Host;
use crate::store::Store;
use crate::{Image, StoreHealth, Violation, World};

const FAULTS_DURATION: Duration = Duration::from_secs(15);
const SPARE: &str = "spare";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Fault {
    Kill,
    PowerLoss,
    PowerLossOfAll,
    Pause,
    ClockJump,
    Partition,
    PartialPartition,
    OneWayPartition,
    BadLinks,
    ConnectionReset,
    SlowDisk,
    FullDisk,
    Rollback,
    Wipe,
    DamagedLog,
    DamagedState,
    /// Lands reach a bare majority; one of it is rolled back; the rest of it is cut off.
    RollbackOfWitness,
    HandOver,
    /// One more member is added, or removed again.
    MembershipChange,
    Store(StoreHealth),
    BusyThreads,
    DeletedDerivedData,
    /// A majority is lost, and the operator founds a new trunk.
    AcceptedLoss,
    /// A region's hosts lose power, and its blob store falls silent.
    LostRegion,
    /// A region's hosts reach only each other and their own blob store.
    CutOffRegion,
    /// A minority is killed, and another replica then stops cleanly.
    StopBesideDead,
}

impl Fault {
    const ALL: [Self; 19] = [
        Self::Kill,
        Self::PowerLoss,
        Self::PowerLossOfAll,
        Self::Pause,
        Self::ClockJump,
        Self::Partition,
        Self::PartialPartition,
        Self::OneWayPartition,
        Self::BadLinks,
        Self::ConnectionReset,
        Self::SlowDisk,
        Self::FullDisk,
        Self::Rollback,
        Self::Wipe,
        Self::DamagedLog,
        Self::DamagedState,
        Self::RollbackOfWitness,
        Self::HandOver,
        Self::MembershipChange,
    ];

    /// A run with regions always has these among its kinds.
    const OF_REGIONS: [Self; 3] = [Self::LostRegion, Self::CutOffRegion, Self::StopBesideDead];

    /// These stop no replica, so they come on top of the others.
    const ON_TOP: [Self; 5] = [
        Self::Store(StoreHealth::Down),
        Self::Store(StoreHealth::Flaky),
        Self::Store(StoreHealth::Silent),
        Self::BusyThreads,
        Self::DeletedDerivedData,
    ];
}

/// Injects faults for a while, restarts every host, and returns how many there were of each kind.
pub(crate) fn inject(world: &mut World) -> Result<BTreeMap<Fault, u64>, Violation> {
    // A few kinds a run: with all at once, most runs would be one long outage.
    let kind_count = world.random.random_range(2..=8);
    let mut kinds: Vec<Fault> =
        Fault::ALL.choose_multiple(&mut world.random, kind_count).copied().collect();
    if world.options.has_regions {
        kinds.extend(Fault::OF_REGIONS);
        world.wait_for_feature_level()?;
    }
    let gap_ms_max = *[300, 1000, 2500].choose(&mut world.random).expect("there are choices");
    let hosts = world.all_but(&[]);
    let mut copies: Vec<Vec<Image>> =
        hosts.iter().map(|host| vec![world.copy_disk(*host)]).collect();
    let spare = kinds.contains(&Fault::MembershipChange).then(|| world.add_host(SPARE).0);
    let on_top_count = world.random.random_range(0..=3);
    let on_top: Vec<Fault> =
        Fault::ON_TOP.choose_multiple(&mut world.random, on_top_count).copied().collect();
    let mut counts = BTreeMap::new();
    let end = world.now() + FAULTS_DURATION;
    while world.now() < end {
        let gap_ms = world.random.random_range(0..gap_ms_max);
        world.run_for_ms(gap_ms);
        world.check_contents()?;
        for &host in &hosts {
            if world.random.random_bool(0.2) && !world.hosts[host].has_forgotten {
                world.hosts[host].disk.write_back();
                copies[host].push(world.copy_disk(host));
            }
            if world.random.random_bool(0.6) {
                world.start(host);
            }
        }
        if world.random.random_bool(0.4) {
            tracing::info!("calm");
            world.calm();
        }
        if world.random.random_bool(0.15) {
            world.bring_stores_back();
        } else if let Some(&fault) = on_top.choose(&mut world.random)
            && world.random.random_bool(0.25)
        {
            let host = world.random.random_range(0..hosts.len());
            strike(world, fault, host, &copies[host]);
            tracing::info!(?fault, host);
            *counts.entry(fault).or_default() += 1;
        }
        if world.random.random_bool(0.3) {
            continue;
        }
        let fault = *kinds.choose(&mut world.random).expect("there are at least two");
        let leader =
            world.leader().filter(|leader| hosts.contains(leader) && world.random.random_bool(0.4));
        let host = leader.unwrap_or_else(|| world.random.random_range(0..hosts.len()));
        if strike(world, fault, host, &copies[host]) {
            tracing::info!(?fault, host);
            *counts.entry(fault).or_default() += 1;
        }
        if fault == Fault::StopBesideDead && !world.hosts[host].has_forgotten {
            // Later rollbacks then often bring the ticket back.
            copies[host] = vec![world.copy_disk(host)];
        }
        if world.random.random_bool(0.5) {
            world.start(host);
        }
    }
    hosts.iter().for_each(|host| world.start(*host));
    if let Some(spare) = spare {
        retire(world, spare)?;
    }
    Ok(counts)
}

fn retire(world: &mut World, spare: usize) -> Result<(), Violation> {
    world.calm();
    world.start(spare);
    for _ in 0..10 {
        wait_for_members(world, spare)?;
        if world.call(0, |replica| async move { replica.remove_member(SPARE).await }).is_ok() {
            world.kill(spare);
            return Ok(());
        }
        world.run_for_ms(1000);
    }
    Err(Violation::Stuck("the spare member cannot be removed".into()))
}

/// The members must become ready whatever the blob store does, unless too few have passed the guard
/// to elect a leader. Their disks could then be from before the cluster grew, so they must wait for
/// the blob store, and become ready once it is back.
fn wait_for_members(world: &mut World, spare: usize) -> Result<(), Violation> {
    let wait = |world: &mut World| {
        let are_ready = |world: &World| world.hosts[..spare].iter().all(Host::is_ready);
        world.run_until("the members are ready", are_ready)
    };
    let is_out =
        |store: &Store| matches!(*store.health.lock(), StoreHealth::Down | StoreHealth::Silent);
    if !world.stores.iter().any(is_out) {
        return wait(world);
    }
    let must_wait = !world.hosts.iter().any(Host::has_passed_guard);
    match wait(world) {
        Ok(()) if must_wait => {
            Err(Violation::LostLand("restarted replicas went on without the blob store".into()))
        }
        Err(_) if world.leader().is_none() && guard_holds_back_a_majority(world) => {
            world.bring_stores_back();
            wait(world)
        }
        outcome => outcome,
    }
}

/// Whether the voters that have passed the guard are no majority. Only a host that has passed it can
/// campaign, so the other hosts' lists of voters, which may be old, count only if no such host has
/// a list.
fn guard_holds_back_a_majority(world: &World) -> bool {
    let waits_for_the_store = |host: usize| {
        let awaited = world.status(host).and_then(|status| status.waiting_for);
        awaited.is_some_and(|awaited| awaited.contains("blob store"))
    };
    if !(0..world.hosts.len())
        .any(|host| !world.hosts[host].has_passed_guard() && waits_for_the_store(host))
    {
        return false;
    }
    let passed = || world.hosts.iter().filter(|host| host.has_passed_guard());
    let list_of = |host: &Host| Some(host.voter_sets()).filter(|sets| !sets.is_empty());
    let mut lists = Vec::from_iter(passed().filter_map(list_of));
    if lists.is_empty() {
        lists.extend(world.hosts.iter().filter_map(list_of));
    }
    too_few_have_passed(&passed().filter_map(Host::replica_id).collect(), &lists)
}

type DiskIds = BTreeSet<u64>;

/// A disk from before a rebuild has the voter's name, but no vote. Such a disk also has an outdated
/// list of voters, so a wait is excused only if no list at all can elect a leader. While the voters
/// change, a list has two sets, and an election needs a majority of each.
fn too_few_have_passed(passed: &DiskIds, lists: &[Vec<DiskIds>]) -> bool {
    let lacks_majority = |voters: &DiskIds| voters.intersection(passed).count() * 2 <= voters.len();
    !lists.is_empty() && lists.iter().all(|sets| sets.iter().any(lacks_majority))
}

fn change_membership(world: &mut World, host: usize, is_addition: bool) {
    let spare = world.options.replicas;
    let member = world.hosts[spare].config.me.clone();
    if is_addition {
        // A replica asks to join when it starts.
        world.kill(spare);
        world.start(spare);
    }
    drop(world.hosts[host].call(|replica| async move {
        if is_addition {
            replica.add_member(member).await
        } else {
            replica.remove_member(SPARE).await
        }
    }));
}

/// Returns whether the fault was within the limit.
fn strike(world: &mut World, fault: Fault, host: usize, copies: &[Image]) -> bool {
    let mut others = world.all_but(&[host]);
    others.shuffle(&mut world.random);
    let minority = world.options.replicas / 2;
    let may_forget =
        others.iter().filter(|other| world.hosts[**other].has_forgotten).count() < minority;
    let random = &mut world.random;
    let (some, coin, time_ms) =
        (random.random_range(0..minority), random.random(), random.random_range(10..900));
    let copy = copies.choose(random).expect("the first copy is made at the start");
    match fault {
        Fault::Kill => world.kill(host),
        Fault::PowerLoss => world.cut_power(host),
        Fault::PowerLossOfAll => {
            world.all_but(&[]).into_iter().for_each(|host| world.cut_power(host));
            (world.options.replicas..world.hosts.len()).for_each(|spare| world.start(spare));
        }
        Fault::Pause => world.set_paused(host, true),
        Fault::ClockJump => world.jump_clock(host, Duration::from_millis(time_ms * 100)),
        Fault::Partition => world.cut(&[&others[..some], &[host]].concat(), &others[some..]),
        Fault::PartialPartition => world.cut(&[host], &others[some + 1..]),
        Fault::OneWayPartition if coin => world.cut_one_way(&[host], &others[some..]),
        Fault::OneWayPartition => world.cut_one_way(&others[some..], &[host]),
        Fault::BadLinks => world.degrade_links(host, time_ms / 3, if coin { 0.1 } else { 0.0 }),
        Fault::ConnectionReset => world.reset_connections(host),
        Fault::SlowDisk => world.slow_disk(host, time_ms),
        Fault::FullDisk => world.set_disk_full(host, true),
        Fault::HandOver => {
            // Leaders then also hand over by themselves, in the midst of the other faults.
            match world.leader() {
                Some(leader) if coin => world.set_starved(leader, true),
                _ => world.prefer_as_leader(others[0]),
            }
            drop(world.hosts[host].call(|replica| async move { replica.hand_over().await }))
        }
        Fault::MembershipChange => change_membership(world, host, coin),
        Fault::Store(health) => world.set_store(health),
        Fault::LostRegion => world.lose_region(world.region_of(host)),
        Fault::CutOffRegion => world.cut_off_region(world.region_of(host)),
        Fault::StopBesideDead => {
            others[..minority].iter().for_each(|other| world.kill(*other));
            world.set_paused(host, false);
            if world.status(host).is_some() {
                world.stop(host);
            }
        }
        Fault::BusyThreads => world.delay_threads(host, time_ms / 10),
        Fault::DeletedDerivedData => world.delete_derived(host),
        Fault::AcceptedLoss => unreachable!("only the module `losses` injects it"),
        _ if !may_forget => return false,
        Fault::Rollback => world.replace_disk(host, copy.clone()),
        Fault::Wipe => world.replace_disk(host, Image::default()),
        Fault::DamagedLog => world.damage_log(host, coin),
        Fault::DamagedState => world.damage_state(host),
        Fault::RollbackOfWitness => {
            let Some(leader) = world.leader().filter(|leader| *leader != host) else {
                return false;
            };
            others.retain(|other| *other != leader);
            let (behind, informed) = others.split_at(minority);
            let informed = [informed, &[leader]].concat();
            let before = world.copy_disk(host);
            world.cut(&informed, behind);
            world.run_for_ms(time_ms);
            world.cut(&informed, &[host]);
            world.replace_disk(host, before);
            world.start(host);
        }
    }
    true
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replaced_disk_has_no_vote_and_its_old_list_excuses_no_stall() {
        let list = |sets: &[[u64; 3]]| Vec::from_iter(sets.iter().copied().map(DiskIds::from));
        let (current, old) = (list(&[[11, 12, 13]]), list(&[[1, 2, 3]]));
        let (lists, running) = ([current.clone(), old.clone()], DiskIds::from([11, 12, 3]));
        assert!(too_few_have_passed(&[11, 3].into(), &lists));
        assert!(!too_few_have_passed(&running, &lists));

        let from_before_a_change_of_members = vec![DiskIds::from([4])];
        assert!(!too_few_have_passed(&running, &[current, from_before_a_change_of_members]));

        let swapping = [list(&[[11, 12, 13], [11, 12, 14]]), old];
        assert!(!too_few_have_passed(&running, &swapping));
        assert!(too_few_have_passed(&[11, 14].into(), &swapping));
    }
}
