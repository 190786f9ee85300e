#!/usr/bin/env python3
"""A backup's link stalls for a moment. Meanwhile a fix lands on a release branch, a second backup saves it and exits 0, and somebody saves a draft.
Two backups may overlap (P404), and a backup covers every land that was acknowledged before it began (P53, P270). So a restore must have the fix.
The stall is tried at each of the slow backup's first requests. With CONTROL=1 nobody saves the draft."""

from design_lib import *


def main(tmp):
    cluster, place = Replicas(tmp), tmp / "backup"
    admin = Person(cluster)
    cluster.land({"file": "text"})
    admin.cli("branch", "create", "release", "--at", 1, code=0)
    admin.save("first", {"draft": "text"})
    cluster.cli("backup", place)
    for stall_at in range(1, 16):
        seen = []

        def stall():
            seen.append(1)
            if len(seen) == stall_at:
                same(land_on_branch(admin, "release", {"fix": str(stall_at)})[0], 200, "the fix")
                cluster.cli("backup", place)
                if not CONTROL:
                    admin.save(f"draft-{stall_at}", {"draft": str(stall_at)})

        cluster.cli("backup", place, TRUNKLINE_URL=relay(cluster.replicas[0], stall))
        if len(seen) < stall_at:
            break
        cluster.cli("restore", place, "--dir", tmp / f"new-{stall_at}")
        new = Replicas(tmp, f"new-{stall_at}")
        got, wanted = (Person(it).must("GET", "/v1/branch/release")["head"] for it in (new, cluster))
        expect(
            got == wanted,
            f"a backup that began after {wanted} had landed exited 0, but the restored branch ends at {got} (stall at write {stall_at})",
        )
        new.down(), shutil.rmtree(new.dir)
    return "every restore has the fix"


case(main, 200)
