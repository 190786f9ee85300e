# A leader with an old configuration takes an emptied second bucket back (open)

Tier 3.

**Who found it.** A reading of the code. The case of this name in `tools/cases` then showed it on real processes.

**How it showed.** The cluster moved from the buckets A and B to A and C, and B was emptied. A replica that still named B took the lead. The other replicas then called C retired.

**Cause.** An emptied bucket looks like a new one, so this is exactly what replacing C by a new bucket looks like.

**Fix.** None was built. The log could remember the retired address, and refuse an empty bucket there. That would also refuse an operator who makes a lost bucket anew under its old name, so it needs a new step in that procedure.

**Test.** Only the case.
