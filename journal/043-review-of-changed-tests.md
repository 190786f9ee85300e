# 43. Checking that changed tests are as strict as before

## What holds today

When a fault test is replaced, someone who did not write the change checks that the new test is as strict.
This page records those checks.

## Background

[A replaced test must be as strict as the old one](../CONTRIBUTING.md), in the judgement of someone who did not change
it. The first check covered every test, harness, limit, seed and workload that changed from `47acb38` to `11d0163`. No
timeout was raised, and no test was removed without a successor.

## Weaker, and restored

| What | How it was weaker | Now |
|---|---|---|
| `random::any_work_…` stripped conflict markers before it landed | Later rounds no longer renamed or merged files that hold markers | The markers land again, through `resolve --keep-markers`, and no commit may be refused |
| The same test excused a file if `pull` said that it had followed a rename there | The file could then hold anything | Every line that the local side added must still be there |
| `scripts/fuzz` turned assertions on with a profile instead of a flag | The flag also turns on overflow checks, and the profile did not. In a trial, 255 + 1 gave 0 | The profile has both |
| The fault suite's `Restore` was corrected to expect `wrong_trunk` from a command | Nothing then tried an old token over HTTP | The old token must also get 401 over HTTP |

Restoring the first test led us to a small bug. `resolve --keep-markers` skipped markers that had come with a rename,
and `land` then refused them. We found the bug through a wrong guess about 2 failures in 24 seeds. Those failures were
the test's own fault, because its other writer did not yet declare that it meant to keep its markers. With both faults
fixed, 36 seeds pass, including those two.

## As strict

| What | Why |
|---|---|
| `pull_killed_anywhere_…` takes its workload as a parameter | The old workload is the same, word for word, and one is added |
| `release_killed_anywhere_…` became `release_is_finished_wherever_…` | The same calls are killed, and now the first `release` must succeed, not the second |
| The model of a day's work draws from 106 steps, not 100 | Its seeds are random. A step and a rule are added |
| That model no longer treats a file that became a link as a deleted or a new file | `diff` had begun to print that change as a deletion and an addition. The model's two questions mean what they did before |
| `a_replica_whose_tables_were_emptied_…` shares its body with a new test | The damage and the assertions are the same |
| `a_command_in_a_deleted_folder_…` expects a refusal | The behaviour changed. Both working copies must be untouched, and after `cd` the old outcome is still required |
| The simulation runs whole replicas, with contents | The old checks, seeds, times and limits remain. There is one more kind of fault to draw from. So in 20,000 seeds each old fault is 2 to 11% rarer, and there are 22% more faults in all. Long lands are still sent in pieces. The three old planted bugs are still caught |
| `corrupt_state` applies a stray command | The state itself now differs, not only its digest. The 4 s limit still counts from the call |
| The planted change-id bug moved into the database | The same lookup fails, and the same violation is required |
| Simulated lands have timestamps, for the spacing of checkpoints | With the fix taken out, `trees_that_were_derived_…` still fails. It finds a wrong file at trunk 261, and at trunk 268 on the last commits |
| The fault suite's first two runs; the split of `load/jobs.rs` and of `judge_flood` | They make the same random draws in the same order, and have the same limits. Only the added `--http1` does not check the load that is offered |
| A resolved file may show as modified; `land` may exit 0 without moving the working copy | The first excuses one label of one path, and still compares the file's bytes. The second is documented, holds only while `status` says so, and still requires every commit and edit |
| `nodecache`'s `raw` and `disk_bytes` | They read the same bytes, and count more files against the same upper limits |
| The flood tests report a flood with a cache's token | The assertions are the same, and one is added: no other caller is believed |
| `admission`: 32 slots became 33 | The count is still exact. The rule changed from "less than is free" to "no more than", and a modest token must still be admitted |
| `another_trunk_or_wire_version_is_refused` | It sends the same header, obtained in another way, and expects the same error |
| A node cache's full disk: exit code 75, not 1 | It is a new test, corrected to the code that every fault must give |
| Transcripts; the harnesses of `replica`, `server` and `store`; the unit tests of `window`, `seal` and `crowd` | They have new wording or new interfaces. Each still compares all that it did |

## Benchmarks

