# A stranger's draft could take the short id of a local commit

Tier 1. Cases: `draft-short-commit-id-names-a-strangers-draft`.

**How it showed.** A stranger saved a draft whose whole id was the short id of an administrator's commit. `submit SHORT --override` landed the stranger's file in a guarded folder.

**Cause.** The command asked the server for the name first, and looked at the local commits only if no draft had it.

**Fix.** The command looks at both, and refuses a name that fits two different drafts. The refusal gives the commit's whole id.

**Test.** `a_strangers_draft_cannot_take_the_short_id_of_a_local_commit` in `crates/cli/tests/e2e/review/names.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the fix, and found nothing.

**Cost.** In a working copy, a command that names a draft by its id now opens the working copy, and so waits for its lock.
