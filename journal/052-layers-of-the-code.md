# 52. The layers of the code

## What holds today

The crates are grouped by role under `crates/`, and the programs that test the product are under `tools/`. A node implements
three traits: `ReadService`, `WriteService` and `AdminService`. The HTTP API, the RPC routes and the web view read through one
type, `Repo`, which knows the caller. The crate `node` wires up a process, so a replica and a regional cache know nothing of HTTP.
Reads of files name a `Revision`, which today is always a trunk number.

## The problem

At 914f062 one trait, `Service`, was everything that a node could be asked. Eight of its nine reading methods did not know their
caller, so a read could be neither charged to a token nor limited by path. Blame and manifests lived in the HTTP crate. The rule for
following a path across renames existed twice, in the command line and in the web view, and the two copies had already differed
once ([bugs](bugs/README.md)). A replica imported the web view in order to start it.

## Options

None of these was measured, because they differ in structure and not in work done.

| Question | Options | Choice |
|---|---|---|
| How does a read learn its caller? | A task-local value, as the request id has; or an argument | An argument, `RequestContext`. A task-local value is silently lost when work moves to another task, and the compiler cannot notice that. |
| Where does the rule for renames live? | In the client library, shared by the command line and the web view; or on the server | On the server, in `Repo::path_history`. Every client gets the same answer, and the command line no longer walks a tree for each moved folder. |
| Should `Revision` exist before it has a second variant? | Add it together with unlanded changes; or now | Now. Changing the address of a read is an incompatible change of the protocol, and this was the last such change. |
| When should the files move? | After the bug fixes; or before them | Before, in one commit that changes no behaviour. The fixes were made side by side, and a later move would have conflicted with all of them. |

## What did not work out

The plan expected the product to come out smaller. It did not. Special cases were deleted, but the same period added admission
control, formats that can evolve, the rebasing of stacks and the shared node cache.
