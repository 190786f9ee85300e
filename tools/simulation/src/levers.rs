//! What can be done to a host, its disk and its links.

use std::sync::atomic::Ordering;
use std::time::Duration;

use rand::Rng;

use crate::network::{Port, Quality};
use crate::{Image, StoreHealth, World, store};

impl World {
    /// Starts a host's process, unless it runs.
    pub fn start(&mut self, host: usize) {
        if self.hosts[host].process.is_none() {
            let port = Port::listen(host, self.network.clone());
            let endpoints = store::endpoints(&self.stores, host);
            self.hosts[host].start(port, endpoints, self.random.random(), self.options.bug);
        }
    }

    /// `kill -9`: connections close, and unsynced writes stay.
    pub fn kill(&mut self, host: usize) {
        let states = Vec::from_iter(self.hosts[host].process.iter().map(|it| it.state.clone()));
        let applied = self.applied_lands(&states);
        self.applied_by_killed.extend(applied);
        drop(states);
        self.hosts[host].kill();
    }

    /// `SIGTERM`: a leader hands over, and the log is closed before the process ends.
    pub fn stop(&mut self, host: usize) {
        self.call(host, |replica| async move {
            replica.hand_over().await.ok();
            replica.shutdown().await;
        });
        self.kill(host);
    }

    /// Connections go silent, and unsynced writes are lost.
    pub fn cut_power(&mut self, host: usize) {
        self.kill(host);
        self.network.lock().silence(host);
        self.hosts[host].disk.replace(self.copy_disk(host));
    }

    /// A copy of what is durable on the host's disk.
    pub fn copy_disk(&self, host: usize) -> Image {
        self.hosts[host].disk.contents().durable.clone()
    }

    /// Kills the process and swaps its disk's contents.
    pub fn replace_disk(&mut self, host: usize, image: Image) {
        self.kill(host);
        self.replace_disk_under_process(host, image);
    }

    /// Swaps the disk's contents, and leaves the process running.
    pub fn replace_disk_under_process(&mut self, host: usize, image: Image) {
        let durable = self.hosts[host].disk.contents().durable.clone();
        self.hosts[host].replaced_disk = Some(durable);
        self.hosts[host].disk.replace(image);
        self.hosts[host].has_forgotten = true;
    }

    /// Kills the process and damages its log, so that opening finds it or only reading does.
    pub fn damage_log(&mut self, host: usize, is_obvious: bool) {
        let mut image = self.hosts[host].disk.contents().cached.clone();
        image.log.damage(is_obvious);
        self.replace_disk(host, image);
    }

    /// Kills the process and garbles the files of its state.
    pub fn damage_state(&mut self, host: usize) {
        let mut image = self.hosts[host].disk.contents().cached.clone();
        image.state.damage();
        self.replace_disk(host, image);
    }

    /// Has a running replica apply a command that is not in the log.
    pub fn corrupt_state(&mut self, host: usize) {
        if let Some(process) = &self.hosts[host].process {
            process.strays.store(true, Ordering::Relaxed);
        }
    }

    /// Deletes the host's derived data, even while its process runs.
    pub fn delete_derived(&mut self, host: usize) {
        self.hosts[host].disk.contents().cached.derived = Default::default();
    }

    /// Sets how the first blob store treats requests.
    pub fn set_store(&mut self, health: StoreHealth) {
        *self.stores[0].health.lock() = health;
    }

    /// Sets how long the host's work may wait for a thread.
    pub fn delay_threads(&mut self, host: usize, delay_ms_max: u64) {
        self.hosts[host].disk.contents().thread_delay_max = Duration::from_millis(delay_ms_max);
    }

    /// Makes the host's writes fail, or work again.
    pub fn set_disk_full(&mut self, host: usize, is_full: bool) {
        self.hosts[host].disk.contents().is_full = is_full;
    }

    /// Makes the host's fsyncs hang, or end.
    pub fn set_disk_hanging(&mut self, host: usize, is_hanging: bool) {
        self.hosts[host].disk.contents().is_hanging = is_hanging;
    }

    /// Makes the host's reads of old log entries hang, or end.
    pub fn set_log_reads_hanging(&mut self, host: usize, are_hanging: bool) {
        self.hosts[host].disk.contents().are_reads_hanging = are_hanging;
    }

    /// Sets how long the host's fsync takes.
    pub fn slow_disk(&mut self, host: usize, sync_time_ms: u64) {
        self.hosts[host].disk.contents().sync_time = Duration::from_millis(sync_time_ms);
    }

