# `--unchanged` through a linked folder guarded nothing

Tier 1. An independent test of the clients found it.

**How it showed.** With `current` as a link to `v2`, `--unchanged api/current/schema.json` landed although that file had changed.

**Cause.** The path exists on the disk, so it passed the check, but the trunk has no file there.

**Fix.** `land` also guards each link on the way, and the place where the path ends.

**Cost.** Each such link counts towards the limit of guarded paths.

**Test.** `unchanged_guards_the_links_on_its_path_and_their_target` in `crates/cli/tests/e2e/working_copy/hidden_work.rs`.
