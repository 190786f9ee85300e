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
- An edit just after a pull may resolve a conflict about a binary file or a symlink, and so gives up the trunk's version. That also holds if the pull was killed after its last write.
- If the trunk has a word twice and the colleague removes one copy, the user's land may remove the other.
- A new file outside a checkout's paths meets the file that the base has there, even if a later land has deleted that file.
- If a land deletes a file and the user has since moved another file to that name, the colleague's change to the moved file may follow it there.
- A backout that widens a checkout may turn a local file into the trunk's, which its commit then need not hold.
- A symlink does not hold markers, even if the file that it points to does.
- A file that a commit has deleted may be there as an ignored file.

A failed day now prints its seed last too.

**Test.** The `a_day_*` tests themselves. `TRUNKLINE_SEED=12863457722327193205` failed in a mount for want of the first rule. At 90c934e0, 5 of 355 days failed. At 7e881781, none of 289 did. A faster copy of the day, which drives a plain checkout over a trunk in memory, failed on 6 of 678 days before and on none of about 9,000 after. It had found a new cause every few thousand days until then, so rarer causes probably remain.

**Attempt to break it.** A second reader compared each changed rule with the old one. Eleven of the twelve correct a rule that refused a right answer. The exception is the edit after a pull that was killed after its last write. There the old rule was right, and the new one excused [a real bug](wc-edit-resolves-a-conflict-that-a-killed-pull-never-reported.md). That bug has since been fixed, and the exception has gone.

Three exceptions are wider than their reasons, because patches do not show the words of a binary file. If the user's two versions have met and any commit changes a binary file, committed words and the late word may leave the files without proof that a commit has them. A word may move to any earlier commit that changes a binary file. The exception for a change that follows a moved file does not check where that file went. With the first and the third taken out, one of about 4,000 days failed, and its word was indeed in a binary file of a commit.

The new model ran about 1,150 days on the working copy of 90c934e, and still failed with "has left its commit" and "have left the files". About 10,000 days on the fixed code had six failures. Three were [a commit that could not land](pull-follows-a-rename-beneath-a-committed-file.md) and [a leftover copy](abort-leaves-a-copy-that-was-moved-aside.md), which are now fixed. The other three said that words "were taken off the trunk unseen", and remain. In two of them the answer was right: a backout removed its land's words from a file outside the checkout, and a colleague removed a word that the user's commit had copied. The third seems to be the open bug above, in a renamed file. These days ran in one process, over a trunk in memory.

Two more days with that complaint were traced later, and the model was wrong in both. Each time a pull had reported a conflict with the trunk's symlink, and the user had resolved it with their own file. In one, that file still held the markers of an earlier conflict, so the model did not count the resolution as a choice. In the other, the symlink had followed a local rename, and a later commit had put a new file at the old name. The model looked only under old names that were gone. The first gap also failed one of 6,200 later days with "have left the files", about a binary file whose word was safe in a commit. While such a file held markers, `status` only advised removing them, [which is fixed](status-takes-older-markers-for-a-merge.md).

Two rules now close those gaps. A conflicted file with markers counts as the user's choice if `diff` shows that it replaces a symlink or a binary file. In any such choice, the user may give up the landed words that `diff` shows as removed at the conflicted path. The three days failed before this change and pass with it. About 3,700 more days in one process passed too, and so did 60 with the real program. Somebody else read both rules. They excuse only words that `diff` showed to the user at a path whose conflict had been reported.

Of about 34,000 further days in one process, one failed, with "the abort did not go back". An ignored file that held old markers was moved aside by a pull, and the model removed those markers before it aborted. The abort kept that edit, which the model does not expect. The abort was right, because the pull does not store such a file, and no other place has the edit. The test `an_abort_keeps_an_edit_of_an_ignored_file_that_was_moved_aside` now shows that. In the model, the user now takes that one edit back before the abort, and the comparison of all files is unchanged. The day with the in-process seed 104450400746 failed before this change and passes with it.

Of about 10,600 days after that, one failed with "have left the files", as it does on older code. The user had moved a committed binary file to an ignored name, and wrote at that name while a pull had set the file aside. The pull reported the conflict, and a commit still had the binary file, so the answer was right. The model knew the words of a committed binary file only while the file was in its place. It now remembers them for as long as the commit writes a binary file at that path. They count only in a conflict between two of the user's own versions. The day with the in-process seed 120230202398 failed before this change and passes with it.

Somebody else read these last two changes, and planted four losses in the working copy. An abort did not move files back, a pull dropped set-aside binary files, or a file that could not be merged took the trunk's version, with or without a report. Over the same 150 days, the models from before and after the changes failed on exactly the same days: 3, 3, 13 and 13 of them. The new model also caught a planted loss on each of the two days that had prompted the changes. The second change is slightly wider than its reason. If a commit gets another binary file at the same path while the working file is elsewhere, the words of the earlier file stay excused in a conflict between the user's own versions.

One of about 6,000 later days failed with "were taken off the trunk unseen". A commit had renamed a binary file. The user had renamed it again without committing, and had moved another file to its first name. The trunk's change followed both renames, the conflict was reported at the last name, and the user kept their own version. `diff` showed the trunk's version as a deleted file under the middle name, so the answer was right. The real program reports the same conflict, and refuses `commit` and `land` until it is resolved. The model looked only at the conflicted path and under names of the base that were gone.

Now, in a conflict without markers at a path that the tip lacks, the user may also give up the landed words of a file that the commits add and that `diff` shows as deleted. The rule does not check that this is the file that was renamed. The day with the in-process seed 74110200596 failed before this change and passes with it. Another 5,000 days in one process passed too.

Four losses were planted in the working copy, all without a report. A file that could not be merged took the trunk's version, or kept the user's. A renamed file kept the user's version if it could not be merged, or always. With and without the new rule, exactly the same days failed: 6 of 100, 2 of 100, 1 of 500 and 16 of 100. With the third loss, the new model also failed on the day that had prompted the change. That needed one extra random draw in place of the one for the missing conflict, so that the rest of the day stayed the same.

**Cost.** None.

**Later corrections.** Sweeps of the real program for release 0.3.0 found these further gaps in the model. The seeds are those of the days that failed.

- A backout took back a rename, and a commit had since replaced the renamed file by a binary one (overlay, 2687682830939535161). The conflict was reported at the old name, and the commit still had the binary file. This now counts as a conflict between two of the user's own versions, if the newest commit deletes a file that an earlier commit has written. The words that leave the files must still be in a commit.
- A conflicted file was gone, and a folder had taken its name (overlay, 4499170238738866108). The model never confirmed the deletion by name, and looped. It now names each conflicted file that is gone and that `resolve .` has skipped.
- A pull was refused because such a deletion was not confirmed, and the model tried to abort that pull (plain, 3261616005203826109). It now checks that refusal like any other.
- Two of the user's versions of a binary file met in a commit above the lowest conflict (overlay, 17488193661466958361). The model looked for the older version only in the commits up to that conflict, but a pull replays all of them.
