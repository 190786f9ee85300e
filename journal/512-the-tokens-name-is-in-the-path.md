# The token's name is in the path of a Git URL

## What holds today

`git-url` prints `https://GATEWAY/history/TRUNK-NAME/trunk.git`, and sets a credential helper and a user name for that path. If the settings have a helper for the older form, `https://TRUNK.NAME@GATEWAY`,
it also adds an `insteadOf` rule, so that older clones follow.

## The mistake

The URL's user told the helper which token a clone uses. libcurl 8.23 leaves the user out of the URL that it reports. Git 2.56 takes that for a redirect, forgets the user, and finds no helper.
A search of other projects' bug reports found it. The test imitates that libcurl with a small library.

## The options

| Option | Verdict |
|---|---|
| Set the helper for the whole host | The clone works. But the helper no longer knows which token is meant, so with two tokens a clone pushes under the wrong name |
| `includeIf "hasconfig:remote.*.url:..."` | It helps no `git ls-remote URL` or `git fetch URL` |
| A new prefix for the name | It needs a new gateway |
| A suffix of the history's name | Chosen. Every gateway already ignores what follows a dash there |

Git decodes a path before it looks for settings, so the name is escaped with `_` and not with `%`. Git matches the start of a path only from version 2.26 on. An older Git needs `--with-token`.
