# Invisible direction marks could reorder what a reviewer saw

Tier 2. Cases: `read-a-direction-mark-reorders-a-diff-unseen`.

**How it showed.** The page of a land held U+200F as it is, so a browser showed `100 - 1` as `1 - 100`. In Markdown, an entity such as `&#x202e;` reached the page as a raw character. The command printed all such characters as they are.

**Cause.** The list of deceptive characters lacked the three marks. Markdown was escaped only before it was parsed. The command escaped only control characters.

**Fix.** The web view and the command share one list, which has the marks. Markdown's text and titles are escaped again after parsing. Code is laid out from left to right, because a Hebrew or Arabic letter reorders digits in the same way. In a terminal, such visible letters are left to the terminal.

**Test.** `nothing_is_hidden_and_nothing_is_endless` in `crates/server/web/src/text.rs`, and `links_and_images_stay_in_the_repository_or_are_plain_web_links` in `crates/server/web/src/markdown.rs`. `the_command_spells_out_characters_that_reorder_text` in `crates/cli/tests/e2e/http_history.rs` failed without the fix. So did the first two.

**Attempt to break it.** An independent review read the fix, and found nothing.

**Cost.** Hebrew and Arabic text in a line of code is shown in the order of its bytes.
