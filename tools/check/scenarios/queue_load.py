"""The workload of the merge queue: authors, reviewers, runners and an administrator, of whom some are hostile or slow."""

import json
import threading
import time
from collections.abc import Callable

from harness import each, need
from record import now
from scenarios.actor import Actor
from scenarios.workload import Edits, Texts, Workload

AUTHORS, OWNERS = ("ada", "bob", "cy"), ("olga", "omar")
GOVERNED = ("app", "app/sub", "web", "doc")
NAMES = ("f0", "f1", "f2", "f3", "f4", "f5", "deps.lock")
DEADLINE_SECONDS = 12


class QueueLoad(Workload):
    def __init__(self, actor: Actor) -> None:
        super().__init__(actor.rig, "queue", [*AUTHORS, *OWNERS, "ci", "bot", "eve"])
        self.feed: list[dict] = []
        self.tested: dict[str, Edits] = {}  # For the link of each result, the files that its runner read.
        self.listings: list[dict] = []
        self.revocations: list[dict] = []
        self.runs: list[threading.Thread] = []
        self.drained = threading.Event()

    def policy(self, folder: str) -> str:
        """`app/sub` tries to leave the queue of `app`, and `doc` has a queue only at times."""
        settings = {
            "queue": folder in ("app", "web") or folder == "doc" and self.chance(0.5),
            "owners": self.rng.sample(OWNERS, self.rng.choice([1, 2])),
            "inherit": self.chance(0.5),
            "direct": ["bot"],
            "inputs": self.rng.sample(["lib", "lib/f0", "app/f0", "doc/deps.lock"], self.rng.randrange(3)),
            "merge": self.rng.choice([[], [], ["f0"]] if folder == "app/sub" else [[], ["*.lock"], ["*.lock"], ["*"]]),
        }
        checks = self.rng.choice([["test"], ["test"], ["lint"], ["test", "lint"]])
        return (
            "".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items())
            + "".join(f'check.{name} = {{by = "ci", deadline_seconds = {DEADLINE_SECONDS}}}\n' for name in checks)
            + self.new_lines(20)
        )

    def some_edits(self, tree: Texts, folder: str) -> Edits:
        edits: Edits = {}
        for _ in range(self.rng.choice([1, 1, 2])):
            place = folder if self.chance(0.85) else self.rng.choice([*GOVERNED, "lib"])
            path = f"{place}/{self.rng.choice([*NAMES, 'deps.lock', 'deps.lock'])}"
            if place != "lib" and self.chance(0.04):
                path = f"{place}/POLICY"
            is_deleted = path in tree and path.endswith("f5") and self.chance(0.5)
            edits[path] = None if is_deleted else self.with_a_new_line(tree.get(path, ""))
        return edits

    def save_edits(self, id: str, who: str, folder: str, base: int, **fields: str) -> str | None:
        edits = self.some_edits(self.tree(fields.get("parent", base)), folder)
        return self.send("save", id, who, edits, base=base, message=self.mark(), **fields)[1].get("version")

    def vote(self, draft: dict, who: str, vote: str) -> None:
        self.send("review", draft["id"], who, version=draft["versions"][-1]["version"], vote=vote)

    def save_again(self, draft: dict, who: str, folder: str) -> None:
        newest = draft["versions"][-1]
        parent = {"parent": newest["parent"]} if newest["parent"] else {}
        self.save_edits(draft["id"], who, folder, newest["base"], replaces=newest["version"], **parent)

    def disturb(self, draft: dict, author: str, folder: str) -> None:
        """Does one thing to a draft that may be in the queue, after which it must not land as if nothing had happened."""
        id, version = draft["id"], draft["versions"][-1]["version"]
        candidate = (draft.get("queue") or {}).get("candidate") or version
        moves: list[Callable[[], object]] = [
            lambda: self.save_again(draft, author, folder),
            lambda: self.save_again(draft, "eve", folder),
            lambda: self.save_again(draft, self.rng.choice(OWNERS), folder),
            lambda: self.vote(draft, self.rng.choice(OWNERS), "withdraw"),
            lambda: self.vote(draft, self.rng.choice(OWNERS), "block"),
            lambda: self.vote(draft, self.rng.choice([author, "eve"]), "approve"),
            lambda: self.send("check", id, author, name=f"{folder}:test", at=candidate, passed=True, guard=["nothing"]),
            lambda: self.run_check({"id": id, "run": f"{folder}:test", "at": self.rng.choice([candidate, version])}, 1),
            lambda: self.send("rebase", id, self.rng.choice([author, "eve"])),
            lambda: self.send("submit", id, self.rng.choice([author, "eve"]), version=version, wait=self.chance(0.5)),
            lambda: self.send("abandon", id, author),
        ]
        self.rng.choice(moves)()

    def author(self) -> None:
        """Takes one stack through review and the queue, and gives up after a while."""
        author, folder = self.rng.choice(AUTHORS), self.rng.choice(GOVERNED)
        base = max(1, self.newest() - self.rng.choice([0, 0, 3]))
        ids = [self.mark() for _ in range(self.rng.choice([1, 1, 1, 2, 3]))]
        parent: dict[str, str] = {}
        for id in ids:
            if not (version := self.save_edits(id, author, folder if self.chance(0.8) else "lib", base, **parent)):
                return
            parent = {"parent": version}
        deadline = now() + self.rng.choice([2, 25, 25, 25])
        while now() < deadline and not self.rig.stop.is_set():
            stack = [self.must(f"/v1/draft/{id}") for id in ids]
            if (top := stack[-1])["state"] != "open":
                return
            for draft in stack:
                for lack in draft["needs"]:
                    if lack["kind"] in ("approval", "unblock") and lack["id"] == draft["id"] and lack["who"]:
                        self.vote(draft, self.rng.choice(lack["who"]), "approve")
            if not top.get("waiting"):
                version = top["versions"][-1]["version"]
                if self.send("submit", top["id"], author, version=version, wait=self.chance(0.8))[0] == "conflict":
                    return
            if self.chance(0.08):
                self.disturb(self.rng.choice(stack), author, folder)
            time.sleep(0.5)
        if not self.rig.stop.is_set():
            self.send("cancel-submit", ids[-1], author)

    def run_check(self, event: dict, failure_rate: float = 0.05) -> None:
        """Reads the revision as a runner would, and reports on it. A few reports come after the deadline."""
        at, found = event["at"], None
        if at.startswith("d") and self.chance(0.3):
            found = self.try_tree(f"head+{at}")
        elif at.startswith("c") and self.chance(0.25):
            found = self.try_tree(at, self.rng.choice(["files", "checkout", "git"]))
        at, tree = found or (at, self.tree(at))
        time.sleep(DEADLINE_SECONDS + 3 if self.chance(0.02) else self.rng.uniform(0, 0.6))
        paths = [*GOVERNED, "lib", "lib/f1", "app/deps.lock", "web/f5", "absent", "."]
        body = {"name": event["run"], "at": at, "passed": not self.chance(failure_rate), "link": f"http://ci/{self.mark()}"}
        body |= {"guard": self.rng.sample(paths, self.rng.randrange(3))} if self.chance(0.4) else {}
        self.tested[body["link"]] = self.ids(tree)
        self.send("check", event["id"], "ci", **body)
        if not body["passed"] and not at.startswith("c"):
            time.sleep(1)
            self.run_check(event)

    def follow_the_feed(self) -> None:
        while not self.drained.wait(0.05):
            for event in self.events("drafts/watch", len(self.feed) + 1, self.rng.choice(self.rig.nodes), 1.5):
                self.feed.append(event)
                if event["kind"] == "run":
                    self.runs.append(self.in_a_thread(self.run_check, event))

    def land_directly(self, who: str, edits: Edits, base: int) -> str:
        return self.send("land", "", who, edits, base=base, change_id=(id := self.mark()), message=id)[0]

    def land_from_outside(self) -> None:
        """Only `bot` may do this in a folder with a policy."""
        base, folder = self.newest(), self.rng.choice([*GOVERNED, "lib", "lib"])
        self.land_directly(self.rng.choice(["bot", "eve"]), self.some_edits(self.tree(base), folder), base)

    def change_a_policy(self) -> None:
        folder = self.rng.choice(GOVERNED)
        self.land_directly("admin", {f"{folder}/POLICY": self.policy(folder)}, self.newest())

    def replace_a_token(self) -> None:
        name, events_before = self.rng.choice([*OWNERS, "ci"]), len(self.feed)
        if self.attempt("token", "revoke", name, "--no-wait")[0] == 0:
            self.revocations.append({"name": name, "events_before": events_before, "head_after": self.newest()})
        self.rig.tokens[name] = self.do("token", "create", "--name", name, "--role", "land")["token"]

    def read_something(self) -> None:
        event, listing = self.ask("/v1/queue")
        if event["answer"] == "ok":
            self.listings.append(listing)
        if candidates := [event["candidate"] for event in self.feed if event["kind"] == "candidate"]:
            self.try_tree(self.rng.choice(candidates), self.rng.choice(["diff", "files"]))

    def drain(self) -> list[dict]:
        """Waits until the queue has stayed empty for a few seconds, and returns the entries that never left."""
        deadline, empty_since = now() + 180, now()
        while now() < min(deadline, empty_since + 3):
            if (entries := self.must("/v1/queue")["entries"]) or any(run.is_alive() for run in self.runs):
                empty_since = now()
            time.sleep(0.3)
        self.drained.set()
        return entries


