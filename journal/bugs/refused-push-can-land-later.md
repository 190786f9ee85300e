# A refused push can land later

This is open.

**How it showed.** In `trunkline-simulation --regions --seeds 1 --first 8013211`, a direct land was refused as `policy`, and is on the trunk.

**Why.** The log keeps a late copy of a refused land from landing only if the request has a `retry_id`. The simulation's direct lands have none, and with one this seed passes.
By reading, the Git gateway's pushes and `import git` have none either. No push has been seen to do this.

**The fix to make.** The crate `client` should give a `retry_id` to every land that lacks one, before its first attempt. The simulation should then send one too, and a test should delay an attempt of a push.
