# `git fetch --unshallow` left a clone shallow

**Found by** an independent test of the Git connectors.

**How it showed.** A shallow clone of a release branch ran `git fetch --unshallow origin main`, and still had one commit on its branch.

**Cause.** The depth was counted only from the wanted commits. Git's own server also completes every shallow commit of the client.

**Fix.** That depth starts from the client's shallow commits too. The gateway first derives the branches and the drafts that they may be on.

**Cost.** `--unshallow` and `--deepen` wait for a gateway that is behind.

**Test.** `an_import_keeps_the_ids_of_branches_and_tags_and_names_what_it_leaves_out` compares the result with Git's own server
