# One token could give a gateway hours of hashing within a minute

Tier 2. It has no case.

**How it showed.** A token landed 24 GiB of files that repeated one chunk, three times within a second. Nothing limited further such lands. A gateway must hash them all before it offers `/trunk.git` again, even after the token is revoked.

**Cause.** `limits.land_file_bytes_max` bounds one land. The daily quota counts only the uploaded bytes, which were under 1 MiB for each land.

**Fix.** [The pacing of large folders](git-one-token-stalls-the-trunk-repository.md) also counts the size of a land's files. A token may land 32 MiB of them a second through each replica, after a burst of 32 GiB. [The burst itself](git-one-land-of-huge-files-stalls-the-trunk-repository.md) still delays a gateway.

**Test.** `a_token_may_land_huge_files_only_as_fast_as_a_git_gateway_hashes_them` in `crates/server/node/tests/replicas/validation.rs`. Without the fix, its third land was accepted.

**Attempt to break it.** An independent review found that [attempts without a leader used up the pace](git-lands-without-a-leader-use-up-the-pace.md). It read that an administrator's import is exempt, and that a waiting submit tries again after the refusal. It did not run the attacks of the fault suite.

**Cost.** This is a new limit, only in a cluster with a gateway, and not for administrators. A token that has landed or moved over 32 GiB within minutes waits for up to 17 minutes before its next land of over 128 KiB.
