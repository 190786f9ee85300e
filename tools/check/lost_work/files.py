"""The files of a session. Each line that anybody writes has a unique mark, so that it can be followed through any merge."""

import itertools
import os
import random
import re
import shutil
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

TOP_FOLDERS = ["a", "b", "c"]
BULK = "bulk"  # Files that nobody edits, which only make a working copy large.
NAMES = ["f", "g", "h", "d", "x.log", "out"]  # Each names a file at one time and a folder at another.
RULES = [b"*.log\n", b"out/\n", b"out\n", b"!x.log\n"]
MARKER = re.compile(rb"^(<{7}|={7}|>{7}|\|{7}).*\n", re.MULTILINE)


class File(NamedTuple):
    mode: str
    content: bytes


Tree = dict[str, File]


def marks(files: Iterable[File | None], author: str = "[uc]") -> set[bytes]:
    """The marks in these files. The author `u` is the user, and `c` is the colleague."""
    return {mark for file in files if file for mark in re.findall(author.encode() + rb"\d{5}", file.content)}


def may_be_ignored(path: str) -> bool:
    return ".log" in path or "out" in path


def differing(first: Tree, second: Tree) -> list[str]:
    return sorted(path for path in first.keys() | second.keys() if first.get(path) != second.get(path))


def read_tree(root: Path, prefix: str = "") -> Tree:
    tree = {}
    for entry in list(os.scandir(root / prefix)):
        path = prefix + entry.name
        if path in (".trunkline", ".git"):
            continue
        if entry.is_symlink():
            tree[path] = File("symlink", os.readlink(entry).encode())
        elif entry.is_file():
            tree[path] = File("exec" if entry.stat().st_mode & 0o100 else "file", Path(entry).read_bytes())
        elif path != BULK:
            tree |= read_tree(root, path + "/")
    return tree


def write_tree(root: Path, old: Tree, new: Tree, in_place: bool) -> None:
    for path in differing(old, new):
        if path in old and not (in_place and path in new and "symlink" not in (old[path].mode, new[path].mode)):
            (root / path).unlink()
    for path in differing(old, new):
        if file := new.get(path):
            target = root / path
            target.parent.mkdir(parents=True, exist_ok=True)
            if target.is_dir():
                shutil.rmtree(target)
            if file.mode == "symlink":
                target.symlink_to(file.content.decode())
            else:
                target.write_bytes(file.content)
                target.chmod(0o755 if file.mode == "exec" else 0o644)


class Author:
    """Draws random edits."""

    def __init__(self, letter: str, rng: random.Random, writes_rules: bool) -> None:
        self.rng, self.writes_rules = rng, writes_rules
        self.new_marks = (f"{letter}{number:05}".encode() for number in itertools.count())

    def path(self) -> str:
        depth = self.rng.choice([1, 1, 1, 2, 2, 3])
        return "/".join([self.rng.choice(TOP_FOLDERS), *self.rng.choices(NAMES, k=depth)])

    def file(self) -> File:
        kind = self.rng.random()
        if kind < 0.1:
            return File("symlink", next(self.new_marks))
        if kind < 0.2:
            return File("file", b"\0" + next(self.new_marks))
        return File("file", b"".join(next(self.new_marks) + b"\n" for _ in range(self.rng.randint(1, 6))))

    def edit(self, tree: Tree) -> Tree:
        kind = self.rng.choices(["line", "new", "delete", "mode", "swap", "rule"], [12, 5, 1, 1, 1, 2 * self.writes_rules])[0]
        if kind == "rule":
            path = self.rng.choice(TOP_FOLDERS) + "/.gitignore"
            return with_file(tree, path, File("file", b"".join(self.rng.sample(RULES, self.rng.randint(0, 2)))))
        if kind == "new" or not (paths := editable(tree)):
            return with_file(tree, self.path(), self.file())
        path = self.rng.choice(paths)
        mode, content = tree[path]
        if kind == "delete":
            return {other: file for other, file in tree.items() if other != path}
        if kind == "swap":
            other = os.path.dirname(path) if path.count("/") > 1 else f"{path}/{self.rng.choice(NAMES)}"
            return with_file(tree, other, self.file())
        if mode == "symlink" or b"\0" in content:
            return with_file(tree, path, self.file())
        if kind == "mode":
            return with_file(tree, path, File("exec" if mode == "file" else "file", content))
        lines = content.splitlines(keepends=True)
        start = self.rng.randint(0, len(lines))
        lines[start : start + self.rng.choice([0, 0, 1])] = [next(self.new_marks) + b"\n"]
        return with_file(tree, path, File(mode, b"".join(lines)))


def editable(tree: Tree) -> list[str]:
    return sorted(path for path in tree if not path.endswith(".gitignore"))


def with_file(tree: Tree, path: str, file: File) -> Tree:
    """Adds a file, and removes whatever is in its way."""
    kept = {other: old for other, old in tree.items() if not other.startswith(path + "/") and not path.startswith(other + "/")}
    return kept | {path: file}
