# An ignored folder counted when an edited file was renamed onto it

Tier 2. An independent test of the clients found it.

**How it showed.** One pull removed the rule for the folder `env`, and moved the edited file `tools/env` to that name. The files in `env~local` then counted as new, and `pull --abort` did not bring the folder back.

**Cause.** Files of the local work are not kept hidden. The file `env` was matched as a prefix, and so exempted everything in the folder `env`.

**Fix.** Only a file of exactly that name is exempt.

**Cost.** None.

**Test.** `an_ignored_folder_stays_hidden_when_an_edited_file_takes_its_name` in `crates/cli/tests/e2e/working_copy/hidden_work.rs`.
