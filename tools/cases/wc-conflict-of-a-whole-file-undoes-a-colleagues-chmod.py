#!/usr/bin/env python3
"""One land copies a script, edits it, and makes it executable. A user who has edited that script pulls, and resolves
the conflict's markers, which show no mode. The user has not changed the mode, and "landing from an older base ... never
undoes the lands in between", so the script must stay executable. With CONTROL=1 the land makes no copy."""

from public_lib import *


def main(tmp):
    cluster = lean_cluster(tmp)
    cluster.land({"run": lines(20)})
    colleague, work = Copy(cluster, "colleague"), Copy(cluster, "work")
    colleague.write({"run": lines(20, l5="theirs")} | ({} if CONTROL else {"run-old": lines(20)}))
    (colleague.root / "run").chmod(0o755)
    colleague("land", "-m", "Make the script executable")
    work.write({"run": lines(20, l5="ours")})
    work("commit", "-m", "Edit the script")
    work("pull", code=3)
    work.write({"run": lines(20, l5="ours and theirs")})
    work("land")
    expect(cluster.json("cat", "run")["mode"] == "exec", "the land has taken the executable bit away again")
    return "the script has stayed executable"


case(main)
