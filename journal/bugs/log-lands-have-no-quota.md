# Small lands had no quota, and a restart refilled the quota of uploads

Tier 2. Cases: `log-lands-have-no-quota`, `log-restart-refills-the-upload-quota`.

**How it showed.** A token landed ten times its daily quota in small lands. Another token had its whole quota again after the replica restarted, and had a whole quota at each replica.

**Cause.** Only contents that were stored ahead of a land were counted, and only in one replica's memory.

**Fix.** An accepted land counts with the size of its log entries, so long messages and file lists count too. Lands may go an eighth beyond the quota, so that a land can follow its uploads. A replica still decides in memory. Whenever a caller has used a 1,024th of its quota there, the replica adds that amount to a row of the replicated state (`Command::RecordQuotaUse`, feature level 4). No replica counts less than that row. We did not count inside each land's entry, because every small land would then read and write one more row.

**Test.** `small_lands_count_against_the_quota_unless_they_are_refused` and `all_replicas_share_the_count_of_a_quota_and_keep_it_over_a_restart` in `crates/server/node/tests/replicas/contents.rs`. Both failed with the charge for lands and the shared count switched off. `log_entries.rs` of the state covers duplicates.

**Attempt to break it.** We ran three tokens against a quota of 8 MB during a rolling upgrade from commit 978f3a5. Five kills of replicas, one wiped disk and a restart of everything followed. Each land was sent three times, to random nodes, and a third of the copies hung up at once. No copy got a final refusal, and every retry of a land that had landed got its number. Only the token that had used up its quota was refused, at every replica and after the restart. No replica logged an error, and a backup of that cluster could be restored. We read that the row depends only on the log and not on its batches, that a wrong clock can only forgive quota, and that a waiting submit is tried again after this refusal. We also read two small inexactnesses. Two copies of a land that are in the log at once are both charged. A land whose verdict times out is refunded even if it lands. [Both have been fixed since](quota-counts-copies-and-misses-unknown-verdicts.md).

**Cost.** A new limit: a token that is not an administrator's lands at most 36 GiB at once, and then 32 GiB a day. That is 3 million lands of 10 KiB a day. Imports are exempt. A land that reaches the log takes three uncontended locks more, and a land that is refused for overload takes none. Each 32 MiB that a token stores cost one log entry. A restart can forget 32 MiB of each token's count, and requests that run at several replicas at the same moment can each take the last of a quota.
