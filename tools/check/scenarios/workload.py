"""What the workloads of single features share. Each runs its clients as threads on a cluster of its own while nodes fail,
and ends by recording one event with all that they sent and got. A module in `features/` judges that event."""

import contextlib
import re
import shutil
import threading
import time
import traceback
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any
from urllib.parse import quote

from client import UNDECIDED
from harness import each, files_in, need
from operations import Operations
from record import content_id, now, saved_message
from rig import Rig
from scenarios.actor import Actor

Texts = dict[str, str]
Edits = dict[str, str | None]
SECONDS = 150
FAULTS = (
    [
        *("kill_leader", "stop_leader", "kill_minority", "pause_leader", "kill_majority", "kill_everything", "empty_disk"),
        *("roll_back", "roll_back_behind_a_lagger", "delete_derived", "cut_leader", "cut_one_way"),
    ],
    [
        *("kill_cache", "pause_cache", "empty_caches", "kill_gateway", "empty_gateway", "cut_cache", "hide_store"),
        *("kill_garage_node", "pause_garage", "slow_down_bucket", "lose_an_endpoint"),
    ],
)


class Silent(Actor):
    """Sends no lands during faults, so that a scenario has the trunk to itself."""

    def probe(self) -> None:
        self.head(timeout=8)


def patched(old: str, patch: str) -> str:
    """Applies a unified diff to a text that ends in a line break."""
    lines, new, used = old.splitlines(True), [], 0
    for first, count, hunk in re.findall(r"(?m)^@@ -(\d+)(?:,(\d+))? .*\n((?:[-+ ].*\n)*)", patch):
        start = int(first) - (count != "0")
        new += lines[used:start] + [line[1:] for line in hunk.splitlines(True) if line[0] != "-"]
        used = start + int(count or 1)
    return "".join(new + lines[used:])


