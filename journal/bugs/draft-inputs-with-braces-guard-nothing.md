# A pattern or a list in place of a path matched nothing

This also covers `use-unchanged-with-a-wrong-path-guards-nothing`, `use-watch-with-a-glob-matches-nothing`.

**Found by** an independent test of faults that users of other systems have reported, and by tests of everyday work.

**How it showed.** `inputs = ["lib/base.{c,h}"]`, `land --unchanged 'api/*.json'`, `watch --path 'app/**'` and `hook add --path app,lib` were accepted, and matched no file. So was `--unchanged` with a path from the root, typed in a subfolder.

**Cause.** Each place had its own short list of bad spellings, or none.

**Fix.** `RepoPath::check_literal` serves them all, and a path that fails it must exist. See [entry 285](../285-paths-that-guard.md).

**Cost.** An absent file with a name like `[id].js` cannot be named. Name its folder.

**Test.** `review::named_paths::a_pattern_a_list_or_an_empty_path_is_refused_unless_a_file_has_that_name`.
