"""Node caches fetch from each other, beside peers that are damaged, frozen or dead."""

import os
import re
import signal
from pathlib import Path

from harness import files_in, free_ports, need
from operations import Operations
from scenarios.actor import Actor
from scenarios.node_cache import differences
from scenarios.servers import note_fault


def machines_fetch_from_peers(actor: Actor) -> None:
    rig, fleet = actor.rig, actor.person("fleet", role="read")

    def new_machine(who: str, shares: bool = True) -> tuple[Actor, dict]:
        """Checks out the files on an empty machine, and returns it with its node cache's status."""
        machine, root = Actor(rig, actor.mark()), rig.tmp / actor.mark()
        machine.env |= {"TRUNKLINE_PEER_ADDRESS": f"127.0.0.1:{free_ports()}"} if shares else {}
        machine.env["TRUNKLINE_TOKEN"] = rig.tokens[who]
        event = machine.cli("checkout", root, "--method", "overlay")[0]
        wrong = differences(files_in(root / actor.folder), files)
        actor.observe(
            "P210", "the exit code and wrong files of a checkout beside peers", [event["code"], wrong], [0, []], hardship
        )
        machine.attempt("release", "--force", root)
        return machine, machine.do("daemon", "status")

    for hardship in "damaged", "frozen", "dead":
        actor.put(files := {f"d{number % 9}/f{number}": ("file", actor.rng.randbytes(4000)) for number in range(1500)})
        machines = [new_machine(fleet), new_machine(fleet)]
        need(peer_bytes(machines[1][1]), f"no peer has served anything: {machines[1][1]}")
        outsiders = [new_machine(fleet, shares=False), new_machine(actor.person(f"other-{hardship}", role="read"))]
        fetched = [peer_bytes(status) for _, status in outsiders]
        actor.observe(
            "P210",
            "the bytes from peers without the setting, and under another name",
            fetched,
            [0, 0],
            re.findall(".*peer.*", machines[1][1]["metrics"]),
        )
        for machine, status in machines:
            if hardship == "damaged":
                Operations(rig, actor, []).flip(Path(machine.env["TRUNKLINE_CACHE_DIR"]), 500)
            else:
                os.kill(status["pid"], signal.SIGSTOP if hardship == "frozen" else signal.SIGKILL)
        note_fault(actor, f"{hardship}_peers")
        new_machine(fleet)
        for _, status in machines if hardship == "frozen" else []:
            os.kill(status["pid"], signal.SIGCONT)


def peer_bytes(status: dict) -> int:
    return sum(map(int, re.findall(r"(?m)^trunkline\S*peer\S* (\d+)$", status["metrics"])))


ALONE = [machines_fetch_from_peers]
