# 42. Write-behind to a folder, in batches

## What holds today

Write-behind to a folder starts the writes of many files together, syncs each file, and syncs each subfolder
once for the whole batch. There is no setting for it.

## Background

The first attempt was a setting, `store_in_bulk`. [The second](#the-second-attempt-no-setting) replaced it.

**Problem.** Write-behind to a local folder kept up at 1,000 lands a second, but not at 2,000. `perf` showed a quarter
of the leader's CPU in `fsync`. Each object synced its file and its folder, on up to 128 threads, and the log's fsyncs
queued among those calls.

**Options.** We compared them in a small C program. It writes 16,384 files of 3 KB into 256 folders, while another
thread appends and syncs as the log does. Each row is one run, on ext4 without a journal, on a busy machine.

| | Files a second | CPU for each file, µs | The log's fsync, p50 and p99 in ms |
|---|---|---|---|
| Two fsyncs for each file, on 128 threads (what we had) | 5,400 | 1,088 | 8.1, 29 |
| Start the writes of 32 files, then fsync each; 16 threads | 6,800 | 221 | 1.2, 13 |
| Write 1,024 files, `syncfs`, rename them, `syncfs` | 10,500 | 56 | 0.5, 12 |
| The same with 2,048 files on each of 4 threads | 24,000 | 53 | 1.2, 18 |

We did not try several objects in one file, because every blob is its own object. Temporary files are made in one
folder, so that they lie together on the disk. We could not measure the benefit, because other programs were writing
to the same disk. `syncfs` is used only on ext4, XFS and Btrfs, and only from Linux 5.8. Elsewhere it may do nothing, or hide a
failure. **No test has cut the power while `syncfs` was in use.**

**In the cluster**, on a quiet machine, at 2,400 lands a second for 15 s on 100,000 files, one run each:

| | Land p50, p99 in ms | Time until readable, p99 in ms | Replicas' CPU for each land |
|---|---|---|---|
| One by one | 34, 181 | 71 | 5.2 ms |
| In bulk | 17, 105 | 27 | 3.3 ms |

**What it costs.** `syncfs` also writes out whatever else is pending on that file system, and the log waits behind it.
When ten CI machines kept their copies of a 1 GiB file on the same disk, lands stalled for 5 s. During a change of
50,000 files, the p99 of other lands was 98 ms. An earlier run without `syncfs` had 50 ms.

Writing in bulk also made the cluster miss its target for overload. Under a flood the cluster must keep 80% of its best rate, and
write-behind waits during a flood ([decision 36](036-land-rate-under-overload.md)). So bulk writes raise the best rate,
but not the rate under a flood. The cluster kept 63 to 86% of its best rate with bulk writes, and 85 to 99% without.

**We chose a setting**, `store_in_bulk`, which is off by default and does nothing for S3. We did not try switching to bulk
writes only when write-behind is far behind. By then gigabytes are pending, and the first sync would
be the longest stall of all.

**Tried at the same time, and dropped.** We flushed the state every 5 s or 128 MiB, instead of every 2 s or 32 MiB. The
aim was that contents would be in the blob store before they reach the storage engine. That change was in both runs
above, and was never measured alone. Three replicas would each sync 128 MiB at once in the middle of a large land. That
risk is not worth a gain that we could not show.

## The second attempt: no setting

We had dismissed the second row of the first table after measuring it on a busy disk. We tried again in C, on a quiet VM
of 2 cores, with ext4 without a journal and a folder of 180,000 files or more. Each row is one run of 3 s. All rows but
the first keep an fsync for every file, and for every folder that changed. A "run" in the table is a group of files that
one thread writes together.

| | Files a second | CPU for each file, µs | Disk writes for each file | The log's fsync, p50 and p99 in ms |
|---|---|---|---|---|
| `syncfs` for each 1,000 files (12 s, while filling the folder) | 14,756 | 58 | 0.6 | 0.3, 3.8 |
| Two fsyncs for each file, on 128 threads; on 16 | 9,051; 7,603 | 136; 148 | 8.0; 8.6 | 4.9, 21.9; 1.1, 4.8 |
| Runs of 32 on 16 threads, each subfolder synced once for 2,048 files | 10,656 | 105 | 4.3 | 0.7, 4.0 |
| The same, starting a run's writes together with `sync_file_range` | 13,019 | 87 | 3.3 | 0.7, 7.9 |
| **The same with `fadvise`**, which needs no `unsafe` | 12,586 | 90 | 3.3 | 0.7, 6.9 |
| Runs of 128 on 8 threads; on 4 | 13,917; 12,152 | 82; 83 | 3.0; 3.1 | 0.4, 4.6; 0.5, 5.6 |

The method in bold is nearly as fast as `syncfs`. It works on any file system, and does not wait for other programs' writes. So it
is now the only method, with runs of 32 files on 8 threads, and `store_in_bulk` is ignored.
The report (`b393457:reports/write-behind.md`) has the rate that it sustains.

**A power cut** is tested by `folder_store`, on ext4 with a journal. Without the fsync of the subfolders, that test
fails. Without the fsync of the files it still passes, presumably because their writes have been started and the journal
then covers them. So no test would notice if the fsync of the files were removed.

We dropped **waiting 250 ms for a batch to fill** (07e724c). In one run at 1,000 lands a second, the wait saved a tenth
of the replicas' CPU and 0.9 ms at the median. But it needed three more fields, and a batch grows by itself once the
store is the bottleneck.

**Batches raised the best rate, so the cluster again kept less than 80% of that rate under a flood.**
[Decision 36](036-land-rate-under-overload.md#when-write-behind-became-cheap) has the fix.

**If the store's folder had gone**, for example because its volume was unmounted, the next put used to create the folder
again. The contents then went to the wrong disk. Now
puts fail, and the replicas keep the contents.
