# 228. Requested reviews, running checks and owners by pattern

**Today.** A request for a review and the start of a check are events that change nothing that a draft needs. A pattern's owners replace those of the folder.

## A running check does not lift a result

GitHub lets "pending" replace "success". Hooks deliver at least once, so a repeated `run` would then take a passed result away, and a runner that died would block the draft for good.
So a run is no part of a draft's record. A read finds it among the events: a start on the newest version or candidate, with no result after it.

## A pattern's owners replace the folder's

| Option | Why not |
|---|---|
| They are added to the folder's owners, as those of nested folders are | Any folder's owner could approve a `*.proto`, so the pattern would require nothing |
| A file needs both | No `CODEOWNERS` file could be translated, and each such change would need two reviews |

The first version on paper had a hole. A root policy with only patterns asks for no approval of other files, so anybody could land a `POLICY` with `inherit = false`, and then change the files beneath it.
A change to a policy therefore also needs one of the owners of the patterns that it could lift.

## Next

Each changed file is compared with each pattern above it, which has not been measured for very large lands. The `CODEOWNERS` syntax is not imported by itself. The web view shows requests for a review, but has no form to make one.
