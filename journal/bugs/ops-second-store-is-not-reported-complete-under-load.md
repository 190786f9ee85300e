# A new second store was not reported complete under load (no longer reproduces)

- **Found by:** the independent check.
- **How it showed:** `cluster status` reported single copies for as long as lands went on.
- **Cause:** Probably that each difference restarted the whole comparison. Sections have since been finished one by one.
- **Fix:** No further one. The scenario `regions_are_lost` held with the seeds 1 to 3 on a release build, at load averages of up to 47 on 32 cores. A first run of seed 2 does not count, because the end of its shell sent its nodes SIGHUP.
- **Cost:** None.
- **Test:** That scenario.
