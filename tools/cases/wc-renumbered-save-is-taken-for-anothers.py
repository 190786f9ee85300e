#!/usr/bin/env python3
"""A working copy saves a draft, and `cluster accept-data-loss` gives that version a new number. The next save from the
same working copy must not be refused as if somebody else had saved in between."""
from mix_lib import *


def save_after_renumbering(tmp, name):
    """Gives None if the survivor knew that the save had committed, which is a race."""
    cluster, work = Cluster(tmp, name, caches=1, flags=("--git-gateways", "0")), tmp / f"{name}-work"
    cluster.land({"a": "first\n"})
    cluster.cli("checkout", work)
    *lost, survivor = cluster.settled()
    (work / "a").write_text("older\n")
    cluster.cli("draft", "save", "-m", "A fix", cwd=work)
    for node in [survivor, *lost]:
        cluster.signal(node, signal.SIGKILL)
    start(cluster, survivor)
    until(lambda: say(cluster, "cluster", "accept-data-loss", "--yes", "--url", survivor["url"])[0] == 0, "the override", 30)
    listed = cluster.cli("draft", "list")[1].decode()
    (work / "a").write_text("newer\n")
    answer = say(cluster, "draft", "save", cwd=work) if "A fix" in listed and "d1 " not in listed else None
    cluster.signal(survivor, signal.SIGKILL)
    return answer


def main(tmp):
    answer = next(filter(None, (save_after_renumbering(tmp, f"cluster-{n}") for n in range(10))), None)
    need(answer, "no version was renumbered")
    expect(answer[0] == 0, f"`draft save` said {answer[1].splitlines()[0]!r}")
    return "the working copy saved its draft again"


case(main)
