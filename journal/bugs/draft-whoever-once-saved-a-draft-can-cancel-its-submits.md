# Whoever had once saved a draft could cancel its submits

**Tier** 2. **Found by** a review of who may end a waiting submit.

**How it showed.** Eve saved a version over Ada's draft, unasked. Ada saved her own files again, and submitted them. Eve could cancel that submit, and each later one.

**Cause.** Saving is the only way to join a draft, and nothing ever ended an author's rights.

**Fix.** A save with exactly the files and the message of an earlier version undoes the saves in between. Somebody whose saves are all undone may not cancel or displace a submit, or abandon the draft. Their approval still does not count. The rule reads the versions, so it stores nothing, and covers existing drafts.

These options were rejected by reasoning:

| Option | Why it fails |
|---|---|
| Only authors may save | It ends `draft take`, and the bots that fix a draft |
| Only the first author, the last saver and the submitter may cancel | A colleague whose lines are still in the draft could not withdraw them |
| An author may cancel only while a file of theirs is in the draft | Once somebody else has edited that file, the server cannot tell whether their lines remain |

**Cost.** A save that both undoes the stranger's work and changes something else removes nobody. A colleague whose work is undone, and then brought back with further edits, must save again or block to stop the draft. The web view still offers a removed author the buttons, and shows the refusal.

**Test.** `an_author_whose_save_was_undone_cannot_end_a_submit`.
