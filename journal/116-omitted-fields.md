# What an omitted field of a JSON request means

`version`, `replaces` and `mode` may be left out where only one meaning is possible. Elsewhere the request is refused, and the message names the field.

| Field | Without it |
|---|---|
| `version` of a submit | The draft must have been saved once, or last by the submitter's token name, or the submitter has approved the newest version. After a rebase, so must each draft beneath |
| `replaces` of a save | The last save must be that of the caller's token name |
| `mode` of a change | An executable stays executable. A symlink is refused, because the text may be a new target or a file in its place |

## Options

**Require all three fields.** This is the simplest rule, but it breaks every script that saves and submits its own draft, including the example in the manual. Those scripts were never wrong.

**Compare people instead of token names.** One person's agents work independently, and would overwrite each other.

**Find a file's mode in the tree at the base,** on the node that parses the JSON. A land would then wait for derived trees, which no land does. A retry on a newer base could also get another mode, and be taken for a reuse of its change id.
So the request tells the replica which changes state no mode. The path index names the land that wrote each path, and that land's file list has the mode. A retry takes the modes of its first copy.
This costs a land one more hop to a worker thread, and one page of history for each file without a mode. It was not measured, and a request that states its modes pays nothing.

**Apply the rule for `version` to a draft that has landed, too.** The first attempt did, and the fault suite found submitters who were refused the number of a landed draft. That submit lands nothing, so the number is now withheld only from an author whose own save was superseded.

Replicas of 0.1.0 skip the new fields, so the old defaults hold until the replicas are upgraded. Refusing such requests during an upgrade would have stopped most JSON lands.
