# A full restore made an agent's draft unapprovable

**Found by** an independent test of the fixes to rights, sign-in and drafts.

**How it showed.** After a restore with the audit stream, no approval counted on the draft of an agent whose person had never had a token or signed in.

**Cause.** A restore took every name that nobody holds for one whose history is lost.

**Fix.** The restored event that created the agent's token explains the name. A new token for an agent does not, because it may repeat a person's former name.

**Cost.** None. The `for` of a trust rule makes no audit event, so such a name still needs `token bind` or `token create` after a restore.

**Test.** `a_full_restore_knows_the_person_of_an_agent_who_never_had_a_token`.
