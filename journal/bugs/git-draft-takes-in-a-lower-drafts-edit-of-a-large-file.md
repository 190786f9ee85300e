# An upper draft took in a lower draft's edit of a large file

Also the case `git-draft-cannot-leave-a-lower-draft-that-changes-blank-lines`.

**Found by** an independent test of the fixes to the Git gateway.

**How it showed.** A fetched upper draft got a new author, and was rebased onto a land that edited the same 1.2 MB file as the abandoned lower draft. The push was accepted with the lower draft's line.
And a commit that had left a lower draft was refused, if that draft changed only blank lines.

**Cause.** Where lines could not tell, the answer depended only on whether the commit's parent had changed the file.

**Fix.** Doubt refuses the push. An edit of only blank lines, punctuation or the order of lines is sought as pairs of neighbouring lines.

**Cost.** With a file of over 1 MiB, an upper draft is refused again after its amended lower draft has landed (`git-review-push-of-a-large-file-is-refused-after-the-lower-draft-lands`).
Comparing streamed hashes of lines would end that, and was not tried.

**Tests.** `a_lower_edit_is_found_after_a_land_has_changed_its_file`, `a_draft_leaves_a_lower_draft_that_only_removes_a_blank_line`
