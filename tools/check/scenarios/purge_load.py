"""Secrets leak and are purged while nodes fail. Lands race with each purge, and readers ask every node for every old file."""

import base64
import contextlib
import os
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from harness import each, files_in, need
from record import content_id, now
from rig import Rig
from scenarios.actor import Actor
from scenarios.workload import FAULTS, Workload

KINDS = ("tiny", "small", "text", "medium", "large", "large", "draft")
# An old disk that is put back holds a secret until its node has started, so `purge_steps.py` tries that by itself.
PURGE_FAULTS = (
    [name for name in FAULTS[0] if "roll_back" not in name],
    [*FAULTS[1], "kill_search_node", "cut_search_node", "kill_node_caches"],
)


def holders(folder: Path, samples: list[bytes]) -> list[str]:
    """The files that have one of the samples. Random bytes stay as they are in a compressed file."""
    found = []
    for path in (Path(parent, name) for parent, _, names in os.walk(folder) for name in names):
        with contextlib.suppress(OSError):
            data = path.read_bytes() if path.is_file() else b""
            if any(sample in data for sample in samples):
                found.append(str(path.relative_to(folder)))
    return found


def holders_among_servers(rig: Rig, samples: list[bytes]) -> list[str]:
    return holders(rig.cluster.dir, samples) + (rig.bucket.holders(samples) if rig.store == "bucket" else [])


def is_done(actor: Actor, path: str) -> bool:
    code, status = actor.attempt("purge", "status")
    return code == 0 and any(purge["path"] == path and purge["done"] for purge in status["purges"])


def await_done(actor: Actor, path: str, seconds: int, meanwhile: Callable[[], None] = lambda: None) -> bool:
    deadline = now() + seconds
    while not (has_ended := is_done(actor, path)) and now() < deadline:
        meanwhile()
        time.sleep(0.3)
    return has_ended


def purge(actor: Actor, path: str, revision: object, who: str | None = None) -> bool:
    code, got = actor.attempt("purge", path, "--at", revision, "--reason", "Leaked", who=who)
    need(code in (0, 1), f"`purge` exited {code}: {got}")
    return code == 0


