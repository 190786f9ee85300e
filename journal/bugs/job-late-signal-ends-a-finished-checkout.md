# A checkout that was interrupted as it finished stayed, although its command ended by the signal

Tier 3. Cases: none.

**How it showed.** A job that ran the command again was told that the folder was not empty. The known issues admitted this.

**Cause.** The command held signals back while it worked, and let them through once the checkout was complete.

**Fix.** After a success the command holds those signals back until it exits, so it reports the checkout and exits 0.

**Test.** `a_checkout_that_is_interrupted_as_it_finishes_succeeds` in `crates/cli/tests/e2e/working_copy/releasing.rs`. It failed without the fix.

**Attempt to break it.** An independent review sent SIGTERM to eight checkouts after 10 to 400 ms. Each either ended by the signal and left no files,
or exited 0 with a checkout.

**Cost.** SIGINT, SIGTERM and SIGHUP no longer end a checkout that is printing its result.
