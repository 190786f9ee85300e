#!/usr/bin/env python3
"""P35, P71, P212: with one faulty replica of three, lands go on, and a waiting submit lands once its draft needs nothing.

Each replica writes its messages to a pipe, as under systemd or a container runtime. The reader of the leader's pipe stops reading.
Plain saves of drafts fill the pipe. The leader then answers no client and does none of its work, but keeps the lead.
CONTROL=1 stops the reader of a follower instead.
"""

from core_lib import *
from draft_lib import *


def main(tmp):
    use_few_cores()
    cluster = small_cluster(tmp, caches=1, flags=NO_SEARCH)
    readers = {}
    for node in cluster.replicas:
        cluster.signal(node, signal.SIGTERM)
        server = subprocess.Popen(
            node["command"], stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, env=cluster.env
        )
        readers[node["name"]] = subprocess.Popen(["cat"], stdin=server.stderr, stdout=subprocess.DEVNULL)
        node["pid"] = server.pid
        cluster.settled()
    ada, ci, agent = (Person(cluster, name) for name in ("ada", "ci", "agent"))
    base = cluster.land({"app/POLICY": '[check.test]\nby = "ci"\n'})
    version = ada.save("fix", {"app/main": "1\n"})
    ada.do("fix", "submit", wait=True)
    leader, follower, other = cluster.settled()
    victim = other if CONTROL else leader
    step(f"the reader of {victim['name']}'s messages stops")
    readers[victim["name"]].send_signal(signal.SIGSTOP)
    for round in range(12):
        save = lambda n: agent.send(
            "PUT",
            f"/v1/draft/w-{round}-{n}",
            {"base": base, "changes": changes({f"w/{n}/{k}": os.urandom(8).hex() for k in range(100)})},
            timeout=2,
            node=victim,
        )
        each(save, range(16), 16)
        if not status(cluster, victim):
            break
    ada.node = ci.node = follower
    ci.do("fix", "check", name="test", at=version, passed=True)
    landed = eventually(lambda: ada.draft("fix")["state"] == "landed", 40)
    roles = [status(cluster, it).get("role") for it in (leader, follower, other)]
    lands = [try_land(cluster, it, {os.urandom(4).hex(): os.urandom(4).hex()}).status for it in (cluster.caches[0], follower)]
    time.sleep(3)
    print(
        f"roles {roles}; lands at the cache and at a follower {lands}; unstored contents {metric(cluster, follower, 'trunkline_write_behind_backlog')}",
        flush=True,
    )
    expect(
        landed,
        f"a waiting submit that needs nothing has not landed after 40 s; the leader answers nobody, and nobody replaces it: {roles}",
    )
    return "the waiting submit landed"


case(main, 180)
