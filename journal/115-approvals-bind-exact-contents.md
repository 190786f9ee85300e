# An approval binds exact contents

An approval covers a file only while its old content, new content and mode are those of the approved version, and no file has left the draft. The server's rebase is an ordinary three-way merge.

## The problem

Release 0.1.0 kept approvals and results across a rebase. To make that safe, it refused each merge that might move an edit into another context. That took 976 lines that read every language at once,
and a second merge against each earlier version. Nineteen bugs were fixed there, and one stayed open: an unindented header such as `Host` looks like any other statement.
The rules also refused too much. When 17 agents each added a package to one `Cargo.lock`, the server refused 136 of 136 rebases.

## Options

| Option | Result |
|---|---|
| More rules for headers | Each earlier rule closed one case and left a sibling. The last one alone refused 35% of the merges that had passed before. Commit b393457 has this design |
| Keep approvals across any clean merge, as Gerrit and GitHub can | Lands bytes that nobody has read. It suits lockfiles, so it may return as a choice of a folder's owners |
| **Bind exact contents** | No guess is left. A merged file costs one more approval, and the reviewer reads only the trunk's change |

Neither of the other options was built again. The figures are from runs of 0.1.0.

## Details

- **Saves and rebases share one function.** Approvals used to lapse also when the drafts beneath edited the file in another order. That only defended against merges, so it is gone. Comparing the parents still decides who becomes an author.
- **A file that leaves the draft ends all approvals,** even if the trunk made the same change. Otherwise a rename whose source the trunk has deleted would land as a new file whose lines nobody saw. Two deletions of one file are therefore no longer a conflict.
- **Results survive a rebase that changes no file.** Otherwise a rebase of a stack would run every check again for nothing. The hash of the file list decides this when the draft is read, so it covers old results too.
- **Approvals from 0.1.0.** Their versions claim that merged files are unchanged. A mark on new versions would tell them apart, but replicas of 0.1.0 would drop the mark and then differ in their state.
  Ending all old approvals would have ended honest ones too. So judging compares the files with each approved version, which costs one more read of a file list for each such version.
  Results and approvals are each compared for at most 16 versions. Results were found by bisection before, but equal files are not monotonic: a second merge can undo the first.
