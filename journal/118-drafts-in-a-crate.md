# Drafts have a crate of their own

`trunkline-drafts` holds every request about drafts, and the policy gate. It reaches its replica only through the trait `Host`.

## The problem

Drafts were 4,201 of the 9,055 lines of the replica's service, and could use any field of the replica. A merge queue would have added to that.

## Options

| Option | Result |
|---|---|
| **One trait object** | Each function takes `&dyn Host`, and the crate compiles once. A call that waits costs one allocation. A small land on a trunk without drafts makes no such call |
| A type parameter | It saves those allocations, but puts a parameter on each function and closure, and compiles the code in the replica's crate. It was not built |
| Several small traits | Saving, rebasing and submitting each need the state, the log and the contents, so nearly every function would name them all. It was not built |

The trait has 21 methods, which is more than was hoped. Eleven read the state, four concern the log and the caller's budget, and six handle trees, contents and the land itself.

The gate moved too, because it shares the reviewed version with submits. The check of `.gitmodules` and `.gitattributes` left the gate, and now also covers the files that a rebase merges.
The translation of refusals into errors moved to the state crate, which both the replica and this crate import.
