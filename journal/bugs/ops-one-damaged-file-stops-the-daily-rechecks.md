# One damaged file stopped the rechecks of `verify --record`

Found by an independent test of the operator's tools. Case: `ops-one-damaged-file-stops-the-daily-rechecks`.

**How it showed.** While one content was lost for good, 62 daily runs never named an older content that had been lost too.

**Cause.** The record did not move once a run had found damage. That was how each run named the damage again.

**Fix.** The record lists the spans that had a finding, and each run checks those again. The rechecks go on beside them. The record still stays where it is if a replica or a part of the history was left out.

**Cost.** Each run also reads the spans that have failed.

**Test.** `old_damage_stays_in_every_plan_while_the_history_grows` in `crates/admin/backup/src/verify_record.rs`, which now has two more damaged lands.
