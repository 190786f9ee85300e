//! One CI machine: a node cache, jobs that check out or mount and read all that they asked for, and
//! that node cache's faults.

use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use anyhow::{Context, Result};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rustix::io::Errno;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::{Client, Shared, paths};
use crate::change::{Mode, digest};
use crate::record::{Answer, Call, Failure, Phase, Refusal, SeenFile};
use crate::rig::{Exit, disk, has_fuse, is_root, trunkline};

pub struct Machine {
    pub client: Client,
    folder: PathBuf,
    /// The ways to get a working copy that this machine allows.
    pub methods: Vec<&'static str>,
}

impl Machine {
    pub fn new(shared: &Arc<Shared>, folder: &Path) -> Result<Self> {
        fs::create_dir_all(folder).with_context(|| format!("creating {}", folder.display()))?;
        let methods = [("plain", true), ("overlay", is_root()), ("mount", has_fuse())];
        let methods =
            methods.into_iter().filter(|method| method.1).map(|method| method.0).collect();
        Ok(Self { client: Client::new(shared)?, folder: folder.canonicalize()?, methods })
    }

    pub async fn run(self, mut random: StdRng, stop: CancellationToken) {
        while !stop.is_cancelled() {
            let [first, second] = [(); 2].map(|()| self.any_job(StdRng::from_rng(&mut random)));
            let fault = random.random_range(0..24);
            let delay = Duration::from_millis(random.random_range(0..300));
            let sent_us = self.client.shared.recorder.now_us();
            let (.., during) = tokio::join!(first, second, self.strike_during_jobs(fault, delay));
            if let Some(name) = during.or(self.strike_between_jobs(fault, &mut random).await) {
                let call = Call::Fault { name: format!("node cache: {name}"), stuck: None };
                self.client.shared.recorder.add("node cache", sent_us, Phase::Faulty, call);
            }
            sleep(delay).await;
        }
        self.stop().await;
    }

    pub async fn stop(&self) {
        let _ = self.command(&["daemon", "stop"]).await;
    }

    async fn any_job(&self, mut random: StdRng) {
        let method = self.methods[random.random_range(0..self.methods.len())];
        let at = random.random::<bool>().then(|| paths::number(&mut random, self.client.newest()));
        // Half of the jobs share a folder, so that they meet what earlier ones left in the cache.
        let folder = if random.random() { "p0".into() } else { paths::project(&mut random) };
        self.job(method, at, &folder).await;
    }

    pub async fn job(&self, method: &str, at: Option<u64>, folder: &str) {
        let call = |answer| Call::Checkout { at, folder: folder.to_owned(), answer };
        let _ = self.client.record(method, || self.attempt(method, at, folder), call).await;
    }

    async fn attempt(
        &self,
        method: &str,
        at: Option<u64>,
        folder: &str,
    ) -> Answer<(u64, Vec<SeenFile>)> {
        let root = self.folder.join(format!("job-{:x}", rand::random::<u64>()));
        let (place, at) = (root.to_string_lossy(), at.map(|seq| format!("--at={seq}")));
        let mut arguments = match method {
            "mount" => vec!["mount", &place],
            _ => vec!["checkout", &place, folder, "--method", method],
        };
        arguments.extend(at.as_deref());
        let made = self.command(&arguments).await;
        let was_made = made.is_ok();
        let read = async {
            let seq = made?["seq"].as_u64().context("it gave no number")?;
            let (root, folder) = (root.clone(), folder.to_owned());
            let is_mount = method == "mount";
            let files = tokio::task::spawn_blocking(move || read_all(&root, &folder, is_mount));
            anyhow::Ok((seq, files.await??))
        };
        let read = read.await;
        self.release(&place, was_made).await;
        read.map_err(failure)
    }

    async fn release(&self, place: &str, was_made: bool) {
        let recorder = &self.client.shared.recorder;
        let sent_us = recorder.now_us();
        if let Err(error) = self.remove(place, was_made).await {
            let call = Call::Fault { name: "release".into(), stuck: Some(format!("{error:#}")) };
            recorder.add("node cache", sent_us, Phase::Faulty, call);
        }
    }

