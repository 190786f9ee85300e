# A checkout that was interrupted as it began left its folder behind

Tier 3. It has no case.

**How it showed.** In the independent check, a plain checkout that got SIGINT left a folder that held only `.trunkline`, once in 32 tries (P110).

**Cause.** The command began to hold signals back only after it had claimed the folder. A signal in between ended the process before it could undo the claim.

**Fix.** Signals are held back before the claim. The wait for another checkout in the same folder comes first, creates nothing, and can still be interrupted.

**Test.** `a_checkout_that_is_interrupted_as_it_claims_its_folder_leaves_nothing` in `working_copy/releasing.rs` pauses the command after it has made `.trunkline`. It failed before the fix.

**Attempt to break it.** A review sent SIGINT, SIGTERM or SIGHUP to 600 plain checkouts at random moments. Each of the 189 that failed left nothing, and the others succeeded. It also read the new wait, and found no fault.

**Cost.** If a second checkout claims the folder at the same moment, a signal takes effect only when that one has ended.
