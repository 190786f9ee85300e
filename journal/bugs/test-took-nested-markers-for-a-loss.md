# A random test took nested conflict markers for a lost file

The test was wrong, and the product right.

**How it showed.** `any_work_can_be_pulled_over_and_landed` reported a lost file with `TRUNKLINE_SEED=12249079476655494044`, also on 0.1.0.

**Cause.** Two commits conflicted in one file, and the test kept the markers at each stop. The second conflict then lay inside the first. All four lines of the file were there, in order, but the test wanted them as one block after the first marker.

**Fix.** If a file has conflicted at more than one stop, the test wants each of its lines, as often and in the same order. The rule for a single stop is unchanged.
