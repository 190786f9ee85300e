//! Memory control groups, which give a CI machine a real limit and let a run drop the servers' caches.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

const VERSION_1_ROOT: &str = "/sys/fs/cgroup/memory";
const VERSION_2_ROOT: &str = "/sys/fs/cgroup";

/// A memory control group. Creating one needs root.
#[derive(Clone, Debug)]
pub struct ControlGroup(PathBuf);

/// What a group holds at one moment.
#[derive(Clone, Copy, Debug, Default)]
pub struct GroupMemory {
    /// The processes' own memory and the files of any tmpfs. Without swap, the kernel cannot reclaim it.
    pub unreclaimable_bytes: u64,
    /// The pages that were evicted and then read again.
    pub refaulted_pages: u64,
}

impl ControlGroup {
    /// The group beneath which this process may create others. With version 1 of control groups, that
    /// is its own. Version 2 lets only its root hold both processes and groups.
    pub fn top() -> Result<Self> {
        let groups = fs::read_to_string("/proc/self/cgroup")?;
        let own = groups.lines().find_map(|line| line.split_once(":memory:/"));
        Ok(Self(own.map_or(VERSION_2_ROOT.into(), |(_, own)| Path::new(VERSION_1_ROOT).join(own))))
    }

    /// The group with this [folder](Self::folder).
    pub fn at(folder: impl Into<PathBuf>) -> Self {
        Self(folder.into())
    }

    /// The group's folder.
    pub fn folder(&self) -> &Path {
        &self.0
    }

    fn is_version_1(&self) -> bool {
        self.0.starts_with(VERSION_1_ROOT)
    }

    fn write(&self, file: &str, text: &str) -> Result<()> {
        let file = self.0.join(file);
        fs::write(&file, text).with_context(|| format!("writing {text} to {}", file.display()))
    }

    /// The group of this name beneath this group. It is created if it is missing.
    pub fn child(&self, name: &str) -> Result<Self> {
        if !self.is_version_1() {
            self.write("cgroup.subtree_control", "+memory")?;
        }
        let folder = self.0.join(name);
        fs::create_dir_all(&folder).with_context(|| {
            format!("cannot create the control group {}; run as root", folder.display())
        })?;
        Ok(Self(folder))
    }

    /// Limits the memory of the group's processes, with the page cache and the kernel's objects.
    pub fn limit(&self, bytes: u64) -> Result<()> {
        let file = if self.is_version_1() { "memory.limit_in_bytes" } else { "memory.max" };
        self.write(file, &bytes.to_string())
    }

    /// Moves this process into the group.
    pub fn enter(&self) -> Result<()> {
        self.write("cgroup.procs", "0")
    }

    /// The file to which a process of one thread writes `0` to enter the group. With version 1 that
    /// takes no global lock, which would add milliseconds to every job.
    pub fn entry_file(&self) -> PathBuf {
        self.0.join(if self.is_version_1() { "tasks" } else { "cgroup.procs" })
    }

    /// Evicts the pages, names and inodes that the group's processes have brought into the kernel's caches.
    pub fn drop_caches(&self) -> Result<()> {
        if self.is_version_1() {
            return self.write("memory.force_empty", "0");
        }
        // The kernel reports that it has found less than was asked for.
        match fs::write(self.0.join("memory.reclaim"), "1024G") {
            Err(error) if error.kind() != std::io::ErrorKind::WouldBlock => Err(error.into()),
            _ => Ok(()),
        }
    }

    /// What the group holds now.
    pub fn memory(&self) -> GroupMemory {
        let stat = fs::read_to_string(self.0.join("memory.stat")).unwrap_or_default();
        let sum = |names: &[&str]| {
            let fields = stat.lines().filter_map(|line| line.split_once(' '));
            let chosen = fields.filter(|(name, _)| names.contains(name));
            chosen.filter_map(|(_, value)| value.parse::<u64>().ok()).sum()
        };
        GroupMemory {
            // Version 1 says `rss` where version 2 says `anon`.
            unreclaimable_bytes: sum(&["rss", "anon", "shmem"]),
            refaulted_pages: sum(&["workingset_refault_file"]),
        }
    }

    /// Removes the group and those beneath it. This fails while any of them has a process.
    pub fn remove(&self) -> Result<()> {
        for entry in fs::read_dir(&self.0)? {
            let entry = entry?;
            if entry.file_type()?.is_dir() {
                Self(entry.path()).remove()?;
            }
        }
        fs::remove_dir(&self.0).with_context(|| format!("removing {}", self.0.display()))
    }
}
