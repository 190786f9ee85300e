# `verify` passed a backup with a damaged file of a candidate

Found by an independent review of the design. Case: `ops-verify-passes-a-damaged-candidate`.

**How it showed.** `verify --backup` said that nothing was damaged, and `restore` of that backup failed.

**Cause.** Three functions named the failed files, each with its own walk over the history. The one for drafts knew only versions.

**Fix.** `named_files.rs` lists the files of lands, branches, versions and candidates. Backup, restore and `verify` read from that list, and `verify` reports from the same list.

**Cost.** None.

**Test.** `verify_names_a_damaged_file_of_a_candidate_in_a_backup` in `crates/cli/tests/e2e/queue/candidates.rs`.
