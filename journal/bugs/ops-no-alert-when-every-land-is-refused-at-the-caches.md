# No alert fired while a cache refused every land

Tier 2. Cases: `ops-no-alert-when-every-land-is-refused-at-the-caches`.

**Who found it.** An independent test of the operator's tools.

**How it showed.** A cut-off cache told 20 of 20 lands to try again, and no counter of any alert moved.

**Cause.** `TrunklineLandsRefused` counted only the verdicts of replicas.

**Fix.** The alert also counts each node's answers to lands and submits. The new alert `TrunklineNodeNotReady` covers a node that runs and serves nothing.

**Cost.** Operators must load the new `alerts.yml`.

**Test.** `deploy/alerts.test.yml`, which `promtool_accepts_the_metrics_and_the_alerts_fire` runs.
