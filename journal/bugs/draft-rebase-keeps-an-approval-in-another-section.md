# A rebase kept an approval although the trunk had put the edited lines into another section

Tier 1. It has no case.

**How it showed.** An approved draft removed the login from the section `[help]` of an INI file. Another approved land began a section `[admin]` two lines above. A rebase kept the approval, and the admin section lost its login. A draft that removed the decorator `@login` was carried to another function in four more forms: the function was on a single line, a blank line or an unindented comment stood beneath the decorators, or the trunk had changed an argument on a line of its own. The same happened with the roles exchanged, when the draft renamed a header and the trunk edited a line beneath it.

**Cause.** The merge [compared only the headers that indentation marks](draft-rebase-keeps-an-approval-under-a-new-header.md), and only for the draft's edits.

**Fix.** Each edit of either side must keep its context, which `crates/server/replica/src/service/drafts/paragraphs.rs` defines generously. It is the edit's whole paragraph, the openers of the blocks around it, and each earlier line in those blocks that could begin a section. A line that begins with punctuation is not trusted to obey indentation. It ends no block, it belongs to the next statement, and it counts as a section unless it is known as a decorator or a comment. Only a list of lines with one shape may be edited by both sides. Anything else is a conflict. The rule is left out for a file that was amended in a lower draft, because its approvals and results lapse anyway, and [a working copy cannot resolve that conflict](draft-conflict-with-its-parent-cannot-be-merged.md). [A header that looks like any other statement](draft-rebase-keeps-an-approval-under-an-unindented-header.md) is still missed.

**Test.** `approved_edits_of_a_header_and_of_what_it_heads_do_not_merge` and `an_approved_edit_does_not_merge_with_a_new_section_above_it` in `crates/server/replica/src/service/drafts/text_merge.rs` try 20 texts and 6 kinds of new section, with either edit as the draft. Both failed in a copy of the module without the comparison of contexts. `a_rebase_does_not_carry_an_approved_edit_into_another_section` in `crates/cli/tests/e2e/review/evidence.rs` sends the first form through a cluster. In 300,000 merges of random texts, nothing panicked, and each result was the same as before or a conflict. The five forms were those of the case `draft-rebase-keeps-an-approval-under-an-unindented-header`. They hold now, so the case has been narrowed to the forms that remain.

**Attempt to break it.** We ran 31 hostile texts and 27 everyday ones through the merge alone, with either edit as the draft. That found [headers that a comment or a long string hid](draft-rebase-missed-a-header-behind-a-comment-or-a-string.md). Reading the rebase found [a way around the rule that kept the results of checks](draft-rebase-keeps-a-check-result-in-another-section.md). Both are fixed. Texts whose indentation misleads in other ways are now part of the open bug. Edits of two functions merged in Rust, Python, Go, C and Java, and so did edits of plain lists. They were refused without a blank line between the functions, after a Python function that ends in a comment or an operator's line, and when an edit came before an `#ifdef` in its paragraph. So were two edits of one array, or of one table in TOML. The reference now says which lists are exempt. Nothing panicked in 100,000 merges of random texts. Six crafted texts of about 1 MB took at most 1.3 s on a loaded machine, and under three times as long as without the rule. The end-to-end test failed on ad0f2c6e. We read the older unit tests, which make the same assertions about the older rules as before. We also read the fault suite and the simulation, which accept a conflict for any file that both sides have changed. `trunkline-faults reviews` found no violation.

**Cost.** Many more rebases are conflicts, and their authors must pull and get a new approval. A file in which every line begins with punctuation, such as XML, is one paragraph and no longer merges on the server. A comment that begins with `#` counts as a section, because it looks like a heading in Markdown. A merge runs once in each direction, and so takes two to four times as long. We took 3,493 pairs of successive edits of one file from this repository's history, in which `git merge-file` can undo the first edit alone.

| What must keep its context | Pairs that merge | Fewer than before | In Rust | In Markdown |
|---|---|---|---|---|
| Nothing, as before | 2,962 | | 1,917 | 840 |
| The draft's edits | 2,073 | 30% | 1,567 | 405 |
| The edits of both sides, which we chose | 1,930 | 35% | 1,546 | 296 |
