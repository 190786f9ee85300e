# A rebase kept an approval although the trunk had put the edited lines under another header (open)

Tier 1. Cases: `draft-rebase-keeps-an-approval-under-a-new-header`.

**How it showed.** An approved draft removed the login from a help page. Another approved land made the end of that function an admin page, and left the unique lines around the login as they were. A rebase kept the approval, and the admin page lost its login.

**Cause.** The rebase makes exactly the approved edit between the same two unique lines. The trunk has changed what those lines mean, from outside them.

**Why it stays.** The server knows no language, so it can tell only which lines are equal. Take two trunks that add one new line in the same place above the edit. In one it is a comment, and in the other a header. The server must treat them alike, at any distance from the edit. If it refuses both, or drops the approval for both, no approval survives a merge of texts, and [the promise of a clean rebase](../docs/guides/review.md#when-the-trunk-has-moved-on) is void. A wider context only moves the limit, and indentation marks a header in some languages only. Even refusing every merge would not end the harm, because a land in another file can route the admin page to the same function.

**What helps.** An owner approves the trunk's change too, and a test of `N+d7` runs the two changes together.
