# After an accepted loss, a JSON land on a lost base overwrote a newer land

Tier 2. Cases: `log-json-land-on-a-lost-base-overwrites`.

**How it showed.** A script read land 1, which `accept-data-loss` then gave up. A colleague landed the same file as the new land 1. The script's land on base 1 was accepted, and replaced the colleague's text. A JSON save of a draft, and a running `import git`, had the same gap.

**Cause.** These requests named their base by its number alone. The request of a writer who read the lost land is equal, byte for byte, to that of a writer who read its successor. So no fix can accept every honest request of that form.

**Fix.** A JSON land or save may send `base_id`, and `import git` always does. A request without it is in doubt if its token is older than the newest loss. It is then refused if one of its paths was touched between the last number that every loss has kept and its base. From feature level 4 on, the state records that number, which leaves out the lands that the survivor did not know to have committed. Without a record of every loss the number is 0. A newer token is trusted, as after a restore.

**Test.** `a_change_that_was_written_on_a_lost_land_does_not_overwrite_its_successor` in `crates/cli/tests/e2e/review/lost_data.rs`, which failed against a binary without the fix. A test in `kept_numbers.rs` covers repeated losses. `caches_forget_the_lands_that_the_operator_gave_up` now sends `base_id`, and `tools/check` expects the refusal and then takes a new token. The simulation's clients take a new token when they are refused. No test loses data in the middle of an import.

**Attempt to break it.** An independent review ran a land that asserted a file which only the lost land had changed. [It was accepted](unchanged-holds-for-a-file-of-a-lost-land.md), which is fixed. An override by a majority [recorded no kept numbers](a-majority-with-an-older-disk-reuses-a-version-number.md), which is fixed too. The review read the save with a parent, the import and the changed tests and checkers, and found no fault. The test in `kept_numbers.rs` failed when earlier losses were ignored.

**Cost.** After a loss, honest scripts with older tokens are refused too, until they send `base_id` or get a new token. An import makes one more read for each batch. The state and the command that follows a loss each have a new field.
