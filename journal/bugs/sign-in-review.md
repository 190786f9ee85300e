# A first sign-in took a name that already meant somebody

Tier 2. These were found with a provider on loopback, before any release had sign-in. The tests are in `crates/cli/tests/e2e/sign_in/people.rs`.

| How it showed | Why | Fix |
|---|---|---|
| By editing their profile, a stranger became an owner, a `direct` name, a check's reporter, or an agent's person | A name was free until somebody had held it | A name that a policy lists, or that an agent acts for, needs `token bind`. A subject or a verified email address does not, because its holder cannot choose it |
| After the restore of a backup that a `read` token had made, anybody could take any name | The bindings follow from the audit stream, which that backup lacks | The rule above. A restore also holds every name that has landed a change or acted on a draft |
| `аda` with a Cyrillic letter signed in beside `ada` | Only letter case was compared | A first sign-in must pass the checks of Unicode's standard 39 |
| `token revoke Ada` answered just as `token revoke ada` does, and the person stayed signed in. A policy could likewise list `Ada` | The search for near misses knew only listed tokens | It also knows people and trust rules |
| `token bind --subject 'k '` succeeded, and locked the subject `k` out of the name | Nothing trimmed the subject | The command trims both values |

## What was rejected

- **Bindings in every backup** would spare the administrator from binding names after such a restore. But every reader would learn the subjects, and it needs a new call and a new kind of record.
- **Refusing all first sign-ins after such a restore** would last for good, also in a cluster that turns on sign-in years later.
- **Storing a name under its Unicode skeleton** would also catch `AIice`. But `arnie` and `amie` have one skeleton, so binding one would unbind the other.

## What stays open

Nothing links a person to a name that is not bound to them. So the holder of a token, or a person whose binding a restore has lost, can sign in under a new name.
That name owns nothing, but it can approve where a policy has `approvals` and no owners. [No rule can stop that](../265-two-names-of-one-person.md) without refusing honest people too.
