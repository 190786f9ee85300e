# A rebased upper draft was refused for what had landed beneath it

**Found by** an independent test of the fixes to the Git gateway.

**How it showed.** Two stacked commits edited one file. The lower was amended and landed. The rebased upper one was refused as holding withdrawn changes.

**Cause.** The pushed file was compared with the lower version's old base, so lines from the trunk counted as the commit's.

**Fix.** The file is compared with that of the commit's own parent. Only those lines of the lower edit count that the parent lacks, and that hold more than punctuation.

**Cost.** Where lines cannot tell, as in a file of over 1 MiB, the push is [still refused](git-draft-takes-in-a-lower-drafts-edit-of-a-large-file.md).

**Test.** `an_upper_draft_is_rebased_onto_the_land_of_its_amended_lower_draft`
