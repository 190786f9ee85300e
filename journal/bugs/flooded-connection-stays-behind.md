# A flooded connection that had fallen behind was answered after more than 5 s

Tier 3. It has no case.

**How it showed.** In `trunkline-faults overload` on a busy machine, the slowest answer took 5.5 to 6.1 s in all four floods of two runs, where 5 s is due. Plain refusals took up to 4.5 s.

**Cause.** A connection that keeps sending refused requests is left unread for a moment. One turn reads at most 128 frames, and the next pause began after that turn even if more requests were waiting. The pause was also timed by the bytes that had been read, not by those that had arrived. So a connection that had once fallen behind stayed behind.

**Fix.** A pause on HTTP/2 begins only after the socket has been read to its end. In three further runs on that machine, the slowest answer took 4.5 to 4.8 s. On a quiet machine some runs still pass 5 s (`b393457:reports/against-a0f6f1e.md`), so this was not the only cause.

**Test.** `a_refused_connection_is_paused_only_after_its_backlog_has_been_read` in `crates/server/http/src/connection_state.rs`. It fails when the pacer ignores the backlog.

**Attempt to break it.** Ran its test, and read the rest. A client that never lets its socket run empty is not paused. That gives an attacker nothing new, because any request with the version header
of Trunkline's own client was exempt already. The limit on frames in one turn, which protects other connections, is unchanged. No flood was run.

**Cost.** A client that sends faster than the node reads is not paused. Its requests are still refused, in batches.
