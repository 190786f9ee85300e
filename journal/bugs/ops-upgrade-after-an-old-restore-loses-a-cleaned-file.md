# An upgrade hid a cleaned file that release 0.2.0 had restored

- **Found by:** an independent test of blob stores, purges and restores.
- **How it showed:** After the upgrade, the cleaned copy of a purged file was missing, and checkouts failed.
- **Cause:** Release 0.2.0 passes a rekeying waiver on, but writes the first key. Nodes read only the newest key.
- **Fix:** A read or a listing that finds a waived chunk only under an older key copies it to the current key before it answers.
- **Cost:** One put for each such chunk, and more reads when a waived chunk is absent.
- **Test:** `a_waived_chunk_under_its_first_key_is_found_and_then_survives_a_late_erasure`.
