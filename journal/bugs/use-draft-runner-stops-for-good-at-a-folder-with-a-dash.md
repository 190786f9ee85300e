# A folder named like an option stopped the example runner for good

**Tier** 3. **Found by** an independent test of the clients.

**How it showed.** A draft had the file `-p/file`. The runner exited at every start, and tested no later draft.

**Cause.** `cat` took `-p/POLICY` for an option.

**Fix.** The path follows `--`. A `POLICY` that cannot be a file, such as a folder of that name, counts as absent.

**Cost.** None.

**Test.** `odd_names_neither_stop_the_draft_runner_nor_hide_another_project_from_it`.
