#!/usr/bin/env python3
"""A submit waits, and its token is good for an hour. The leader restarts with a clock that is two hours ahead.
Once the clock is right again, an approval must land the draft. With CONTROL=1 the clock stays right."""

from clock_lib import *
from log_lib import start


def main(tmp):
    cluster = cluster_with_clock(tmp)
    ada, olga = Person(cluster, "ada", "--expires-in", "1h"), Person(cluster, "olga")
    cluster.land({"POLICY": 'owners = ["olga"]\n'})
    version = ada.save("fix", {"a": "1\n"})
    same(ada.post("fix", "submit", wait=True)[0], 202, "the submit")
    [leader] = cluster.replicas
    cluster.signal(leader, signal.SIGTERM)
    leader["command"][:0] = ["sh", "-c", f'ln -s {0 if CONTROL else 7200} "{tmp}/$$"; exec "$@"', "sh"]
    start(cluster, leader)
    # A revocation makes the leader look at every waiting submit.
    cluster.cli("token", "revoke", "nobody", "--no-wait")
    time.sleep(5)
    (tmp / str(leader["pid"])).unlink()
    olga.do("fix", "review", version=version, vote="approve")
    expect(within(15, lambda: ada.draft("fix")["state"] == "landed"), "the submit has ended, although its token is still good")
    return "the draft has landed"


case(main)
