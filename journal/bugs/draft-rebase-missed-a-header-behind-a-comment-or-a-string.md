# A rebase kept an approval because a comment or a long string hid the edit's header

Tier 1. It has no case.

**How it showed.** A draft removed the login from a Python function, and the trunk renamed that function from `help` to `admin`. The two merged if an unindented string with a blank line stood above the login. They also merged beneath `case help: // A page.`, and in a C function with a label and with a comment after its opening brace.

**Cause.** [The context of an edit](draft-rebase-keeps-an-approval-in-another-section.md) took a brace or a colon for the start of a block only at the very end of a line. It took the lines of a string for statements, which ended the function.

**Fix.** Each text is read a second time. That reading allows a comment after the brace or colon, and puts the lines between triple quotes deeper than the line that begins them. An edit must keep its context in both readings, so a wrong guess can only cause a conflict.

**Test.** `a_comment_or_a_long_string_does_not_hide_a_header` in `crates/server/replica/src/service/drafts/text_merge.rs` failed in a copy of the module without the second reading. In 100,000 merges of random texts, nothing panicked, and nothing merged that had been a conflict.

**Attempt to break it.** An independent review sent 15 hostile texts and 7 everyday ones through a cluster, with either edit as the draft. They covered CRLF, tabs, both kinds of triple quotes on one line, and marks within a string. The program of ad0f2c6e merged all of them. Four hostile texts still merged. One showed that [a colon at the end of a comment hid a brace](draft-rebase-took-a-comments-colon-for-a-label.md), which is fixed. Two had no space before the comment, and one had stray triple quotes. Those belong to [the open bug](draft-rebase-keeps-an-approval-under-an-unindented-header.md). One everyday text was refused, as the cost below describes.

**Cost.** A merge reads its texts once more. We made 1,865 pairs of random edits of this repository's Rust and Python files, and as many merged as before. Triple quotes that never end, as in Rust's `r#"""#`, put the rest of the file into their function. A change of that function's header then conflicts with the edits beneath it.
