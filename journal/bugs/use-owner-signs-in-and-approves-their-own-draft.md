# An author approved their own draft under another name

This also covers `use-sign-in-gives-an-author-a-second-name`, `use-renamed-person-approves-their-own-drafts`.

**Found by** an independent test of sign-in and tokens.

**How it showed.** A token's holder signed in under a second name, and approved with one name what the other had saved. A renamed person approved their earlier drafts, and their agent's.

**Cause.** Reviews compared names.

**Fix.** The state keeps which accounts have had each name, and who chose it. See [entry 286](../286-approvals-from-another-person.md).

**Cost.** Where tokens and sign-ins are mixed, an administrator must bind one of the two names.

**Test.** `sign_in::approvals`, and `the_history_of_names_includes_the_events_from_before_its_feature_level`.
