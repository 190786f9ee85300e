# The waiting submit of a token with an empty path still landed

**Found by** a reading of the fixes to rights.

**How it showed.** Such a token [allows nothing after an upgrade](mix-old-token-with-an-empty-path-has-no-limit.md), but the submits that it had left waiting landed.

**Cause.** A waiting submit keeps no paths, because they were checked when it began.

**Fix.** The leader looks the token up in the list of tokens, and checks its paths again if one is empty.

**Cost.** One more read for each look at a waiting submit. A token that the list lacks is not checked.

**Test.** `the_waiting_submit_of_a_token_with_an_empty_path_does_not_land`.
