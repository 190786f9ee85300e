# A deeply nested README kept its readers' threads busy

Tier 2. Cases: `read-a-readme-keeps-its-readers-threads-busy`.

**How it showed.** Two people opened a folder whose README had 65,000 nested lists, and left. A third person's diff of one line then took 46 s.

**Cause.** The Markdown parser visits every open list for each line, and cannot be cancelled.

**Fix.** A file or a comment is shown as plain text if the markers of its lists or quotes reach beyond column 160.

**Test.** `only_deep_nesting_is_shown_as_it_is` in `crates/server/web/src/markdown.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the fix, and found nothing.

**Cost.** Markdown with more than about 40 levels of nesting may not be rendered.
