# One lost content of a draft stopped the backup of all drafts

Tier 2. Cases: `draft-one-lost-content-stops-the-backup-of-all-drafts`.

**How it showed.** The blob store lost one content of an abandoned draft. Every later backup failed, and a restore lacked all later reviews.

**Cause.** The backup returned at the first content that it could not copy, before it stored the events.

**Fix.** The backup copies all other contents, stores the events, and lists the lost files in its index. It then exits 1 and names them. Each later run asks for them again. `restore` and `verify --backup` accept exactly the listed gaps, and name them. A cluster that does not answer still stops the run.

**Test.** `a_lost_content_of_one_draft_is_reported_and_all_else_is_backed_up` in `crates/cli/tests/e2e/backups.rs`. It failed against the program of a0f6f1e.

**Attempt to break it.** An independent review found two ways in which the list of lost files became wrong, after a repair and after a run of a0f6f1e. [Both are fixed](backup-misjudges-its-lost-files.md).

**Cost.** The program of a0f6f1e cannot restore a backup while that backup lists a lost file.
