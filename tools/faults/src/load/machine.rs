//! One client machine: a node cache, and the commands that make and remove working copies.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::io::Errno;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

use super::{Client, Shared, files};
use crate::api::Access;
use crate::record::{Answer, Call, Failure, Phase, Refusal, SeenFile};
use crate::rig::{Exit, has_fuse, is_root, trunkline_in};

const IO_ERRORS: [Errno; 3] = [Errno::IO, Errno::NOTCONN, Errno::CONNABORTED];

pub struct Machine {
    pub client: Client,
    access: Access,
    folder: PathBuf,
    /// A flag that bounds the node cache.
    cache_limit: Option<String>,
    /// A folder on tmpfs, for half of the working copies.
    in_memory: Option<TempDir>,
    /// The ways to get a working copy that this machine allows.
    pub methods: Vec<&'static str>,
}

impl Machine {
    pub fn new(shared: &Arc<Shared>, folder: &Path) -> Result<Self> {
        fs::create_dir_all(folder).with_context(|| format!("creating {}", folder.display()))?;
        let methods = [("plain", true), ("overlay", is_root()), ("mount", has_fuse())];
        let methods =
            methods.into_iter().filter(|method| method.1).map(|method| method.0).collect();
        Ok(Self {
            client: Client::new(shared)?,
            access: shared.access.clone(),
            folder: folder.canonicalize()?,
            cache_limit: None,
            in_memory: None,
            methods,
        })
    }

    /// The same machine, served by the second region if there is one.
    pub fn in_far_region(self) -> Self {
        Self { access: self.access.through(&self.access.far_caches), ..self }
    }

    /// The same machine with a small node cache, and with half of its working copies on tmpfs.
    pub fn lean(self, cache_bytes: u64) -> Result<Self> {
        let in_memory = Some(TempDir::with_prefix_in("faults-", "/dev/shm")?);
        Ok(Self { cache_limit: Some(format!("--cache-bytes={cache_bytes}")), in_memory, ..self })
    }

    pub fn cache(&self) -> PathBuf {
        self.folder.join("cache")
    }

    pub fn new_root(&self) -> PathBuf {
        let in_memory = self.in_memory.as_ref().filter(|_| rand::random());
        let parent = in_memory.map_or(self.folder.as_path(), TempDir::path);
        parent.join(format!("job-{:x}", rand::random::<u64>()))
    }

    pub fn note_fault(&self, name: &str, sent_us: u64) {
        let call = Call::Fault { name: format!("node cache: {name}"), stuck: None };
        self.client.shared.recorder.add("node cache", sent_us, Phase::Faulty, call);
    }

    pub async fn stop(&self) {
        let _ = self.command(&["daemon", "stop"]).await;
        self.expect_no_panic();
    }

    /// Records that this machine did not do what it must, which fails the run.
    pub fn note_stuck(&self, name: &str, sent_us: u64, why: String) {
        let call = Call::Fault { name: name.into(), stuck: Some(why) };
        self.client.shared.recorder.add("node cache", sent_us, Phase::Faulty, call);
    }

    /// A build for tests goes on after a panic in one of its tasks. Faults erase the log, so this
    /// is called after every job.
    fn expect_no_panic(&self) {
        let log = fs::read(self.cache().join("node/log")).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        if let Some(start) = log.find("panicked at") {
            let now_us = self.client.shared.recorder.now_us();
            self.note_stuck("node cache", now_us, log[start..].chars().take(500).collect());
        }
    }

    /// Makes a working copy, reads all of it, and releases it.
    pub async fn job(&self, method: &str, at: Option<u64>, folder: &str) {
        self.job_by_paths(method, at, folder, &[folder.to_owned()]).await;
    }

    /// The same, asking for `paths`, which must cover all that `folder` can hold.
    pub async fn job_by_paths(
        &self,
        method: &str,
        at: Option<u64>,
        folder: &str,
        paths: &[String],
    ) {
        let call = |answer| Call::Checkout { at, folder: folder.to_owned(), answer };
        let name = format!("{}{method}", if self.cache_limit.is_some() { "lean " } else { "" });
        let _ = self.client.record(&name, || self.attempt(method, at, paths), call).await;
    }

