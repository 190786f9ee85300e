# A read token could fill a gateway's disk

Tier 2. Cases: `git-reader-fills-the-gateways-disk`.

**How it showed.** A read token asked for 150 nested folders, and the gateway kept 622 MB for a trunk of 4 MB.

**Cause.** Every repository stored each of its commits whole, with the message.

**Fix.** What follows the `tree` and `parent` lines of a commit of over 512 bytes is stored once, under its hash. A reader can now add at most a short row for each land and each folder that the land touched. The trunk's own repository stores a tree for each of those anyway, so no daily limit was added.

**Test.** `nested_folders_do_not_multiply_the_messages_on_the_gateways_disk` in `crates/cli/tests/e2e/git_gateway/node.rs`. It failed against the program of a0f6f1e.

**Attempt to break it.** An independent review cloned a history with short and long messages that hold a line `parent x`. Its ids were those of a0f6f1e.

**Cost.** The database has a new layout, so each gateway derives its repositories again after the upgrade.
