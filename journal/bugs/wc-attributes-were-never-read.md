# Working copies never read `.gitattributes`

Tier 1. Cases: `wc-land-skips-a-git-filter-and-lands-a-secret` and `wc-land-of-crlf-jams-git-clones`.

**How it showed.** A file under an encrypting filter landed in clear text. A file with CRLF under `eol=crlf` left every Git clone with a change that it could not discard. `pull` merged files under `-merge`.

**Cause.** No code in the client read the file.

**Fix.** A file that Git would convert is refused, and merges obey `merge`. [Entry 108](../108-attributes.md) has the options.

**Test.** `crates/client/working-copy/tests/working_copy/attributes.rs`, which compares with `git hash-object`, and `crates/cli/tests/e2e/working_copy/attributes.rs`.
