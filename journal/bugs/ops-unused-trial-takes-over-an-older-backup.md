# An unused trial takes over an older backup (open)

**Tier** 3. **Found by** an independent test of the operator's tools.

**How it shows.** A trial is restored from a newer backup, is never used, and backs up into an older backup of the real cluster. The real cluster's backups there then exit with 1.

**Cause.** The trial adds the real cluster's lands. Since [an earlier fix](ops-restored-clusters-backup-lacks-audit-events.md), a trunk that adds any land also saves the events of its first tokens, and those fork the audit stream.

**Fix.** None has been built. These rules were judged by reasoning.

| Rule | Why not |
|---|---|
| Count only lands and events beyond the point of the restore | This is the right rule, but the position that a backup reads does not tell that point. It needs a new record in the state and a new field in the protocol |
| Compare the time of the last land with that of the first tokens' events | Those events can be recorded after the first land, so a real successor would lose them again |
| Undo the earlier fix | A backup that silently lacks events is worse than one that is refused |

**Test.** The case of this name in `tools/cases` shows the fault.
