# 550. Only a rule changes a promise

## What holds today

[The list of promises](../reports/promises.md) keeps every sentence. A promise that a rule has changed carries that rule's mark, and one table gives its new meaning.
A second table names each other place where the manual promises less. The promise still binds there.

## The mistake

The list of release 0.3.0 lost that second table, and said that the known issues name every broken promise. They did not, because two bugs had become limitations. A design review noticed it.

Release 0.4.0 repeated the pattern. The changes that carried out the rules also took something from P6, P88, P135 and P202, although no rule asked for that. The loss in P135 has since been [taken back](547-a-covered-folder-completes-its-copy.md). Each change had a reason, and the manual described each result as ordinary.
The independent checker found them by reading each change's notes beside the frozen sentences. For P202, one case holds with the binary of 0.3.0 and fails with that of 0.4.0.

## The options

| Option | Verdict |
|---|---|
| Rewrite the promises to match the manual | Every promise would hold by construction |
| Count every exception as a broken promise in the check | Each run would break dozens, and nobody would notice a new one |
| Freeze the sentences, mark the rules, and list the rest | Chosen |

## What it costs

`held` in a report of the check says nothing about the listed exceptions. Somebody must compare the table with the manual for each release, because no program does.
