# A second blob store was called complete too early, or held up the first

Tiers 2 and 3. An independent test of the replicas, a review of the design and the independent check found these.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| `ops-status-counts-a-content-that-was-never-mirrored` | "Every content is in both", although one was missing | The comparison skipped a damaged content | Its section stays unfinished until the content is repaired or purged |
| `log-older-copy-of-a-second-store-passes-as-complete` | The same, after an older copy was put back | The horizon named batches that had not been read back | It names only the last batch that was |
| The scenario `regions_are_lost` | A replaced store was not reported as complete under load | By the code, any failed request or difference restarted all 256 sections. This was not traced in a run | Each section is finished by itself |
| `log-second-store-that-takes-no-writes-stops-all-lands` | Lands got 429 | Only reads were probed, so each put waited 20 s | A late or failed write starts trial writes, and puts skip a store that fails those |

**Cost.** Each release writes one horizon to each store, under one of 64 names, so that a repeated put seldom sets it back. The first leader of this release compares the stores once.

**Tests.** `a_content_that_was_damaged_while_a_store_was_filled_is_copied_once_it_is_repaired`, `a_horizon_names_no_batch_that_is_still_to_be_read_back` and
`a_store_that_only_answers_reads_holds_up_no_write_and_is_written_again_once_it_can`.
