# A misspelt input guarded nothing

**Found by** a review of [the rules for paths that guard](../285-paths-that-guard.md).

**How it showed.** With `inputs = ["lib/bsae.h"]`, the queue landed a draft untested after `lib/base.h` had changed.

**Cause.** An input is compared literally, and may name a file that is yet to come.

**Fix.** An input that names nothing at the head or in the stack stands for the nearest folder that exists, and the draft's need says so. The lookup is made at each judgement, so it also covers stored policies, and an input that is renamed later within its folder.
Refusing such a policy would miss both, and would break the policies that name a generated folder before its first land.

**Cost.** Each judgement of a queued stack reads one or two rows of the path index for each input. An absent input at the top level makes every land restart the run, so on a busy trunk such a draft waits until the input is corrected.

**Test.** `an_input_that_names_nothing_stands_for_the_nearest_folder_that_exists`.
