//! The operator's part in an accepted loss of data, and such losses drawn at random.

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use trunkline_consensus::Member;
use trunkline_model::TrunkId;

use crate::check::read_trunk;
use crate::{StoreHealth, Violation, World};

/// What a replica's configuration says about its trunk.
#[derive(Clone)]
pub(crate) struct Lineage {
    pub trunk: TrunkId,
    pub earlier_trunks: Vec<TrunkId>,
    /// Empty for the first trunk.
    pub survivor: String,
    pub members: Vec<Member>,
}

impl Lineage {
    pub fn first() -> Self {
        let (earlier_trunks, survivor, members) = Default::default();
        Lineage { trunk: TrunkId([0; 16]), earlier_trunks, survivor, members }
    }
}

impl World {
    /// Does what `cluster accept-data-loss` does: asks the running replicas, and prepares a new trunk
    /// on the best disk. Returns that host, or `None` if the command would be refused. The running
    /// replicas are stopped, and get the new configuration.
    pub fn accept_data_loss(&mut self) -> Option<usize> {
        let mut running = self.all_but(&[]);
        running.retain(|host| self.status(*host).is_some());
        self.accept_data_loss_among(&running)
    }

    /// Like [`Self::accept_data_loss`], if only these running hosts are within the operator's reach.
    pub fn accept_data_loss_among(&mut self, running: &[usize]) -> Option<usize> {
        let mut disks = Vec::new();
        for &host in running {
            self.status(host)?.leader.is_none().then_some(())?;
            let position = self.call(host, |replica| async move { replica.disk_position() });
            disks.extend(position.ok().flatten().map(|position| (position, host)));
        }
        let (_, survivor) = disks.into_iter().max()?;
        let earlier_trunks = [&self.lineage.earlier_trunks[..], &[self.lineage.trunk]].concat();
        let members = &self.hosts[..self.options.replicas];
        self.lineage = Lineage {
            trunk: TrunkId([earlier_trunks.len() as u8; 16]),
            earlier_trunks,
            survivor: self.hosts[survivor].config.me.name.clone(),
            members: members.iter().map(|host| host.config.me.clone()).collect(),
        };
        running.iter().for_each(|host| self.reconfigure(*host));
        Some(survivor)
    }

    /// Kills the process, and gives the host the configuration of the newest trunk.
    pub fn reconfigure(&mut self, host: usize) {
        self.kill(host);
        self.hosts[host].lineage = self.lineage.clone();
    }

    /// Like [`Self::reconfigure`], and starts the host.
    pub fn start_anew(&mut self, host: usize) {
        self.reconfigure(host);
        self.start(host);
    }
}

/// Loses a majority, founds a new trunk while the survivor's takeover is interrupted, and brings every
/// host back. The new trunk must begin with every land that a surviving replica had.
pub(crate) fn inject(world: &mut World) -> Result<(), Violation> {
    world.settle()?;
    let mut hosts = world.all_but(&[]);
    hosts.shuffle(&mut world.random);
    let survivor_count = world.random.random_range(1..=hosts.len() / 2);
    let (survivors, lost) = hosts.split_at(survivor_count);
    run_for_up_to_ms(world, 2000);
    // The lost replicas get ahead, and the survivors may hold entries that never commit.
    world.cut(survivors, lost);
    run_for_up_to_ms(world, 2000);
    lost.iter().for_each(|host| world.cut_power(*host));
    world.heal();
    world.run_for_ms(3000);
    let old_disks = Vec::from_iter(hosts.iter().map(|host| (*host, world.copy_disk(*host))));
    let trunk_of = |world: &World, host: usize| {
        let state = world.hosts[host].process.as_ref().map(|process| process.state.clone());
        Vec::from_iter(state.iter().flat_map(read_trunk).map(|landed| landed.id))
    };
    let kept = survivors.iter().map(|host| trunk_of(world, *host)).max_by_key(Vec::len);

    let refused = || Violation::Stuck("the loss of a majority cannot be accepted".into());
    let mut chosen = world.accept_data_loss().ok_or_else(refused)?;
    world.forget_clients();
    if world.random.random_bool(0.2) {
        // The operator runs the command again, while the survivor still waits for the blob store.
        world.set_store(StoreHealth::Down);
        survivors.iter().for_each(|host| world.start(*host));
        world.run_for_ms(500);
        chosen = world.accept_data_loss().ok_or_else(refused)?;
        world.set_store(StoreHealth::Up);
    }
    world.direct_clients_to(survivors);
    interrupt_takeover(world, chosen, survivors);
    // Even a majority of the old trunk elects nobody without the survivors.
    if world.random.random() {
        lost.iter().for_each(|host| world.start(*host));
        run_for_up_to_ms(world, 3000);
        if lost.iter().any(|host| world.hosts[*host].is_ready()) {
            return Err(Violation::LostLand("the old trunk has started again".into()));
        }
    }
    lost.iter().for_each(|host| world.start_anew(*host));
    world.direct_clients_to(&[]);
    world.settle()?;

    // No disk of the old trunk founds the new one again, not even the survivor's.
    let (host, old_disk) = old_disks.choose(&mut world.random).expect("there are hosts").clone();
    world.replace_disk(host, old_disk);
    world.start(host);
    let leader = world.settle()?;
    match trunk_of(world, leader).starts_with(&kept.unwrap_or_default()) {
        true => Ok(()),
        false => Err(Violation::LostLand("the new trunk lacks a land of a survivor".into())),
    }
}

fn interrupt_takeover(world: &mut World, chosen: usize, survivors: &[usize]) {
    for _ in 0..world.random.random_range(0..4) {
        let sync_time_ms = world.random.random_range(0..60);
        world.slow_disk(chosen, sync_time_ms);
        survivors.iter().for_each(|host| world.start(*host));
        run_for_up_to_ms(world, 20 + 4 * sync_time_ms);
        match world.random.random_range(0..4) {
            0 => world.kill(chosen),
            1 => world.cut_power(chosen),
            2 => world.set_disk_full(chosen, true),
            _ => world.set_store(StoreHealth::Down),
        }
        run_for_up_to_ms(world, 300);
        world.calm();
        world.set_store(StoreHealth::Up);
    }
    survivors.iter().for_each(|host| world.start(*host));
    run_for_up_to_ms(world, 2000);
}

fn run_for_up_to_ms(world: &mut World, duration_ms_max: u64) {
    let duration_ms = world.random.random_range(0..=duration_ms_max);
    world.run_for_ms(duration_ms);
}
