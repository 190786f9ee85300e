"""An empty replica gets its trees while its peers die or hold damaged ones. Each of its answers must be right or retryable."""

import shutil
import threading
import time
from pathlib import Path

from client import UNDECIDED
from harness import each, need
from operations import Operations
from record import content_id, now
from scenarios.actor import Actor
from scenarios.servers import landing, note_fault, read_ledger

FOLDER_COUNT, FILE_COUNT, LAND_COUNT = 40, 20_000, 600
Question = tuple[str, str, str]


def path_of(number: int) -> str:
    return f"d{number % FOLDER_COUNT}/f{number}"


def write_history(actor: Actor) -> dict[Question, object]:
    """Lands a history, and returns questions about it with their right answers."""
    texts = {path_of(number): f"{number % 100}\n" for number in range(FILE_COUNT)}
    logs: dict[str, tuple[int, ...]] = dict.fromkeys(texts, (actor.put(texts),))
    answers: dict[Question, object] = {}
    for count in range(1, LAND_COUNT + 1):
        paths = [path_of(actor.rng.randrange(20)), *(path_of(actor.rng.randrange(FILE_COUNT)) for _ in range(15))]
        texts |= (edits := {path: f"{texts[path]}land {count}\n" for path in paths})
        seq = actor.put(edits)
        logs |= {path: (*logs[path], seq) for path in edits}
        if count % 40 == 0:
            file, folder = paths[0], paths[1].partition("/")[0]
            listing = [
                [path.partition("/")[2], "file", len(text)] for path, text in texts.items() if path.startswith(folder + "/")
            ]
            changes = [[f"{actor.folder}/{path}", "modified", "file", len(text)] for path, text in edits.items()]
            answers |= {
                ("file", str(seq), file): content_id(texts[file].encode()),
                ("log", str(seq), file): list(logs[file][::-1]),
                ("blame", str(seq), file): list(logs[file]),
                ("files", str(seq), folder): sorted(listing),
                ("diff", f"{seq - 1}/{seq}", ""): sorted(changes),
            }
    return answers


def question(actor: Actor, node: dict, answers: dict[Question, object], hardship: str) -> None:
    """Asks from the replica's first moment on, until it has answered everything."""

    def ask(asked: Question) -> object:
        what, revision, path = asked
        answer, value = actor.read(what, revision, f"{actor.folder}/{path}".rstrip("/"), node)
        return answer if answer != "ok" else content_id(value) if what == "file" else value

    left, wrong, deadline = list(answers), [], now() + 120
    while left and now() < deadline:
        got = dict(zip(left, each(ask, left), strict=True))
        left = [asked for asked in left if got[asked] in UNDECIDED]
        wrong += [f"{asked}: {value!s:.80}" for asked, value in got.items() if asked not in left and value != answers[asked]]
        time.sleep(0.05)
    actor.observe("P29 P222 P223 P407", "the wrong answers of a replica that began with no trees", wrong[:3], [], hardship)
    actor.observe("P29 P44", "the questions that a replica with new trees left open for 120 s", left[:3], [], hardship)


def empty_replicas_get_their_trees(actor: Actor) -> None:
    rig, answers = actor.rig, write_history(actor)
    faults = Operations(rig, actor, [])

    def restart_peers(peers: list[dict]) -> None:
        for peer in peers:
            time.sleep(actor.rng.uniform(0, 1))
            with rig.killed(peer):
                pass

    with landing(actor, rig.replicas) as acknowledged:
        for hardship in "none", "peers die", "it dies", "peers die", "peers lose their trees", "peers are damaged":
            need(rig.settle(rig.replicas), "the replicas did not settle")
            node, *peers = actor.rng.sample(rig.replicas, len(rig.replicas))
            with rig.killed(node):
                rig.wipe(node) if actor.chance(0.6) else shutil.rmtree(Path(node["data_dir"], "derived"))
                for peer in peers:
                    if hardship == "peers are damaged":
                        with rig.paused(*peers):
                            faults.damage(peer, 100, "derived")
                    elif hardship == "peers lose their trees":
                        shutil.rmtree(Path(peer["data_dir"], "derived"), ignore_errors=True)
            note_fault(actor, "lose_the_trees")
            victims = {"peers die": peers, "it dies": [node] * 3}.get(hardship, [])
            (restarts := threading.Thread(target=restart_peers, args=(victims,))).start()
            question(actor, node, answers, hardship)
            restarts.join()
            for replica in rig.replicas:
                question(actor, replica, answers, hardship)
    read_ledger(actor, "P222", acknowledged)
    actor.observe("P58 P222", "the exit code of `verify` after replicas got new trees", actor.attempt("verify")[0], 0)
    actor.do("backup", backup := rig.tmp / "backup")
    rig.kill(*rig.nodes)
    with actor.restored(backup) as reader:
        reader.folder = actor.folder
        with reader.rig.killed(node := reader.rig.ranked()[0]):
            reader.rig.wipe(node)
        note_fault(actor, "lose_the_trees")
        for asked in node, *reader.rig.nodes:
            question(reader, asked, answers, "a restore")


WITH_A_WORKLOAD = [empty_replicas_get_their_trees]
