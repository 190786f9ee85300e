"""Git, checkouts of long lists of paths, and searches read a long history of many files while nodes fail.

The history is long enough for an empty gateway to start from the Git index. It has one writer, so each answer has one right value."""

import functools
import re
import shutil
from pathlib import Path
from urllib.parse import urlencode

from client import UNDECIDED
from harness import files_in, free_ports, need
from record import content_id, within
from scenarios.actor import Actor
from scenarios.next_jobs import make_a_mess, traces
from scenarios.node_cache import differences
from scenarios.workload import FAULTS, Workload

File = tuple[str, bytes]
Tree = dict[str, File]
Change = dict[str, File | None]
FILE_COUNT, LAND_COUNT = 3000, 1100
# These names sort differently as paths and as lists of names.
FOLDERS = ("a", "a-b", "a.b", "a0", "a/a", "a/a b", "B", "é", ".hidden", "deep/er/and/deeper")
WORDS = [f"{start}_{number}" for start in ("parse", "Parse", "retry", "größe") for number in range(150)]
HISTORY_FAULTS = (
    FAULTS[0],
    [*FAULTS[1], "empty_gateway", "empty_gateway", "damage_cache", "kill_node_caches"],
    ["kill_search_node", "empty_search_node", "damage_search_node", "cut_search_node"],
)


def applied(tree: Tree, *changes: Change) -> Tree:
    files: Change = {**tree}
    for change in changes:
        files |= change
    return {path: file for path, file in files.items() if file}


