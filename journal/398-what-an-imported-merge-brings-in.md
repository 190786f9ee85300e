# Recording what an imported merge brings in

The changeset of an imported merge names, for each ref of the repository, the newest first-parent commit that the merge brings in. `log A..B` follows those commits as it follows the merge's parents.

## The problem

A merge's second parent is often on a topic branch that is not imported. [The range then missed the imported commits behind that parent.](bugs/read-log-lists-commits-merged-through-a-branch-that-was-not-imported.md)

## The options

Only the last was built, and none was measured.

| Option | Verdict |
|---|---|
| Refuse a range across such a merge | Nearly every imported history has one |
| Record every merged commit | One merge can bring in tens of thousands, and each costs a call |
| Record the nearest imported commits | The trunk lands before the branches that it has merged, and a changeset never changes |
| Record where each ref's first-parent history enters the merged commits | Chosen. Most merges need no id at all, and a later run may import any ref |

A merge keeps at most 1,000 ids. For a ref that is created in the middle of its topic branch after the import, [it also lists short ids](bugs/read-log-lists-a-merged-commit-that-was-tagged-after-the-import.md).
