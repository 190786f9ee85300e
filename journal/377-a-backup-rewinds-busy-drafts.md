# A backup rewinds the drafts that keep changing

## What holds today

Nothing of this: [entry 515](515-a-backup-is-whole-and-belongs-to-one-trunk.md) replaces it. A backup reads only how landed drafts stand, and those never change.

## The problem

A cluster tells only how a draft stands now. We had guessed that each attempt would be shorter than the last, and so set no bound but 60 s. With 60 results a second and a round trip of 80 ms, no attempt succeeded in 3 of 3 runs.

## The options

| Option | Verdict |
|---|---|
| Retry until no draft has changed | Built first. It failed as above |
| A replica sends all standings with the position | The answer has no bound, and release 0.2.0 lacks the call. Not built |
| Leave the doubtful results out | A result that is replaced during the run would be lost again. Not built |
| Take the replaced results from the events | Built |

## Cost

The events do not say whether the policy required a check, and they lack the paths of an ejection. So a rewound draft may show one of its real results that the queue had ignored, or an ejection without paths. A restored draft needs a new submit, which clears both.