The checker and the workloads of `trunkline-bench` are untouched, except that a damaged manifest is now an error. Its
writers connect in parallel, before the clock starts. `peers.py` compares every working copy instead of one in ten, and
warms Subversion's cache. These changes could make a figure look better than it is:

- `job_cost.py` syncs the disk before it times pulls, so the pulls no longer pay for writing out the checkout. Both
  commits in its report ran that way.
- `peers.py` compares 64 or 256 persistent connections to Trunkline with 16 or 64 Subversion processes, as the target
  does. It also prints the figure for one process for each land.
- `suite.py --store-in-bulk` is not the default, and `--small-files` is not the standard repository. A figure that uses
  either must say so.
- `suite.py apart` gives the large file's jobs cores of their own. It is reported beside `big`, which does not.
- `working_copy.py` runs three times on one cluster, so the later runs meet warm servers. Its report gives each run.

## Again, from `6f3e804` to `87ec4d8`

The same check covered tests, unit tests beside the code, fuzzers and scripts. No timeout, seed or limit was changed.
The test `overload` was not touched: the product was changed until it passed.

| What | Judgement |
|---|---|
| `a_backlog_that_fails_leaves_no_drafts_…`, now `a_batch_…`, looked only in `drafts/` | **Weaker**. The test had counted every file of the store, so a stray file anywhere failed it. It counts them all again, and passes |
| Set-up folded into `Kind::in_new_cluster`, `assert_served` and `whole_tree` | The same calls in the same order, and the same assertions |
| The base's two tests moved from `state.rs` to `base/` | The same damage, rounds and bounds |
| `contents_that_are_stored_in_bulk_…` lost its setting | The setting is gone. The same lands must reach the store |
| `a_batch_makes_a_deleted_folder_again` became its opposite | The test was new that day, and the behaviour that it required was wrong: contents went where nobody would find them. The successor also requires that no folder is made |
| The checkout tests' region can hold back its answers | It does so only if a new test asks it to. It sends the same objects, in one batch |
| The pinned wire messages | A new version, and the new fields are in the digest |
| `all_changes`, and the tests of `window` | Stricter: a walk in parts must agree, and a view must have its land's id |
| Derivation's tests pass `only_strides = false` | That is the old behaviour; the new one has its own test |
| Four fuzzers wait for their threads | Stricter: `log_files` has its leak check back, and a thread that stays fails |
| `release_and_resume_keep_the_daemon_out_…` is new, and excuses the thread `refresh` | Sound. That thread has given up the process's descriptors, so it cannot keep `/dev/fuse` open. With the program of 23fb970 the test fails |
| The suite's killed `release` let the next `land` hang for 90 s | That hang is now a violation. The check's own author changed it, and only made it stricter |
| `scripts/garage` gives SQLite pages of 1 KiB | The same copies and fsync settings. Garage is quicker, so a backlog is shorter in the fault runs |

Changes to benchmarks that could flatter a figure:

- The process that reads a job's files starts without huge pages. That shortens every job by up to 9 ms, which is not a
  gain of the product. The other version control systems get the same reader.
- `suite.py history` lets write-behind drain, and waits 5 s, before it times lands on old bases. It no longer shows
  lands that meet a backlog.
- `suite.py big_file` plays the large file without the two tests that came before it. `--cache-disk-bytes` and
  `--fill-rate` are not the defaults. A figure that uses one of these must say so.

## Again, from `914f062` to `de53773`

This check covered every removed or changed line in tests, harnesses, fuzzers, scripts and `.config`, and every test whose name disappeared.
No timeout of an existing test was raised, and no seed was changed.

### Weaker, and restored

