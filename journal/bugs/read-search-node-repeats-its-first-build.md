# A search node that restarted during its first build began again

Tier 3. It has no case.

**Who found it.** It was among the known issues of search.

**How it showed.** A restart or one failed fetch discarded all segments of the run that was being built.

**Cause.** The catalog listed only whole runs.

**Fix.** The node builds one segment for each builder, and then lists them as an unfinished run. It continues after that run's last path. Searches do not read an unfinished run, and purges rewrite it like any other.

**Cost.** The builders wait for each other after each step, which was not measured. A restart loses at most one step, which is up to 2 GiB of text.

**Test.** `a_restart_keeps_an_unfinished_run_which_counts_only_once_it_is_complete`, which failed when the unfinished run was not loaded.
