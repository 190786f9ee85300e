# A purge never ended on a busy bucket with versioning

Tier 3.

- **Found by:** an independent test of the operator's tools.
- **How it showed:** The bucket answered every tenth request with `SlowDown`. The purge of a file of 10 MB was not done after 90 s.
- **Cause:** The requests about versions and uploads were never repeated, so one refusal began the whole pass again.
- **Fix:** Each is repeated up to seven times, with growing pauses, after the statuses 429, 500 and 503.
- **Cost:** A pass takes about 6 s longer to give up on an endpoint that always answers so.
- **Test:** `a_purge_finds_the_old_versions_of_a_collected_week_in_a_busy_bucket`.