    /// A job meets at most one fault of its node cache, so a second attempt must remove what is left.
    async fn remove(&self, place: &str, was_made: bool) -> Result<()> {
        // A dead mount gives an error here, and is not gone.
        let is_gone = || matches!(Path::new(place).try_exists(), Ok(false));
        anyhow::ensure!(!(was_made && is_gone()), "the folder vanished before it was released");
        let release = ["release", "--force", place];
        match self.command(&release).await {
            Ok(_) => Ok(()),
            Err(_) if !is_gone() => self.command(&release).await.map(drop),
            // A failed job may have left nothing, and a killed node cache may have removed it all.
            Err(error) if !was_made || says_try_again(&error) => Ok(()),
            Err(error) => Err(error),
        }
    }

    async fn command(&self, arguments: &[&str]) -> Result<Value> {
        trunkline(&self.client.shared.access, &self.folder.join("cache"), arguments).await
    }

    async fn signal(&self, signals: &[Signal]) -> Option<()> {
        let status = self.command(&["daemon", "status"]).await.ok()?;
        let pid = Pid::from_raw(status["pid"].as_i64()? as i32)?;
        for signal in signals {
            kill_process(pid, *signal).ok()?;
            sleep(Duration::from_millis(500)).await;
        }
        Some(())
    }

    async fn strike_during_jobs(&self, fault: u32, delay: Duration) -> Option<&'static str> {
        sleep(delay).await;
        match fault {
            0 => self.signal(&[Signal::KILL]).await.map(|()| "kill"),
            1 => self.signal(&[Signal::STOP, Signal::CONT]).await.map(|()| "pause"),
            _ => None,
        }
    }

    /// Not during jobs: the kernel serves an overlay's files, which nothing can check as they are read.
    async fn strike_between_jobs(&self, fault: u32, random: &mut StdRng) -> Option<&'static str> {
        let cache = self.folder.join("cache");
        if matches!(fault, 3 | 4) {
            self.signal(&[Signal::KILL]).await?;
        }
        match fault {
            2 | 3 => disk::damage(&cache, random).ok().map(|()| "damage"),
            4 => disk::empty(&cache).ok().map(|()| "wipe"),
            _ => None,
        }
    }
}

fn says_try_again(error: &anyhow::Error) -> bool {
    const TRY_AGAIN: i32 = 75;
    error.downcast_ref().is_some_and(|Exit(status, _)| status.code() == Some(TRY_AGAIN))
}

/// Faults may make a command say "try again", or a mount give I/O errors, and nothing else.
fn failure(error: anyhow::Error) -> Failure {
    let message = format!("{error:#}");
    let errno = error.downcast_ref().and_then(Errno::from_io_error);
    if says_try_again(&error)
        || matches!(errno, Some(Errno::IO | Errno::NOTCONN | Errno::CONNABORTED))
    {
        return Failure::Lost(message);
    }
    Failure::Refused(Box::new(Refusal { error: "failed".into(), message, ..Refusal::default() }))
}

fn read_all(root: &Path, top: &str, is_mount: bool) -> io::Result<Vec<SeenFile>> {
    let mut files = Vec::new();
    // A checkout must hold nothing but what was asked for, so all of it is read.
    let mut folders = vec![if is_mount { root.join(top) } else { root.to_owned() }];
    if !folders[0].try_exists()? {
        folders.clear();
    }
    while let Some(folder) = folders.pop() {
        for entry in fs::read_dir(folder)? {
            let path = entry?.path();
            let name = path.strip_prefix(root).unwrap_or(&path).to_string_lossy().into_owned();
            let metadata = path.symlink_metadata()?;
            if metadata.is_symlink() {
                files.push((name, Mode::Symlink, digest(path.read_link()?.as_os_str().as_bytes())));
            } else if metadata.is_file() {
                let is_exec = metadata.permissions().mode() & 0o100 != 0;
                let mode = if is_exec { Mode::Exec } else { Mode::File };
                files.push((name, mode, digest(fs::read(&path)?)));
            } else if name != ".trunkline" {
                folders.push(path);
            }
        }
    }
    files.sort_by(|a, b| a.0.cmp(&b.0));
    Ok(files)
}
