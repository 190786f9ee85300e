# One token's edits in a very large folder made `/trunk.git` unavailable for minutes

Tier 2. Cases: `git-one-token-stalls-the-trunk-repository`.

**How it showed.** A token filled its folder with 150,000 long names, and sent 1,500 tiny lands in 6 s. Another token's `git ls-remote` failed after 120 s.

**Cause.** Git has one tree object for a folder, so the gateway hashes 42 MB again for each of those lands. It may neither skip a commit nor offer an older head. Nothing charged the writer for that work.

**Fix.** A replica estimates the bytes of Git trees that a land changes, from its newest derived tree, the land itself, and what the token has lately added through this replica. A token may cause 32 MiB of them a second, after a burst. A stack cannot be paced, so one of over 2 GiB is refused. The first 128 KiB of each changeset are free, so ordinary lands are never paced. The estimate never waits for derivation. So a token that fills a folder through one replica gets unpaced lands from the other replicas until they have derived that folder. [A land of huge files](git-one-land-of-huge-files-stalls-the-trunk-repository.md) can also still delay a gateway.

**Test.** `a_token_may_change_a_very_large_folder_only_as_fast_as_a_git_gateway_follows` in `crates/server/node/tests/replicas/validation.rs`. It failed when the charge was taken out.

**Attempt to break it.** An independent review ran the simulation's tests, which passed. It found that [refused lands were charged](git-refused-land-in-a-large-folder-delays-the-next.md), and fixed that. It showed the gap in a [case of its own](git-folder-filled-through-another-replica-is-not-paced.md). By reading, imports are exempt because they need an administrator, and a replica that has applied a land answers its retry before any charge. A sweep pays once for each folder, and is admitted however large it is.

**Cost.** In a cluster with a gateway, a token that is not an administrator's gets about 8 lands a second from each replica in a folder of 100,000 files. Each of its lands also looks up the folders above its files. The time for that has not been measured.
