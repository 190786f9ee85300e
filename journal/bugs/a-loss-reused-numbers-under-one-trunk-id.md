# An accepted loss of data reused numbers under one trunk id

Cases: `use-token-list-lacks-a-token-from-before-a-loss`, `log-upgrade-after-a-loss-needs-the-blob-store`, `use-override-through-a-cache-gives-its-advice-twice`.

**How it showed.** After `cluster accept-data-loss`, a token that only the lost replicas had listed stayed valid, and `token list` lacked it. Upgraded replicas refused all requests until they had caught up on a loss through the blob store. And a cache that forwarded the request, which must not be repeated, added its advice a second time.

**Cause.** The trunk kept its id and its signing key, while its history changed. So every holder of a number or a token had to find out about the loss by itself.

**Fix.** [A loss founds a new trunk](../119-a-loss-founds-a-new-trunk.md). No old token is valid, a replica has nothing to catch up on, and the command sends the replicas only a question.

**Tests.** `data_loss::a_loss_founds_a_new_trunk_that_caches_and_returning_replicas_follow` checks the tokens and their list. `upgrades::earlier_loss` upgrades a cluster in which 0.1.0 has accepted a loss.

**Attempt to break it.** Nothing was found with two runs at once, lost replicas that returned with longer disks, a waiting submit, a revocation that only the lost replicas held, an older backup, and checkouts and clones of both releases.
A cluster that had accepted a loss under 0.1.0 was upgraded node by node under load, and then lost its majority again. Its replicas never differed, and a checkout kept the files of its own lost land.
The command was also killed at six moments from 0.05 to 2.2 s. Each time, either the old trunk went on whole or a new one began.

But `--yes` asked the replicas anew, and gave up a better disk that had fallen silent since the plan was shown. The folder now remembers the last plan, and a confirmation that would give up more is refused.
An option that names the lost replicas would need no file, but would be one more thing to get right in an emergency.
