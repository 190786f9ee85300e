# A rebase kept an approval although the trunk had put the edited lines into another section (open)

Tier 1. Cases: `draft-rebase-keeps-an-approval-under-an-unindented-header`.

**How it showed.** An approved draft removed the login from the section `[help]` of an INI file. Another approved land began a section `[admin]` two lines above. A rebase kept the approval, and the admin section lost its login.

**Cause.** The server knows no language. It [compares the headers that indentation marks](bug-draft-rebase-keeps-an-approval-under-a-new-header.md), and here nothing marks one. In indented code, an unindented comment, label or `#ifdef` after a blank line is taken for the header of what follows, and hides the real one in the same way.

The case shows four more forms. In each, the draft removes the decorator `@login`, and the trunk turns the help page into an admin page. Each form also hides such a change above an edit.

| Form | Why indentation does not tell |
|---|---|
| The function is on a single line. A field with attributes is alike. | It heads no deeper line, so it looks like the next statement. |
| A blank line stands between the decorators and the function. | The function looks like the start of the next paragraph. |
| An unindented comment stands between the decorators and a method. | The comment looks like the end of the class. |
| The trunk changes a decorator's argument that has a line of its own. | The argument looks like the body of an `if` before its `else`. |

**Attempt.** That comparison closed the hole for indented code, and refuses 4.4% more of real merges. Comparing every earlier line of a header's indentation refused 27% more, and still missed this case. [Beneath an edit](bug-draft-rebase-keeps-an-approval-above-another-function.md), comparing the lines that head nothing refused 14% more. We have not tried a rule for the other three forms.

**Why it stays.** Take two trunks that add one unindented line in the same place above an unindented edit. In one it is a setting, and in the other a header. The server must treat them alike, at any distance from the edit. If it refuses both, no edit of such a file merges with an edit above it, and [the promise of a clean rebase](../docs/guides/review.md#when-the-trunk-has-moved-on) is void. A list of what headers look like would only move the limit. Even refusing every merge would not end the harm, because a land in another file can route the admin page to the same section.

**What helps.** An owner approves the trunk's change too, and a test of `N+d7` runs the two changes together.
