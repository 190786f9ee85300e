# Telling one failing key from an outage

## What holds today

A copy gives an object up if its request fails once more between two successful requests of the same kind for another key. That holds for reads from a cluster, and for reads and writes of a blob store.
A backup lists the file as lost, saves everything else, exits 1, and asks for the file again in each later run. Any other failure is an outage, and the run saves nothing.

## The problem

One bad key must not stop all later backups, and an outage must not put holes into one. The earlier rule read the error's text, and knew only a disk error and the status 403.

## The options

| Option | Verdict |
|---|---|
| Add the status 500 to the list | A timeout, a cut body and the answer of a pair of stores name neither the key nor a status. Not built |
| Give a key up after it has failed in several runs | Needs a record of failed runs, and the lands of those runs have no backup meanwhile. Not built |
| Compare with another key | Built |

## Consequences

A store that fails at random can make a run list a sound file. The hole is named, the exit code is 1, and the next run fills it.
A key that hung used to open the node's circuit breaker for 20 s, which failed the comparison too. The breaker now also reads another key, and closes when that answers.
The key for comparison lies in the same folder of the store. So the failure of a whole folder counts as an outage.
