# `mount` does not warn about attributes in a folder (open)

Tier 3. Cases: `wc-mount-does-not-warn-about-attributes-in-a-folder`. Found by an independent test of the clients.

**How it showed.** `checkout` warned that `eol=crlf` in `app/.gitattributes` is not applied, and `mount` did not. A commit of a file that Git would convert is refused in both.

**Cause.** A checkout has the list of all its files. A mount fetches a folder only when it is used.

**Why it stays.** These ways were weighed, and none was built.

| Way | Why not |
|---|---|
| List the whole tree in `mount` | A mount exists so that its cost does not depend on the size of the repository |
| Search only the first folders | The warning would come and go with the shape of the tree, and its absence would still prove nothing |
| Warn when the folder is first used | The node cache serves that request, and has no terminal |
| Let the server keep an index of these files, as it does for policies | This is the real fix. It needs a new call and a new derived table |
