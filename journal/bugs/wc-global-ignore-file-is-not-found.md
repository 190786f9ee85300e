# Git's global ignore file was not found for many ways of writing its setting

Tier 1. Cases: `wc-global-ignore-file-is-not-found`.

**How it showed.** A globally ignored file counted as added if `core.excludesFile` was set in an included file, with a space in its path, with a comment, or twice.

**Cause.** The setting was found with one regular expression, and the first match was taken.

**Fix.** The crate `gix-config` parses the system's and the user's settings and follows their includes. The last value counts. Git itself is not run.

**Test.** `the_global_ignore_file_is_found_wherever_git_finds_it` in `crates/cli/tests/e2e/working_copy/ignoring.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the fix, took it out, and saw the test fail. It found nothing.

**Cost.** If Git's settings cannot be parsed, a scan that meets a new file fails and says so.
