"""Scenarios in which two operators run `accept-data-loss` after three replicas of five have died."""

import shutil
import subprocess
import time
import tomllib
from pathlib import Path

from harness import each, need, run
from record import now
from scenarios.actor import Actor
from scenarios.servers import landing, more_lands, note_fault, read_ledger

FIRST_OPERATOR_GROUP = 62000  # A cut knows a command's packets by its group id.


def lose_a_majority(actor: Actor) -> list:
    """Leaves two replicas in the rig, of which the second lags. Returns the acknowledged lands that the first holds."""
    rig = actor.rig
    *lost, ahead, behind = rig.ranked()
    with landing(actor, lost) as acknowledged:
        more_lands(acknowledged)
        rig.kill(behind)
        more_lands(acknowledged)
        held = rig.status(ahead)["head"]
        rig.kill(*lost, *rig.gateways)
    rig.start(behind)
    rig.replicas[:] = [ahead, behind]
    rig.nodes = rig.replicas + rig.caches
    time.sleep(2)  # The command is refused until the survivors have noticed that their leader is gone.
    return [land for land in acknowledged if land[0] <= held]


def start_override(actor: Actor, folder: Path, group: int | None = None) -> subprocess.Popen:
    command = [actor.rig.program, "cluster", "accept-data-loss", "--yes", "--dir", folder]
    return subprocess.Popen(command, env=actor.env, group=group, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def use_token_of(actor: Actor, folder: Path) -> None:
    token = tomllib.loads((folder / "client.toml").read_text())["token"]
    actor.rig.tokens["admin"] = actor.rig.cluster.token = actor.env["TRUNKLINE_TOKEN"] = token
    actor.rig.high.value = 0


def deploy(actor: Actor, folder: Path, nodes: list[dict]) -> None:
    """Copies the nodes' folders to their machines and restarts the nodes, as the guide says."""
    with actor.rig.killed(*nodes):
        for node in nodes:
            shutil.copytree(folder / node["name"], actor.rig.cluster.dir / node["name"], dirs_exist_ok=True)
        use_token_of(actor, folder)


def copy_the_folder_twice(actor: Actor) -> list[Path]:
    only_settings = shutil.ignore_patterns("blobs", "node.log", *{Path(node["data_dir"]).name for node in actor.rig.nodes})
    return [shutil.copytree(actor.rig.cluster.dir, actor.rig.tmp / name, ignore=only_settings) for name in ("first", "second")]


def two_overrides_from_two_folders(actor: Actor) -> None:
    """Each operator has a copy of the cluster folder, so each founds a trunk. The second deploys after the first trunk has
    taken lands. The replicas may refuse that folder, but must still have those lands when the first folder returns."""
    rig, before = actor.rig, lose_a_majority(actor)
    first, second = folders = copy_the_folder_twice(actor)
    need(each(lambda folder: start_override(actor, folder).wait(), folders) == [0, 0], "an override was refused")
    note_fault(actor, "two_overrides")
    deploy(actor, first, rig.nodes)
    with landing(actor, rig.nodes) as acknowledged:
        more_lands(acknowledged)
    need(rig.settle(), "the first trunk did not settle")

    deploy(actor, second, rig.replicas)
    with landing(actor, rig.nodes) as on_the_second:
        time.sleep(5)
    actor.observe("P2 P60", "the lands that a second new trunk took on the disks of the first", on_the_second, [])
    for node in rig.replicas:
        # A replica that has refused its data folder has exited, which is no crash.
        (process := rig.processes.pop(node["name"])).kill()
        process.wait()
        shutil.copytree(first / node["name"], rig.cluster.dir / node["name"], dirs_exist_ok=True)
    use_token_of(actor, first)
    rig.start(*rig.replicas)
    read_ledger(actor, "P60", before + acknowledged)


def two_overrides_beside_a_cut(actor: Actor) -> None:
    """Each operator reaches one survivor and one cache, and gives up the other survivor. The two trunks must stay apart
    once the network is back. When the second side gets the first's folders and empty disks, there must be one history."""
    if not (rig := actor.rig).can_cut:
        return
    before, folders = lose_a_majority(actor), copy_the_folder_twice(actor)
    sides, ledgers = [list(side) for side in zip(rig.replicas, rig.caches)], [before, []]

    def land_on(side: int, nodes: list[dict]) -> None:
        use_token_of(actor, folders[side])
        with landing(actor, nodes) as acknowledged:
            more_lands(acknowledged)
        ledgers[side] += acknowledged

    operators = [{"group": FIRST_OPERATOR_GROUP + side, "ports": sides[side][0]["ports"]} for side in (0, 1)]
    with rig.cut([operators[0], *sides[0]], [operators[1], *sides[1]]):
        codes = each(lambda side: start_override(actor, folders[side], FIRST_OPERATOR_GROUP + side).wait(), (0, 1))
        actor.observe("P60", "the exit codes of two overrides beside a cut", codes, [0, 0])
        for side in 0, 1:
            deploy(actor, folders[side], sides[side])
            land_on(side, sides[side])
    note_fault(actor, "two_overrides_apart")
    time.sleep(8)
    for side in 0, 1:
        land_on(side, rig.nodes)
        rig.replicas[:] = sides[side][:1]
        read_ledger(actor, "P60", ledgers[side])
        observe_changesets(actor, ledgers[side], may_refuse=sides[1 - side])

    rig.replicas[:] = [side[0] for side in sides]
    with rig.killed(*sides[1]):
        for node in sides[1]:
            rig.wipe(node)
            shutil.copytree(folders[0] / node["name"], rig.cluster.dir / node["name"], dirs_exist_ok=True)
        use_token_of(actor, folders[0])
    land_on(0, sides[1])
    read_ledger(actor, "P60", ledgers[0])
    observe_changesets(actor, ledgers[0], may_refuse=[])


def observe_changesets(actor: Actor, acknowledged: list, may_refuse: list[dict]) -> None:
    for node in actor.rig.nodes:
        wrong = []
        for seq, change_id, _ in acknowledged:
            ask = actor.ask if node in may_refuse else actor.call
            found = (ask(f"/v1/changeset/{seq}", node=node)[1] or {}).get("change_id")
            if found != change_id and (found or node not in may_refuse):
                wrong.append(seq)
        actor.observe("P17 P60", "the lands that a node got wrong after two overrides", wrong, [], node["name"])


def two_overrides_at_the_same_moment(actor: Actor) -> None:
    """Two commands start up to 87 ms apart in one folder. Each round begins with the disks and the blob store of the loss."""
    rig, before = actor.rig, lose_a_majority(actor)
    rig.kill(*rig.nodes)
    rig.nodes = rig.replicas
    run("cp", "-a", rig.cluster.dir, at_the_loss := rig.tmp / "at-the-loss")
    for delay_ms in range(0, 90, 3):
        use_token_of(actor, rig.cluster.dir)
        rig.start(*rig.nodes)
        earlier = start_override(actor, rig.cluster.dir)
        time.sleep(delay_ms / 1000)
        codes = [start_override(actor, rig.cluster.dir).wait(), earlier.wait()]
        actor.observe("P60", "how many of two simultaneous overrides succeeded", codes.count(0), 1, f"{codes}, {delay_ms} ms")
        note_fault(actor, "two_overrides")
        rig.adopt_the_new_trunk()
        use_token_of(actor, rig.cluster.dir)
        with landing(actor, rig.nodes) as acknowledged:
            deadline = now() + 20
            while len(acknowledged) < 20 and now() < deadline:
                time.sleep(0.1)
        rule = "whether the survivors took lands within 20 s after two simultaneous overrides"
        actor.observe("P34 P60", rule, bool(acknowledged), True, f"{delay_ms} ms apart")
        if not acknowledged:
            return
        read_ledger(actor, "P60", before + acknowledged)
        rig.kill(*rig.nodes)
        shutil.rmtree(rig.cluster.dir)
        run("cp", "-a", at_the_loss, rig.cluster.dir)


ALONE = [two_overrides_from_two_folders, two_overrides_beside_a_cut, two_overrides_at_the_same_moment]
REPLICAS = dict.fromkeys(ALONE, 5)
