# 556. A path that matches nothing

## What holds today

A path that selects or guards must name something, unless it may be meant for the future. Even then it is refused if it looks like a pattern or a list.

## The mistake

Paths are compared literally, and each place accepted any spelling. A wrong path matched nothing, and nothing looks like success: no change to test, no conflict, an empty log.
[`inputs = ["lib/base.{c,h}"]`](bugs/draft-inputs-with-braces-guard-nothing.md) guarded no file, and [`--guard app,lib`](bugs/draft-guard-that-names-no-file-lands-untested.md) let the queue land an untested draft.
The empty path failed the other way. It is the root, so [`--path "$UNSET"` made a full administrator](bugs/draft-token-with-an-empty-path-has-no-limit.md).

## The attempts

| Attempt | What got past it |
|---|---|
| A short list of bad spellings in each place | The spellings that were not on that list, and the places without one |
| [One check that refuses a path which is both odd and absent](285-paths-that-guard.md) | [A plain misspelling](bugs/draft-misspelt-input-guards-nothing.md), such as `lib/bsae.h` |
| Let an absent input stand for the nearest folder that exists | An absent input at the top level then guarded the whole trunk, so every land restarted the run |
| [Warn about an absent path in `log` and `diff`](bugs/read-diff-and-log-of-a-range-are-silent-about-a-wrong-path.md) | Scripts read no warnings, and the exit code was 0 |

## The rule

Look the path up when it is given, and refuse it then.

- A policy's [`inputs` must exist when it lands](525-a-result-counts-for-one-check.md). From then on they mean exactly what they say.
- A command that reads or changes a path [fails if the path names nothing](514-a-path-that-names-nothing.md).
- A runner's guard may list absent files, so an absent path adds the default guard. A mistyped guard is never weaker than none.

## What it costs

A policy cannot name a generated folder before its first land. `watch`, `hook add` and `land --unchanged` still only warn about a plain misspelling, because it cannot be told from a file that is yet to come.
