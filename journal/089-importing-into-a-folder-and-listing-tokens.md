# 89. Importing into a folder, and the list of tokens

## What holds today

- `import git --prefix DIR` lands a history in a new folder, beside other lands. Its change ids are `git:HASH@` and a hash of the folder's path.
- Such an import resumes by looking up change ids, and stops if the folder's history holds any other land.
- The replicated state lists each token that `token create` makes, from feature level 2 on. The list grants nothing, and expired tokens leave it.

## Importing into a folder

A plain import compares trunk numbers with the history, from number 1. That cannot work when other lands come in between, and would read the whole trunk. Commits land in order, so a binary search over their change ids finds the last one that has landed.
The folder is part of the id, so that two forks with common commits can go into two folders.

The land rule alone does not keep the folder equal to Git's tree, because another writer may add a file that no imported commit touches. After each batch, the import therefore reads the folder's history since the batch before. A resumed import checks
the folder's whole history, so it cannot forget a foreign land. The condition `unchanged` would refuse the batch instead of noticing afterwards, but older servers lack it, and a resumed import would still need the check.

The parts of a very large commit have ids that a Git gateway does not join. Other lands may come between the parts, so each must be a commit of its own there.

## The list of tokens

Tokens are signed and were not stored, so nothing could list them. A replica now proposes a record after it has signed a token, and hands the token out only once the record is in the log. Checking a token still reads only the revocations.

Agents may get thousands of short-lived tokens a day, so the list must shrink by itself. Its keys start with the expiry, and each new record removes up to four records that had expired by the proposer's clock. A wrong clock can thus drop entries, but cannot affect any token.

A new cluster raises its feature level about a second after it starts, and a script creates tokens sooner than that. So `token create` raises the level itself if every member supports it. While an old replica remains, tokens are created and not listed.
The tokens that `init` writes are signed without a replica, and are not listed either.