def queue_under_faults(actor: Actor) -> None:
    load = QueueLoad(actor)
    load.first = {f"{folder}/{name}": load.new_lines(40) for folder in (*GOVERNED, "lib") for name in NAMES}
    load.first |= {f"{folder}/POLICY": load.policy(folder) for folder in GOVERNED}
    need(load.land_directly("admin", dict(load.first), 0) == "ok", f"the first land failed: {load.requests[-1]['reply']}")
    follower = load.in_a_thread(load.follow_the_feed)
    others = [(load.land_from_outside, 1.5), (load.change_a_policy, 5), (load.replace_a_token, 20), (load.read_something, 1)]
    load.run_under_faults([*[(load.author, 0.1)] * 12, *others])
    left = load.drain()
    follower.join()
    drafts = load.saved_drafts()
    each(load.tree, [version["version"] for draft in drafts.values() for version in draft["versions"]], 4)
    load.note_run(
        "queue",
        trunk=load.history("", load.newest()),
        drafts=drafts,
        feed=load.feed,
        tested=load.tested,
        listings=load.listings,
        revocations=load.revocations,
        left=left,
    )
    load.observe("P58", "the exit code of `verify` after the queue's workload", load.attempt("verify")[0], 0)


WITH_A_WORKLOAD = [queue_under_faults]
