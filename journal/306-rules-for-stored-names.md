# Rules for stored names

Decoding a stored name applies no rule that may change. The replica that proposes a new name checks it, and keys fold case by a table in the repository.

## The problem

A design review found that a branch's name was decoded by today's rules for new names, including those of `gix-validate`. Refusing `HEAD/fix` would have made a log with that name unreadable.
Keys were built with `str::to_lowercase`, whose tables come with the compiler, so two builds could have written different keys for one command.

## The choice

| Type | Decoding checks | New rules go to |
|---|---|---|
| `RefName` | The length | `RefName::check_new` |
| `RepoPath` | Its present rules, which are frozen. A checkout relies on them to stay inside its folder | `RepoPath::check_for_fsck` |
| `ChangeId` | The length | The validation of a land or a save |

`stable_lowercase` gives exactly what Rust 1.95 gives, including the final sigma. It was compared with the standard library for every character in three positions, and a test pins the hash of that text.
So no key changes, and no feature level is needed.

A true case folding was rejected, because it would have needed a migration of keys, some of which are hashes. Instead, the proposer compares a new name that is not ASCII with the existing branches and tags.
Two simultaneous requests for `ΑΣ` and `ασ` can therefore both succeed.