class Workload(Actor):
    def __init__(self, rig: Rig, name: str, people: Sequence[str]) -> None:
        super().__init__(rig, name)
        self.clone = rig.tmp  # Where `git` starts.
        self.texts: Texts = {}
        self.first: Texts = {}
        self.requests: list[dict] = []
        self.reads: list[dict] = []
        for person in people:
            rig.tokens[person] = rig.cluster.new_token(person)

    def ids(self, files: Texts | Edits) -> Edits:
        """Replaces each text by its id, so that the record holds it once."""
        ids = {path: None if text is None else content_id(text.encode()) for path, text in files.items()}
        self.texts.update({id: files[path] or "" for path, id in ids.items() if id})
        return ids

    def new_lines(self, count: int) -> str:
        """Every line is unique, and is a comment in TOML."""
        return "".join(f"# {self.rng.getrandbits(48):012x}\n" for _ in range(count))

    def with_a_new_line(self, text: str) -> str:
        lines = text.splitlines(True)
        place = self.rng.randrange(len(lines) + 1)
        replaces_a_line = self.chance(0.5) and "".join(lines[place:]).startswith("#")
        lines[place : place + replaces_a_line] = [self.new_lines(1)]
        return "".join(lines)

    def send_once(self, action: str, name: str, body: dict, who: str, files: Edits | None = None) -> tuple[str, Any]:
        """Sends a request that changes something, and records it. `name` is that of the draft, branch or tag."""
        method, route = {
            "land": ("POST", "land"),
            "save": ("PUT", "draft/{}"),
            "create branch": ("PUT", "branch/{}"),
            "close branch": ("POST", "branch/{}/close"),
            "create tag": ("PUT", "tag/{}"),
            "delete tag": ("DELETE", "tag/{}"),
        }.get(action, ("POST", "draft/{}/" + action))
        changes = [
            {"path": path, "delete": True} if text is None else {"path": path, "text": text}
            for path, text in (files or {}).items()
        ]
        sent = body if files is None else body | {"changes": changes}
        event, reply = self.ask("/v1/" + route.format(quote(name, safe="")), sent, who=who, method=method)
        kept = {key: value for key, value in reply.items() if key not in ("events", "versions", "checks", "reviews")}
        self.requests.append(
            event | {"action": action, "name": name, "body": body, "files": self.ids(files or {}), "reply": kept}
        )
        return event["answer"], reply

    def send(self, action: str, name: str, who: str, files: Edits | None = None, /, **body: object) -> tuple[str, Any]:
        """Repeats a request under one `retry_id` until it has a verdict."""
        body, deadline = {"retry_id": self.mark()} | body, now() + 120
        while (got := self.send_once(action, name, body, who, files))[0] in UNDECIDED and now() < deadline:
            time.sleep(0.3)
        return got

    def tree_by_diff(self, revision: str) -> tuple[str, Texts] | None:
        event, diff = self.ask(f"/v1/diff/1/{quote(revision, safe='')}/")
        if event["answer"] != "ok":
            return None
        need(diff["next"] is None, "the workload has more files than one page of a diff")
        tree = dict(self.first)
        for change in diff["changes"]:
            old = tree.pop(change["path"], "")
            if change["kind"] != "deleted":
                tree[change["path"]] = patched(old, change["patch"])
        return str(diff["to"]), tree

    def tree_by_files(self, revision: str) -> tuple[str, Texts] | None:
        node = self.rng.choice(self.rig.nodes)
        event, listing = self.ask(f"/v1/tree/{quote(revision, safe='')}/?recursive=true", node=node)
        if event["answer"] != "ok":
            return None
        tree = {}
        for entry in listing["entries"]:
            read, data = self.ask(f"/v1/file/{quote(event['revision'], safe='')}/{entry['name']}", node=node)
            if read["answer"] in UNDECIDED:
                return None
            tree[entry["name"]] = data.decode() if read["answer"] == "ok" else read["answer"]
        return event["revision"], tree

    def tree_by_checkout(self, revision: str) -> tuple[str, Texts] | None:
        folder = self.rig.tmp / self.mark()
        if self.cli("checkout", folder, "--at", revision, "--method", "plain")[0]["code"] != 0:
            return None
        tree = texts_in(folder)
        self.attempt("release", "--force", folder)
        return revision, tree

    @contextlib.contextmanager
    def git_copy(self, ref: str, who: str = "admin") -> Iterator[Path | None]:
        """A repository whose files are those of the ref, or None if the fetch failed or said that it is behind."""
        folder = self.rig.tmp / self.mark()
        self.git("init", "-q", folder)
        self.git("-C", folder, "remote", "add", "origin", self.url("", who=who))
        fetch = self.git("-C", folder, "fetch", "origin", ref, limit=40)[0]
        if is_current := fetch["code"] == 0 and "behind" not in fetch["said"]:
            self.git("-C", folder, "checkout", "-q", "FETCH_HEAD")
        yield folder if is_current else None
        shutil.rmtree(folder)

    def tree_by_git(self, revision: str) -> tuple[str, Texts] | None:
        with self.git_copy(f"refs/candidates/{revision}" if re.fullmatch(r"c\d+", revision) else revision) as folder:
            return (revision, texts_in(folder)) if folder else None

    def try_tree(self, revision: object, way: str = "diff") -> tuple[str, Texts] | None:
        """Reads and records all files of a revision. Returns the revision that the answer names, and the files."""
        t0, found = now(), getattr(self, f"tree_by_{way}")(str(revision))
        if found:
            self.reads.append(
                {"asked": str(revision), "revision": found[0], "way": way, "tree": self.ids(found[1]), "t0": t0, "t1": now()}
            )
        return found

    def tree(self, revision: object) -> Texts:
        """As `try_tree`, for a revision that must be readable."""
        deadline = now() + 120
        while not (found := self.try_tree(revision)):
            if now() > deadline:
                need(False, f"{revision} is unreadable: {self.ask('/v1/diff/1/' + quote(str(revision), safe='') + '/')[0]}")
            time.sleep(0.2)
        return found[1]

    def in_a_thread(self, work: Callable[..., object], *args: object) -> threading.Thread:
        def guarded() -> None:
            try:
                work(*args)
            except Exception:  # noqa: BLE001
                self.note("mistake", what=f"In the scenario {self.name}: {traceback.format_exc()}")

        (thread := threading.Thread(target=guarded, daemon=True)).start()
        return thread

    def repeat(self, step: Callable[[], object], pause_seconds: float) -> None:
        while not self.rig.stop.wait(self.rng.uniform(0, 2 * pause_seconds)):
            step()

    def run_under_faults(
        self, clients: Sequence[tuple[Callable[[], object], float]], kinds: Sequence[list[str]] = FAULTS
    ) -> None:
        """Repeats each client's step, with pauses of about its number of seconds."""
        faults = [Operations(self.rig, Silent(self.rig, f"prober{n}"), names) for n, names in enumerate(kinds)]
        threads = [self.in_a_thread(player.play) for player in faults]
        threads += [self.in_a_thread(self.repeat, *client) for client in clients]
        self.rig.stop.wait(SECONDS)
        self.rig.stop.set()
        for thread in threads:
            thread.join()
        need(self.rig.settle(), "the cluster did not recover")

    def history(self, prefix: str, head: int) -> list[dict]:
        """The lands of the trunk, or of the branch that the prefix names, each with the files after it."""

        def land(number: int) -> dict:
            changeset = self.must(f"/v1/changeset/{quote(prefix, safe='')}{number}")
            return changeset | {"message": saved_message(changeset), "tree": self.ids(self.tree(f"{prefix}{number}"))}

        return each(land, range(1, head + 1), 4)

    def saved_drafts(self) -> dict[str, dict]:
        ids = sorted({request["name"] for request in self.requests if request["action"] == "save"})
        answers = each(lambda id: self.call(f"/v1/draft/{id}"), ids, 4)
        return {draft["id"]: draft for answer, draft in answers if answer == "ok"}

    def note_run(self, feature: str, **parts: object) -> None:
        self.note("feature", feature=feature, requests=self.requests, reads=self.reads, texts=self.texts, t0=now(), **parts)


def texts_in(folder: Path) -> Texts:
    return {path: data.decode() for path, (_, data) in files_in(folder).items() if not path.startswith(".git/")}
