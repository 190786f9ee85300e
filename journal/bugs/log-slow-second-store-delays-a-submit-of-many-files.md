# A slow second store delayed a submit of many files

**Tier** 3. **Found by** an independent test of the operator's tools. No release had the fault.

**How it showed.** 5,000 small files had landed on a release branch, and a draft brought them to the trunk. The second store took 0.4 s for each request. The submit took 12 s, against 1 s with that store down.

**Cause.** A replica has no record of contents that landed only on a branch, so it [asks both stores for them](mix-landed-draft-has-one-copy-after-a-restore.md). Each batch of 512 waited a second for the slow one.

**Fix.** Once a store has been slow or has failed, the request stops asking. Its remaining contents go through the log.

**Cost.** After one slow answer, a request logs contents that both stores may have. Each request can still wait one second.

**Test.** `a_request_waits_only_once_for_a_silent_store`.
