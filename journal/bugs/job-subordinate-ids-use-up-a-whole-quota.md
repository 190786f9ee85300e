# One user with subordinate ids used up a whole quota of a shared node cache

Tier 2. Cases: `job-subordinate-ids-use-up-a-whole-quota`.

**How it showed.** A user opened connections under four subordinate ids, and held all 128. Another user's checkout exited 75.

**Cause.** Each user id was an account of its own.

**Fix.** A shared node cache reads `/etc/subuid`, again whenever it changes, and charges a subordinate id to its owner in every quota. Asking for the owner of the job's user namespace would not do,
because a set-user-id program lets a user take such an id outside any namespace.

**Test.** `subordinate_ids_take_from_the_share_of_their_owner` in `crates/cli/tests/e2e/containers/hostile.rs`. It failed with `user_of` returning its argument.

**Attempt to break it.** Ran its case, which held. Read that a connection keeps its account if the file changes, and that only quotas, and no right to a folder, depend on the owner.

**Cost.** All containers that one user starts now have one user's share, even if each has ids of its own. A node cache in a container needs the host's file mounted. Ranges that come only from a
directory service are not seen.