    async fn attempt(
        &self,
        method: &str,
        at: Option<u64>,
        paths: &[String],
    ) -> Answer<(u64, Vec<SeenFile>)> {
        let root = self.new_root();
        let made = self.make(&root, method, at, paths).await;
        let was_made = made.is_ok();
        let read = read(&root, method, paths, made.map_err(failure)).await;
        self.release(&root, was_made).await;
        read
    }

    /// Makes a working copy, and gives its number.
    pub async fn make(
        &self,
        root: &Path,
        method: &str,
        at: Option<u64>,
        folders: &[String],
    ) -> Result<u64> {
        let (place, at) = (root.to_string_lossy(), at.map(|seq| format!("--at={seq}")));
        let mut arguments = vec!["mount", &place];
        if method != "mount" {
            arguments = vec!["checkout", &place, "--method", method];
            arguments.extend(folders.iter().map(String::as_str));
        }
        arguments.extend(at.as_deref());
        number(self.command(&arguments).await?)
    }

    pub async fn release(&self, root: &Path, was_made: bool) {
        let sent_us = self.client.shared.recorder.now_us();
        if let Err(error) = self.remove(&root.to_string_lossy(), was_made).await {
            self.note_stuck("release", sent_us, format!("{error:#}"));
        }
        self.expect_no_panic();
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
            Err(error) if !was_made || Exit::says_try_again(&error) => Ok(()),
            Err(error) => Err(error),
        }
    }

    pub async fn command(&self, arguments: &[&str]) -> Result<Value> {
        self.command_in(Path::new("."), arguments).await
    }

    pub async fn daemon(&self) -> Option<Pid> {
        let status = self.command(&["daemon", "status"]).await.ok()?;
        Pid::from_raw(status["pid"].as_i64()? as i32)
    }

    pub async fn signal(&self, signals: &[Signal]) -> Option<()> {
        let (pid, signals) = (self.daemon().await?, signals.to_vec());
        // A job in the caller's task may block on a mount of the paused node cache until it continues.
        let send = move || {
            for signal in signals {
                kill_process(pid, signal).ok()?;
                std::thread::sleep(Duration::from_millis(500));
            }
            Some(())
        };
        tokio::task::spawn_blocking(send).await.ok()?
    }

    pub async fn command_in(&self, root: &Path, arguments: &[&str]) -> Result<Value> {
        let arguments = [self.cache_limit.as_deref().as_slice(), arguments].concat();
        trunkline_in(root, &self.access, &self.cache(), &arguments).await
    }
}

/// Reads a working copy, if it was made or moved to `seq`.
pub async fn read(
    root: &Path,
    method: &str,
    folders: &[String],
    seq: Answer<u64>,
) -> Answer<(u64, Vec<SeenFile>)> {
    let (seq, is_mount) = (seq?, method == "mount");
    let files = files::read(root, folders, is_mount).await;
    Ok((seq, files.map_err(|error| failure_inside(error, is_mount))?))
}

/// The number in a command's answer.
pub fn number(answer: Value) -> Result<u64> {
    answer["seq"].as_u64().context("it gave no number")
}

/// Faults may make a command say "try again", and nothing else.
pub fn failure(error: anyhow::Error) -> Failure {
    let message = format!("{error:#}");
    if Exit::says_try_again(&error) {
        return Failure::Lost(message);
    }
    Failure::Refused(Box::new(Refusal { error: "failed".into(), message, ..Refusal::default() }))
}

/// The same inside a working copy. A mount may also give I/O errors, which commands pass on. A
/// checkout may not: it needs neither the cluster nor its node cache.
pub fn failure_inside(error: anyhow::Error, is_mount: bool) -> Failure {
    let message = format!("{error:#}");
    let is_named =
        |errno: &Errno| message.contains(&format!("(os error {})", errno.raw_os_error()));
    if is_mount && IO_ERRORS.iter().any(is_named) {
        return Failure::Lost(message);
    }
    failure(error)
}
