# The random day failed by chance on answers that were right

Tier 1. It has no case.

**How it showed.** At 90c934e0, between one and two in a hundred runs of the `a_day_*` tests failed. Most of those failures were the model's.

**Cause.** The model had not learned that `backout` follows renames. It also had rarer gaps, mostly about binary files and symlinks, whose patches do not show their words.

**Fix.** The seeds, the steps and the length of the day are as before. These rules of `crates/cli/tests/e2e/working_copy/model` have changed:

- A backout may remove the words that its land added, also from a file that a local commit has renamed.
- Only a backout may be refused because of a rename onto another file, and only if its land changed several files.
- The words that a land adds to a binary file count as landed, even if the next land of the stack removes them.
- A word may move to an earlier commit in a pull if that commit changed a binary file, and so may have added the word unseen.
- If a conflict without markers is between two versions that are both the user's, the older version may leave the files or its commit. Its words must still be in a commit, on the trunk or in the `displaced` folder.
- An edit just after a pull may resolve a reported conflict about a binary file or a symlink, and so gives up the trunk's version.
- If the trunk has a word twice and the colleague removes one copy, the user's land may remove the other.
- A new file outside a checkout's paths meets the file that the base has there, even if a later land has deleted that file.
- If a land deletes a file and the user has since moved another file to that name, the colleague's change to the moved file may follow it there.
- A backout that widens a checkout may turn a local file into the trunk's, which its commit then need not hold.
- A symlink does not hold markers, even if the file that it points to does.
- A file that a commit has deleted may be there as an ignored file.

A failed day now prints its seed last too.

**Test.** The `a_day_*` tests themselves. `TRUNKLINE_SEED=12863457722327193205` failed in a mount for want of the first rule. At 90c934e0, 5 of 355 days failed. At 7e881781, none of 289 did. A faster copy of the day, which drives a plain checkout over a trunk in memory, failed on 6 of 678 days before and on none of about 9,000 after. It had found a new cause every few thousand days until then, so rarer causes probably remain.

**Attempt to break it.** None yet.

**Cost.** None.
