# Links and labels of the web view misled their reader

| How it showed | Cause | Fix |
|---|---|---|
| A link to a line missed after a sign-in, beyond line 2,000, in Markdown and from File to Blame | The node never sees a fragment, and the redirect from `head` dropped the query | The script goes to the page that has the line |
| History and blame led to a page of the land that lacked the file | They linked to the whole land | They link to the file's diff. Before a rename, blame still leads to the whole land |
| A draft showed no sign of those above it | Only the upper version names the lower | A list of drafts can ask for those on top of one |
| An outage showed as a node named "?", and gateways were missing | Only a node tells its name | The page names the node's kind, and says when lands have stopped |
| Anybody was offered Abandon, and a cancellation by the server bore the submitter's name | The page ignored the reader's rights. The server acts in the submitter's name | The button needs an author, and those events have no subject |
| Comments left their lines in a file that a new version had not changed | They were matched by revision | They are also matched by content. A comparison shows a changed message too |
| Links to headings opened at the top | Headings had no ids, because an author could have taken those of the script | They have GitHub's names behind a prefix |
| Error pages were dead ends or JSON, a bad revision meant the head, and blame hid the code on a phone | Each was left out | Each is handled |

**Tests.** `crates/cli/tests/e2e/web/links.rs`.
