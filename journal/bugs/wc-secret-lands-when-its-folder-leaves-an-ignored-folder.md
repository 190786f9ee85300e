# A secret landed after its folder had left an ignored folder

Tier 1.

- **Found by:** an independent test of working copies.
- **How it showed:** With the rule `/private`, `status; mv private/keys deploy/keys; land -m` landed the key.
- **Cause:** A scan recorded only the topmost ignored entries, and `private` itself had not moved.
- **Fix:** A scan also records the entries nearest the top of each ignored folder: up to 200 in each, and 2,000 in all. It stops reading a listing at that bound.
- **Cost:** Each scan looks at those entries. Build output that is moved into the sources must be committed by name. An entry beyond the bound is still not recognized, because that would take a walk of every build folder in every command. The case `wc-secret-lands-when-it-leaves-a-large-ignored-folder` shows that.
- **Test:** `a_secret_is_recognized_after_it_has_left_an_ignored_folder`.
