# A rebase kept an approval although the trunk had put the edited lines under another header

Tier 1. Cases: `draft-rebase-keeps-an-approval-under-a-new-header`.

**How it showed.** An approved draft removed the login from a help page. Another approved land made the end of that function an admin page, and left the unique lines around the login as they were. A rebase kept the approval, and the admin page lost its login.

**Cause.** The rebase made exactly the approved edit between the same two unique lines. The trunk had changed what those lines mean, from outside them.

**Fix.** An edit must lie under the same headers in both bases, or the rebase is a conflict. A line's header is the nearest less indented line above it, with the lines of the same indentation that lead up to that line. That covers a decorator, a signature of several lines, a brace on a line of its own, and the `if` of an `else`. The rule is part of the merge, so it also holds over a series of rebases. A conflict was chosen over a lapsed approval, because a clean rebase promises to keep approvals and results. [A header that indentation does not mark](draft-rebase-keeps-an-approval-under-an-unindented-header.md) is still missed.

**Test.** `an_edit_does_not_merge_under_other_headers` in `crates/server/replica/src/service/drafts/text_merge.rs`. It failed with the comparison of headers taken out.

**Attempt to break it.** We read the rule against edits of several lines, and found that [an edited header hid its decorator](draft-rebase-misses-the-decorator-of-an-edited-header.md).

**Cost.** More rebases are conflicts. We took 2,494 pairs of successive edits of one file from this repository's history, which `git merge-file` merges in either order.

| What must stay the same | Pairs that merge | Fewer than before |
|---|---|---|
| Only the passages, as before | 2,348 | |
| Also the nearest less indented lines | 2,316 | 1.4% |
| Also the lines that lead up to those, which we chose | 2,245 | 4.4% |
| Also every earlier line of a header's indentation in its block | 1,720 | 27% |
