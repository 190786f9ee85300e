# 210. `halyard` and `single-use` on separate machines, again

## The question

[Entry 175](175-halyard-on-separate-machines.md) needed twice the planned caches, and its CI machines' CPU was full. Jobs, manifests and prewarming have changed since.
With 33 CI machines for each cache of 4 cores, what are the p99 of `halyard` and `single-use` now, against release 0.1.0, and what limits them?
One host cannot tell, because it has cores for only five CI machines, and loopback never fills. One cache and 33 machines is the smallest slice with that ratio. Losing a cache needs two caches and 66 machines.
