# A page of the web view did something else than it showed

| How it showed | Cause | Fix |
|---|---|---|
| A vote was recorded under a name that had signed in on another tab | Tabs share the cookie and the write key | Each form sends the name that its page shows, and the server refuses another |
| Typed comments vanished on a link, on Submit and on Approve | Only a redrawn page kept them | The browser asks before leaving. A vote sends the open comments first, and the other buttons wait for them |
| The cluster page said "Live" while a selection froze it | The loop skipped its turn silently, for any selection | Only a selection in the live part pauses it, and the label says so |
| A rebase over an amended parent succeeded, and was shown as an error | The page shared the API's refusal, which keeps programs from approving blindly | The page goes to the new version, with a warning and a comparison |

**Tests.** `a_typed_comment_is_never_dropped_and_a_vote_has_the_name_that_its_page_shows`, `the_rebase_button_does_not_pass_off_later_saves_as_its_result` and `the_timeline_and_the_plots_are_live_until_the_token_is_revoked`.
