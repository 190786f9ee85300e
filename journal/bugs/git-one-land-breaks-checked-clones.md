# One land could break every clone that checks what it receives

Tier 2. Cases: `git-one-land-breaks-checked-clones`.

**How it showed.** Each of five lands broke clones with `transfer.fsckObjects` for good: the name `.git\xff`, a folder `.gitmodules`, a folder `.gitattributes`, a submodule URL that starts with `-`, and an attribute line of 3,000 bytes.

**Cause.** The replicas checked only the names that Git cannot check out, and none of the other rules of `git fsck`.

**Fix.** New lands, drafts and imports pass a second check, which knows those names and reads the texts of the two files. Deletions, and retries of what has landed, still pass. The first check decides Git ids, and is unchanged.

**Test.** `what_git_fsck_refuses_cannot_land` in `crates/server/node/tests/replicas/validation.rs`, and the tests in `crates/core/git-format/src/fsck/mod.rs`. `a_draft_may_not_hold_a_file_that_git_fsck_refuses` in `crates/cli/tests/e2e/git_gateway/review.rs` failed against the program of a0f6f1e.

**Attempt to break it.** An independent review tried to land a text that both rules refuse under 3,000 awkward names, as files and as symlinks. Git 2.47 cloned the 2,466 accepted lands with `transfer.fsckObjects`.

**Cost.** Each such file may have 16 MiB, and those of one land 256 MiB. A replica reads them before the land. A history with such a file can be imported only with `--skip-invalid-files`, which changes its Git ids. During an upgrade, an old replica still accepts them.
