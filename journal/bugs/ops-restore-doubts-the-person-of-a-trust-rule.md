# A full restore doubted the person of a trust rule

**Tier** 3. **Found by** an independent test of the fixes to rights and sign-in.

**How it showed.** A trust rule's job acted for Ada, who had never signed in. After a restore with the whole audit stream, no approval of its draft counted.

**Cause.** An earlier fix made a restore doubt each name that no audit event mentions. The restore could not tell whether events were missing.

**Fix.** [The backup records how many events there were](../389-a-backup-keeps-a-summary-of-names.md). If it holds them all, the restore doubts no name.

**Cost.** None. A backup from before feature level 6 does not have that number, so its restore still doubts such a name.

**Test.** `a_full_restore_knows_the_person_of_a_trust_rule`.
