# The independent check in CI

CI runs a short form of `tools/check`, which judges answers and not their speed. It no longer runs the cases of open bugs. With 16 cores or more, the tests, the fault suite and the check run side by side.

## The problem

CI took 23 minutes on 32 cores, one step after another. It ran 38 cases whose outcome could not fail it, and never the one judge that shares no author with the product.
The full check cannot go in as it is. It takes 13 minutes and 8 cores, and it breaks six promises in every run because of known issues. Its limits of 5 s can also break on a starved machine.

## The short form

| Question | Choice | What lost, and why |
|---|---|---|
| How to pass on a starved machine | Wait for the promised land for up to 60 s, and judge no time below that | Scaling every limit by a factor still fails on a machine that is slower than the factor allows. It was not built |
| What to leave out | Half of the clients, most faults, and all scenarios. The audit stays whole, with its restore and its loss of data | Scenarios test sequences that the end-to-end tests also have. Only the mixed load has no counterpart |
| How to allow known issues | `known_issues.py` names each bug's promises and words of its violations. An entry counts only while `docs/known-issues.md` lists the bug | A list of promises that may fail would hide a new bug under an old one, and would outlive the fix |

On two cores of a machine whose load average reached 173, the short form took 199 s with a debug build, and passed. It had 11 faults, 195 lands and 2,960 reads.
With a release build on 26 shared cores it had 396 lands, and passed too.

**A wrong guess.** A known issue's words were first taken from the rule that it broke. For a bug of revocations those words matched both scenarios of a cut-off cache, so any new bug there would have been hidden.
An entry should name a scenario or a rule that only its own bug can break.

## Steps side by side

The steps that compile stay in order, because Cargo locks the target folder. After them, four steps start at once, and each prints its output when it ends.
They share all cores. Giving each its own cores was rejected, because the race test takes its number of rounds from the cores that it sees, and would have become weaker.
The expected time is the build plus the longest step. It has not been measured yet.

## The second model of reviews stays

`trunkline-faults reviews` has its own model of policies, which was to go if the check caught its eleven planted errors. The check cannot catch two of them.
It has no policy with names that may land directly, and it does not judge whether a refusal by a policy was right.

## Python

Ruff lints and formats all Python, with its default rules apart from B023. Mypy checks every file under `tools/` that is not a case, apart from a closed list of older files.
So a new file needs annotations without anybody having to remember that.
