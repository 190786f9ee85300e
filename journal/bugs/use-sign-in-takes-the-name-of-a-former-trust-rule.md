# A person took the name of a former trust rule

**Found by** an independent test of sign-in and tokens.

**How it showed.** A person signed in as `release-bot` after that rule was renamed.

**Cause.** Only the present settings knew the names of rules.

**Fix.** Each replica records its rules' names in the log when it starts.

**Cost.** One entry for each new name. A backup holds such a name only if it has landed or acted on a draft.

**Test.** `the_name_of_a_former_trust_rule_is_not_free`.
