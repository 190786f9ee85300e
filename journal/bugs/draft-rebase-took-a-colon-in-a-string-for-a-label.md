# A rebase kept an approval because a colon within a string hid an opening brace

Tier 1. It has no case.

**How it showed.** A function began with `void help(s = "a: #b") {`, and held a long string with an unindented `}`. One edit removed the login beneath a label in it, and the other renamed the function. The two merged. No release has this cause, although commit ad0f2c6e merges the same text for another reason.

**Cause.** Since [an earlier fix](draft-rebase-took-a-comments-colon-for-a-label.md), a colon before a comment outranked a brace at the end of the line. The server took ` #b") {` for a comment, and the line for a label. The plain reading saw the brace, but ended the function within the long string.

**Fix.** A line that ends in a brace always opens a block, as it did before that fix.

**Test.** `a_comment_or_a_long_string_does_not_hide_a_header` in `crates/server/replica/src/service/drafts/text_merge.rs` has this text now. It failed in a copy of the module without the fix. Of 310,000 random merges, nine succeed that were conflicts before both fixes. In each, a closing brace has ended the renamed block above the edit.

**Attempt to break it.** An independent review ran this text and 15 variants through a cluster, with an approved removal of the login and an approved renaming. The login stayed in this text and in 13 variants. Those had other comment signs or quotes in the string, CRLF, trailing blanks, a body without the long string, or a comment that ends in a brace after a label or a brace. Edits of two separate functions still merged. Two variants lost the login on the old approval. Both begin with `void help(s = "a: #b") { // A page.`, where the string still hides the brace because a real comment follows. Commit ad0f2c6e loses the login in all 16 texts, the one of this bug included. So the two are no new fault, and belong to [the open bug](draft-rebase-keeps-an-approval-under-an-unindented-header.md), in which a comment hides a header.

**Cost.** A label whose comment ends in a brace is again taken for the start of a block. That belongs to [the open bug](draft-rebase-keeps-an-approval-under-an-unindented-header.md).
