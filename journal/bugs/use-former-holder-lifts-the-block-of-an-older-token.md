# A binding by mistake let a person lift a token's block

**Tier** 1. **Found by** an independent test of the fixes to rights and sign-in.

**How it showed.** An owner's token had the name `security`. An administrator bound that name to Sam's account, and corrected it. The token blocked a draft, Sam withdrew under his own name, and the draft landed.

**Cause.** A vote held only a name. The block was taken for that of the name's last account, because no token had got the name after the correction.

**Fix.** [Each vote records its token and its account](../388-a-vote-knows-its-account.md). A vote under another name lifts the block under the old name only if a sign-in of the same account has cast that block.

**Cost.** If a policy still lists a renamed person's old name, a block that they cast with a plain token, or before the upgrade, must be withdrawn under that name.

**Test.** `a_binding_by_mistake_does_not_let_its_person_lift_the_block_of_a_token`.
