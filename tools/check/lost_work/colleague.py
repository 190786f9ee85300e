"""A colleague who lands over HTTP, and who checks that no land of the user undoes their work."""

import base64
import json
from collections import defaultdict
from typing import Any

from harness import Cluster, expect, need
from lost_work.files import BULK, TOP_FOLDERS, Author, File, Tree, differing, editable, marks, read_tree, with_file, write_tree
from wc_lib import Copy


def holders(tree: Tree, mark: bytes) -> set[str]:
    return {path for path, file in tree.items() if mark in file.content}


class Colleague:
    def __init__(self, cluster: Cluster, author: Author, bulk_files: int, on_branch: bool) -> None:
        self.cluster, self.author, self.node = cluster, author, cluster.replicas[0]
        self.branch: str | None = None
        self.trees: list[Tree] = [{}]
        self.waived: set[bytes] = set()  # Marks that the user has knowingly removed or moved.
        # For a mark that is in several files, the names of those from which the user has removed it.
        self.waived_copies: defaultdict[bytes, set[str]] = defaultdict(set)
        self.kept: set[bytes] = set()  # Marks that a conflict has shown on the user's side alone.
        self.waived_modes: set[bytes] = set()  # Marks of the files whose mode the user has chosen.
        self.landed: set[bytes] = set()
        bulk = [{"path": f"{BULK}/{number % 20}/{number}", "text": "bulk\n"} for number in range(bulk_files)]
        self.land({f"{folder}/{name}": author.file() for folder in TOP_FOLDERS for name in "fg"}, bulk)
        if on_branch:
            self.branch, self.trees = "release", self.trees[-1:]
            cluster.cli("branch", "create", self.branch)
        self.copy = Copy(cluster, "colleague", "plain", *TOP_FOLDERS, "--at", self.branch or "1")

    @property
    def head(self) -> int:
        return len(self.trees) - 1

    def revision(self, number: int) -> str:
        return f"{self.branch}@{number}" if self.branch else str(number)

    def land(self, tree: Tree, more_changes: list[dict[str, Any]]) -> None:
        changes = list(more_changes)
        for path in differing(self.trees[-1], tree):
            if file := tree.get(path):
                changes.append({"path": path, "mode": file.mode, "base64": base64.b64encode(file.content).decode()})
            else:
                changes.append({"path": path, "delete": True})
        body = {"change_id": next(self.author.new_marks).decode(), "base": self.head, "message": "Theirs", "changes": changes}
        reply = self.cluster.ask(self.node, "/v1/land", body | ({"branch": self.branch} if self.branch else {}))
        # The land of a killed command may arrive late, and get in first.
        need(reply.status in (200, 409), f"the colleague's land got {reply.body!r}")
        self.read_new_lands()

    def rename(self) -> None:
        """Only a working copy records a rename, which the user's pulls then follow."""
        self.copy("pull")
        self.read_new_lands()
        old, target = read_tree(self.copy.root), self.author.path()
        wrong = differing(old, self.trees[self.copy.json("status")["base"]])
        expect(not wrong, f"a pull without local work gives other files than the trunk's: {wrong}")
        if not (paths := editable(old)):
            return
        source = self.author.rng.choice(paths)
        others = {path: file for path, file in old.items() if path != source}
        new = with_file(others, target, old[source])
        write_tree(self.copy.root, old, new, in_place=False)
        print("colleague renames", source, target, self.copy("land", "--pull", "-m", "Theirs", code=None).said)
        self.discard_unlanded_work()

    def discard_unlanded_work(self) -> None:
        """A rename may conflict with the late land of a killed command, and one to an ignored name leaves that file behind."""
        if self.copy.json("status").get("unfinished_pull"):
            self.copy("pull", "--abort")
        if self.copy.json("status")["commits"]:
            self.copy("drop")
        self.read_new_lands()
        write_tree(self.copy.root, read_tree(self.copy.root), self.trees[self.copy.json("status")["base"]], in_place=False)

    def read_new_lands(self) -> None:
        newest = json.loads(self.cluster.get(self.node, f"/v1/log/{self.branch or 'head'}/?limit=1"))["lands"][0]
        head = newest["seq"] if newest.get("branch") == self.branch else 0
        while self.head < head:
            revision, tree = self.revision(self.head + 1), dict(self.trees[-1])
            land = json.loads(self.cluster.get(self.node, f"/v1/changeset/{revision}"))
            for change in land["changes"]:
                path = change["path"]
                if not change.get("mode"):
                    del tree[path]
                elif not path.startswith(BULK):
                    tree[path] = File(change["mode"], self.cluster.get(self.node, f"/v1/file/{revision}/{path}"))
            self.trees.append(tree)
            if land["message"] == "Theirs":
                self.follow_waived_copies(self.trees[-2], tree)
            else:
                self.judge(revision, self.trees[-2], tree)
            self.landed |= marks(tree.values())

    def follow_waived_copies(self, before: Tree, after: Tree) -> None:
        """The user's removal of a line follows the colleague's rename of its file."""
        for mark, names in self.waived_copies.items():
            if (holders(before, mark) - holders(after, mark)) & names:
                names |= holders(after, mark) - holders(before, mark)

    def judge(self, revision: str, before: Tree, after: Tree) -> None:
        old, new = marks(before.values(), "c"), marks(after.values(), "c")
        removed, revived = old - new - self.waived, new - old - self.waived - self.kept
        removed = {mark for mark in removed if not holders(before, mark) <= self.waived_copies[mark]}
        expect(not removed, f"land removes a colleague's lines: {revision} {removed}")
        expect(not revived, f"land brings back deleted lines: {revision} {revived}")
        for path in before.keys() & after.keys():
            if before[path].mode != after[path].mode and marks([before[path]]) & marks([after[path]]):
                history = marks(tree.get(path) for tree in self.trees)
                expect(history & self.waived_modes, f"land undoes a colleague's mode: {revision} {path}")
