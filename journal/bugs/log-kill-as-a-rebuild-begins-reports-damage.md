# A replica that was killed as its rebuild began reported a damaged log

Tier 4. The independent check found it in a run on five replicas, as a breach of P34 and P37.

**How it showed.** A replica with a sound disk logged "the log is damaged: its files do not fit together" at its start. It was rebuilt, as it had to be anyway.

**Cause.** A rebuild begins by deleting the log's files. So that half a log could never pass for a whole one, the deletion borrowed the mark that means damage. A kill left that mark behind.

**Fix.** The deletion has a mark of its own, `discarding`. A start that finds it finishes the deletion, and so has no log, exactly as if the kill had come a moment later.

**Test.** `an_interrupted_discard_leaves_no_log_and_no_damage`.
