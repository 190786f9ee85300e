# `undo --to` could not bring back some files

The promise is that every byte that was on the disk when a command began can be brought back with `undo`.
[A search](../../tools/check/lost_work/README.md) that was written from that promise and the user's documents found these bugs, unless a section says otherwise.

## A pull in a large checkout took no snapshot

**How it showed.** Two of the search's first twelve sessions failed. In a checkout of 2,100 files, the user edited a file, pulled, and edited that file again. `undo --to` the pull gave the second version, and the first was gone.

**Why.** To save the scan, a pull that met no local work took no snapshot, and borrowed the next one. Now every pull takes its own. [Journal 190](../190-the-cost-of-a-snapshot.md) has the cost.
The test is `a_pull_in_a_large_checkout_keeps_the_edits_that_it_does_not_meet`.

## A lost base made all earlier snapshots unreachable

**How it showed.** This one was found by reading. After `pull --reattach` had left a lost base, `undo --to` any operation on that base was refused, with the advice to reattach. So work that had been reverted before the loss was gone.

**Why.** Going back always moved to the operation's base. Now `undo --to` stays on the present base if the old one is lost, and writes the files of the operation's work.
They become conflicts, because they may lack what colleagues have landed since. The test is `files_from_before_the_loss_come_back_as_conflicts`.

## An ignored file was merged into the restored one

**How it showed.** `undo --to` had to write a file where the user now had an ignored one. It gave conflict markers, and not the logged file.

**Why.** No snapshot holds an ignored file, so the move took that file for an edit that had come late. Now it moves aside to a `~local` name. The test is `going_back_moves_an_ignored_file_out_of_the_way`.

## A second replay moved a waiting file aside

**How it showed.** The user replaced a folder by a file, and a colleague changed a file in that folder. After the pull, `shelve` and `unshelve` made a further conflict, with a `~local` name. Nothing was lost.

**Why.** A replay handles deletions first. A conflicted deletion shows markers, so the second replay took it for a written file, and met the new file before the conflict that this file had to wait for.
The test is `a_file_that_replaces_a_conflicted_folder_still_waits_after_another_replay`.

## Taking back a pull did not give back an ignored file

**How it showed.** This one was found by hand. A colleague landed a file under the name of the user's ignored `.env`, and the pull made a conflict of the two.
`undo` then left markers in that file, and `pull --abort` removed it, with only a copy of the markers in `displaced`. A new file of over 100 MiB stayed a conflict after `undo`.

**Why.** The pull's snapshot lacks such a file, which enters the log with the merge that follows. Both commands now read it from there. They write it without adding it to the work, so it stays ignored.
The test is `taking_back_a_pull_gives_back_a_hidden_file_that_it_has_merged`.
