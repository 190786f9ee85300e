# A rebase kept an approval under a header that looks like any other statement (open)

Tier 1. Cases: `draft-rebase-keeps-an-approval-under-an-unindented-header`.

**How it showed.** An approved draft removed the line `User login` for `Host help` from an SSH configuration without indentation. Another approved land began `Host admin` two lines above. A rebase kept the approval, and the admin host lost its line. The case also renames the host, and changes `FROM` in an earlier paragraph of a Dockerfile.

**Cause.** The server knows no language, and neither indentation nor punctuation marks these headers. It misses such a line in a list of lines with the same shape, and in an earlier paragraph of the same block. Other examples are `package` in Java, `private` in Ruby, and a setting that names its record. So is a header that begins like a decorator or a comment, such as `@implementation` in Objective-C.

**Attempt.** Each edit must now [keep its whole context](bug-draft-rebase-keeps-an-approval-in-another-section.md). That ended all five earlier forms of this case, and refuses 35% more of real merges.

**Why it stays.** No rule that reads only the text can end the rest and keep [the promise of a clean rebase](../docs/guides/review.md#when-the-trunk-has-moved-on). Take a file of lines with two words each, in which the draft edits one line and the trunk edits another further up. If the lines are independent, that is the plainest clean merge, and the tests of that promise require it to keep its approvals. If the upper line is `Host help`, it is this bug. The two files differ only in their words. The same holds for an added line, and for an `import` and a `FROM` in an earlier paragraph. A list of the words that begin a section would only move the limit. Even refusing every merge would not end the harm, because a land in another file can route the admin page to the same section.

**What helps.** An owner approves the trunk's change too, and a test of `N+d7` runs the two changes together. Indenting the lines of a section makes the server see its header.
