//! Checks a cluster: each replica's history, drafts and trees, and every content in each blob store.

use std::io;
use std::pin::pin;

use futures::future::{join, join_all, try_join};
use futures::{TryFutureExt, TryStreamExt, stream};
use tokio::sync::mpsc;
use trunkline_client::Client;
use trunkline_model::{ContentId, ReleaseEvent, Seq};

use crate::chain::{ChainEnd, next_batch};
use crate::contents::ObjectSource;
use crate::drafts::{self, DraftsEnd};
use crate::named_files::{self, BranchNames, NamedFile, is_live};
use crate::verify::Verification;
use crate::verify_record::{Span, VerifyRecord};
use crate::verify_trees::compare_trees;
use crate::{BackupError, OnProgress, VerifyReport, releases};

/// Reading old trees takes most of a check's time, and each comparison busies one thread of a replica.
const TREE_COMPARISONS_AT_ONCE: usize = 4;

/// Checks each replica's history and trees up to `head`, and the contents through the first that
/// answers, as far as `record` calls for that. Only saving the record can fail.
///
/// Each client must ask one replica alone: a cache would hide damage behind its copy.
pub async fn verify_cluster(
    mut replicas: Vec<(String, Client)>,
    head: Seq,
    mut record: VerifyRecord,
    on_progress: OnProgress<'_>,
) -> io::Result<VerifyReport> {
    let lands = record.lands.plan(head.0);
    let mut check = Verification::new(record, &lands, on_progress);
    for known in join_all(replicas.iter().map(|(_, client)| client.tombstones())).await {
        check.tombstones = check.tombstones.union(&known.unwrap_or_default());
    }
    for span in lands {
        check
            .on_each(&mut replicas, async |client, check| read_lands(client, span, check).await)
            .await;
        check.end_span(span, |record| &mut record.lands)?;
    }
    let (mut end, mut release_count) = (DraftsEnd::default(), 0);
    while let Some((name, client)) = replicas.first() {
        match try_join(DraftsEnd::of_cluster(client), client.release_events(0).err_into()).await {
            Ok((drafts, (events, _))) => {
                (end, release_count) = (drafts, events.len() as u64);
                break;
            }
            Err(error) => check.leave_out(name, error),
        }
        replicas.remove(0);
    }
    check
        .on_each(&mut replicas, async |client, check| {
            read_releases(client, release_count, check).await
        })
        .await;
    for span in check.record.draft_events.plan(end.last_event) {
        check
            .on_each(&mut replicas, async |client, check| {
                read_drafts(client, span, end, check).await
            })
            .await;
        check.end_span(span, |record| &mut record.draft_events)?;
    }
    Ok(check.finish(head))
}

/// Reads these lands and their trees from one replica. With `check`, it reads their contents too.
async fn read_lands(
    client: &Client,
    span: Span,
    mut check: Option<&mut Verification<'_>>,
) -> Result<ChainEnd, BackupError> {
    let mut tip = ChainEnd::of_cluster(client, Seq(span.after)).await?;
    let batches = stream::try_unfold(tip, async |mut tip| {
        if tip.seq.0 == span.through {
            return Ok(None);
        }
        let before = tip.seq;
        let run = next_batch(client, &mut tip, Seq(span.through)).await?;
        let compare =
            async move { compare_trees(client, before, &run).await.map(|()| (before, run, tip)) };
        Ok(Some((compare, tip)))
    });
    let mut compared = pin!(batches.try_buffered(TREE_COMPARISONS_AT_ONCE));
    // The comparisons must go on while contents are read, or the replica would wait half of the time.
    let (sender, mut runs) = mpsc::channel(TREE_COMPARISONS_AT_ONCE);
    let compare_all = async move {
        while let Some((before, run, end)) = compared.try_next().await? {
            // The receiver ends early only with an error of its own.
            let _ = sender.send((before, run)).await;
            tip = end;
        }
        Ok::<_, BackupError>(tip)
    };
    let read_all = async {
        while let Some((before, run)) = runs.recv().await {
            if let Some(check) = &mut check {
                read_contents(
                    client,
                    check,
                    &named_files::of_lands(before, &run),
                    &BranchNames::default(),
                )
                .await?;
                check.count_lands(before, &run);
            }
        }
        Ok(())
    };
    Ok(try_join(compare_all, read_all).await?.0)
}

