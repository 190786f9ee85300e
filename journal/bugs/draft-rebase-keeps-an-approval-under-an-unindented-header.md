# A rebase kept an approval under a header that looks like any other statement (open)

Tier 1. Cases: `draft-rebase-keeps-an-approval-under-an-unindented-header`.

**How it showed.** An approved draft removed the line `User login` for `Host help` from an SSH configuration without indentation. Another approved land began `Host admin` two lines above. A rebase kept the approval, and the admin host lost its line. The case also renames the host, and changes `FROM` in an earlier paragraph of a Dockerfile.

**Cause.** The server knows no language, and neither indentation nor punctuation marks these headers. It misses such a line in a list of lines with the same shape, and in an earlier paragraph of the same block. Other examples are `package` in Java, `private` in Ruby, and a setting that names its record. So is a header that begins like a decorator or a comment, such as `@implementation` in Objective-C.

The reverse happens too. Unindented text after a blank line is taken for a header, and hides the real one. Examples are a here-document in Ruby, and the unindented arguments of a decorator. A `[section]` that is indented more than the lines beneath it is taken for a comment at the end of a block. A comment hides the colon of an unindented `case` if a tab or nothing stands before that comment. Triple quotes within a short string make the server miss a later long string. The case has a form for each of these five.

**Attempt.** Each edit must now [keep its whole context](draft-rebase-keeps-an-approval-in-another-section.md). That ended all five earlier forms of this case, and refuses 35% more of real merges.

**Why it stays.** No rule that reads only the text can end the rest and keep [the promise of a clean rebase](../../docs/guides/review.md#when-the-trunk-has-moved-on). Take a file of lines with two words each, in which the draft edits one line and the trunk edits another further up. If the lines are independent, that is the plainest clean merge, and the tests of that promise require it to keep its approvals. If the upper line is `Host help`, it is this bug. The two files differ only in their words. The same holds for an added line, and for an `import` and a `FROM` in an earlier paragraph. A list of the words that begin a section would only move the limit. Even refusing every merge would not end the harm, because a land in another file can route the admin page to the same section.

**Whether a fix is left to try.** None that ends the bug. Somebody else checked the argument, and ran the case. The form `renamed-host` becomes a merge that the scenario `rebase_again_and_again` requires if only its words are replaced, so a rule that knows no words must treat both alike. Refusing all added lines or all earlier paragraphs would end the other two forms, and leave that one. Misleading indentation is alike, because the last word of a here-document above indented code looks like `Host admin` above its indented settings. Where punctuation does tell, [the rule now uses it](draft-rebase-missed-a-header-behind-a-comment-or-a-string.md).

**What helps.** An owner approves the trunk's change too, and a test of `N+d7` runs the two changes together. Indenting the lines of a section makes the server see its header.
