# A leader whose messages were not read stopped working

**Who found it.** An independent test of the replicas under faults.

**How it showed.** The reader of the leader's standard error stalled. The leader then answered nothing and landed no waiting submit, but kept the lead.

**Why.** Each thread wrote its own log lines, and blocked on the full pipe.

**The fix.** One thread writes them from a bounded queue, which drops lines when it is full. The cost is that a killed node can lose its last lines.

**The test.** `a_replica_works_while_nobody_reads_its_messages`.
