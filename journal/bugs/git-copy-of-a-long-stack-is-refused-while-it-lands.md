# A copy of a long stack was refused as too large while another copy landed

Tier 2. It has no case.

**How it showed.** A stack that fills a very large folder was sent several times at once. One copy landed, and another got the final refusal `too_large`.

**Cause.** [The limit on the Git trees of one stack](git-one-token-stalls-the-trunk-repository.md) depends on the sizes of the folders as one replica knows them at one moment. A later copy also counted the names that the first had added. Another replica, or another land in between, could have the same effect.

**Fix.** The refusal is `too_large` only if the stack would pass the limit in empty folders, which is the same for every copy. Otherwise it is `overloaded`, which is no verdict. Like the refusal for a used quota, it has `retry_after_s`, so a client reports it at once.

**Test.** `no_copy_of_a_long_stack_gets_a_final_refusal_while_another_copy_lands` in `crates/server/node/tests/replicas/validation.rs`. It failed without the fix, although it needs a race to do so. The test before it checks the new refusal without a race.

**Attempt to break it.** A review read the change, and ran a stack that can never fit. The command gave up at once, and nothing landed. But the refusal asks for a retry, which [is a bug of its own](git-too-long-stack-is-told-to-retry.md). The fix stays, because a final refusal of a stack that lands is worse.

**Cost.** A stack that is too long for an existing folder now exits 75, although it will be refused again. The message still says to land fewer commits at a time.
