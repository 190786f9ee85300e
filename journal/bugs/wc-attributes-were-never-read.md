# Working copies never read `.gitattributes`

Tier 1. Cases: `wc-land-skips-a-git-filter-and-lands-a-secret` and `wc-land-of-crlf-jams-git-clones`.

**How it showed.** A file under an encrypting filter landed in clear text. A file with CRLF under `eol=crlf` left every Git clone with a change that it could not discard. `pull` merged files under `-merge`.

**Cause.** No code in the client read the file.

**Fix.** A file that Git would convert is refused, and merges obey `merge`. [Entry 108](../108-attributes.md) has the options.

**Test.** `crates/client/working-copy/tests/working_copy/attributes.rs`, which compares with `git hash-object`, and `crates/cli/tests/e2e/working_copy/attributes.rs`.

**Attempt to break it.** A second reader found three faults, each now with a test in those files.

- A file that moved out of its `filter` landed as cipher text or as an LFS pointer, under a name that no Git clone would decode. Such a move is now refused.
- A move was refused if its attributes moved too, as when a folder has its own `.gitattributes`. The old name was judged by the new rules, and is now judged by the rules before the commit.
- A file under `eol=crlf` was checked out with LF in silence. `checkout` and `mount` now name such attributes. They read only the `.gitattributes` at the top of each folder that was asked for, because a fetch or a search would slow down every job.