| What | How it was weaker | Now |
|---|---|---|
| The checkout crate's tests released clean checkouts with force | Nothing checked any longer that a fresh checkout of the awkward tree shows no change. The refusal for a changed checkout would also have come for a clean one | A scan must find no change in a clean checkout, and must find the changes in the other |
| The rival claim in `other_peoples_folders_are_left_alone` | The first claim could end before the rival began, so a rival that did not wait could pass | The rival must still be waiting after 200 ms |
| `early.rs` and `jobs_that_have_some_folders_in_common_…` went with their mechanisms | The crate had no test left of jobs that start together, or of a forged object late in a checkout | Both are back in `similar.rs`, for plain checkouts and overlays |
| `release_can_be_finished_wherever_…` | Any failure counted as a kill, and the folder was not checked after the release that survived | The exit code must be 0 or 137, and the folder must always be gone |
| The model accepted the new refusal "there is no file or folder" | A false refusal of a real path would have passed | The path must be neither on disk nor an uncommitted deletion |
| The model resolves a stopped pull at once (`5bccaea`) | A commit's conflict used to stay open while the user edited and amended | `what_is_typed_during_a_stopped_pull_…` does that. **It found two ways to lose work**; see below |
| The state's tests compare refusals, where they used to compare error codes | Nothing else checked that a missing fragment is retryable, or that a partly landed stack is `invalid` with its number | `each_refusal_has_the_code_that_writers_rely_on` |
| The fault suite's `contest` conflicted only in the newest commit | It was unchanged, and so it never met a waiting commit or `pull --abort` | The old contest still runs. A second one has two commits above the conflict, and aborts once |

`pull --abort` deleted work that `commit --amend` had added to the stopped commit, and kept no copy. It also overwrote markers that the pull
had written, although those could enclose an edit from an earlier stop. Our first fix covered only the amended work, and seed 1 still failed.
An abort now copies both to `.trunkline/displaced`, and 1,500 seeds pass.

### Weaker, and left so

| What | Judgement |
|---|---|
| The simulation excuses "was not uploaded" once a request has lasted 1 s, which is how long it keeps uploads | An upload that a fault of over 1 s had lost would be excused too. That would refuse a land and lose nothing that was acknowledged. Every accepted land's contents are still checked |
| The HTTP overload tests set `land_running` to 2,048 | The counts and bounds are the same, but the lands no longer pass through the default queue. `lands_beyond_those_that_may_run_…` covers the queue |
| `a_false_count_of_changes_is_an_error_…` is gone | It guarded an allocation that was sized by a count in a log entry. The index no longer reads that count. The fuzzer `log_commands` still covers such entries |
| A checkout that gets SIGKILL is no longer undone | The command now does the work, so nothing is left to undo it. A second `checkout` or a `release` must clear the folder |

### As strict

| What | Why |
|---|---|
| `any_work_…` accepts a renamed file between markers (`0076530`) | The pull must name the file, and every byte of our version must follow the first marker |
| `any_work_…` continues through each stop | The three kinds of working copy are compared at the end, with all markers kept. A followed rename must still keep every line of ours |
| The model exempts a word typed into a binary conflict (`c92135e`) | It exempts one word, and only if `status` lists that binary file as resolved |
| The simulation catches panics with a hook (`6e3605b`) | The seeds and checks are the same, and a test shows that a panic still fails a run |
| The simulation draws large contents and slow uploads | Each seed now plays another history. The planted bugs must still be caught |
| The failing `statx` is the second, not the third | The test still requires one injection and the same retryable error |
| The kill points use `sendmsg` for `sendto` | The socket's call changed, and the minimum number of kill points is the same |
| The flood tests of HTTP, write-behind and derivation are gone, and so are the unit tests of the old overload checks | Their mechanisms are gone. The admission crate tests the room for a newcomer and the oversized request. Each request of a flood must still be answered |
| 2,049 lands became 2,048, and a land of 7.9 million changes gets 413 instead of 429 | The first is still exact. The second is refused permanently |
| The memory tests hoard a workload's whole share, or all but 12 MiB | That is what hoarding 600 MiB and 500 MiB did to the old share |
| `trunkline-faults overload` and the fairness tests | Their limits are untouched |
| The pinned protocol digest, and "20 deep paths are too large" | Each message is pinned byte for byte, and the limit on rows has its own test |
| A client of another version gets 400, and a cache with a revoked token answers 404 for an unknown change | Both behaviours changed on purpose, and the new answers are exact |
| The connection quota's test waits for the refusal | It had allowed 1 s. It requires the same refusal |
| Transcripts of merges, renames and `status` | They show the new markers and stops. Each file's final content is still compared |

### From `de53773` to `739f368`

