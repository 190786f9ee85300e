# An ignored file landed after it had waited behind a conflict

**Tier** 1. **Found by** an independent test of the clients. Release 0.2.0 has the fault too.

**How it showed.** Ada committed the deletion of `.env` with a rule for it, and kept a secret under that name. A colleague edited the tracked file, so her pull conflicted. She confirmed the deletion, and her next land took the secret along.

**Cause.** The conflict needed the name, so the ignored file became a waiting edit. A file that is kept in a conflict stays tracked, and the waiting file passed for such a one when it came back.

**Fix.** A new file that has only waited is not tracked because of the conflict. It is also noted as hidden, so that it stays hidden if a later pull removes its rule meanwhile.

**Cost.** A new file of yours that waits while a pull brings a rule for it is now hidden with a warning, as any other new file is.

**Test.** `an_ignored_file_that_waited_behind_a_conflict_does_not_land` fails without the fix.
