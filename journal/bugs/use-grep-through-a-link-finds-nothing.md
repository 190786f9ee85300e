# `grep` treated its arguments unlike ripgrep

**Found by** an independent test of the web view, and the known issues.

**How it showed.** A path through a link found nothing, without an error. Globs were matched against other paths than those typed. The order of the arguments was lost. `a)(b` was accepted, and a `(?x)` pattern with a final comment was refused.

**Cause.** The command reduced its arguments to a sorted set of repository paths. The matcher parses a pattern only after it has put it inside a group.

**Fix.** The command follows the links in each argument, and searches the arguments in order. It applies the globs itself if a path was not typed plainly. The pattern is parsed alone first. The HTTP API refuses a path that is a link.

**Cost.** Arguments that are out of order take separate searches. With a glob that has a `/`, a search of `../lib` reads the excluded files too.

**Test.** The new searches in `like_ripgrep`, and the patterns in the tests of the crate `grep`
