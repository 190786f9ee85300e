"""Scenarios of a leader that its machine starves, and of a client whose own caches are lost."""

import signal
import threading
import time

from harness import Cluster, need
from record import now
from scenarios.actor import Actor
from scenarios.cache_files import check_out, land_fresh_files


def leader_is_starved(actor: Actor) -> None:
    """The leader runs for 10 ms in every 250 ms, so it is never silent for long enough to lose an election."""
    rig, ended = actor.rig, threading.Event()
    acknowledged: dict[int, str] = {}
    leader, *followers = rig.ranked()
    process = rig.processes[leader["name"]]

    def starve() -> None:
        while not ended.wait(0.01):
            process.send_signal(signal.SIGSTOP)
            time.sleep(0.24)
            process.send_signal(signal.SIGCONT)

    def has_handed_over() -> bool:
        return any(rig.status(node).get("role") == "leader" for node in followers)

    (starver := threading.Thread(target=starve)).start()
    try:
        deadline = now() + 60
        while not (is_replaced := has_handed_over()) and now() < deadline or len(acknowledged) < 10:
            text = actor.mark()
            acknowledged[actor.put({"file": text})] = text
    finally:
        ended.set()
        starver.join()
    actor.observe("P212", "whether a starved leader lost the lead within 60 s", is_replaced)
    wrong = [seq for seq, text in acknowledged.items() if actor.trunk(seq) != {"file": text}]
    actor.observe("P2 P212", "the lands that differ after a starved leader's hand-over", wrong, [])


def own_caches_are_lost(actor: Actor) -> None:
    rig, (own, fallback) = actor.rig, actor.rig.caches
    actor.env["TRUNKLINE_URL"] = f"{own['url']},fallback={fallback['url']}"
    for lose in rig.killed, rig.paused:
        files = land_fresh_files(actor)
        with lose(own):
            check_out(actor, files, "P107 P217", "a checkout through a fallback", lose.__name__)
        need(rig.settle(), "the cache did not return")
        files = land_fresh_files(actor)
        with lose(fallback):
            check_out(actor, files, "P107 P217", "a checkout whose own cache has returned", lose.__name__)
        need(rig.settle(), "the fallback did not return")


def fallback_is_another_trunk(actor: Actor) -> None:
    """The client's own cache stalls after it may have taken a land, and the fallback is a node of another cluster."""
    rig, other = actor.rig, Cluster(actor.rig.tmp, "other", replicas=1, caches=1, flags=("--git-gateways", "0"))
    actor.env["TRUNKLINE_URL"] = f"{rig.caches[0]['url']},fallback={other.caches[0]['url']}"
    actor.put({"file": "first"})
    with actor.copy("plain") as work:
        for stalled in rig.ranked()[1:], rig.replicas, rig.caches[:1]:
            work.commit({"file": (text := actor.mark())})
            with rig.paused(*stalled):
                land = actor.start("land", cwd=work.root)
                time.sleep(8)
            code = land.wait()
            need(rig.settle(), "the stalled nodes did not return")
            details = f"{len(stalled)} stalled, exit code {code}, landed: {actor.trunk() == {'file': text}}"
            actor.observe(
                "P4 P31 P235", "whether a land beside a foreign fallback exited 0 or 75", code in (0, 75), True, details
            )
            work.attempt("land")
            actor.observe("P235", "the trunk after a land beside a foreign fallback", actor.trunk(), {"file": text})
    actor.observe("P235", "the head of the foreign fallback's trunk", other.head(), 0)
    other.cli("down", "--dir", other.dir)


ALONE = [leader_is_starved, own_caches_are_lost, fallback_is_another_trunk]
