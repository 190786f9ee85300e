# A refused submit could land after a rebase or a save

Tier 2. It has no case.

**How it showed.** A submit was refused as `conflict`, and its author rebased the draft. A delayed copy of the refused request then landed the rebased version. The same happened after
the refusal of an abandoned draft that was then reopened, of a draft that was saved later, and of a submit with `wait`. A regional cache's own retries make such copies, with or without a `retry_id`.

**Cause.** The log [remembered](../117-lasting-refusals-by-a-policy.md) only refusals by a policy, and only of submits that do not wait. A direct land's conflict lasts for ever, but a submit names a draft, which can change.

**Fix.** Every final refusal of a submit goes through the log before it is given.

Two HTTP submits without a `retry_id` stay two requests. A delayed first one has the same bytes as the ordinary second submit after an approval, so no server can refuse one and accept the other.
The first one's caller never got a refusal, but no answer or a retryable error. That error now says that the submit may still land, and names the `retry_id` that the node drew for it.

**Tests.** `a_late_copy_of_a_refused_submit_does_not_land_once_the_cause_has_gone` and `a_submit_without_a_retry_id_is_told_how_to_learn_an_unknown_outcome` in `crates/cli/tests/e2e/review/waiting.rs`.

**Cost.** A refusal takes one log entry, or two with `wait`. A script that sends one `retry_id` before and after a rebase, without a `version`, must now change it.
