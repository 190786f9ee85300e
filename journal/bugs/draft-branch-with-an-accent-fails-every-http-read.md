# A branch with an accent failed every read over HTTP

**Found by** an independent test of reviews.

**How it showed.** Reads of `release/zürich` answered 500.

**Cause.** The name went unencoded into a response header.

**Fix.** One function makes that header, and percent-encodes it.

**Cost.** None.

**Test.** `a_branch_with_an_accent_can_be_read_over_http`
