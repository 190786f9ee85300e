# An edit of one folder's policy stopped all lands

**Found by** an independent test of the fixes to rights, sign-in and drafts.

**How it showed.** A root policy of release 0.2.0 had a group `owners` that only `app/POLICY` used. Once that use was dropped, nothing landed anywhere.

**Cause.** An unused group with a key's name counts as a misplaced key, and any folder's policy could change whether it is used.

**Fix.** An edit that would give the root's policy that mistake is refused, with the remedy.

**Cost.** The last use of such a group can go only together with the group.

**Test.** `an_edit_of_one_folders_policy_cannot_give_the_roots_a_mistake`.
