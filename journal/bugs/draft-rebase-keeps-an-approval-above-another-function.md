# A rebase kept an approval although the trunk had put another function beneath the edited decorator

Tier 1. Cases: `draft-rebase-keeps-an-approval-above-another-function`.

**How it showed.** An approved draft removed `@login`, the second of three decorators of a help page. Another approved land put an admin page beneath those decorators. A rebase kept the approval, and the admin page lost its login.

**Cause.** The merge compares the text [up to the nearest unique line](draft-rebase-follows-a-line-into-another-function.md) on each side of an edit, and [the headers above it](draft-rebase-keeps-an-approval-under-a-new-header.md). If the edited line was itself part of a header, nothing compared the rest of that header beyond the next unique line.

**Fix.** The merge also reads both bases once from the bottom. It takes the runs of equally indented lines that go on beneath an edit, at the edit's indentation and at each smaller one. Each run must be equal in both bases down to its last line that heads a deeper line, or the rebase is a conflict. The smaller indentations cover an argument of a decorator that has several lines. A function on a single line heads nothing, so it remains [a header that indentation does not mark](draft-rebase-keeps-an-approval-under-an-unindented-header.md).

**Test.** `an_edit_of_a_decorator_does_not_merge_above_another_function` in `crates/server/replica/src/service/drafts/text_merge.rs`. It failed in a copy of the module without the new comparison. The module's property test passed 2,000,000 cases. In a million random merges of indented texts, each result was either the same as before or a conflict.

**Attempt to break it.** We ran the case, which holds, and which shows the bug on 90c934e. We ran variants on the merge alone, each also with CRLF, with tabs and without a final newline. It refuses an added decorator, an edit of the first line, two edits, a comment among the decorators, and a brace on a line of its own. It missed [a changed decorator above the edited one](draft-rebase-keeps-an-approval-beneath-another-decorator.md), which is now fixed. It still misses a function on a single line, a blank line or an unindented comment within the header, and an argument on a line of its own. Those were [fixed later](draft-rebase-keeps-an-approval-in-another-section.md). In 200,000 merges of random texts, with empty files and mixed line ends, nothing panicked, and each result was the same as before or a conflict. The new pass added no measurable time for texts of up to 4 MB with 2,000 levels of indentation. The server merges files of at most 1 MiB. The worst crafted text of that size cost about a second, in the older search for the headers above an edit. The diff itself is slower, before and after the fix: a merge of 250,000 random, often repeated lines took 6 to 11 seconds on a loaded machine.

**Cost.** More rebases are conflicts, such as an edit of a statement if the trunk has changed an `if` further down in its paragraph. A paragraph can be long. YAML without blank lines is one, and so is a Lisp file or a C# class in which a bracket follows each blank line. There, a job or a function that the trunk adds anywhere beneath the edit is a conflict. We took 3,617 pairs of successive edits of one file from this repository's history, in which `git merge-file` can undo the first edit alone.

| What must stay the same beneath an edit | Pairs that merge | Fewer than before |
|---|---|---|
| Only the passage, as before | 3,201 | |
| Also the rest of a header of the edit's indentation | 3,108 | 2.9% |
| Also the rest of the less indented headers, which we chose | 3,090 | 3.5% |
| Also the lines of those runs that head nothing | 2,749 | 14% |
