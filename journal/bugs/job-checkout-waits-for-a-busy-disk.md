# A checkout waited 90 s on a very busy machine (open)

Tier 3. The fault suite found it, with five replicas and seed 2, while the machine's load average was about 400.

**How it showed.** After the node cache was killed and its files damaged, an overlay checkout gave no answer within the suite's 90 s. A mount that began with it succeeded after 111 s.

**Cause.** Not proven. The new node cache wrote its first log line about 80 s late. Two later mounts of the healthy cluster took 17 s and 20 s, and tests of Garage on the same disk timed out in that run.
We blamed `syncfs`, but [a test on a loop device](../396-syncing-beside-other-writers.md) shows that neither `checkout` nor `mount` writes out other programs' files. They only sync their own state, which must survive a power cut.

**Fix.** None for these two commands. [`pull` and `release` no longer sync the whole disk](wc-pull-and-release-wait-for-other-programs-writes.md), which also made others wait. The suite's limit is unchanged.