| What | Judgement |
|---|---|
| `node_caches_with_slow_and_full_disks_…` turns the cache's memory off (`2eb75ea`) | As strict. It must still see a job fail cleanly. A new twin runs the same faults at the default, where no job may fail |
| `a_full_disk_under_the_cache_…` turned the cache's memory off too | **Weaker**: it no longer ran at the default. It now runs both ways |
| `every_disk_is_replaced` also checks the contents after each disk (`5f9e47c`) | Stricter. The old assertion follows unchanged |
| A very slow request beside an attack counts as failed | Stricter |
| Scaled-down runs leave out the new attacks that need their full size | The ten earlier attacks all still run. CI does not run the ones left out |
| The attack with unread objects runs against caches of 64 MiB | It is new. A default cache may fill more than 1 GiB by design, so its bound says nothing about default settings |

### From `739f368` to `fcf8307`

| What | Judgement |
|---|---|
| `fetches_are_merged_and_outlive_…` drops the first caller after the others have joined | The behaviour changed: a fetch that nobody waits for now ends. A fetch must still outlive its first caller, and be made only once |
| The hostile container tests share two helpers | The calls and the assertions are the same |
| `any_work_…` fails at the 20th stop of a pull | Stricter. It had no bound |

### The changes that the check itself made

The author of the checks above also changed tests, in `8b86084`, `5a7e13b`, `0d2e3f6`, `8966653`, `739f368`, `db6f901` and `465ca49`.
A second person read those changes, and ran nothing. No limit, timeout or seed value changed, and `tools/simulation` was not touched.
No assertion became weaker than it was just before these commits. One workload changed, and one restoration is incomplete.

| What | Judgement |
|---|---|
| The fault suite's developers run a second contest after the old one (`8b86084`) | The checks are as strict, but **the workload of existing runs changed**. That affects seeds 3 and 4 of `scripts/faults`, and every other run with `--developers` or `--lean`. The old contest and each step's probability are the same. The second contest draws from the same random generators, so a seed now gives other steps and other kills after a working copy's first contest. It also takes time from the other steps, which nobody has measured. The change adds coverage, and was not a response to a failing run |
| The abort in that second contest | It is new. It never meets an uncommitted edit or an amended commit, so it would not find the two ways of losing work described above. Only `what_is_typed_during_a_stopped_pull_…` covers those. No run requires a minimum number of aborts |
| The checkout crate's tests scan for changes before a forced release (`5a7e13b`) | Stricter than just before, but **still weaker than at `914f062`**. The old tests scanned an overlay through its upper folder, as the product does. `has_changes` scans the whole tree instead. So the awkward tree and the job that renames and truncates files no longer test the scan of the upper folder. End-to-end tests still use that scan, on other trees |
| `release_can_be_finished_wherever_…` | Stricter. It kills at the same calls and requires as many kill points. It now also checks the exit code, and the folder after the last release |
| `a_full_disk_under_the_cache_…` (`db6f901`) | Stricter. It runs the body from before `2eb75ea` unchanged at the default settings, and again without the cache's memory |
| The rival claim must still be waiting after 200 ms | Stricter. The pause is new, and the old assertions follow it. On a slow machine the new assertion may pass before the rival has started |
| The checkout tests' region keeps an object that it already has | As strict. Only the new test of forged bytes alters the region's objects |
| The model's check of "there is no file or folder"; the bound on a pull's stops in `any_work_…` | Stricter. Each only adds an assertion |
| `pull_random_stack` shares its set-up with a new test | As strict. It makes the same random draws in the same order, with the same 60 seeds and seed 958 |
| The transcript of `verify_names_damage_…` | As strict. Two messages have new wording, and the comparison is still exact |
| The other tests in these commits | They are new, and replace nothing that existed just before |

## Again, from `594836e` to `659f2c4`

This check covered every removed or changed line in the tests, the unit tests, the simulation, the fault suite, the benchmark's checker and the scripts.
No seed, timeout or limit was loosened. Three tests were renamed, and none was removed. Only the simulation was run. The other judgements come from reading.

### The late acknowledgement in the simulation

`assert_no_lands` waits 100 ms for answers that are on their way, and then requires 10 s without an acknowledgement. After
[proposals were batched](072-batching-proposals-and-fewer-wake-ups.md), one schedule saw an acknowledgement 160 ms after its leader was cut off. We traced that land:

| Simulated time | Event |
|---|---|
| 2.294 s | The client sends the land to the leader |
| 2.302 s | The leader answers with trunk number 81. The simulation drops that answer, as it drops 3% of all answers |
| 2.306 s | The leader is cut off |
| 2.332 s | The client retries at a replica that is behind, and gets a retryable error 102 ms later |
| 2.464 s | The client retries at the leader, which finds the change id in its state and answers 81 again |

