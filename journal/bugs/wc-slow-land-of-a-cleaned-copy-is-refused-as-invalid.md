# A slow land of a cleaned copy was refused as invalid

- **Found by:** an independent test of backups and purges.
- **How it showed:** The leader repeated a purge between a sender's upload and its land. `land` exited 1, and a second run landed.
- **Cause:** A sender takes a refusal that comes twice for final. The second waiver's refusal could name the same chunk as the first.
- **Fix:** The refusal also counts the waivers of that chunk.
- **Cost:** A sender that is always slower than `upload_keep_s` uploads up to 64 times before it gives up.
- **Test:** `a_sender_goes_on_if_a_repeated_purge_takes_its_waiver_back`.
