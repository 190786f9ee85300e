# `backout` undid only a part of a land whose file had been renamed since

Tier 1. Cases: `wc-backout-ignores-a-later-rename`.

**How it showed.** `backout` exited 0, and the file that the land had added was still there under its later name.

**Cause.** The steps were applied by path alone. A deletion that found nothing counted as done.

**Fix.** Each step follows its file through later lands and local commits. A checkout grows to hold the new name. If two steps would meet at one path, the backout is refused.

**Test.** `a_backout_follows_landed_and_local_renames` and `a_backout_follows_a_rename_out_of_the_paths_of_a_checkout` in `crates/cli/tests/e2e/working_copy/pulling.rs`. They failed without the fix.

**Attempt to break it.** An independent review backed out lands under eleven histories of renames, in a checkout and in a mount, including chains, swaps and reused names. No backout lost a later change. If a renamed file is copied back unchanged to its old name, only that copy is changed.

**Cost.** `backout` asks for the history of each file that has changed since the land.
