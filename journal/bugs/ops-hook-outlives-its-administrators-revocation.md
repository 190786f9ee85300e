# A hook outlived its administrator's revocation

**Found by** a review of the rights that the state stores.

**How it showed.** An administrator added a hook, and was revoked. Their receiver still got the message of each later land.

**Cause.** A hook did not keep its token.

**Fix.** From feature level 6, the state records the token that added or last resumed each hook. The entry that revokes the token also pauses the hook. It is not removed, so another administrator can resume it and lose no event.
For older hooks, the entry that raises the level reads the audit stream once. It ties each hook to the tokens that its administrator's name had at the time, and pauses it if one has been revoked since.

**Cost.** Whoever replaces an admin token and revokes the old one must resume its hooks.

**Tests.** `a_revocation_pauses_the_hooks_that_its_token_added_or_last_resumed`, and `a_hook_from_an_earlier_level_is_paused_only_by_a_later_revocation`.
