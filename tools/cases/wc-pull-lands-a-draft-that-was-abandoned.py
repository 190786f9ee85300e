#!/usr/bin/env python3
"""`land` of a saved commit fails in an outage, and nothing lands. The user then runs `draft abandon`, and later `pull`.
"What a user has ... abandoned does not land. If that is too late, the command refuses or says so" (Decisions). CONTROL=1 leaves the failed land out."""

from user_lib import *


def attempt(tmp):
    cluster = small_cluster(tmp)
    cluster.land({"main.py": "good\n"})
    work = Copy(cluster, "work")
    work.write({"main.py": "regretted\n"})
    work.save("-m", "A bad idea")
    if not CONTROL:
        # The land is killed once its request is noted, and the stopped replica never reads that request.
        land = work.start("land")
        while not (work.root / ".trunkline/sent-messages").exists():
            need(land.poll() is None, "the land has ended early")
        os.kill(cluster.replicas[0]["pid"], signal.SIGSTOP)
        time.sleep(1)
        land.kill(), land.wait()
    cluster.signal(cluster.replicas[0], signal.SIGKILL)
    cluster.cli("down", "--dir", cluster.dir)
    cluster.up()
    if cluster.land({"other": "1\n"}) != 2:
        cluster.cli("down", "--dir", cluster.dir)
        return None  # The land was faster than the outage.
    abandoned = work("draft", "abandon", code=None)
    if abandoned.code:
        return f"refused: {abandoned.said}"
    pulled = work("pull", code=None)
    expect(
        on_trunk(cluster, "main.py") == "good\n",
        f"`draft abandon` said {abandoned.said!r}, and `pull` then landed the draft: {pulled.said!r}",
    )
    return f"the draft did not land: {pulled.said}"


def main(tmp):
    for number in range(10):
        (tmp / str(number)).mkdir()
        if held := attempt(tmp / str(number)):
            return held
    raise Stuck("each land was faster than the outage")


case(main)
