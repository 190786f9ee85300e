"""What a scenario can do. A scenario is a function of an `Actor`, and records each result beside the promised one."""

import base64
import contextlib
import json
import re
import signal
import subprocess
import time
from urllib.parse import quote

from harness import need
from record import Record, now
from recovery import Operator
from rig import Rig

JUDGED = ("observed", "ledger", "feature", "fact", "compared", "mistake")
METHODS = ("plain", "overlay", "mount")


class ScenarioRecord(Record):
    """The judge's model follows one cluster. So the requests and faults of the scenarios' clusters get kinds of their own."""

    def note(self, kind, **fields):
        super().note(kind if kind in JUDGED else f"scenario {kind}", **fields)


def numbered(count=30, **replaced):
    """A text of numbered lines. `l4="x"` replaces line 4."""
    return "".join(replaced.get(f"l{n}", f"line {n}") + "\n" for n in range(count))


class Actor(Operator):
    """An administrator with a machine of its own. Paths start at `self.folder`, which no other scenario uses."""

    def __init__(self, rig, name):
        super().__init__(rig, name, machine=name)
        self.folder = self.mark()

    def observe(self, promise, rule, got, wanted=True, details=""):
        self.note(
            "observed", promise=promise, rule=rule, got=got, wanted=wanted, details=f"{self.name}: {details!s:.500}", t0=now()
        )

    def attempt(self, *args, who=None, **options):
        """Runs a command again while it exits 75. Returns the exit code and the output."""
        deadline, token = now() + 90, ("--token", self.rig.tokens[who]) if who else ()
        while (got := self.cli(*args, *token, **options))[0]["code"] == 75 and now() < deadline:
            time.sleep(0.3)
        return got[0]["code"], got[1]

    def do(self, *args, **options):
        code, got = self.attempt(*args, **options)
        need(code == 0, f"{self.name}: `{' '.join(map(str, args[:3]))}` exited {code}: {got}")
        return got

    def revoke_beside(self, name, absent_node, *flags):
        """Revokes a name while one node cannot confirm that. The command must say so."""
        event, got = self.cli("token", "revoke", name, *flags)
        named = [it.partition(":")[2] for it in got.get("unconfirmed", [])]
        ending = [event["code"], absent_node["name"] in named]
        self.observe(
            "P160 P429", "the exit code of an unconfirmed `token revoke`, and whether it named the node", ending, [75, True]
        )

    def start(self, *args, cwd=None):
        return subprocess.Popen(
            [self.rig.program, *map(str, args)],
            cwd=cwd,
            env=self.env,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )

    def json_lines(self, *args):
        """Runs a command that prints one object on each line. Returns the exit code and the objects."""
        event, output = self.command(self.rig.program, *map(str, args), "--json")
        return event["code"], [json.loads(line) for line in output.splitlines()]

    def describe(self, *edits):
        """Edits the cluster's description, and restarts the nodes one at a time with the leader last."""
        description = self.rig.cluster.dir / "cluster.toml"
        for pattern, replacement in edits:
            text, count = re.subn(pattern, replacement, description.read_text())
            need(count, f"the description lacks {pattern}")
            description.write_text(text)
        self.do("init", description, "--dir", self.rig.cluster.dir)
        for node in self.rig.gateways + self.rig.caches + self.rig.ranked()[::-1]:
            with self.rig.killed(node, how=signal.SIGTERM):
                pass
            need(self.rig.settle([node]), f"{node['name']} did not return")

    @contextlib.contextmanager
    def restored(self, backup):
        """Yields the administrator of a cluster that is restored from the backup."""
        name = f"restored{next(self.serial)}"
        self.do("restore", backup, "--dir", self.rig.tmp / name)
        actor = Actor(Rig(self.rig.tmp, self.rig.record, 3, name=name, limits={}), name)
        try:
            actor.rig.learn_history_path()
            yield actor
        finally:
            actor.rig.kill(*actor.rig.nodes)

    def person(self, name, *flags, role="land", creator=None):
        """Makes a token whose name no other scenario uses, and returns that name."""
        name = f"{name}-{self.folder}"
        self.rig.tokens[name] = self.do("token", "create", "--name", name, "--role", role, *flags, who=creator)["token"]
        return name

    def newest(self):
        return self.saw(self.must("/v1/head?fresh=true")["seq"])

    def request(self, files, **fields):
        """A file is a text, bytes, None to delete it, or a pair of a mode and a text."""

        def change(file):
            mode, data = file if isinstance(file, tuple) else ("file", file)
            return {"mode": mode, "base64": base64.b64encode(data if isinstance(data, bytes) else data.encode()).decode()}

        changes = [
            {"path": f"{self.folder}/{path}", **({"delete": True} if it is None else change(it))} for path, it in files.items()
        ]
        return {"base": self.newest(), "message": self.mark(), "changes": changes} | fields

    def try_put(self, files, who=None, **fields):
        return self.call("/v1/land", {"change_id": self.mark()} | self.request(files, **fields), who=who)

    def put(self, files, **fields):
        answer, got = self.try_put(files, **fields)
        need(answer == "ok", f"{self.name}: a land got {got or answer}")
        return self.saw(got["seq"])

    def try_save(self, id, files, who=None, **fields):
        if version := self.newest_version(id):
            fields = {"replaces": version} | fields
        return self.call(f"/v1/draft/{id}", self.request(files, retry_id=self.mark(), **fields), who=who, method="PUT")

    def propose(self, files, who=None, id=None, **fields):
        """Saves a draft, and returns its id and the version."""
        answer, got = self.try_save(id := id or self.mark(), files, who, **fields)
        need(answer == "ok", f"{self.name}: a save got {got or answer}")
        return id, got["version"]

    def post(self, id, action, who=None, **body):
        if action == "submit":
            body = {"version": self.newest_version(id)} | body
        return self.call(f"/v1/draft/{id}/{action}", body | {"retry_id": self.mark()}, who=who)[0]

    def approve(self, id, version, who):
        need(self.post(id, "review", who, version=version, vote="approve") == "ok", f"{self.name}: an approval failed")

    def trunk(self, revision=None):
        """The texts of the scenario's folder."""
        revision = revision or self.newest()
        entries = self.call(f"/v1/tree/{revision}/{self.folder}?recursive=true")[1].get("entries", [])
        return {
            it["name"]: self.must(f"/v1/file/{revision}/{self.folder}/{quote(it['name'])}").decode(errors="replace")
            for it in entries
        }

    def copy(self, method=None):
        return Copy(self, method or self.rng.choice(METHODS))


class Copy:
    """A working copy of the scenario's folder, which is removed at the end of a `with` block."""

    def __init__(self, actor, method, parent=None):
        self.actor, self.method, self.root = actor, method, (parent or actor.rig.tmp) / actor.mark()
        self.top = self.root / actor.folder
        actor.do(*["mount", self.root] if method == "mount" else ["checkout", self.root, actor.folder, "--method", method])

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.actor.attempt("release", "--force", self.root)

    def attempt(self, *args, **options):
        return self.actor.attempt(*args, cwd=self.root, **options)

    def do(self, *args, **options):
        return self.actor.do(*args, cwd=self.root, **options)

    def write(self, files):
        for path, text in files.items():
            (place := self.top / path).parent.mkdir(parents=True, exist_ok=True)
            place.unlink() if text is None else place.write_text(text)

    def commit(self, files):
        self.write(files)
        self.do("commit", "-m", self.actor.mark())

    def texts(self):
        return {str(it.relative_to(self.top)): it.read_text(errors="replace") for it in self.top.rglob("*") if it.is_file()}

    def changed(self):
        return sorted(it["path"].partition("/")[2] for it in self.do("status")["changes"])
