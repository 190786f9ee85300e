# Keeping local work through pulls, backouts and amends

**The problem.** A review found by hand several ways in which a working copy dropped work or landed the wrong
thing. Each was reproduced as a transcript (`nothing_lost.rs`) before it was fixed. They had four roots.

| Root | Seen as | Now |
|---|---|---|
| A commit that gave up a file trusted the working file to hold it | `pull` lost a committed edit that had since been undone or deleted in the file | The version is first copied to `.trunkline/displaced/` |
| Conflicts were known by path | Markers landed after `mv` | Every content is checked on its one way into a commit |
| "Tracked" meant "in the tip" | `backout`, or keeping our side of a deleted file, left out what was now ignored | The state lists *adopted* files, which count whatever the rules say |
| Empty commits vanished as a side effect | `--amend` changed the commit below; an amended-away commit landed empty | They stay, as in Jujutsu, and `land` leaves them out |

Writing those tests found two more: `revert link/file` deleted a file inside a submodule link's folder, and `backout`
could not have undone a change to a link, whose folder does not show what it points to (by reading).

## Where a displaced version goes

| Option | Why not |
|---|---|
| Refuse the pull | `pull` is promised to move to the head, and two commits on one line are ordinary |
| Write it beside the file, as `NAME~local` | Whoever edits a line twice, and then resolves the markers, could not land before removing a file that they never made |
| Let the commit's side win in earlier commits | Drop the later commit, and someone's land is overwritten unseen |
| **A copy in the state folder, named by `pull` and `status`** | Chosen. It blocks nothing; the conflict on the file itself does |

These were reasoned, not tried.

## Large files in other chunks

A large file's id names its chunk list, and a custom client may cut anywhere. Replicas cannot check the cuts without
reading every chunk in order. So when a working file has the size of the tracked one and another id, the tracked content is
cut again once, and the resulting id remembered. An edit that keeps a large file's size thus costs one more read of it; not measured.
