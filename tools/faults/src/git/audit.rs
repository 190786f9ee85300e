//! After the faults, reads every land through the native API, and every commit through Git.

use std::collections::{BTreeSet, HashMap};
use std::fs;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use serde::Deserialize;

use super::Clients;
use super::command::{Git, on_trunk, url};
use super::record::{Commit, Event, Files};
use crate::api::Api;
use crate::change::{Digest, Mode, digest};

const LANDS_AT_ONCE: usize = 32;
/// A gateway with an empty disk derives the whole history first, on a machine that may be busy.
const CLONE_TIMEOUT: Duration = Duration::from_secs(900);
const READ_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Deserialize)]
struct Changeset {
    message: String,
    changes: Vec<Change>,
}

#[derive(Deserialize)]
struct Change {
    path: String,
    mode: Option<Mode>,
}

async fn read(api: &Api, url: String) -> Result<Bytes> {
    let began = Instant::now();
    loop {
        match api.get(url.clone()).await {
            Err(failure) if failure.is_open() && began.elapsed() < READ_TIMEOUT => {
                tokio::time::sleep(Duration::from_millis(100)).await
            }
            answer => return answer.map_err(|failure| anyhow!("{url}: {failure:?}")),
        }
    }
}

pub async fn lands(clients: &Clients, api: &Api, head: u64) -> Result<()> {
    let land = async |seq: u64| {
        let cache = &clients.caches[seq as usize % clients.caches.len()];
        let body = read(api, format!("{cache}/v1/changeset/{seq}")).await?;
        let (changeset, mut files) = (serde_json::from_slice::<Changeset>(&body)?, Files::new());
        for Change { path, mode } in changeset.changes {
            let file = match mode {
                Some(mode) => {
                    Some((mode, digest(read(api, format!("{cache}/v1/file/{seq}/{path}")).await?)))
                }
                None => None,
            };
            files.insert(path, file);
        }
        clients.add(Event::Land { seq, edit: changeset.message.trim().into(), files });
        anyhow::Ok(())
    };
    stream::iter(1..=head).map(land).buffer_unordered(LANDS_AT_ONCE).try_collect().await
}

/// Clones a repository, has Git check it, and returns its commits.
pub async fn history(git: &Git, gateway: &str, repository: &str) -> Result<Vec<Commit>> {
    let began = Instant::now();
    let run = async |arguments: &[&str], input: &[u8]| {
        let output = git.try_run(gateway, arguments, input, CLONE_TIMEOUT).await?;
        let output = output.with_context(|| format!("git {arguments:?} hung"))?;
        ensure!(output.is_ok, "git {arguments:?} failed: {}", output.stderr);
        Ok(output.stdout)
    };
    fs::create_dir_all(&git.folder)?;
    while let Err(error) = run(&["clone", "-q", "--bare", &url(repository), "."], &[]).await {
        if !error.to_string().contains("is preparing") || began.elapsed() > CLONE_TIMEOUT {
            return Err(error);
        }
    }
    run(&["fsck", "--strict"], &[]).await?;
    let log = ["log", "--reverse", "--raw", "--no-abbrev", "--no-renames", "--format=%H %s"];
    let log = String::from_utf8(run(&log, &[]).await?)?;
    let blobs = log.lines().filter_map(|line| line.strip_prefix(':')?.split(' ').nth(3));
    let blobs = String::from_iter(BTreeSet::from_iter(blobs).into_iter().flat_map(|id| [id, "\n"]));
    let digests = read_blobs(&run(&["cat-file", "--batch"], blobs.as_bytes()).await?)?;
    fs::remove_dir_all(&git.folder)?;

    let mut commits: Vec<Commit> = Vec::new();
    for line in log.lines() {
        match (Vec::from_iter(line.split_whitespace()).as_slice(), commits.last_mut()) {
            ([], _) => {}
            ([id, edit], _) => {
                commits.push(Commit { id: (*id).into(), edit: (*edit).into(), files: Files::new() })
            }
            ([_, mode, _, blob, _, path], Some(commit)) => {
                let modes =
                    [("100644", Mode::File), ("100755", Mode::Exec), ("120000", Mode::Symlink)];
                let mode = modes.iter().find(|(digits, _)| digits == mode).map(|it| it.1);
                commit
                    .files
                    .insert(on_trunk(repository, path), mode.zip(digests.get(*blob).copied()));
            }
            _ => bail!("git log printed {line:?}"),
        }
    }
    Ok(commits)
}

/// Reads the output of `git cat-file --batch`.
fn read_blobs(mut output: &[u8]) -> Result<HashMap<String, Digest>> {
    let mut digests = HashMap::new();
    while let Some(end) = output.iter().position(|byte| *byte == b'\n') {
        let header = Vec::from_iter(str::from_utf8(&output[..end])?.split(' '));
        output = &output[end + 1..];
        if let [id, "blob", size] = header[..] {
            let (bytes, rest) = output.split_at(size.parse()?);
            digests.insert(id.to_owned(), digest(bytes));
            output = &rest[1..];
        }
    }
    Ok(digests)
}
