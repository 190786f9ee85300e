# A checkout in memory did not know which files it had got

Tier 2. It was found by comparing `--method memory` with a plain checkout, and was never released.

**How it showed.** Each of these had to happen before the first command in the checkout.

- A file was purged. `status` showed the secret as added, so a `pull` could not simply replace it.
- The trunk lost the base. After `pull --reattach`, the lost land's new files counted as the user's own, and a file that the user had deleted was back without a word.
- The user deleted a file. It became a conflict, with the claim that an older version had made the checkout.

**Cause.** The node cache wrote a smaller state than a plain checkout has. It left out the list of the base's files, which the first command fetched, and the mark that tells a whole folder from a copy of an overlay's changes.
But what the trunk lists for a number can change.

**Fix.** The node cache writes the state of a plain checkout, from the listing that it already holds. The command still gets no listing. The code for a state without a list is gone.
Listing the purged files too would have been wrong for a checkout that was made after the purge, and no help with a lost base.

**Test.** `the_first_command_in_a_checkout_in_memory_knows_which_files_were_checked_out` in `crates/cli/tests/e2e/node_cache.rs`.
