//! Jobs that keep their working copies for a while. Two are made of one folder, so that they share what
//! the node cache has. One writes over its files, the node cache fails, and the other is then read,
//! moved to the head, and read again.

use std::path::Path;
use std::time::{Duration, Instant};

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rustix::process::Signal;
use tokio_util::sync::CancellationToken;

use super::machine::{Machine, failure, failure_inside, number, read};
use super::{developer, files, paths};
use crate::change::{Content, Mode};
use crate::record::{Answer, Call, Phase, SeenFile};
use crate::rig::{RECOVERY_TIMEOUT, disk};

pub async fn run(machine: Machine, mut random: StdRng, stop: CancellationToken) {
    let methods = [&machine.methods[..], &["volatile"; 2]].concat();
    while !stop.is_cancelled() {
        let method = methods[random.random_range(0..methods.len())];
        let folder = ["p0", "wide", "hot", developer::FOLDER][random.random_range(0..4)];
        Pair { machine: &machine, method, folders: [folder.to_owned()] }.run(&mut random).await;
        tokio::time::sleep(Duration::from_millis(random.random_range(0..300))).await;
    }
    expect_recovery(&machine, &mut random).await;
    machine.stop().await;
}

/// The cluster is whole again, so a held checkout can no longer say "try again" for ever.
async fn expect_recovery(machine: &Machine, random: &mut StdRng) {
    for &method in &machine.methods {
        let (pair, began) = (Pair { machine, method, folders: ["p0".to_owned()] }, Instant::now());
        let sent_us = pair.now_us();
        while !pair.run(random).await {
            if began.elapsed() > RECOVERY_TIMEOUT {
                let why = format!("no {method} working copy could be made, pulled and read");
                return machine.note_stuck("held checkouts", sent_us, why);
            }
        }
    }
}

struct Pair<'a> {
    machine: &'a Machine,
    method: &'static str,
    folders: [String; 1],
}

impl Pair<'_> {
    /// Tells whether the held working copy was moved to the head and read.
    async fn run(&self, random: &mut StdRng) -> bool {
        let (machine, newest) = (self.machine, self.machine.client.newest());
        let at = paths::number(random, newest);
        let other_at = if random.random() { at } else { paths::number(random, newest) };
        let (root, other_root) = (machine.new_root(), machine.new_root());

        let sent_us = self.now_us();
        let other = machine.make(&other_root, self.method, Some(other_at), &self.folders).await;
        let made = machine.make(&root, self.method, Some(at), &self.folders).await;
        let (other_was_made, was_made) = (other.is_ok(), made.is_ok());
        if random.random() {
            let seen = self.read(&other_root, other.map_err(failure)).await;
            self.record("shared", sent_us, Some(other_at), seen.clone());
            for (path, ..) in seen.map(|seen| seen.1).unwrap_or_default().choose_multiple(random, 5)
            {
                let scribble = Content { seed: 1, size: 12, mode: Mode::File };
                // Only whether it shows elsewhere matters.
                let _ = files::write(&other_root.join(path), Some(scribble)).await;
            }
        }

        if let Some(name) = self.strike(random).await {
            machine.note_fault(name, sent_us);
            if was_made && self.method != "mount" {
                files::evict(&root).await;
            }
        }
        if was_made && self.method == "mount" {
            // If this fails, so does the read.
            let _ = machine.command(&["mount", &root.to_string_lossy()]).await;
        }
        self.record("held", sent_us, Some(at), self.read(&root, made.map_err(failure)).await);
        let mut was_moved = false;
        if was_made {
            let sent_us = self.now_us();
            let moved = machine.command_in(&root, &["pull"]).await.and_then(number);
            let moved = moved.map_err(|error| failure_inside(error, self.method == "mount"));
            let seen = self.read(&root, moved).await;
            was_moved = seen.is_ok();
            self.record("moved", sent_us, None, seen);
        }
        machine.release(&other_root, other_was_made).await;
        machine.release(&root, was_made).await;
        was_moved
    }

    async fn strike(&self, random: &mut StdRng) -> Option<&'static str> {
        let (fault, cache) = (random.random_range(0..8), self.machine.cache());
        if matches!(fault, 0..3) {
            self.machine.signal(&[Signal::KILL]).await?;
        }
        match fault {
            0 => Some("kill under a job"),
            1 => disk::empty(&cache).ok().map(|()| "wipe under a job"),
            2..5 => disk::damage(&cache, random).ok().map(|()| "damage under a job"),
            _ => None,
        }
    }

    async fn read(&self, root: &Path, seq: Answer<u64>) -> Answer<(u64, Vec<SeenFile>)> {
        read(root, self.method, &self.folders, seq).await
    }

    fn record(
        &self,
        state: &str,
        sent_us: u64,
        at: Option<u64>,
        answer: Answer<(u64, Vec<SeenFile>)>,
    ) {
        let call = Call::Checkout { at, folder: self.folders[0].clone(), answer };
        let recorder = &self.machine.client.shared.recorder;
        recorder.add(&format!("{state} {}", self.method), sent_us, Phase::Faulty, call);
    }

    fn now_us(&self) -> u64 {
        self.machine.client.shared.recorder.now_us()
    }
}
