# An accepted name or path broke every clone

**Found by** independent tests of outside services and of the Git connectors.

**How it showed.** The branch `HEAD/fix` clashed with `origin/HEAD`, so every clone and pull failed. A path of 4,096 bytes landed, and Git could not check it out (`git-longest-path-breaks-the-checkout-of-every-clone`).

**Cause.** `HEAD` was reserved only as a whole name, and Linux's limit for a path includes its NUL. The rules could not be tightened, because stored names were decoded by them.

**Fix.** [Decoding no longer applies those rules](../306-rules-for-stored-names.md). New names beneath `HEAD` and `gateway-is-behind` are refused, and gateways do not list such branches. A written file's path may have 4,095 bytes.

**Cost.** An existing file with a path of 4,096 bytes can only be moved or deleted.

**Test.** `a_name_that_would_clash_in_a_clone_is_refused` and `a_path_that_linux_cannot_open_stays_readable_but_cannot_land`
