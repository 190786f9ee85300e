# TOML turned a requirement into something harmless

This also covers `draft-backspace-in-a-pattern-guards-nothing`.

**Found by** an independent test of faults that users of other systems have reported.

**How it showed.** `owners` or `refuse_content` after `[groups]` became a group. `"\bKEY\b"` in double quotes looked for backspaces. An unreviewed secret landed in both cases.

**Cause.** Both are valid TOML, and the parser had no rule against them.

**Fix.** A new file is refused. These rules are apart from those for stored files, because a stored file that does not parse locks its folder. A stored backspace now also matches a word boundary.

**Cost.** A stored key after `[groups]` stays a group until the file is edited. Reading it as a key could hand out `direct` or `release_owners` by a guess.

**Test.** `new_files::tests` and `a_backspace_in_a_stored_pattern_is_the_word_boundary_that_was_typed` in the crate `policy`.
