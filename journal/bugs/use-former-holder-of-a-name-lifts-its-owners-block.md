# A name's former holder lifted its next holder's block

**Found by** an independent test of the fixes to rights, sign-in and drafts.

**How it showed.** A person was renamed, and an owner's token got their old name. The token blocked that person's draft. The person withdrew under their new name, and the draft landed.

**Cause.** A block followed every account that had ever had its name.

**Fix.** A name's history records when the name went from an account to somebody else. A later block does not follow that account. Clocks may differ, so lifting uses no time: only the name's last holder can lift what stands under that name.

**Cost.** If a renamed person's old name has been given out again and still owns the files, its new holder must withdraw that person's earlier block too.

**Test.** `the_former_holder_of_a_name_cannot_lift_the_block_of_its_next_holder`.
