# A pull with edits failed while the replicas derived their path history

**Who found it.** A review of the upgrade's costs.

**How it showed.** If the history of paths was unavailable, so was a pull with an edited file across two or more lands. Each replica derives that history again after an upgrade.

**Cause.** Following a file had no other source.

**Fix.** The pull then reads the changes of each land that it crosses, and applies the same rule.

**Cost.** One request for each land, after the retries of the first request have run out. `pull --to` an older land, `pick`, `backout` and the server's merges still wait for the history.

**Test.** `a_pull_follows_files_while_the_trunk_has_no_path_history` in `crates/client/working-copy/tests/working_copy/identity.rs`.
