"""Scenarios of the merge queue that need an exact order of steps."""

import json
import time
from collections.abc import Callable

from harness import need, until
from rig import Rig
from scenarios.actor import Actor, numbered
from scenarios.servers import note_fault


class Queue:
    """A fresh folder with `app`, which has a queue, and `lib`, which has no policy."""

    def __init__(self, actor: Actor) -> None:
        self.actor, actor.folder = actor, actor.mark()
        self.author, self.owner, self.runner = (actor.person(name) for name in ("ada", "olga", "ci"))
        files = {path: numbered(200) for path in ("app/a", "app/b", "app/deps.lock", "lib/base/x")}
        actor.put(files | {"app/POLICY": self.policy()})

    def policy(self, *inputs: str) -> str:
        settings = f'queue = true\nowners = ["{self.owner}"]\ndirect = ["admin"]\nmerge = ["*.lock"]\n'
        return f'{settings}inputs = {json.dumps(inputs)}\ncheck.test.by = "{self.runner}"\n'

    def report(self, id: str, at: str, passed: bool = True, **guard: list[str]) -> str:
        return self.actor.post(id, "check", self.runner, name=f"{self.actor.folder}/app:test", at=at, passed=passed, **guard)

    def approved(self, files: dict) -> tuple[str, str]:
        id, version = self.actor.propose(files, self.author)
        self.actor.approve(id, version, self.owner)
        return id, version

    def ready(self, files: dict, **guard: list[str]) -> str:
        id, version = self.approved(files)
        need(self.report(id, version, True, **guard) == "ok", "a result was refused")
        return id

    def enter(self, *ids: str) -> None:
        for id in ids:
            need(self.actor.post(id, "submit", self.author, wait=True) == "ok", "a waiting submit was refused")

    def draft(self, id: str) -> dict:
        return self.actor.must(f"/v1/draft/{id}")

    def candidate(self, id: str, replaced: str | None = None) -> str:
        def newest() -> str | None:
            found = (self.draft(id).get("queue") or {}).get("candidate")
            return found if found != replaced else None

        return until(newest, f"a candidate of {id}", 90)

    def outcome(self, id: str) -> str:
        """Waits for the end of the submit, and returns "landed" or the cause of the ejection."""
        deadline = time.monotonic() + 90
        while (draft := self.draft(id))["state"] == "open" and draft.get("waiting") and time.monotonic() < deadline:
            time.sleep(0.1)
        return draft.get("ejected", {}).get("cause", draft["state"])


def guards_see_every_change(actor: Actor) -> None:
    """A guard may be refused for its spelling, but one that is accepted must guard what it plainly means."""
    queue = Queue(actor)
    lib = f"{actor.folder}/lib"

    def observe(id: str, outside: dict, details: object) -> None:
        actor.put(outside)
        answer, reply = actor.call(f"/v1/draft/{id}/submit", {"retry_id": actor.mark()}, who=queue.author)
        found = [answer, [lack["kind"] for lack in reply.get("needs", [])]]
        actor.observe("P241 P254", "the answer to a plain submit after its guard changed", found, ["policy", ["queue"]], details)

    spellings = [f"{lib}/", f"./{lib}", f"/{lib}", f"{lib} ", f"{lib}\r", f"\ufeff{lib}", f"{lib}//base", f"{lib}/**", "/", "./"]
    for guard in *([spelling] for spelling in spellings), [f"{lib}/base/x", *(f"{lib}/{n}/y" for n in range(3000))]:
        id, version = queue.approved({f"app/{actor.mark()}": ""})
        if queue.report(id, version, guard=guard) == "ok":
            observe(id, {"lib/base/x": actor.mark()}, f"the guard {guard[:2]}")
    for spelling in spellings:
        if actor.try_put({"app/POLICY": queue.policy(spelling)})[0] == "ok":
            observe(queue.ready({f"app/{actor.mark()}": ""}), {"lib/base/x": actor.mark()}, f"the input {spelling!r}")
    actor.put({"lib/base/x": "x"})
    for path, outside in (
        ("base/x", {"lib/base/x": ("exec", "x")}),
        ("absent", {"lib/absent/new": ""}),
        ("base/x", {"lib/base/x": None, "lib/base": "a file now"}),
    ):
        observe(queue.ready({f"app/{actor.mark()}": ""}, guard=[f"{lib}/{path}"]), dict(outside), outside)


