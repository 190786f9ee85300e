# 285. Paths that guard

## What holds today

One check, `RepoPath::check_literal`, serves policies, guards, `unchanged`, tokens, trust rules, hooks and `watch`. A path that looks like a pattern or a list is refused, unless a file or folder has that name.
A passed result whose guard has an absent path also gets the default guard.

## The problem

These paths are compared literally, and may name a file that is yet to come. Six reported bugs had one shape: a path was accepted, matched nothing, and so guarded nothing.

## The options

They were judged by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| Support patterns | The land rule looks paths up in an index, and could not do that with a pattern |
| Refuse the characters everywhere | Real trees have `pages/[id].js` and `{{project}}/`, and a build graph lists them in a guard |
| Refuse every absent path | Asserting that a file stays absent is documented, and a team gets its token before its folder exists |
| Only warn | Runners and scripts read no warnings |
| Refuse a path that is both odd and absent | Chosen |

A plain misspelling cannot be told from a file that is yet to come. In a guard it is made harmless by the default. `land`, `watch` and `hook add` warn. In `inputs` it goes unnoticed.
A trust rule is checked where there is no tree, so it can have no odd path at all.

The new rules apply only where a path is proposed. Had they gone into the parser, a stored policy would have locked its folder at the upgrade, and lost its `refuse_content`.
