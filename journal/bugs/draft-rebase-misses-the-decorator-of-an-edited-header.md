# A rebase missed a changed decorator if the draft also edited the header beneath it

Tier 1. It has no case.

**How it showed.** A draft changed a function's signature and removed the login from its body. The trunk changed the first of the function's two decorators. The texts merged, which keeps an approval, although the removal alone was a conflict.

**Cause.** The merge [compared the headers](draft-rebase-keeps-an-approval-under-a-new-header.md) of a passage's first edited line only. An edited header can begin above the passage, and the lines that lead up to it do not head that first line.

**Fix.** The merge compares the headers of every line from the first edit of a passage to its last, before and after the edit.

**Test.** `an_edit_of_a_header_and_its_body_does_not_merge_under_another_decorator` in `crates/server/replica/src/service/drafts/text_merge.rs`. It failed in a copy of the module without the new comparison. Its texts merged in a rebase by the binary from before the fix, and are a conflict now.

**Attempt to break it.** We ran six edits of a signature and its body against a changed, added or removed decorator. All were conflicts, and one merged with an unrelated change. An edit of the header alone still merged, [even above another function](draft-rebase-keeps-an-approval-above-another-function.md).

**Cost.** A few more rebases are conflicts. We did not count them.
