# 175. `halyard` on separate machines

## The question

On one machine, a job of `halyard` takes 8.9 MB from its regional cache, beside 21 MB of prewarming. Loopback has no limit, and five CI machines share one kernel there.
Do two regional caches of 4 cores, on real links, serve their 66 CI machines with a p99 of 4 s, while a fifth of those prewarm? If not, is the limit the link, the cache's CPU or the CI machine?
Two caches are the fewest with which one can be lost in mid-burst.