class PurgeLoad(Workload):
    def __init__(self, actor: Actor) -> None:
        super().__init__(actor.rig, actor.name, ["eve"])
        self.files: list[tuple[str, str, bytes]] = []  # Each acknowledged revision, path and content.
        self.secret_names: dict[bytes, str] = {}
        self.secrets: dict[str, dict] = {}
        self.samples: list[bytes] = []
        self.races: list[dict] = []
        self.commits: set[str] = set()

    def write(self, files: dict[str, bytes | None], as_draft: bool = False, may_wait: bool = False) -> tuple[str, str]:
        """Returns the answer and the revision."""
        answer, got = self.try_save(self.mark(), files) if as_draft else self.try_put(files)
        # The caller judges a wait for erased chunks, and must go on to record its secret.
        need(answer in ("ok", "purged") or may_wait, f"a write got {answer}: {got}")
        revision = "" if answer != "ok" else got["version"] if as_draft else str(self.saw(got["seq"]))
        self.files += [(revision, f"{self.folder}/{path}", data) for path, data in files.items() if revision and data]
        return answer, revision

    def new_secret(self, kind: str) -> tuple[bytes, bytes, bytes, bytes]:
        """Returns a secret, a sample of it, its cleaned version, and a content that shares its other chunks."""
        if kind == "large":
            start, sample, end = (self.rng.randbytes(size) for size in (1_500_000, 32, 1_500_000))
            return start + sample + end, sample, start, end
        data = self.rng.randbytes({"tiny": 64, "medium": 200_000}.get(kind, 3000))
        data = base64.encodebytes(data) if kind == "text" else data
        return data, data[20:44], data[:20] + data[44:], data[44:]

    def after_a_moment(self, work: Callable[[], object]) -> object:
        time.sleep(self.rng.uniform(0, 0.6) ** 2)
        return work()

    def back_up_after_the_load(self) -> None:
        """A purge waits for the backup, whose own client has stopped by then."""
        if self.rig.stop.is_set():
            self.cli("backup", self.rig.tmp / "backup")

    def leak_and_purge(self) -> None:
        kind = self.rng.choice(KINDS)
        name = f"{kind}{next(self.serial)}"
        data, sample, cleaned, relative = self.new_secret(kind)
        self.secret_names[data], path, in_draft = name, f"{self.folder}/{name}/key", kind == "draft"
        revision = self.write({f"{name}/key": data, f"{name}/copy": data, f"{name}/beside": self.rng.randbytes(900)}, in_draft)[1]
        each(lambda node: self.read_file((revision, path, data), node), self.rig.caches)
        self.read_by_checkout((revision, path, data))
        if not in_draft:
            self.observe("P280", "whether a content of the head was purged", purge(self, path, revision), False)
            self.write({f"{name}/key": cleaned, f"{name}/copy": None})
        self.observe("P280", "whether somebody who is no administrator purged", purge(self, path, revision, "eve"), False)

        secret: dict = {"began": now()}
        rivals = [
            lambda: purge(self, path, revision),
            lambda: self.write({f"{name}/again": data})[0] if self.chance(0.5) else None,
            lambda: self.write_erased_chunks(f"{name}/relative", relative) if self.chance(0.5) else None,
        ]
        has_purged, landed, _ = each(self.after_a_moment, rivals)
        self.races.append({"secret": name, "purged": has_purged, "land": landed})
        if landed == "ok":
            self.write({f"{name}/again": None})
        need(has_purged or purge(self, path, revision), f"the purge of {name} was refused")
        secret["returned"] = now()
        if kind == "large" and self.chance(0.5):
            self.write_erased_chunks(f"{name}/early", relative)
        secret["answers_afterwards"] = [
            self.write({f"{name}/later": data}, as_draft)[0] for as_draft in (False, True) if self.chance(0.5)
        ]
        has_ended = await_done(self, path, 240, self.back_up_after_the_load)
        self.observe("P282", "whether a purge under faults was done within 240 s", has_ended, True, name)
        secret["done"] = now()
        each(lambda node: self.read_file((revision, path, data), node), self.rig.nodes)
        self.secrets[name] = secret | {"holders_when_done": holders_among_servers(self.rig, [sample])}
        self.samples.append(sample)
        if kind == "large":
            self.write_erased_chunks(f"{name}/late", cleaned + relative)

    def write_erased_chunks(self, path: str, data: bytes) -> None:
        answer = self.write({path: data}, as_draft=self.chance(0.3), may_wait=True)[0]
        self.observe("P8 P283", "the answer to a file that has the other chunks of a purged one", answer, "ok", path)

    def note_read(self, file: tuple[str, str, bytes], node: str, t0: float, answer: str) -> None:
        secret = self.secret_names.get(file[2])
        self.reads.append(
            {"revision": file[0], "path": file[1], "secret": secret, "node": node, "answer": answer, "t0": t0, "t1": now()}
        )

    def some_file(self) -> tuple[str, str, bytes]:
        return self.rng.choice(self.files[-20:] if self.chance(0.6) else self.files)

    def read_file(self, file: tuple[str, str, bytes], node: dict | None = None) -> None:
        event, got = self.ask(f"/v1/file/{file[0]}/{file[1]}", node=node, timeout=6)
        answer = event["answer"] if event["answer"] != "ok" else "right" if got == file[2] else "wrong"
        self.note_read(file, event["node"], event["t0"], answer)

    def read_by_checkout(self, file: tuple[str, str, bytes]) -> None:
        (revision, path, data), root, t0 = file, self.rig.tmp / self.mark(), now()
        method = self.rng.choice(["plain", "overlay", "volatile"])
        event, got = self.cli("checkout", root, os.path.dirname(path), "--at", revision, "--method", method)
        if event["code"] == 0:
            found = files_in(root).get(path)
            missing = "purged" if path in got.get("purged", []) else "missing without a word"
            self.note_read(file, method, t0, missing if not found else "right" if found[1] == data else "wrong")
            self.attempt("release", "--force", root)
        elif event["code"] != 75:
            self.note_read(file, method, t0, event["said"])

    def search(self) -> None:
        texts = [file for file in self.files if "/text" in file[1] and file[2].isascii()]
        if texts:
            revision, path, data = file = self.rng.choice(texts)
            event, got = self.ask(f"/v1/grep/{revision}?pattern=.&path={path}")
            if event["answer"] == "ok" and got["next"] is None:
                lines = [hit["text"] for hit in got["hits"]]
                self.note_read(
                    file, "search", event["t0"], "purged" if not lines else "right" if lines == data.decode().split() else "wrong"
                )

    def note_git_head(self) -> None:
        event, output = self.command("git", "ls-remote", self.url("", who="admin"), "refs/heads/main", limit=30)
        if event["code"] == 0:
            self.commits.update(output.decode().split()[:1])

    def read_everything(self, reader: Actor, where: str) -> None:
        def is_wrong(asked: tuple[tuple[str, str, bytes], dict]) -> str | None:
            (revision, path, data), node = asked
            answer, got = reader.call(f"/v1/file/{revision}/{path}", node=node)
            is_right = answer == "purged" if data in self.secret_names else got == data
            return None if is_right else f"{node['name']} {revision} {path}: {answer}"

        wrong = each(is_wrong, [(file, node) for file in self.files for node in reader.rig.replicas + reader.rig.caches], 4)
        self.observe("P281 P283", f"the wrong answers for all files ever written, {where}", list(filter(None, wrong))[:3], [])
        self.observe("P58 P283", f"the exit code of `verify` {where}", (verdict := reader.attempt("verify"))[0], 0, verdict[1])

        self.git("clone", "--bare", "--filter=blob:none", reader.url("", who="admin"), clone := self.rig.tmp / self.mark())
        commits = self.command("git", "-C", clone, "rev-list", "--reverse", "main")[1].decode().split()
        self.observe("P81 P283", f"the earlier Git commits that are gone {where}", sorted(self.commits - set(commits)), [])
        wrong = []
        for revision, path, data in self.files:
            if revision.isdigit() and path.endswith("/key"):
                name = f"{commits[int(revision) - 1]}:{path}"
                has_its_id = self.command("git", "-C", clone, "rev-parse", name)[1].decode().startswith(content_id(data))
                fetched = self.command("git", "-C", clone, "cat-file", "blob", name, limit=60)[1]
                wrong += [name] * (not has_its_id or fetched != (b"" if data in self.secret_names else data))
        self.observe("P281 P283", f"the Git blobs that are wrong, or are served though purged, {where}", wrong[:3], [])


