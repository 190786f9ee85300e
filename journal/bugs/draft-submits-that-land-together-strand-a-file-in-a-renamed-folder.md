# Two submits that land together leave a file in a renamed folder

**Tier** 2. **Found by** an independent test of the core. **Open.** Release 0.2.0 has no such check at all.

**How it shows.** One draft renames a folder, and another adds a file to it. If both are submitted at the same moment, both land, and the new file is alone under the old name. Nothing is lost, and a later land can move the file.

**Cause.** A submit checks the folders before it proposes its land, and nothing binds the proposal to the head that was checked.

**Why it is open.** These options were judged by reading the code, and none was built.

| Option | Objection |
|---|---|
| The renaming side asserts its folders as `unchanged` | This covers only the order in which the new file lands first |
| The adding side asserts its folders too | Every land in a busy folder would make the submit start over, and it gives up after eight attempts |
| The adding side asserts one existing file of each folder | Every submit of a new file would have to read trees. `unchanged` counts from the land's base, so the base would have to move too. It also holds only 1,000 paths |
| A lock around the check and the land | Submits run on any replica, and a direct land takes no lock |
| A new condition of the land rule, that a folder still has files | This is the right fix for the trunk, together with the first option. It changes what the log accepts, so it needs a feature level. A branch's index counts no files, so a branch needs another rule |

**Test.** The case of this name in `tools/cases` shows it.