    pub(crate) fn restore_disk_speed(&mut self, host: usize) {
        let sync_time_ms = self.random.random_range(0..8);
        self.slow_disk(host, sync_time_ms);
    }

    /// Freezes a process, or wakes it to a clock that has gone on.
    pub fn set_paused(&mut self, host: usize, is_paused: bool) {
        if let Some(process) = &mut self.hosts[host].process {
            process.is_paused = is_paused;
        }
    }

    /// Tells a replica that its machine starves it, or no longer does.
    pub fn set_starved(&mut self, host: usize, is_starved: bool) {
        self.hosts[host].is_starved.send_replace(is_starved);
    }

    /// Makes a replica a preferred leader from its next start on.
    pub fn prefer_as_leader(&mut self, host: usize) {
        self.hosts[host].config.is_preferred_leader = true;
    }

    /// Moves a running process's clock forward.
    pub fn jump_clock(&mut self, host: usize, jump: Duration) {
        if let Some(process) = &mut self.hosts[host].process {
            process.unseen += jump;
            *self.clients.clock_jumps.lock() += jump;
        }
    }

    /// Holds up all that `senders` send to `receivers`.
    pub fn cut_one_way(&mut self, senders: &[usize], receivers: &[usize]) {
        self.network.lock().cut.extend(pairs(senders, receivers));
    }

    /// Holds up all traffic between two sides.
    pub fn cut(&mut self, one: &[usize], other: &[usize]) {
        self.cut_one_way(one, other);
        self.cut_one_way(other, one);
    }

    /// Holds up the connections that others open to the host, but not those that it opens.
    pub fn block_calls_to(&mut self, host: usize) {
        self.block_calls(&self.all_but(&[host]), &[host]);
    }

    /// Holds up the connections that `callers` open to `called`.
    pub fn block_calls(&mut self, callers: &[usize], called: &[usize]) {
        self.network.lock().firewalled.extend(pairs(callers, called));
    }

    /// Holds up each connection at the first large packet that `senders` send to `receivers`.
    pub fn drop_large_packets(&mut self, senders: &[usize], receivers: &[usize]) {
        self.network.lock().narrow.extend(pairs(senders, receivers));
    }

    /// Makes the first blob store refuse these hosts' puts, if `is_refused` holds for the key.
    pub fn refuse_puts(&mut self, hosts: &[usize], is_refused: fn(&str) -> bool) {
        *self.stores[0].refusals.lock() = hosts.iter().map(|host| (*host, is_refused)).collect();
    }

    /// Makes the blob stores silent for this host.
    pub fn cut_off_from_stores(&mut self, host: usize) {
        self.stores.iter().for_each(|store| store.cut_off.lock().push(host));
    }

    /// Breaks the host's connections, and loses what a partition has held up on them.
    pub fn reset_connections(&mut self, host: usize) {
        self.network.lock().reset(host);
    }

    /// Lets two hosts reach each other again.
    pub fn mend(&mut self, one: usize, other: usize) {
        self.network.lock().cut.retain(|pair| *pair != (one, other) && *pair != (other, one));
    }

    /// Ends every partition.
    pub fn heal(&mut self) {
        self.network.lock().cut.clear();
        self.network.lock().firewalled.clear();
        self.network.lock().narrow.clear();
        self.stores.iter().for_each(|store| store.cut_off.lock().clear());
    }

    /// Delays the host's packets by up to this much, and loses this share of them.
    pub fn degrade_links(&mut self, host: usize, delay_ms_max: u64, loss: f64) {
        let quality = Quality { delay_max: Duration::from_millis(delay_ms_max), loss };
        self.network.lock().quality.insert(host, quality);
    }

    /// Every host but `excluded`.
    pub fn all_but(&self, excluded: &[usize]) -> Vec<usize> {
        (0..self.hosts.len()).filter(|host| !excluded.contains(host)).collect()
    }

    /// Ends every fault but that hosts are down, and the blob store's.
    pub(crate) fn calm(&mut self) {
        self.heal();
        self.network.lock().quality.clear();
        for host in 0..self.hosts.len() {
            self.restore_disk_speed(host);
            self.set_disk_full(host, false);
            self.set_disk_hanging(host, false);
            self.set_paused(host, false);
            self.set_starved(host, false);
            self.delay_threads(host, 0);
        }
    }
}

fn pairs(firsts: &[usize], seconds: &[usize]) -> impl Iterator<Item = (usize, usize)> {
    firsts.iter().flat_map(move |first| seconds.iter().map(move |second| (*first, *second)))
}
