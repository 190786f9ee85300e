# The local cluster's admin token replaced the token in the settings file

Tier 2. Cases: `use-token-in-the-configuration-file-is-ignored`.

**How it showed.** A settings file held a read token and no URL. `token create --role admin` worked.

**Cause.** With no URL named, the default local cluster's token and certificate authority overwrote those of the file.

**Fix.** The local cluster supplies only what the file lacks. It supplies nothing if a shared node cache is named, because that may serve any cluster.

**Test.** `a_token_in_the_settings_file_beats_that_of_the_local_cluster` in `crates/cli/tests/e2e/access.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the change and its test, and found no fault.

**Cost.** A user of a shared node cache must name a token, even on the machine of a local cluster.
