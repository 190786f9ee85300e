# One land of huge files made `/trunk.git` unavailable while the gateway hashed them (open)

Tier 2. Cases: `git-one-land-of-huge-files-stalls-the-trunk-repository`.

**How it showed.** A token landed two files of 8 GiB that held almost only zeros. Another token's `git ls-remote` got no answer while the gateway hashed them.

**Cause.** A commit's id depends on the SHA-1 hash of every byte of its files, and a fetch must include every acknowledged land. A land may describe 32 GiB, and repeated chunks make that cheap to upload.

**What was tried.** [The pacing of large folders](bug-git-one-token-stalls-the-trunk-repository.md) does not help, because a single land causes the delay. Only a lower `limits.land_file_bytes_max` shortens it, and real lands of large assets need the present limit. A gateway could hash a land before the replicas accept it, but lands would then depend on the gateways. The repositories of other folders are not delayed.

**Second opinion.** An independent review read the argument, and found no fix either. SHA-1 cannot skip repeated chunks or hash one file in parallel, and one file of 8 GiB already takes longer than the case allows.

**Test.** The case shows the bug, and is expected to fail.
