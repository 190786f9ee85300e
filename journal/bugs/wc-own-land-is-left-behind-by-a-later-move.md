# The files of the user's own land were reported as left behind

Tier 3, and new since 0.2.0. The random test `every_kind_behaves_like_a_plain_folder_and_lands_what_it_shows` found it, with the seeds 5571923406034582028 and 7320241021580334605.

**How it showed.** A commit added `old/added`, and an uncommitted edit moved `old/main` to `new/main`. After `land`, `old/added` was a conflict "with another land", although nobody else had landed.
The reverse happened too. If the commit deleted a file of `old` and the edits moved the rest, somebody else's new file in `old` was no conflict, and stayed behind.

**Cause.** A folder counts as moved if the work leaves no file in it. That was judged from the old base and from the work that was left after the landed commits had been taken out. The files of those commits were in neither.

**Fix.** The transaction remembers the files of the commits that it takes out, and `mark_left_behind` counts them as the user's. It uses the local commits and not the lands, because somebody else may have added a file to a draft.
This covers `land`, a `pull` after a submit, and `unshelve`.

**Cost.** None.

**Tests.** `the_files_of_our_own_land_are_not_left_behind_by_a_later_move` and `a_file_that_our_own_land_deletes_does_not_keep_its_folder_in_place` in `crates/client/working-copy/tests/working_copy/identity.rs`.

An independent test of the clients met the same fault in plain use: after the submit of a lower draft, a pull called that draft's file left behind.
