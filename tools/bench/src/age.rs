//! Gives a trunk years of history in minutes, to measure what grows with it.
//!
//! Author dates lie 2.16 s apart, which is 40,000 lands a day, so the replicas choose the checkpoints
//! that they would choose in real life. Contents are tiny and mostly reused, so an aged trunk says
//! nothing about the blob store.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use trunkline_client::{Client, Config};
use trunkline_model::{
    Change, ChangeId, Changes, FileEntry, Mode, RepoPath, Seq, Timestamp, pack_content,
};
use trunkline_protocol::{Authorship, LandRequest, NewChangeset, PackedObject};

use crate::cluster::{Address, Backoff};
use crate::random::Random;

const FILES_PER_FOLDER: usize = 10;
const FILES_PER_FIRST_LAND: usize = 20_000;
/// Most edits choose among this many contents.
const REUSED_CONTENTS: usize = 20_000;
/// One land in this many brings a new content.
const LANDS_PER_NEW_CONTENT: u64 = 20;
const LANDS_PER_STACK: u64 = 250;
/// Each writer has folders of its own, so that no land conflicts.
const WRITERS: usize = 4;
const AUTHORS: usize = 23_000;
const FIRST_DATE_S: u64 = 1_500_000_000;
const LAND_INTERVAL_MS: u64 = 2_160;

/// The shape of a long history.
#[derive(Clone, Copy, clap::Args)]
pub struct LongHistory {
    /// How many files the trunk has, ten in each folder. Give the same number in every run
    #[arg(long, default_value_t = 200_000)]
    pub files: usize,
    /// How many files a land changes, on average
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u8).range(1..))]
    pub files_per_land: u8,
    /// The head at which to stop
    #[arg(long)]
    pub head: u64,
}

struct Writer {
    client: Client,
    history: LongHistory,
    contents: Vec<FileEntry>,
    /// The number of the next land that no writer has taken.
    next_land: AtomicU64,
}

impl LongHistory {
    /// Creates the files if the trunk is empty, and then lands edits until the head is reached.
    pub async fn land(self, address: &Address) -> Result<()> {
        // Edits name the reused contents without sending them, so the first files must land them all.
        ensure!(self.files >= REUSED_CONTENTS, "--files must be at least {REUSED_CONTENTS}");
        let config =
            Config { ca_file: address.ca.clone(), ..Config::new(&address.url, &address.token) };
        let (client, mut objects) = (Client::new(config)?, Vec::new());
        let pack_reused = |number| pack(&format!("reused {number}\n"), &mut objects);
        let contents = Vec::from_iter((0..REUSED_CONTENTS).map(pack_reused));

        let mut head = client.quorum_head().await?;
        if head == Seq::ZERO {
            for first in (0..self.files).step_by(FILES_PER_FIRST_LAND) {
                let files = first..self.files.min(first + FILES_PER_FIRST_LAND);
                let create = |file| Change::write(path(file), contents[file % REUSED_CONTENTS]);
                let stack = vec![changeset(head.0, files.map(create).collect())?];
                head = send(&client, head, stack, std::mem::take(&mut objects)).await?;
            }
        }
        let writer = Writer { client, history: self, contents, next_land: AtomicU64::new(head.0) };
        let writer = Arc::new(writer);
        let tasks = (0..WRITERS).map(|index| tokio::spawn(writer.clone().run(index, head)));
        try_join_all(tasks).await?.into_iter().collect()
    }
}

impl Writer {
    async fn run(self: Arc<Self>, index: usize, mut base: Seq) -> Result<()> {
        loop {
            let first = self.next_land.fetch_add(LANDS_PER_STACK, Ordering::Relaxed);
            let lands = first..self.history.head.min(first + LANDS_PER_STACK);
            if lands.is_empty() {
                return Ok(());
            }
            let mut objects = Vec::new();
            let stack = lands.map(|land| changeset(land, self.edits(index, land, &mut objects)));
            let stack = stack.collect::<Result<_>>()?;
            base = send(&self.client, base, stack, objects).await?;
        }
    }

    /// Edits come in pairs within one folder, and a few folders get far more of them than the rest.
    fn edits(&self, writer: usize, land: u64, objects: &mut Vec<PackedObject>) -> Vec<Change> {
        let mut random = Random::stream(0, "edits", land as usize);
        let own_folders = self.history.files / FILES_PER_FOLDER / WRITERS;
        let (mut files, mut folder) = (BTreeSet::new(), 0);
        for edit in 0..=random.below(2 * usize::from(self.history.files_per_land) - 1) {
            if edit % 2 == 0 {
                let rank = (random.unit().powi(2) * (own_folders * WRITERS) as f64) as usize;
                folder = Random::stream(0, "folder", rank).below(own_folders) * WRITERS + writer;
            }
            files.insert(folder * FILES_PER_FOLDER + random.below(FILES_PER_FOLDER));
        }
        let edit = |file| Change::write(path(file), self.contents[random.below(REUSED_CONTENTS)]);
        let mut changes = Vec::from_iter(files.into_iter().map(edit));
        if land.is_multiple_of(LANDS_PER_NEW_CONTENT) {
            changes[0].file = Some(pack(&format!("new {land}\n"), objects));
        }
        changes
    }
}

fn path(file: usize) -> RepoPath {
    let [project, module, package, name] = [1000, 100, 10, 1].map(|unit| file / unit % 10);
    let area = file / 10_000;
    let path =
        format!("area{area}/project{project}/module{module}/pkg{package}/source_file_{name}.rs");
    path.parse().expect("the path is valid")
}

fn pack(text: &str, objects: &mut Vec<PackedObject>) -> FileEntry {
    let (file, packed) = pack_content(text.as_bytes(), Mode::File);
    objects.extend(packed.into_iter().map(PackedObject::from));
    file
}

fn changeset(land: u64, changes: Vec<Change>) -> Result<NewChangeset> {
    let mut random = Random::stream(0, "header", land as usize);
    let ticket = random.below(1_000_000);
    Ok(NewChangeset {
        change_id: ChangeId::new(format!("{:016x}{:016x}", random.next(), random.next()))?,
        message: format!("Change {land}: adjust a part of the system\n\nTicket: T{ticket}\n"),
        authorship: Some(Authorship {
            author: format!("dev{} <d@example.com>", random.below(AUTHORS)),
            time: Timestamp((FIRST_DATE_S + land * LAND_INTERVAL_MS / 1000) as i64),
            merged_commits: None,
        }),
        changes: Changes::new(changes)?,
        git_commit: None,
    })
}

async fn send(
    client: &Client,
    base: Seq,
    stack: Vec<NewChangeset>,
    objects: Vec<PackedObject>,
) -> Result<Seq> {
    let request = LandRequest { base, stack, objects, ..LandRequest::default() };
    let mut backoff = Backoff::default();
    loop {
        match client.land(request.clone()).await {
            Err(error) if error.is_retryable() => backoff.wait().await,
            answer => return Ok(answer?),
        }
    }
}
