# Names in tokens and policies were never checked against each other

**How it showed.** Ada's approval landed the draft of a token that was made `--for` her agent, or `--for Ada`. A policy that said `Pat` ignored the block of the token `pat`. A policy saved as `Policy` or `POLICY.txt` guarded nothing. No command said a word.

**Cause.** A review compares names exactly, and nothing checked a name when it was written.

**Fix.** `token create` follows `--for` to the person, and refuses an unknown name. It also refuses to make an agent of a name for which other tokens act, since that builds the same chain from its other end.
A near miss between a policy and a token is refused by whichever comes second. A file with nearly the name of a policy is refused only if it also parses as a policy that requires something.

Comparing names without regard to case was rejected, because it would merge two existing tokens `Pat` and `pat`. Treating `Policy` as a policy would have put existing files in force.

**Cost.** Creating an agent's token, and landing a policy, read the whole list of tokens. Tokens and policies from 0.1.0 stay as they are.

**Tests.** `an_agents_agent_belongs_to_the_person_and_an_unknown_person_is_refused` and `a_policy_with_a_near_miss_in_its_name_or_in_an_owners_is_refused`.
