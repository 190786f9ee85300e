# A rebase followed a unique line into another function

Tier 1. It has no case.

**How it showed.** A draft removed the file's only `login()` from a help page. The trunk made that page public in its own way, and added an admin page with that line. A rebase then removed the login from the admin page, and kept the approvals. An edit of blank lines alone could also move to another function.

**Cause.** The rebase compared sets of edited lines, with exemptions. An edit that replaced a unique line was exempt from the comparison of the lines around it, and blank lines were left out.

**Fix.** One invariant replaces those rules. An anchor is a line that occurs once in each base, and that the edit keeps. The anchors and the ends of the file cut the old base into passages. Each passage that the edit changes must have the same bytes between the same anchors in the new base, and these passages must be in the same order. The result replaces exactly those passages as the edit did, and its own diff must show that. A passage that already has the edit's result stays as it is. [What the trunk changes outside a passage](draft-rebase-keeps-an-approval-under-an-unindented-header.md) can still alter its meaning.

**Test.** `a_rebase_does_not_follow_a_unique_line_that_the_trunk_has_moved_to_another_function` in `crates/cli/tests/e2e/review/evidence.rs` failed with the binary from before the fix. `a_merge_replaces_the_same_passages_between_the_same_anchors` in `crates/server/replica/src/service/drafts/text_merge.rs` checks the invariant for 20,000 random edits, by a search that uses no diff. It failed with the earlier rules.

**Attempt to break it.** We ran 2,700 random rebases through the HTTP API, with moved and copied blocks, blank lines, CRLF and missing final newlines. A separate search checked the invariant for the 1,022 that merged, and it held for all. The same check failed with 978f3a5. We also ran a trunk that moves the line together with both of its unique neighbours into another function. The rebase followed it there, as the invariant allows, which was [a bug of its own](draft-rebase-keeps-an-approval-under-a-new-header.md).

**Cost.** More rebases are conflicts, for example if the trunk adds a line between an edit and the nearest unique line. Of real edits from this repository's history, 913 merge, against 937 before.
