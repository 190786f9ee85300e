# `accept-data-loss` undid revocations, and obeyed a revoked administrator

Tier 2. It has no case.

**How it showed.** The design notes admitted it. A token that was revoked while the survivor was down worked again after the command. A revoked administrator could even run the command.

**Cause.** Revocations were only in the log, whose end the command gives up.

**Fix.** `token revoke` also writes the revocation to the blob store before it answers. The command checks its caller against those copies. After a loss, a replica lets nobody in until it has put the missing revocations back in the log, followed by a mark for the new era. A request that a survivor had admitted before the command is not checked again. A revocation that a0f6f1e made has no copy. If a survivor has also missed an earlier accepted loss, it gives out that era's serials again, so a copy can be overwritten or can void a newer token of its name.

**Test.** `a_revocation_outlives_the_loss_of_its_log_entry` and `a_revoked_administrator_cannot_accept_the_loss_of_their_revocation` in `crates/cli/tests/e2e/review/lost_data.rs`. Without the fix, the token worked again and the administrator was obeyed. A first version refused reads while a leader stepped down, which `without_a_majority_lands_are_retryable_and_known_numbers_stay_readable` caught.

**Attempt to break it.** An independent review found that [an unmounted store still undid revocations](an-unmounted-store-undoes-a-revocation.md), which is fixed. Lands and reads went on while the store was unmounted after a loss, and 24 seeds of the simulation gave the same fingerprint twice, with reviews and without. One regression stays open, in the case `log-upgrade-after-a-loss-needs-the-blob-store`: if an older program accepted the loss, the log has no mark, so upgraded replicas answer 503 until one of them has read the store.

**Cost.** While the blob store is down, `token revoke` takes effect but exits 75, `accept-data-loss` exits 75, and a cluster that has just accepted a loss answers 503. The blob store has a new folder, `revocations`.
