# An edit after a killed pull brought a later commit's lines into an earlier commit

Tier 1. It has no case.

**How it showed.** `a_day_in_a_mount` failed in CI with `TRUNKLINE_SEED=2452125397805654041`: "w-86 has left its commit". A pull stopped at the first of two commits, and was killed before it had changed the files. The user then wrote beside a line of the second commit. That line appeared in the first commit's conflict, and so went into the first commit with the resolution.

**Cause.** A pull that stops takes the later commits and the uncommitted edits out of the working files. A step that met a new edit merged the edit into the stopped commit's version at once, although the edit had been made on top of all that later work.

**Fix.** The plan records that it sets work aside. If one of its steps finds a new edit in a file that has waiting work, the edit joins the uncommitted edits that the pull replays last, and that an abort restores.

**Test.** `an_edit_after_a_killed_pull_does_not_bring_a_later_commit_into_a_conflict` in `crates/cli/tests/e2e/working_copy/plans.rs`. It failed with the program of 90c934e0. The seed above passes.

**Attempt to break it.** A review ran 36 pulls that stop, 24 of them killed at a rename or a sync. It then edited or deleted a file, and continued or aborted. No line of the later commit went into the earlier one, and no edit was lost.

**Cost.** The plan has one more optional field. An older program refuses the working copy while such a plan is unfinished.
