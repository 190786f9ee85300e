# A name such as `d1` meant a local commit to one command, and a version to another

Tier 1. Cases: `use-ambiguous-name-picks-the-wrong-change`.

**How it showed.** `show d1` showed the user's own commit, whose id began with `d1`, and `submit d1` then landed a colleague's draft. The same clash failed an end-to-end test in about 2% of its runs.

**Cause.** `show` preferred any start of a commit's id, and the commands for drafts preferred a version. A draft could also have an id such as `d2`.

**Fix.** All commands find a local commit through one function, in which a name that reads as a version never names a commit. An older commit's whole short id that reads as a version is refused, and so is a start that two commits share. No new commit gets an id that starts with `d`, and a replica refuses a new draft whose id reads as a version.

**Test.** `a_name_like_d1_means_the_version_in_every_command` in `crates/cli/tests/e2e/review/names.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the fix, and found nothing.

**Cost.** A new draft cannot have an id such as `d7`. An old draft with such an id is named by one of its versions.