def other_ways_past_the_queue(actor: Actor) -> None:
    """A draft has its approval and a result, but the trunk has changed within the guard."""
    queue, files = Queue(actor), {"app/a": "untested\n"}
    id, other = queue.ready(files), queue.ready({"app/other": ""})
    version = queue.draft(id)["versions"][0]
    actor.put({"app/b": "changed\n"})
    queue.enter(other)
    upper = actor.propose({"lib/new": ""}, queue.author, parent=version["version"], base=version["base"])[0]
    tries: dict[str, Callable[[], object]] = {
        "a direct land under the draft's id": lambda: actor.try_put(files, queue.author, change_id=id),
        "a draft outside the queue's folder on top": lambda: actor.post(upper, "submit", queue.author),
        "an override by the owner": lambda: actor.post(id, "submit", queue.owner, override="in a hurry"),
        "a pass on another draft's candidate": lambda: queue.report(id, queue.candidate(other)),
        "a pass on the trunk itself": lambda: queue.report(id, str(actor.newest())),
        "a rebase": lambda: actor.post(id, "rebase", queue.author),
        "the same files on the new base": lambda: actor.try_save(id, files, queue.author),
    }
    for way, attempt in tries.items():
        attempt()
        actor.post(id, "submit", queue.author)
        actor.observe("P241 P242", "whether an untested tree landed", actor.trunk()["app/a"] == files["app/a"], False, way)
    actor.post(other, "cancel-submit")
    actor.observe("P248", "the answer to a save under a candidate's id", actor.try_save("c999999", files)[0], "invalid")


def entries_wait_only_for_their_own(actor: Actor) -> None:
    queue = Queue(actor)
    ahead, behind, rival = (queue.ready({path: actor.mark()}) for path in ("app/a", "app/c", "app/a"))
    actor.put({"app/b": "changed\n"})
    queue.enter(ahead, behind, rival)
    first, second = queue.candidate(ahead), queue.candidate(behind)
    outside = actor.propose({"lib/new": ""}, queue.author)[0]
    actor.observe("P247", "the answer to a submit outside a busy queue", actor.post(outside, "submit", queue.author), "ok")
    queue.report(behind, second, passed=False)
    actor.observe("P251", "whether a failure behind an untested entry kept its place", "queue" in queue.draft(behind))
    voiding = actor.put({"app/b": "changed again\n"})
    first, second = queue.candidate(ahead, first), queue.candidate(behind, second)
    found = [queue.draft(ahead)["queue"]["voided_by"][-1], queue.draft(behind)["queue"]["waits_for"]]
    actor.observe("P252", "what restarted an entry, and whom the next one waits for", found, [voiding, [ahead]])
    queue.report(behind, second)
    queue.report(ahead, first)
    outcomes = [queue.outcome(id) for id in (ahead, behind, rival)]
    actor.observe("P251", "the outcomes of two entries and a rival", outcomes, ["landed", "landed", "conflict"])
    narrow = queue.ready({"app/d": ""}, guard=[f"{actor.folder}/lib"])
    actor.put({"app/b": "outside the guard\n"})
    actor.observe("P247", "the answer to a submit whose result still holds", actor.post(narrow, "submit", queue.author), "ok")


def long_chain_and_a_restore(actor: Actor) -> None:
    """Forty entries edit one file. The leader dies while all are in test, and then one of them fails."""
    rig, queue = actor.rig, Queue(actor)
    edits = [{f"l{n * 5}": f"entry {n}"} for n in range(40)]
    ids = [queue.ready({"app/deps.lock": numbered(200, **edit)}) for edit in edits]
    actor.put({"app/b": "changed\n"})
    queue.enter(*ids)
    candidates = [queue.candidate(id) for id in ids]
    last_tree = actor.trunk(candidates[-1])
    actor.do("backup", rig.tmp / "backup")
    with rig.killed(rig.ranked()[0]):
        note_fault(actor, "kill_leader")
        actor.observe("P253 P257", "the candidates after a failover", [queue.candidate(id) for id in ids], candidates)
        for place in reversed(range(40)):
            queue.report(ids[place], candidates[place], passed=place != 30)
        remade = [queue.candidate(ids[place], candidates[place]) for place in range(31, 40)]
        for id, candidate in zip(ids[31:], remade, strict=True):
            queue.report(id, candidate)
        outcomes = [queue.outcome(id) for id in ids]
    actor.observe("P251 P253", "the outcomes of a long chain", outcomes, ["landed"] * 30 + ["failed"] + ["landed"] * 9)
    merged = numbered(200, **{line: text for edit in edits[:30] + edits[31:] for line, text in edit.items()})
    actor.observe("P244", "whether a file holds the edits of just the landed entries", actor.trunk()["app/deps.lock"] == merged)

    rig.kill(*rig.nodes)
    actor.do("restore", rig.tmp / "backup", "--dir", rig.tmp / "restored")
    restored = Actor(Rig(rig.tmp, rig.record, 3, name="restored", limits={}), "restored")
    try:
        restored.folder = actor.folder
        actor.observe("P248", "whether a candidate has its files after a restore", restored.trunk(candidates[-1]) == last_tree)
        queue = Queue(restored)
        id = queue.ready({"app/a": ""})
        restored.put({"app/b": ""})
        queue.enter(id)
        actor.observe(
            "P248", "whether a candidate's number is new after a restore", queue.candidate(id) not in candidates + remade
        )
    finally:
        restored.rig.kill(*restored.rig.nodes)


UNDER_FAULTS = [other_ways_past_the_queue, entries_wait_only_for_their_own]
ALONE = [guards_see_every_change, long_chain_and_a_restore]
