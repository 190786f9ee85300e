# The identity of a file

A file keeps its identity through edits and recorded renames. A deletion ends it, unless the same content comes back under that name. Working copies and the server both ask `follow_file` in `crates/core/model/src/identity.rs`. Commits and Git pushes both record renames by `RenameSearch` in `renames.rs` beside it.

## The problem

Nine cases showed an edit in the wrong file, or a dropped deletion. Either a rename had been recorded by chance, or a merge trusted a name. A missed rename costs a conflict, and a wrong one lands an edit in another file. So every doubt must end in a conflict.

## Recording a rename

| Option | Verdict |
|---|---|
| Weigh lines by their bytes, as Git does | Not built. A long licence still outweighs a short file |
| Leave out the lines with which both files begin | Not built. A renamed file with one appended line would have nothing left to share |
| Leave out comments, and refuse files that share only their beginning and each go on with a quarter of their lines | Chosen. The first half knows the common forms of comments, and the second half covers a header of any form |

Candidates are ranked by the move of their folder, then by the number of shared lines, then by the common end of their paths. A share in percent would let the length of a file break a true tie.

The search for moves across an ignore rule still guesses among ties. There a missed move is the dangerous outcome.

## Following a file

| Option | Verdict |
|---|---|
| Merge by path if the contents are similar | The files in all the cases are similar |
| Make a conflict of each path that any land has deleted | Each backout of a deletion or a rename would make needless conflicts |
| Follow the path's history | Chosen. It costs one query for each file that both sides have changed |

The server does not move an edit to the new name, because the approvals and the policy are those of the old path.

A first version applied the moves of a backout to every layer of the work, and made conflicts in the commits beneath. An existing test found that. The moves now name the layer at which they begin.

## What remains

- One commit that renames a file and puts another under its name records no rename. [Its contents make a conflict of it](330-a-change-that-mixes-files-up.md).
- The renames that release 0.2.0 or Git has recorded are followed, except those of an empty file whose folder stayed, and those with several new names.