def purges_under_faults(actor: Actor) -> None:
    load, rig = PurgeLoad(actor), actor.rig
    rig.start(*rig.search_nodes)
    load.write({"kept/file": (kept := load.rng.randbytes(3000))})
    load.must("/v1/grep/head?pattern=start")
    backup = rig.tmp / "backup"
    load.run_under_faults(
        [
            *[(load.leak_and_purge, 1.5)] * 6,
            *[(lambda: load.read_file(load.some_file()), 0.05)] * 3,
            (lambda: load.read_by_checkout(load.some_file()), 0.5),
            (load.search, 0.3),
            (load.note_git_head, 2),
            (lambda: load.cli("backup", backup, kill=0.3), 4),
        ],
        PURGE_FAULTS,
    )
    load.note_run("purges", secrets=load.secrets, races=load.races)
    with rig.killed(*rig.gateways):
        each(rig.wipe, rig.gateways)
    need(rig.settle(), "the gateways did not return")
    load.read_by_checkout(load.files[0])
    load.read_everything(load, "after purges")
    load.do("backup", backup)
    searches = {
        "servers": partial(holders_among_servers, rig),
        "node cache": partial(holders, Path(load.env["TRUNKLINE_CACHE_DIR"])),
        "backup": partial(holders, backup),
    }
    for name, search in searches.items():
        need(search([kept[20:44]]), f"the search cannot see the contents in the files of the {name}")
        load.observe("P282", f"the files of the {name} that hold a secret in the end", search(load.samples), [])
    load.observe("P283", "the exit code of `verify` on a backup after purges", load.attempt("verify", "--backup", backup)[0], 0)
    rig.kill(*rig.nodes)
    with load.restored(backup) as reader:
        load.read_everything(reader, "after purges and a restore")


def purges_on_a_bucket(actor: Actor) -> None:
    purges_under_faults(actor)


WITH_A_WORKLOAD = [purges_under_faults, purges_on_a_bucket]
