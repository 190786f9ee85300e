# `--reuse` removed its folder, or could not enter it

Cases: `job-reuse-opens-a-private-folder-to-everyone`, `job-reuse-fails-every-second-job-in-a-given-folder`, `job-closed-folder-stops-reuse-and-forced-release`.

**Who found it.** An independent test of checkouts and caches.

**How it showed.** A private folder became readable by everyone. In a parent that the user could not write to, every second job failed. After `chmod -R 644`, neither `--reuse` nor `release --force` worked.

**Cause.** An overlay was replaced by a whole release, which removes the folder. The lock was taken before the owner's rights were given back.

**Fix.** `--reuse` resolves the folder's real path once, and only empties the folder. `release` accepts an emptied folder that it may not remove, and leaves one that a symlink names. A forced removal gives the owner's rights back first.

**Cost.** None.

**Test.** `a_reused_folder_stays_the_same_private_folder_by_whichever_path_it_is_named` in `crates/cli/tests/e2e/next_job.rs`, and `a_user_who_owns_only_the_folder_reuses_and_releases_it_even_after_closing_it` in `crates/cli/tests/e2e/containers/mod.rs`.
