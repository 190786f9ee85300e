# A review left out new code without a warning

Tier 2. Cases: `draft-review-page-hides-a-new-text-as-binary`, `draft-rename-brings-unseen-code-into-a-guarded-folder`.

**How it showed.** A script that replaced a binary file, or had one NUL in a comment, appeared only as a binary file. A file that was moved from an unguarded folder with a similar name appeared only as a rename.

**Cause.** The review page and `draft diff` used the shortcuts of an ordinary diff.

**Fix.** Both show the new lines if either side is a text. Both warn of any other binary file, of a file that is too large, and of a file that comes from another folder.

**Test.** `a_review_shows_each_new_line_or_warns_that_it_does_not` in `crates/cli/tests/e2e/web/review.rs`. It failed without the fix.

**Attempt to break it.** An independent review tried twelve ways to hide a line on the real binary: binary files, files of 1.8 MB, a very long line, moves with and without an edit, a carriage return, and the endings of images and Markdown. `draft diff` always showed the line or warned. So did the page, except that it folds a long diff after 300 lines, behind a visible link to the rest.

**Cost.** Images and moves between folders now carry a warning in a review.
