# Gaps in the rules for guards and for delegated tokens

**Who found them.** An independent test of the fixes for rights and guards.

| How it showed | Why | The fix |
|---|---|---|
| A token that was revoked as `team/bot` under 0.2.0 was refused after the upgrade, but its approval counted | Only new revocations were marked as covering delegated tokens | The rise to feature level 6 marks the old ones |
| A result with a mistyped guard came before a policy required its check, and an untested tree landed | The default guard of that moment was empty | Such a result depends on the whole tree |
| An absent file in the real folder `app/[locale]` was refused as a pattern | The whole path had to exist | Only the path up to its last odd name must exist |
| A trust rule for `web/[locale]` kept an upgraded replica from starting | Settings are checked without a tree | Brackets are allowed there. A mistake in them only narrows the token |

**The tests.** `a_delegated_token_that_was_revoked_before_the_upgrade_backs_no_draft`, `a_guard_may_name_an_absent_file_in_a_folder_with_brackets_and_is_then_never_too_narrow`, and the tests of `config.rs` in the crate `sign-in`.