/// Reads the first `count` events of branches and tags from one replica. With `check`, it reads their
/// contents too.
async fn read_releases(
    client: &Client,
    count: u64,
    mut check: Option<&mut Verification<'_>>,
) -> Result<Vec<ReleaseEvent>, BackupError> {
    let events = releases::first_events(client, count).await?;
    let (mut unread, mut branches) = (&events[..], BranchNames::default());
    branches.follow(&events);
    while !unread.is_empty() {
        let entries = releases::next_batch(client, unread).await?;
        unread = &unread[entries.len()..];
        if let Some(check) = &mut check {
            read_contents(client, check, &named_files::of_releases(&entries), &branches).await?;
        }
    }
    Ok(events)
}

/// Reads these events of drafts from one replica, and returns a hash of them and their versions. With
/// `check`, it reads their contents too.
async fn read_drafts(
    client: &Client,
    Span { mut after, through }: Span,
    end: DraftsEnd,
    mut check: Option<&mut Verification<'_>>,
) -> Result<ContentId, BackupError> {
    let (end, mut hash) = (DraftsEnd { last_event: through, ..end }, drafts::hash_of(&[]));
    while after < end.last_event {
        let mut entries = drafts::next_batch(client, after, end).await?;
        after += entries.len() as u64;
        if let Some(check) = &mut check {
            read_contents(
                client,
                check,
                &named_files::of_drafts(&entries, end.week),
                &BranchNames::default(),
            )
            .await?;
        }
        // A renewal may raise a version's week between the readings of two replicas.
        entries.iter_mut().flat_map(|it| &mut it.version).for_each(|version| version.week = 0);
        hash = drafts::hash_of(&[&hash.0[..], &trunkline_model::codec::encode(&entries)].concat());
    }
    Ok(hash)
}

async fn read_contents(
    client: &Client,
    check: &mut Verification<'_>,
    files: &[NamedFile<'_>],
    branches: &BranchNames,
) -> Result<(), BackupError> {
    let mut failures =
        check.read_contents(files, |week| ObjectSource::StoresOfReplica(client, week)).await;
    if failures.iter().any(|(file, _)| file.week.is_some()) {
        // A version may have expired while it was being read.
        let now = DraftsEnd::of_cluster(client).await?.week;
        failures.retain(|(file, _)| is_live(file.week, now));
    }
    check.note_files(failures, branches);
    Ok(())
}

impl Verification<'_> {
    fn leave_out(&mut self, replica: &str, why: BackupError) {
        self.note(replica, why);
        self.has_left_out = true;
    }

    /// Reads the same thing from all replicas at once, and compares their answers. Only the first
    /// replica's `read` gets this check. A replica that fails or differs is reported and removed.
    async fn on_each<T: PartialEq>(
        &mut self,
        replicas: &mut Vec<(String, Client)>,
        read: impl AsyncFn(&Client, Option<&mut Self>) -> Result<T, BackupError>,
    ) {
        while let [(first_name, first), others @ ..] = &std::mem::take(replicas)[..] {
            let answers = join_all(others.iter().map(|(_, client)| read(client, None)));
            let (agreed, answers) = join(read(first, Some(self)), answers).await;
            let agreed = match agreed {
                Ok(agreed) => agreed,
                Err(error) => {
                    self.leave_out(first_name, error);
                    replicas.extend_from_slice(others);
                    continue;
                }
            };
            replicas.push((first_name.clone(), first.clone()));
            for ((name, client), answer) in others.iter().zip(answers) {
                match answer {
                    Ok(answer) if answer == agreed => replicas.push((name.clone(), client.clone())),
                    Ok(_) => self.leave_out(
                        name,
                        BackupError::Damaged(format!(
                            "its history differs from that of {first_name}"
                        )),
                    ),
                    Err(error) => self.leave_out(name, error),
                }
            }
            return;
        }
    }
}
