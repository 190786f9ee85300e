# A rebase kept an approval although the trunk had changed a decorator above the edited one

Tier 1. It has no case.

**How it showed.** An approved draft removed `@login`, the last of three decorators of a page. Another approved land changed the first, `@route('/help')`, to `@route('/admin')`. A rebase kept the approval, and the admin page lost its login. An edit of the function's first line was merged in the same way.

**Cause.** The merge compared [the less indented headers above an edit](draft-rebase-keeps-an-approval-under-a-new-header.md), and [the rest of a header beneath it](draft-rebase-keeps-an-approval-above-another-function.md). If the edit lay within a header, nothing compared the start of that header, unless [the edit reached into the body](draft-rebase-misses-the-decorator-of-an-edited-header.md).

**Fix.** The merge notes whether the bases differ in the equally indented lines that lead up to an edit. If they do, and that run goes on to head a deeper line, the rebase is a conflict.

**Test.** `an_edit_of_a_header_does_not_merge_beneath_another_decorator` in `crates/server/replica/src/service/drafts/text_merge.rs`. It failed in a copy of the module without the new comparison. In 200,000 merges of random texts, each result was either the same as before or a conflict.

**Attempt to break it.** We ran 18 variants against a cluster. They covered CRLF, tabs, Java and Rust attributes, comments, decorators of several lines, added and removed decorators, and edits of the signature, an argument and the body. Each landed on the old approval at 90c934e, and none does now. Changes to another function or to an import still merge. We also read and ran the open case `draft-rebase-keeps-an-approval-under-an-unindented-header`. Its first form has the same text and check as before, any one form makes it fail, and all five show the bug.

**Cost.** More rebases are conflicts, such as an edit of a statement before an `if`, when the trunk has changed an earlier statement of that paragraph. We undid the first of two successive edits in 3,932 pairs from this repository's history, without Markdown files. 2,035 pairs merged before, and 2,009 merge now, which is 1.3% fewer.
