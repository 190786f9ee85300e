# 106. Landing only what the user has seen

## What holds today

- `trunkline submit` without a name lands only versions that the working copy has saved or taken, or the server's clean rebases of them. Otherwise it exits with code 3.
- The command line and the web view use one rule for the difference between two versions, `DraftChange::since`.
- A diff in the web view shows a changed line whole, or warns that it does not. A file that was text is compared as text, whatever bytes it gains.

We chose among these options by reasoning and by tests. Nothing here was timed.

## The problem

The server binds an approval to exact bytes. That is worth little if a tool shows a person one thing and then acts on another. We used review as a team of three would, and looked for such gaps.
[The list of bugs](bugs/README.md#found-by-using-review-as-a-team-would) has what we found.

## Submitting from a working copy

Anyone who may land can save a new version of anyone's draft. In a folder without a policy, `trunkline submit` then landed that person's files with the first author's token.

| Option | Verdict |
|---|---|
| Submit the version that the working copy last saved | It would refuse after every `draft rebase`, which is the usual step before a submit |
| Check only the top draft | Not enough. A rebase of the top draft picks up the newest version of each draft beneath it, whoever saved that version |
| **Check every draft of the stack, as `draft save` does** | Chosen. It costs one read for each commit |

A user who names a draft's id still gets the newest version. Such a user may have no working copy to compare with.

## Long lines

A page cut every line after 1,000 bytes, so a change at the end of a paragraph appeared as two equal lines. Showing every line whole would let one page hold both 4 MiB texts, and escaping
can make a text six times as long. So only changed lines are shown whole. Each may have 32 KiB, and a page spends at most 1 MiB on them.

## Left as it is

- A new file that holds a NUL byte is shown as "A binary file", although some languages would run it.
- Only the server can move a draft onto a changed parent. If that merge conflicts, no command leaves conflict markers to resolve until the parent has landed.
