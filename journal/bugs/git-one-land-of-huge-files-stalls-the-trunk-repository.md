# One land of huge files made `/trunk.git` unavailable while the gateway hashed them (open)

Tier 2. Cases: `git-one-land-of-huge-files-stalls-the-trunk-repository`.

**How it showed.** A token landed two files of 8 GiB that held almost only zeros. Another token's `git ls-remote` got no answer while the gateway hashed them.

**Cause.** A commit's id depends on the SHA-1 hash of every byte of its files, and a fetch must include every acknowledged land. A land may describe 32 GiB, and repeated chunks make that cheap to upload.

**What was tried.** [The pacing of large folders](git-one-token-stalls-the-trunk-repository.md) now [counts the bytes of files too](git-lands-of-huge-files-pile-up-at-a-gateway.md). That bounds the delay, but the case still fails, because its single land must be accepted. Only a lower `limits.land_file_bytes_max` shortens it, and real lands of large assets need the present limit. A gateway could hash a land before the replicas accept it, but lands would then depend on the gateways. The repositories of other folders are not delayed.

**A second attempt.** A trial gateway hashed all large files of a land at once. On a busy machine, the wait fell from 47 s to 34 s, where the case allows 5 s. OpenSSL's SHA-1, which detects no collisions, reached 1.8 GB a second there, so even that would need almost 5 s for one file. The trial was dropped, because it does not help with a single file, and takes threads and memory from fetches. A limit on repeated chunks would satisfy the case and leave the bug, since a token can upload ordinary files of the same size slowly and land them at once. During the wait, a fetch gets no answer or is told to try again. It never gets an older head.

**Why no gateway can fix it.** The next commit's id depends on this one's, so every later land waits for the hash. A gateway that offered an older head would break P83, and `git pull --rebase` would then drop the user's landed commits. An id that the writer supplies cannot be believed, because a wrong one would break every clone for good.

**What a fix would need.** The bytes must be hashed before the land is accepted, by a replica that then records the Git ids with the land. That replica would have to read every reused chunk from the blob store, and would take minutes for the largest land. No request may take that long, and older commands cannot wait for such work. Compressed files under 1 MiB cause the same delay, so the record would need an id for each of up to 300,000 files. This is a new protocol and a new format, and it has not been built.

**Second opinion.** An independent review read the argument, and found no fix either. SHA-1 cannot skip repeated chunks or hash one file in parallel, and one file of 8 GiB already takes longer than the case allows.

**Test.** The case shows the bug, and is expected to fail.

**Ended in 0.2.0,** when [the pacing was deleted](git-pacing-for-gateways-raced.md).
