# A move across an ignore rule lost a tracked file, or landed an ignored one

Tier 1.

**How it showed.** The trunk tracked `old/expected.log` despite `*.log`. After `mv old new`, the land deleted the file from the trunk without a word, and `release` deleted the edited copy. A moved submodule link was deleted too. In the other direction, a `.env` under the rule `/app/.env` landed once its folder had moved.

**Cause.** A scan judged each file by its present path alone.

**Fix.** `moves.rs` looks for such moves after the scan. A commit is refused until the user has decided, and a link follows its empty folder. [Entry 107](../107-moves-across-ignore-rules.md) has the options.

**Test.** `crates/client/working-copy/tests/working_copy/moves.rs` and `crates/cli/tests/e2e/working_copy/moved_folders.rs`.

**Attempt to break it.** `mv old/expected.log app/wanted.log` still landed as a deletion. An unchanged file is now recognized under any ignored name that the scan has listed. A move into an ignored folder, such as `mv a.c build/`, stays a deletion, as it is in Git: it cannot be told from deleting a file of which a build has made a copy.

Moving a folder of 45 real crates paired every `Cargo.lock` with the first ignored file of that name, so the hint led to tracking the wrong file. The path that ends most alike is now named. Edits and deletions in those crates, 15 of which have a `.gitattributes`, met no false refusal.

The model test failed with `TRUNKLINE_SEED=8168881277738856539`, because it did not expect this refusal of the colleague's land. It now checks each named move against the files and the changes, whoever is refused.
