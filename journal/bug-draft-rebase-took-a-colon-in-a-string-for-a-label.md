# A rebase kept an approval because a colon within a string hid an opening brace

Tier 1. It has no case.

**How it showed.** A function began with `void help(s = "a: #b") {`, and held a long string with an unindented `}`. One edit removed the login beneath a label in it, and the other renamed the function. The two merged. No release has this bug.

**Cause.** Since [an earlier fix](bug-draft-rebase-took-a-comments-colon-for-a-label.md), a colon before a comment outranked a brace at the end of the line. The server took ` #b") {` for a comment, and the line for a label. The plain reading saw the brace, but ended the function within the long string.

**Fix.** A line that ends in a brace always opens a block, as it did before that fix.

**Test.** `a_comment_or_a_long_string_does_not_hide_a_header` in `crates/server/replica/src/service/drafts/text_merge.rs` has this text now. It failed in a copy of the module without the fix. Of 310,000 random merges, nine succeed that were conflicts before both fixes. In each, a closing brace has ended the renamed block above the edit.

**Attempt to break it.** None yet.

**Cost.** A label whose comment ends in a brace is again taken for the start of a block. That belongs to [the open bug](bug-draft-rebase-keeps-an-approval-under-an-unindented-header.md).
