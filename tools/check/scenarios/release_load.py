"""The workload of branches and tags: rival writers, people without rights, and an administrator who changes the rights."""

import json
import time
from pathlib import Path
from urllib.parse import quote

from harness import each, need
from record import now
from rig import Rig
from scenarios.actor import Actor
from scenarios.workload import Edits, Texts, Workload, texts_in

RELEASERS, OWNERS = ("rita", "rolf"), ("olga", "omar")
PATHS = [f"{folder}/f{n}" for folder, count in (("src", 12), ("gov", 4), ("gone", 2)) for n in range(count)]
HOSTILE_POLICY = 'owners = ["eve"]\ndirect = ["eve"]\napprovals = 0\ninherit = false\n'


class ReleaseLoad(Workload):
    def __init__(self, rig: Rig, name: str) -> None:
        super().__init__(rig, name, [*RELEASERS, *OWNERS, "ci", "eve"])
        self.branches: list[str] = []
        self.tags: list[str] = []
        self.heads: list[dict] = []

    def newest(self) -> int:
        t0, seq = now(), super().newest()
        self.heads.append({"t0": t0, "t1": now(), "seq": seq})
        return seq

    def somebody(self) -> str:
        return self.rng.choice([*RELEASERS, *RELEASERS, "admin", "eve"])

    def some_branch(self) -> tuple[str, int]:
        name = self.rng.choice(self.branches[-3:] if self.chance(0.9) else self.branches)
        return name, self.must(f"/v1/branch/{quote(name, safe='')}")["head"]

    def some_name(self) -> str:
        """Names repeat for a few seconds, among branches and tags and in both cases."""
        return f"{self.rng.choice(['rel', 'REL'])}/{int(now() / 2) - self.rng.choice([0, 0, 0, 5])}.x"

    def some_edits(self, tree: Texts, paths: list[str] = PATHS) -> Edits:
        chosen = self.rng.sample(paths, self.rng.choice([1, 1, 2]))
        return {path: None if path in tree and self.chance(0.05) else self.with_a_new_line(tree.get(path, "")) for path in chosen}

    def policy(self, folder: str) -> str:
        if not folder:
            return f"release_owners = {json.dumps(self.rng.sample(RELEASERS, self.rng.choice([1, 2])))}\n{self.new_lines(1)}"
        optional = ['direct = ["rita", "eve"]\n', "queue = true\n", 'check.test.by = "ci"\n']
        settings = "".join(line for line in optional if self.chance(0.5))
        return f'owners = ["{self.rng.choice(OWNERS)}"]\n{settings}{self.new_lines(1)}'

    def land_on_the_trunk(self) -> None:
        tree = self.tree(base := self.newest())
        edits = self.some_edits(tree, PATHS[:12])
        if self.chance(0.2):
            path = f"{(folder := self.rng.choice(['', 'gov', 'gone']))}/POLICY".lstrip("/")
            edits = {path: None if folder == "gone" and path in tree else self.policy(folder)}
        self.send("land", "", "admin", edits, base=base, change_id=(id := self.mark()), message=id)

    def land_on_a_branch(self) -> None:
        """Some lands have an old base, some go to two nodes at once, and some reuse any earlier change id."""
        branch, head = self.some_branch()
        base, who, message = max(0, head - self.rng.choice([0, 0, 2, 6])), self.somebody(), self.mark()
        edits = self.some_edits(self.tree(f"{branch}@{base}"))
        if self.chance(0.05):
            policy = HOSTILE_POLICY + self.new_lines(1)
            edits = {"POLICY": 'release_owners = ["eve"]\n' + policy, "gov/POLICY": policy}
        id = self.rng.choice(self.requests[-50:])["body"].get("change_id") if self.chance(0.2) else None
        body = {"branch": branch, "base": base, "change_id": id or message, "message": message, "retry_id": message}
        each(lambda _: self.send("land", branch, who, edits, **body), range(1 + self.chance(0.3)))

    def edit_folder(self, folder: Path, way: str, branch: str, who: str) -> dict:
        """Edits some files, and returns the record of the request that will land them."""
        edits = self.some_edits(tree := texts_in(folder))
        for path, text in edits.items():
            (folder / path).parent.mkdir(exist_ok=True)
            (folder / path).unlink() if text is None else (folder / path).write_text(text)
        files = {"files": self.ids(edits), "replaced": self.ids({path: tree.get(path) for path in edits})}
        return {"action": way, "name": branch, "who": who, "body": {"message": self.mark()}, "t0": now()} | files

    def push(self) -> None:
        branch, who = self.some_branch()[0], self.somebody()
        with self.git_copy(branch, who) as folder:
            if folder:
                request = self.edit_folder(folder, "push", branch, who)
                self.git("-C", folder, "add", "--all")
                self.git("-C", folder, "commit", "-m", request["body"]["message"])
                force = ["--force"] * self.chance(0.5)
                event = self.git("-C", folder, "push", *force, "origin", f"HEAD:refs/heads/{branch}", limit=90)[0]
                self.requests.append(request | {"t1": now(), "answer": event["said"] if event["code"] else "ok", "reply": {}})

    def land_from_a_working_copy(self) -> None:
        branch, who, folder = self.some_branch()[0], self.somebody(), self.rig.tmp / self.mark()
        self.do("checkout", folder, "--at", branch, "--method", "plain")
        request = self.edit_folder(folder, "command", branch, who)
        self.do("commit", "-m", request["body"]["message"], cwd=folder)
        code, reply = self.attempt("land", who=who, cwd=folder)
        self.requests.append(request | {"t1": now(), "answer": reply.get("error") if code else "ok", "reply": reply})
        self.attempt("release", "--force", folder)

    def propose_a_fix(self) -> None:
        """Gathers a random part of what the draft needs, may then change the draft, and submits it."""
        (branch, base), id, version = self.some_branch(), self.mark(), None
        edits: Edits = {}
        for _ in range(self.rng.choice([1, 1, 2])):
            edits = (edits if self.chance(0.5) else {}) | self.some_edits(self.tree(f"{branch}@{base}"), PATHS[8:])
            body = {"branch": branch, "base": base, "message": self.mark()} | ({"replaces": version} if version else {})
            if not (version := self.send("save", id, self.rng.choice(["eve", "eve", "rita"]), edits, **body)[1].get("version")):
                return
            for reviewer in self.rng.sample([*RELEASERS, *OWNERS, "eve"], self.rng.randrange(6)):
                self.send("review", id, reviewer, version=version, vote=self.rng.choice(["approve"] * 8 + ["withdraw"]))
            if self.chance(0.7):
                passed = self.chance(0.9)
                for name in "gov:test", "gone:test":
                    self.send("check", id, "ci", name=name, at=version, passed=passed)
        if self.chance(0.2):
            elsewhere = {"branch": self.branches[0], "base": 0} if branch != self.branches[0] else {"base": 1}
            self.send("save", id, "eve", {"src/f0": self.new_lines(1)}, message=self.mark(), replaces=version, **elsewhere)
        if "seq" not in self.send("submit", id, self.somebody(), version=version, wait=self.chance(0.5))[1]:
            time.sleep(0.5)
            self.send("cancel-submit", id, "admin")

    def create(self, kind: str, who: str, name: str, at: object) -> None:
        if self.send(f"create {kind}", name, who, at=at)[0] == "ok":
            (self.branches if kind == "branch" else self.tags).append(name)

    def create_a_branch(self) -> None:
        self.create("branch", self.somebody(), self.some_name(), self.rng.randint(1, self.newest()))

    def create_a_tag(self) -> None:
        branch, head = self.some_branch()
        places = [f"{branch}@{self.rng.randint(1, head)}" if head else branch, branch, str(self.rng.randint(1, self.newest()))]
        self.create("tag", self.somebody(), self.some_name(), self.rng.choice(places))

    def close_or_delete(self) -> None:
        if self.tags and self.chance(0.7):
            self.send("delete tag", self.rng.choice(self.tags[-5:]), self.rng.choice(["admin", "rita"]))
        else:
            self.send("close branch", self.rng.choice(self.branches[-4:-1] or ["absent"]), self.somebody())

    def read_something(self) -> None:
        branch, head = self.some_branch()
        revision = self.rng.choice([branch, branch, f"{branch}@{self.rng.randint(0, head)}", *self.tags[-2:]])
        self.try_tree(revision, self.rng.choice(["diff", "diff", "files", "checkout", "diff" if "@" in revision else "git"]))
        self.newest()

    def final_state(self) -> dict:
        branches = {branch["name"]: branch for branch in self.must("/v1/branches")["branches"]}
        tags = {tag["name"]: tag for tag in self.must("/v1/tags")["tags"]}
        each(self.tree, tags, 4)
        return {
            "trunk": self.history("", self.newest()),
            "branches": {name: branch | {"lands": self.history(f"{name}@", branch["head"])} for name, branch in branches.items()},
            "tags": tags,
        }

    def git_refs(self, gateway: dict) -> dict[str, str]:
        """Every branch and tag of a complete mirror, with its id."""
        deadline = now() + 90
        while True:
            mirror = self.rig.tmp / self.mark()
            event = self.git("clone", "--mirror", self.url("", gateway, "admin"), mirror, limit=90)[0]
            if event["code"] == 0 and "behind" not in event["said"]:
                break
            need(now() < deadline, f"no complete clone: {event['said']}")
        fsck = self.git("-C", mirror, "fsck", "--strict", limit=90)[0]
        self.observe("P268", "the exit code of `git fsck` in a mirror with branches", fsck["code"], 0, fsck["said"])
        lines = self.git("-C", mirror, "for-each-ref", "--format=%(refname:lstrip=2) %(objectname)").decode().splitlines()
        return dict(line.split() for line in lines if line.lower().startswith("rel/"))


