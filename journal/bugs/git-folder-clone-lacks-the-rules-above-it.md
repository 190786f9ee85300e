# A clone of a folder lacked the rules above it, and landed ignored files

**How it showed.** The root's `.gitignore` named `.env`. In a clone of one folder, `git add -A` and `git push` landed `.env` for good. A `filter` or `text` attribute at the root was skipped in the same way.

**Cause.** A folder's repository holds only that folder, and nothing compared a push with the files above it.

**Fix.** The gateway judges each pushed file by the clone's rules and by all rules, and refuses the push if only the second judgement objects. That keeps `git add -f`, a folder's own `!` rule, and edits and moves of tracked files.
It also covers pushes for review, and every commit of a push. The matching is the working copy's, which moved to `git-format`.

**Options that lost.** Adding the outer rules to the served tree would change every commit id, and a push would have to take them out again. A warning comes after the secret has landed.

**Cost.** Each push to a folder reads one view, and looks up two files in each folder above. The gateway cannot see `.git/info/attributes`, so a filter that is set only there needs `-o skip-outer-rules`.

**Tests.** `git_gateway::outer_rules` in the end-to-end tests.

**Attempt to break it.** Nothing was found with negated and CRLF rules, a negation inside an ignored folder, a clone of an ignored folder, or an ignored file that a later commit of the push deletes.
