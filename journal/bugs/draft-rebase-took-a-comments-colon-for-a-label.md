# A rebase kept an approval because a comment's last colon hid an opening brace

Tier 1. It has no case.

**How it showed.** A draft removed the login beneath a label in a C function, and the trunk renamed that function from `help` to `admin`. The two merged if the function began with `void help() { // Steps:`. They were a conflict if the comment ended in a full stop.

**Cause.** [The reading that allows for comments](draft-rebase-missed-a-header-behind-a-comment-or-a-string.md) looked for a comment only if the whole line ended in neither a brace nor a colon. So it took this line for a label, whose block ended at the next label.

**Fix.** In that reading, a brace or a colon before the comment decides, however the comment ends. A later fix lets a brace at the end of the line decide first.

**Test.** `a_comment_or_a_long_string_does_not_hide_a_header` in `crates/server/replica/src/service/drafts/text_merge.rs` has this text now. It failed without the fix.

**Attempt to break it.** An independent review ran 260,000 random merges through copies of the module from before and after the fix. The fix refused 2,595 more and merged 71 more. Some of those were wrong, because [a colon within a string hid a brace](draft-rebase-took-a-colon-in-a-string-for-a-label.md), which is fixed.

**Cost.** Such a rebase is a conflict.
