# A watch of drafts skipped events after an accepted loss of data

Tier 2. Cases: `mix-feed-of-drafts-skips-events-after-accepted-data-loss`.

**How it showed.** A watch stayed open while three events were lost. It went on without an error, and skipped the next three saves.

**Cause.** Events are numbered by a counter that the loss rewinds. The watch waited until the counter reached its own number again.

**Fix.** Each batch of events names the log's era. A watch, and the client's feed, end with `wrong_trunk` when the era changes. After a loss the `id` of a server-sent event includes the era, so a watch that resumes with `Last-Event-ID` ends too. The example `draft-runner` resumes by the `id`.

**Test.** `a_watch_of_drafts_ends_at_a_loss_whether_it_is_open_or_resumed` in `crates/cli/tests/e2e/review/lost_data.rs`. It failed without the fix.

**Attempt to break it.** An independent review resumed a watch with a bare `from`, and after a second loss on a replica that had not heard of the first. Both went on without an error, and [both are now fixed](a-resumed-watch-of-drafts-missed-a-loss.md).

**Cost.** The answer has one more field. A watch also ends at an accepted loss that took no event.
