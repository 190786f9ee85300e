# A guard that named no file let an untested tree land

**How it showed.** The independent check reported a result with `"guard": ["lib/**"]`, landed `lib/x` from outside, and submitted. The draft landed with no new run.
A guard or an entry of `inputs` that began with a byte-order mark did the same. No release had the fault.

**Why.** A guard may name a path that does not exist, because a check can depend on a file's absence. So any text was accepted, and was taken literally.

**The fix.** A result's guard now covers both readings of each path: the literal one, and the one without outer spaces or invisible characters, with backslashes as slashes, and cut before its first wildcard.
Refusing such a path would lose a finished run, and a wider guard is always safe. `inputs` drops the same outer characters, and refuses wildcards and backslashes, since its author is there to correct it.
The tests are in `model/src/queue.rs` and `policy/src/queue.rs`. A path that is simply misspelt still guards nothing.