So the system was right, and it answered within 8 ms. A retry of a landed change needs no quorum. The old check was wrong, because it took the retry's answer for a new land.

The first replacement (`bc5f373`) excused every land that a running replica had applied when the 100 ms ended. That was **weaker than necessary**. It trusted the replicas' own state, and it
would have excused a replica that applied a land and then held back its answer. The check now excuses a land only if the simulation itself dropped an
acknowledgement of that land, with the same number, before the 100 ms ended. So a replica must still have given its answer within 100 ms.

To compare the three checks we planted a bug, which is not committed. Once the check begins, a leader counts an append as acknowledged if its follower stays silent for 40 ms.
The leader thus acknowledges lands without a quorum. We ran 31 scripted tests, which are all but those in `seeds`, `reviews` and `contents`.

| Tests that fail in `assert_no_lands` | The old check | The first replacement | The present check |
|---|---|---|---|
| With no bug | 1, the false alarm | 0 | 0 |
| With the bug | 3 | The same 3 | The same 3 |
| With the bug, after 500 ms of silence instead of 40 ms | 2, including the test with the false alarm | 1 | 1 |

The three tests are `the_only_other_holder_…`, `asking_a_majority_is_not_enough_…` and `without_a_majority_every_request_fails_…`.

### The other changes

| What | Judgement |
|---|---|
| `an_asker_that_falls_behind_…` takes all batches instead of one | Stricter. It requires the same 32 values and the same skipped keys, and now also that each batch has only 1 MiB |
| `many_stalled_callers_…` does the same | Stricter. All 100 callers still stall before any of them reads, and the bound fell from 356 to 228 MiB |
| The test of the upload quota | Stricter. The refusal must also be final |
| The attack `long-messages` was split into functions | As strict. It sends the same lands and the same reads to the same two nodes. It now opens new clients for the second node, by which time the first node's responses had already been dropped |
| `background_work_yields_only_while_…` asks about one caller | As strict. Only that caller sends requests, so the answer is the same as for the whole node. Another caller must now be unaffected |
| `clocks_jump` | Stricter. A third jump follows the two old ones, and a draft must survive them |
| The simulation's checker accepts a land whose change id is not a number | **Weaker, and restored.** Submits have such ids, and a checker of their own. But in a run without reviews, a land with such an id used to fail the run, and no longer did. Those runs now require that a client sent every land on the trunk |
| The simulated blob store does not count a staged copy as stored | Stricter |
| The benchmark's checker measures the files from earlier runs (`a304ea9`) | As strict. Hashes are compared as before, and no verdict depends on the bytes that a machine lacked. **The reported ratio of fetched to lacked bytes falls**, because those files used to count as 0 bytes. Ratios from before and after that commit cannot be compared if the cluster had served an earlier run |
| The benchmark's audit can keep those measurements in a file | As strict. A file is now compared with what an earlier audit read. A file from another cluster could only cause false violations |
| Transcripts of renames, of `up` and of the README's example | The output changed on purpose, and the comparisons are still exact. `log` in a working copy now starts at the base, so two commands say `..head` to list the same lands |
| `scripts/check-api` leaves out `/v1/drafts/watch` | The route is new and never ends, like `/v1/watch` |
| The pinned messages, the harnesses and `fairness.rs` | No pinned message changed. The rest gained new fields or new names, and one comment changed |

The reviewer's own two changes to the simulation (`bd7f54b` and `f829d41`) were then read by someone else, who found them as strict as the checks at 594836e, apart from the answers that the simulation drops. All of the simulation's tests pass with them.

### The later commits, up to `a93f2a6`

| What | Judgement |
|---|---|
| The fault suite's checker knows more final error codes | As strict. A code is allowed only if the call lists it, and the lists of the existing calls are unchanged |
| The fault suite shares its loop of faults, its restore and its parser of events with the runs for reviews and Git | As strict. The existing runs have the same nodes, seeds, steps and checks |
| The tests of Git libraries | Stricter. The old step `pull` is now called `reset`, and a real pull comes before it |
| A web page's notes, the transcripts of reviews, and the message for a mistyped trunk number | The text changed on purpose, and each new text is required |
