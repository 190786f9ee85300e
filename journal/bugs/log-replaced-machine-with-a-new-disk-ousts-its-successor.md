# A replaced machine with a new disk ousted its successor

Tier 3. Cases: `log-replaced-machine-with-a-new-disk-ousts-its-successor`.

**Who found it.** An independent test of the core.

**How it showed.** A machine that had been replaced booted with an empty disk, and took the vote of its running successor.

**Cause.** [The earlier fix](log-replaced-machine-returns-and-ousts-its-successor.md) told the two apart by their disks. An empty disk looked like a new successor.

**Fix.** `replace-replica` and `add-replica` write a rising `generation` into the replica's configuration. The leader asks the running member for its generation, and refuses a replica with an earlier one. The generation is not part of the membership, because release 0.2.0 would drop it there.

**Cost.** Machines that were replaced under release 0.2.0 have equal generations, so the earlier rule still decides between them.

**Test.** `a_replaced_machine_with_an_empty_or_damaged_disk_does_not_oust_its_successor` in the simulation. It failed before the fix.
