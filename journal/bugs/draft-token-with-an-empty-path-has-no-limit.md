# An empty path or an empty list lifted a limit

This also covers `use-trust-rule-with-no-paths-lands-anywhere`.

**Found by** an independent test of drafts and policies.

**How it showed.** `token create --role admin --path "$UNSET"` made a full administrator. A trust rule with `paths = []` landed anywhere.

**Cause.** The empty path is the root, and the settings could not tell an empty list from none.

**Fix.** Both are refused, as is `hook add --path ""`.

**Cost.** Tokens that exist stay as they are, because one may be the only administrator's.

**Test.** `review::named_paths`, and `each_mistake_is_named` in the crate `sign-in`.
