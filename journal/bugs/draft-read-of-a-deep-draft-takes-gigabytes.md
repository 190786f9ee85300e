# Reading a draft with very deep paths took gigabytes

Tier 2. Cases: `draft-read-of-a-deep-draft-takes-gigabytes`.

**How it showed.** Six reads of a small file, in a draft of 140 very deep paths over a later trunk number, took a regional cache to 2,760 MiB.

**Cause.** The test for conflicts copied the path of every folder above every file into one set.

**Fix.** The folders are visited one at a time, and each only once.

**Test.** `each_folder_is_named_once_and_only_when_it_is_asked_for` in `crates/core/model/src/overlay.rs`. Only the case measures the memory.

**Attempt to break it.** An independent review read the fix, and found nothing. The test failed when folders were named more than once.

**Cost.** None.
