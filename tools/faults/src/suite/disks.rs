//! Faults that empty, roll back, damage or fill disks.

use std::fs;
use std::io::{self, Write};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rustix::process::Signal;

use super::Attack;
use crate::rig::{Role, disk};

impl Attack<'_> {
    pub(super) fn wipe_replicas(&mut self) -> Result<()> {
        let minority = self.minority();
        self.wipe(&minority)
    }

    pub(super) fn wipe(&mut self, nodes: &[usize]) -> Result<()> {
        self.kill(nodes);
        Ok(nodes.iter().try_for_each(|index| disk::empty(&self.data(*index)))?)
    }

    pub(super) async fn roll_back_replicas(&mut self) -> Result<()> {
        let minority = self.minority();
        self.roll_back_later(&minority).await
    }

    async fn roll_back_later(&mut self, nodes: &[usize]) -> Result<()> {
        for index in nodes {
            self.save_copy(*index).await?;
        }
        self.linger().await;
        self.expect_a_land().await?;
        for index in nodes {
            self.put_copy_back(*index).await?;
        }
        Ok(())
    }

    /// Takes a snapshot of a running node's disk.
    pub(super) async fn save_copy(&mut self, index: usize) -> Result<()> {
        self.freeze(index).await;
        let node = &self.rig.nodes[index];
        disk::copy(&node.data(), &node.home.join("copy")).await?;
        node.signal(Signal::CONT);
        Ok(())
    }

    pub(super) async fn put_copy_back(&mut self, index: usize) -> Result<()> {
        self.kill(&[index]);
        let copy = self.rig.nodes[index].home.join("copy");
        disk::copy(&copy, &self.data(index)).await?;
        Ok(fs::remove_dir_all(copy)?)
    }

    async fn freeze(&self, index: usize) {
        self.rig.nodes[index].signal(Signal::STOP);
        // For the system calls that are under way.
        tokio::time::sleep(Duration::from_millis(100)).await;
    }

    pub(super) fn damage_log(&mut self) -> Result<()> {
        let replica = self.shuffled(Role::Replica)[0];
        self.kill(&[replica]);
        let log = self.data(replica).join("log");
        ensure!(!disk::files(&log).is_empty(), "there is no log in {}", log.display());
        Ok(disk::damage(&log, &mut self.random)?)
    }

    pub(super) async fn delete_derived(&mut self) -> Result<()> {
        let replica = self.shuffled(Role::Replica)[0];
        if self.random.random() {
            self.kill(&[replica]);
        }
        self.freeze(replica).await;
        fs::remove_dir_all(self.data(replica).join("derived"))?;
        self.repair().await
    }

    pub(super) async fn damage_cache(&mut self) -> Result<()> {
        let cache = self.shuffled(Role::Cache)[0];
        if self.random.random() {
            self.rig.nodes[cache].end(Signal::TERM);
        }
        disk::damage(&self.data(cache), &mut self.random)?;
        self.repair().await
    }

    pub(super) async fn reset_cache(&mut self) -> Result<()> {
        let cache = self.shuffled(Role::Cache)[0];
        if self.random.random() {
            self.wipe(&[cache])
        } else {
            self.roll_back_later(&[cache]).await
        }
    }

    /// The store has the only copy of old contents, so the damage is undone, as from a backup.
    pub(super) async fn damage_store(&mut self) -> Result<()> {
        let mut originals = Vec::new();
        let is_old = |path: &std::path::PathBuf| {
            let age = path.metadata().and_then(|file| file.modified()).map(|time| time.elapsed());
            matches!(age, Ok(Ok(age)) if age > Duration::from_secs(1))
        };
        let store = self.rig.dir.join("blobs");
        // A file in `drafts` is still being written. Its damage could not be undone under its next name.
        let is_stored = |path: &std::path::PathBuf| !path.starts_with(store.join("drafts"));
        // The replicas delete old seals, old records and staged contents, but nothing else.
        let unless_deleted = |path: &std::path::Path, outcome: io::Result<()>| {
            let is_seal = path.parent() == Some(&store.join("founders"))
                && path
                    .file_name()
                    .is_some_and(|name| name.as_encoded_bytes().starts_with(b"seal-"));
            let may_go = is_seal
                || ["positions", "staging"]
                    .iter()
                    .any(|folder| path.starts_with(store.join(folder)));
            match outcome {
                Err(cause) if may_go && cause.kind() == io::ErrorKind::NotFound => Ok(()),
                outcome => outcome.with_context(|| format!("cannot change {}", path.display())),
            }
        };
        for path in disk::files(&store).into_iter().filter(is_stored).filter(is_old) {
            if self.random.random_ratio(1, 3) {
                let saved = fs::read(&path).map(|bytes| originals.push((path.clone(), bytes)));
                let damaged = saved.and_then(|()| disk::damage_file(&path, &mut self.random));
                unless_deleted(&path, damaged)?;
            }
        }
        self.wipe(&self.rig.members(Role::Cache))?;
        self.recover().await?;
        self.linger().await;
        for (path, bytes) in originals {
            // In place: ext4 syncs a file that is emptied and written again.
            let file = fs::File::options().write(true).open(&path);
            // A pointer under `positions/` may have grown meanwhile.
            let restore = |mut file: fs::File| {
                file.write_all(&bytes).and_then(|()| file.set_len(bytes.len() as u64))
            };
            unless_deleted(&path, file.and_then(restore))?;
        }
        Ok(())
    }

    pub(super) async fn fill_disk(&mut self) -> Result<()> {
        let nodes = [self.minority(), self.shuffled(Role::Cache)[..1].to_vec()].concat();
        for index in nodes {
            self.freeze(index).await;
            self.full_disks.push(index);
            disk::fill(&self.data(index), self.random.random_range(0..8)).await?;
            self.rig.nodes[index].signal(Signal::CONT);
        }
        self.linger().await;
        self.expect_a_land().await
    }

    pub(super) async fn make_room(&mut self) -> Result<()> {
        for index in std::mem::take(&mut self.full_disks) {
            disk::make_room(&self.data(index)).await?;
            // A failed fsync may end the process, which is then started again.
            self.rig.nodes[index].has_exited();
        }
        Ok(())
    }
}
