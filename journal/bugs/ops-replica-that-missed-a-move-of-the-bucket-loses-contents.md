# A replica that had missed a move of the bucket lost contents

Tier 1. An independent test of the operator's tools found it. Release 0.2.0 has it too.

**How it showed.** A cluster moved to another bucket while one replica was down. That replica returned with its old configuration, and later led. It put new contents only into the retired bucket, and had all replicas drop them. The status showed nothing wrong. A mistyped or foreign bucket was trusted in the same way.

**Cause.** Only folders had an identity in the log. A leader trusted whatever bucket its own configuration named.

**Fix.** From feature level 6 on, buckets are sealed too, and the seal in the log says where the stores are. A replica that has none of those stores puts and releases no content, passes the lead on, and appears in the status. A replica that has only one store of a pair releases nothing until `pairs/` is deleted from that store. [Entry 400](../400-which-store-a-replica-trusts.md) gives the design. The guide now says to wait for both copies before a store is removed.

**Cost.** Each new leader writes one object and one log entry. Between the two steps of removing a store, the replicas keep all new contents, so lands stop if the second step is forgotten until their room is full.

**Tests.** `a_replica_that_names_a_retired_bucket_leaves_the_contents_to_another_leader` and `a_bucket_may_change_its_address_but_an_empty_one_counts_only_after_a_repair`.