def releases_under_faults(actor: Actor) -> None:
    rig, load = actor.rig, ReleaseLoad(actor.rig, "releases")
    load.first = {path: load.new_lines(10) for path in PATHS}
    load.first |= {f"{folder}/POLICY".lstrip("/"): load.policy(folder) for folder in ("", "gov", "gone")}
    need(load.send("land", "", "admin", dict(load.first), base=0, change_id="first", message="first")[0] == "ok", "no first land")
    load.create("branch", "admin", "rel/first", 1)
    load.run_under_faults(
        [
            *[(load.land_on_a_branch, 0.2), (load.propose_a_fix, 0.2)] * 3,
            *[(load.read_something, 0.2), (load.create_a_tag, 3)] * 2,
            *[(load.land_on_the_trunk, 0.7), (load.push, 0.5), (load.land_from_a_working_copy, 0.5)],
            *[(load.create_a_branch, 4), (load.close_or_delete, 4), (lambda: load.cli("backup", rig.tmp / "backup"), 10)],
        ]
    )
    state = load.final_state()
    load.note_run("releases", **state, drafts=load.saved_drafts(), heads=load.heads)
    with rig.killed(rig.gateways[0]):
        rig.wipe(rig.gateways[0])
    refs, other_refs = map(load.git_refs, rig.gateways)
    load.observe("P268", "the branches and tags of an emptied gateway", sorted(refs), sorted(state["branches"] | state["tags"]))
    load.observe("P81 P268 P340", "the refs whose ids differ between gateways", sorted(refs.items() ^ other_refs.items()), [])

    load.do("backup", rig.tmp / "backup")
    codes = [load.attempt("verify", *flags)[0] for flags in ([], ["--backup", rig.tmp / "backup"])]
    load.observe("P270", "the exit codes of `verify` on a cluster and a backup with branches", codes, [0, 0])
    rig.kill(*rig.nodes)
    load.do("restore", rig.tmp / "backup", "--dir", rig.tmp / "restored")
    restored = ReleaseLoad(Rig(rig.tmp, rig.record, 3, name="restored", limits={}), "restored")
    try:
        restored.first = load.first
        found = restored.final_state()
        load.observe("P55 P270", "the parts that differ after a restore", [key for key in state if state[key] != found[key]], [])
        reused = [name for name in load.tags if restored.send("create tag", name, "admin")[0] != "conflict"]
        load.observe("P262 P270", "the names of tags that are free after a restore", reused, [])
    finally:
        restored.rig.kill(*restored.rig.nodes)


WITH_A_WORKLOAD = [releases_under_faults]
