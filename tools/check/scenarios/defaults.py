"""Scenarios of requests that leave a field out or arrive late, and of what commands say about a draft or a land."""

import contextlib
import http.client
import json
import subprocess
import threading
import time

from harness import need, until
from scenarios.actor import Actor
from scenarios.reviews import govern


def land_without_a_mode(actor: Actor) -> None:
    actor.put({"script": ("exec", "old\n"), "link": ("symlink", "old")})
    for name, mode in ("script", "exec"), ("link", "symlink"):
        body = actor.request({}) | {"changes": [{"path": f"{actor.folder}/{name}", "text": "new"}]}
        if actor.chance(0.5):
            answer = actor.call("/v1/land", body | {"change_id": actor.mark()})[0]
        elif (answer := actor.call(f"/v1/draft/{(draft := actor.mark())}", body, method="PUT")[0]) == "ok":
            actor.post(draft, "submit")
        modes = {entry["name"]: entry["mode"] for entry in actor.must(f"/v1/tree/head/{actor.folder}")["entries"]}
        actor.observe("P136", "the mode of a file that was rewritten without one", modes[name], mode, answer)


def name_no_version(actor: Actor) -> None:
    ada, bob = actor.person("ada"), actor.person("bob")
    actor.put({"file": "old\n"})
    draft = actor.propose({"file": "ada\n"}, ada)[0]
    version = actor.propose({"file": "bob\n"}, bob, draft)[1]
    actor.call(f"/v1/draft/{draft}", actor.request({"file": "ada again\n"}), who=ada, method="PUT")
    actor.observe("P74", "the newest version after a save that named none", actor.newest_version(draft), version)
    actor.propose({"file": "bob again\n"}, bob, draft)
    for who, body in (ada, {}), (ada, {"wait": True}), (None, {"override": "Urgent"}):
        answer = actor.call(f"/v1/draft/{draft}/submit", body, who=who)[0]
        actor.observe(
            "P70",
            "whether a submit that named no version landed a colleague's",
            "bob" in actor.trunk()["file"],
            False,
            f"{body}: {answer}",
        )


def late_copy_of_a_refused_land(actor: Actor) -> None:
    """One copy waits at a paused node, the policy refuses a second, and the policy goes away before the first is read."""
    rig = actor.rig
    for stalled in [rig.caches[1], rig.ranked()[-1]] * 2:
        actor.folder = actor.mark()
        ada = govern(actor, {"other": "old\n"})[0]
        body = {"change_id": actor.mark()} | actor.request({"file": "refused\n"})
        actor.must(f"/v1/head?min={body['base']}", node=stalled, who=ada)

        def send_late_copy(stalled: dict = stalled, body: dict = body, ada: str = ada) -> None:
            with contextlib.suppress(OSError, http.client.HTTPException):
                actor.connect(stalled, "/v1/land", body, ada, timeout=30).close()

        everyone, rig.nodes = rig.nodes, [node for node in rig.replicas if node is not stalled]
        with rig.paused(stalled):
            (late_copy := threading.Thread(target=send_late_copy)).start()
            need(actor.call("/v1/land", body, who=ada)[0] == "policy", "the second copy was not refused")
            actor.put({"POLICY": None}, override="Relax")
        rig.nodes = everyone
        late_copy.join()
        actor.observe(
            "P4",
            "whether a late copy of a land that the policy had refused landed",
            "file" in actor.trunk(),
            False,
            stalled["name"],
        )


def draft_meets_a_conflict(actor: Actor) -> None:
    ada, olga, _ = govern(actor, {"file": "old\n"})
    approved, version = actor.propose({"file": "approved\n"}, ada)
    actor.approve(approved, version, olga)
    waiting, version = actor.propose({"file": "waiting\n"}, ada)
    follower = actor.start("submit", version, "--follow", "--token", actor.rig.tokens[ada])
    until(lambda: actor.must(f"/v1/draft/{waiting}").get("waiting"), "the submit to wait", 30)
    seq = actor.put({"file": "theirs\n"}, override="The reason")
    with contextlib.suppress(subprocess.TimeoutExpired):
        follower.wait(20)
    actor.observe("P146", "the exit code of `submit --follow` 20 s after a conflicting land", follower.poll(), 3)
    follower.kill()
    actor.observe("P146", "whether `show` names a land's override", "The reason" in json.dumps(actor.do("show", seq)))
    time.sleep(2)
    listed = actor.command(actor.rig.program, "draft", "list", "--token", actor.rig.tokens[ada])[1].decode()
    need(len(listed.splitlines()) >= 2, f"`draft list` lacks the drafts: {listed}")
    actor.observe("P144", "whether `draft list` calls a draft with a conflict ready", "ready" in listed.split(), False, listed)


UNDER_FAULTS = [land_without_a_mode, name_no_version]
ALONE = [late_copy_of_a_refused_land, draft_meets_a_conflict]
