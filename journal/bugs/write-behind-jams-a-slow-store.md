# Write-behind jammed a slow blob store, which then stored almost nothing

Tier 2. It has no case.

**How it showed.** A long fault run (`b393457:reports/faults-suite-long.md`) with Garage on LMDB got stuck. Garage shared a busy disk, on which a sync took 22 ms. In ten minutes the leader stored 191 objects, failed 2,663 requests and hedged 29,028 times. Garage did not recover when the clients stopped, and could not even confirm its own bucket. No land depends on that, but reads of older contents, saves of drafts, revocations and the restart of a majority do.

**Cause.** The leader always had 128 plain and 128 multipart writes under way. It sent each up to four times, and gave up after 20 s. Garage goes on working on a request that its client has given up. Once its queue was longer than 20 s, it worked only for such requests, and the retries kept the queue that long. Records under `positions/`, revocations and listings also queued in the replica behind the backlog of landed contents.

**Fix.** Each write of a landed content that takes over 5 s lowers the number of writes at once by one, down to one. Each quicker success raises it by one, up to `requests_max`. Named values and listings now share the pools of staged contents.

**Test.** `a_backlog_drains_into_a_store_that_is_too_slow_for_all_requests_at_once` in `crates/core/store/src/blob/mod.rs`, on a paused clock. It failed when the number of writes was fixed. No test covers the order of named values. We also gave 6,000 contents to a real Garage that was paused for 94% of the time. In 180 s, the replica stored 27 without the fix, and 1,453 with it. In the last 30 s it stored only 6, probably because a single multipart write took over 5 s.

**Attempt to break it.** A review flooded a bucket that takes 2 MB a second, and the lands of another token went through. It only read the code for a slower store. The window cannot reach zero, and doubles with each round of quick writes. The submit of a large draft and the upload of a very large object also use the shrinking pools, so they too wait longer just after a store has hung.

**Cost.** A store or a link on which every write takes over 5 s gets one plain and one multipart write at a time. That includes the target of a backup. After a store has hung, write-behind can take 20 s longer to resume, because its one write must time out first.
