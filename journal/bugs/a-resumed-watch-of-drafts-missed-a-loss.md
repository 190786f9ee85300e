# A watch of drafts that resumed with `from`, or after a second loss, still skipped events

Tier 2. Cases: none. An independent review found it.

**How it showed.** After an accepted loss, a watch with `from=2` went on without an error. A watch that resumed with the id `1-1` skipped a save, after the first survivor had failed and a second loss had been accepted on another replica.

**Cause.** A bare `from` names no era. A survivor that has not heard of an earlier loss begins an era with the same number. An answer from an earlier era was accepted too.

**Fix.** A `from` above 1 counts as a position from before any loss. Any change of era ends the watch. After a loss, each answer also gives the time of the event before it, which must be the time of the last event that the reader saw. An id carries that time too.

**Test.** `a_watch_of_drafts_ends_at_a_loss_whether_it_is_open_or_resumed` in `crates/cli/tests/e2e/review/lost_data.rs`. It failed without the rule for `from`, and again without the comparison of times.

**Attempt to break it.** A second review restarted the example `draft-runner` before and after a loss and a restore. It resumed from ids of both forms and skipped no job, and it refused a state folder from before either event. Its message after a loss did not say to give a new folder, and now does.

**Cost.** Once a cluster has accepted a loss, its watchers must resume with `Last-Event-ID`, because a `from` above 1 is refused. Each poll then reads one more event.