class History(Workload):
    def __init__(self, actor: Actor) -> None:
        super().__init__(actor.rig, actor.name, [])
        self.lands: list[Change] = []
        self.newest_tree: Tree = {}
        self.drafts: list[tuple[str, int, Change]] = []
        self.commits: set[tuple[int, str]] = set()

    def new_file(self) -> File:
        text = "".join(" ".join(self.rng.choices(WORDS, k=3)) + "\n" for _ in range(self.rng.randrange(8))).encode()
        oddities = [text.replace(b"\n", b"\r\n"), text.rstrip(), b"\0" + text, b"\xff " + text]
        if self.chance(0.001):
            return "file", b"filler of a file that is stored in chunks\n" * 30_000 + text
        if self.chance(0.03):
            return "symlink", self.rng.choice(WORDS).encode()
        return "exec" if self.chance(0.1) else "file", self.rng.choice(oddities) if self.chance(0.2) else text

    def new_change(self, tree: Tree, count: int) -> Change:
        """Each change adds a file. It also edits and deletes files, and turns them into folders and back."""
        change: Change = {f"new/{next(self.serial)}": self.new_file()}
        for number in self.rng.sample(range(FILE_COUNT), count):
            name = f"{FOLDERS[number % len(FOLDERS)]}/d{number % 23}/f{number}"
            path, other = (f"{name}/inner", name) if f"{name}/inner" in tree else (name, f"{name}/inner")
            if path in tree and self.chance(0.2):
                change |= {path: None} | ({other: self.new_file()} if self.chance(0.5) else {})
            else:
                change[path] = self.new_file()
        return change

    def land_a_change(self, count: int = 3) -> None:
        change = self.new_change(self.newest_tree, count)
        need(self.put(change) == len(self.lands) + 1, "somebody else has landed")
        self.lands.append(change)
        self.newest_tree = applied(self.newest_tree, change)

    def save_a_draft(self) -> None:
        base = len(self.lands)
        change = self.new_change(self.tree_at(base), 30)
        self.drafts.append((self.propose(change, base=base)[1], base, change))

    def tree_at(self, seq: int) -> Tree:
        return applied({}, *self.lands[:seq])

    def some_number(self) -> int:
        return len(self.lands) if self.chance(0.4) else self.rng.randint(1, len(self.lands))

    def some_revision(self) -> tuple[str, Tree]:
        if self.drafts and self.chance(0.2):
            version, base, change = self.rng.choice(self.drafts)
            return version, applied(self.tree_at(base), change)
        return str(seq := self.some_number()), self.tree_at(seq)

    def check_out_a_long_list(self, machine: Actor) -> None:
        (revision, tree), root = self.some_revision(), self.rig.tmp / self.mark()
        # Some paths of another revision are missing here, are folders, or lie beneath a file.
        paths = self.rng.sample(sorted(self.some_revision()[1]), self.rng.choice([1020, 1024, 1500, 2500]))
        paths += [paths[0], f"{self.rng.choice(FOLDERS)}/d3", self.rng.choice([*FOLDERS, *["missing"] * 10])]
        # From 8,192 paths on, the node cache lists the files itself.
        paths += [f"{self.rng.choice(FOLDERS)}/missing{number}" for number in range(self.rng.choice([0, 8192]))]
        (listing := root.with_suffix(".list")).write_text("".join(f"{self.folder}/{path}\n" for path in paths))
        method = self.rng.choice(["plain", "overlay", "volatile", "volatile"])
        event = machine.cli("checkout", root, "--paths-from", listing, "--at", revision, "--method", method)[0]
        self.observe("P31", "whether a checkout of a long list succeeded or said to retry", event["code"] in (0, 75), True, event)
        if event["code"] == 0:
            chosen, top, details = set(paths), root / self.folder, f"{method} at {revision}"
            wanted = {path: file for path, file in tree.items() if chosen & {path, *map(str, Path(path).parents)}}
            empty = [str(path) for path in top.rglob("*") if path.is_dir() and not any(path.iterdir())]
            self.observe(
                "P107",
                "the wrong files and empty folders for a long list of paths",
                differences(files_in(top), wanted) + empty,
                [],
                details,
            )
            self.observe(
                "P202 P293", "the paths of an inherited tree that keep a trace of an earlier job", traces(top), [], details
            )
            if self.chance(0.3) and (status := machine.attempt("status", cwd=root))[0] == 0:
                self.observe("P92", "the changes in a new checkout of a long list", status[1]["changes"][:5], [], details)
            make_a_mess(top, self.rng)
            machine.attempt("release", "--force", root)

    def search(self) -> None:
        (revision, tree), word = self.some_revision(), self.rng.choice(WORDS)
        pattern = self.rng.choice([word, f"^{word} ", f"{word}$", f"{word} (retry|parse)_1", f"{word}|retry_77", r"_14\d .*_9\d"])
        folder, ignores_case = self.rng.choice(["", "", *FOLDERS[:3]]), self.chance(0.3)
        matcher = re.compile(pattern.encode(), re.MULTILINE | (re.IGNORECASE if ignores_case else 0))
        wanted = [
            (f"{self.folder}/{path}", number, line.decode(errors="replace"))
            for path, (mode, data) in sorted(tree.items(), key=lambda entry: entry[0].split("/"))
            if mode != "symlink" and b"\0" not in data and within(path, folder) and matcher.search(data)
            for number, line in enumerate(data.split(b"\n"), 1)
            if matcher.search(line)
        ]
        way = self.rng.choice([self.search_by_pages, self.search_by_command])
        hits = way(revision, pattern, f"{self.folder}/{folder}".rstrip("/"), ignores_case)
        if hits is not None:
            got = [(hit["path"], hit["line"], hit["text"]) for hit in hits]
            wrong = [] if got == wanted else sorted(map(str, set(got) ^ set(wanted)))[:3] or ["the order, or a repeated hit"]
            self.observe(
                "P285 P286 P292", "the wrong or missing hits of a search", wrong, [], f"{way.__name__} {pattern} at {revision}"
            )

    def search_by_pages(self, revision: str, pattern: str, path: str, ignores_case: bool) -> list[dict] | None:
        query = {"pattern": pattern, "path": path, "ignore_case": str(ignores_case).lower(), "limit": self.rng.choice([17, 1000])}
        hits: list[dict] = []
        while (page := self.ask(f"/v1/grep/{revision}?{urlencode(query)}"))[0]["answer"] == "ok":
            hits += page[1]["hits"]
            if page[1]["next"] is None:
                return hits
            query["after"] = page[1]["next"]
        self.observe("P31 P285", "whether a failed search was retryable", page[0]["answer"] in UNDECIDED, True, page[0])
        return None

    def search_by_command(self, revision: str, pattern: str, path: str, ignores_case: bool) -> list[dict] | None:
        code, hits = self.json_lines("grep", "--at", revision, *["-i"] * ignores_case, pattern, path)
        self.observe(
            "P286", "whether the exit code of `grep` fits its hits", code in (75, 0 if hits else 1), True, [code, hits[-1:]]
        )
        return hits if code in (0, 1) else None

    def fetch(self) -> None:
        """Asks for an old commit by its ref, or for its trees and blobs by their ids alone."""
        seq, folder = self.some_number(), self.rig.tmp / self.mark()
        flags = self.rng.choice(
            [["--depth=1"], ["--depth=40", "--filter=blob:none"], ["--filter=blob:none"], ["--filter=tree:0"]]
        )

        def git(*args: str) -> bytes | None:
            event, output = self.command("git", "-C", folder, *args, limit=60)
            self.note("git", args=args[:2], **event)
            return output if event["code"] == 0 else None

        self.git("init", "-q", "--bare", folder)
        git("remote", "add", "origin", self.url("", who="admin"))
        if git("fetch", *flags, "origin", f"refs/lands/{seq}:refs/heads/old") is not None:
            commits = (git("rev-list", "old") or b"").decode().split()
            self.commits.update((seq - age, commit) for age, commit in enumerate(commits))
            age = self.rng.randrange(len(commits))
            tree, commit = self.tree_at(seq - age), commits[age]
            git("remote", "set-url", "origin", self.url("", who="admin"))
            if listing := git("ls-tree", "-rz", commit):
                modes = {"100644": "file", "100755": "exec", "120000": "symlink"}
                entries = re.findall(r"(\d+) blob (\w{14})\w+\t[^/]+/([^\0]+)", listing.decode())
                wanted = {path: (mode, content_id(data)) for path, (mode, data) in tree.items()}
                wrong = differences({path: (modes[mode], id) for mode, id, path in entries}, wanted)
                self.observe("P82 P289 P291", "the wrong files in the Git tree of an old land", wrong, [], f"{flags} {seq - age}")
                path = self.rng.choice([path for path, file in self.lands[seq - age - 1].items() if file])
                if (data := git("cat-file", "blob", f"{commit}:{self.folder}/{path}")) is not None:
                    self.observe("P82", "the id of an old blob that Git fetched", content_id(data), wanted[path][1], path)
        shutil.rmtree(folder, ignore_errors=True)

    def compare_commits(self, gateway: dict) -> None:
        """Empties the gateway, which must then give the whole history with the ids that any fetch has seen."""
        with self.rig.killed(gateway):
            self.rig.wipe(gateway)
        need(self.rig.settle(), "the gateway did not return")
        url, clone = self.url("", gateway, "admin"), self.rig.tmp / self.mark()
        head = f"refs/lands/{len(self.lands)}"
        self.eventually(
            "P90",
            lambda: bool(self.command("git", "ls-remote", url, "main", limit=60)[1]),
            True,
            "whether an empty gateway listed `main`",
        )
        self.git("init", "-q", "--bare", clone)
        self.git("-C", clone, "fetch", url, f"{head}:refs/heads/all")
        commits = set(enumerate(self.command("git", "-C", clone, "rev-list", "--reverse", "all")[1].decode().split(), 1))
        self.observe("P81 P291", "the commits that an emptied gateway no longer has", sorted(self.commits - commits)[:3], [])
        self.commits |= commits
        checked = self.command("git", "-C", clone, "fsck", "--strict", limit=150)[0]
        self.observe("P82", "the exit code of `git fsck` on a long history", checked["code"], 0, checked["said"])


def long_history_under_faults(actor: Actor) -> None:
    history, rig = History(actor), actor.rig
    actor.describe((r"(?s)\A(.*trees_max = )\d+", r"\g<1>300"))  # The last gateway drops its old trees often.
    rig.start(*rig.search_nodes)
    history.land_a_change(FILE_COUNT)
    history.search()
    for _ in range(LAND_COUNT):
        history.land_a_change()
    history.compare_commits(rig.gateways[0])
    machines = [Actor(rig, f"runner{number}") for number in range(2)]
    for machine in machines:
        machine.env["TRUNKLINE_PEER_ADDRESS"] = f"127.0.0.1:{free_ports()}"
    jobs = [(functools.partial(history.check_out_a_long_list, machine), 1.5) for machine in [*machines, machines[0]]]
    history.run_under_faults(
        [(history.land_a_change, 0.1), (history.save_a_draft, 5), *[(history.search, 0.5), (history.fetch, 1)] * 2, *jobs],
        HISTORY_FAULTS,
    )
    for gateway in rig.gateways:
        history.compare_commits(gateway)
    actor.describe(("derive_all = false", "derive_all = true"))
    history.compare_commits(rig.gateways[0])


WITH_A_WORKLOAD = [long_history_under_faults]
