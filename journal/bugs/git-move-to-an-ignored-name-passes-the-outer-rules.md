# A move passed the rules above a folder

**Found by** an independent test of the Git connectors.

**How it showed.** After `mv env.example .env`, the ignored file landed, and so did a later edit with a key in it.

**Cause.** Every moved file was excused from the ignore rules. Likewise, every content that the trunk already had was excused from the attributes.

**Fix.** A move is excused only from the rules that applied to its source too.

**Cost.** A moved or copied file is read if a conversion newly applies to it.

**Test.** Both tests in `git_gateway/outer_rules.rs`
