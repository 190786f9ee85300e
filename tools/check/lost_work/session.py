"""One user's random work in one working copy, and the rules that every command must keep."""

import contextlib
import itertools
import os
import random
import re
import signal
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

from harness import expect, family, until
from lost_work.colleague import Colleague
from lost_work.files import (
    BULK,
    MARKER,
    TOP_FOLDERS,
    Author,
    File,
    Tree,
    differing,
    editable,
    marks,
    may_be_ignored,
    read_tree,
    write_tree,
)
from wc_lib import Copy, small_cluster

CONFLICT = 3
CONFLICT_LIST = re.compile(r"files have conflicts.*\n((?:  .*\n)+)")
IGNORED_IN_THE_WAY = "ignored files are in the way"
ASIDE = re.compile(r"~local\d*")
# These commands may move and merge the user's lines, but unless they report a conflict, they take none off the disk.
KEEPS_LINES = {"commit", "drop", "pull", "land", "resolve", "unshelve", "paths", "draft", "track"}


class Move(NamedTuple):
    """The user's rename of one file."""

    sources: set[str]  # All of its earlier names.
    target: str
    marks: set[bytes]  # They tell the file from later ones of the same names.


class Moment(NamedTuple):
    """What `undo --to` must bring back for one operation."""

    operation: int
    last_operation: int  # One command may make several.
    command: str  # As the log names the first.
    disk: Tree
    removed: set[bytes]  # The contents that the command took off the disk, ignored or not.
    status: dict[str, Any]


class Session:
    def __init__(self, folder: Path, seed: int) -> None:
        # Any 24 consecutive seeds cover every combination of these four choices.
        self.kind = ["plain", "overlay", "mount"][seed % 3]
        on_branch, is_large, self.has_rules = (bool(seed % 8 & bit) for bit in (1, 2, 4))
        if self.kind == "overlay" and os.geteuid():
            self.kind = "plain"
        print(f"{self.kind} {on_branch=} {is_large=} {self.has_rules=}")
        self.rng = random.Random(seed)
        self.author = Author("u", self.rng, self.has_rules)
        self.cluster = small_cluster(folder)
        self.colleague = Colleague(self.cluster, Author("c", self.rng, self.has_rules), 2100 if is_large else 1, on_branch)
        self.copy = Copy(self.cluster, "copy", None)
        create = ["mount"] if self.kind == "mount" else ["checkout", "--method", self.kind]
        paths = [] if self.kind == "mount" else ["a", "b", BULK]
        self.cluster.cli(*create, self.copy.root, *paths, "--at", self.colleague.branch or "1")
        self.moments: list[Moment] = []
        self.newest_operation = 1  # Number 1 is the start of the log.
        self.status: dict[str, Any] = self.copy.json("status")
        self.brought_back: set[bytes] = set()
        self.shelves: list[str] = []
        self.in_the_way: list[str] = []  # The ignored files for which the last command was refused.
        self.killed_output = folder / "killed-output"
        self.moves: list[Move] = []
        self.undecided: dict[str, set[bytes]] = {}  # The landed marks that each conflict without markers puts at stake.
        self.seconds: dict[str, float] = {}
        self.counts: Counter[str] = Counter()

    def step(self) -> None:
        weights: dict[Callable[[], object], int] = {
            self.edit: 26,
            self.rename: 4,
            self.remove_markers: 30 if self.status["conflicts"] else 0,
            self.colleague_lands: 12,
            lambda: self.command(*self.draw_command()): 40,
            self.kill_command: 7,
            self.there_and_back: 6,
            self.visit_a_moment: 3,
            self.switch_tasks: 1,
            self.colleague.rename: 2,
        }
        self.rng.choices(list(weights), list(weights.values()))[0]()
        self.counts["steps"] += 1

    def disk(self) -> Tree:
        return read_tree(self.copy.root)

    def visible(self, tree: Tree) -> Tree:
        return {path: file for path, file in tree.items() if not (self.has_rules and may_be_ignored(path))}

    def expect_disk(self, wanted: Tree, rule: str) -> None:
        found, wanted = self.visible(self.disk()), self.visible(wanted)
        wrong = [f"{path} is {found.get(path)}, not {wanted.get(path)}" for path in differing(found, wanted)]
        expect(not wrong, f"{rule}: {wrong}")

    def write(self, old: Tree, new: Tree) -> None:
        print("edit", {path: new.get(path) for path in differing(old, new)})
        write_tree(self.copy.root, old, new, in_place=self.rng.random() < 0.5)
        self.colleague.waived |= marks(old.values()) - marks(new.values())
        for path in differing(old, new):
            for mark in marks([old.get(path)]) - marks([new.get(path)]):
                self.colleague.waived_copies[mark] |= {path, ASIDE.sub("", path), *self.earlier_names(path, old[path])}
            if path in new:
                # A binary file keeps none of its marks in an edit.
                for move in self.moves_to(path, old.get(path)):
                    move.marks.update(marks([new[path]]))
        self.colleague.waived_modes |= marks(old[path] for path in old if path in new and old[path].mode != new[path].mode)

    def edit(self) -> None:
        disk = self.disk()
        self.write(disk, self.author.edit(disk))

    def rename(self) -> None:
        disk, target = self.disk(), self.author.path()
        source = self.rng.choice(editable(disk) or [target])
        if source.count("/") > 1 and self.rng.random() < 0.5:
            source = os.path.dirname(source)
        if os.path.lexists(self.copy.root / target) or any(f"{target}/".startswith(f"{path}/") for path in [source, *disk]):
            return
        print("rename", source, target)
        (self.copy.root / target).parent.mkdir(parents=True, exist_ok=True)
        (self.copy.root / source).rename(self.copy.root / target)
        for path in disk:
            if f"{path}/".startswith(f"{source}/"):
                known = marks([disk[path], self.colleague.trees[self.status["base"]].get(path)])
                known = known.union(*(move.marks for move in self.moves_to(path, disk[path])))
                sources = {path, ASIDE.sub("", path), *self.earlier_names(path, disk[path])}
                self.moves.append(Move(sources, target + path.removeprefix(source), known))
        moved = marks(disk.get(path) for path in differing(disk, self.disk()))
        self.colleague.waived |= moved
        self.colleague.waived_modes |= moved

    def moves_to(self, path: str, file: File | None) -> list[Move]:
        """The renames that have brought `file` to `path`, or to the name from which a pull has moved it aside."""
        names = {path, ASIDE.sub("", path)}
        return [move for move in self.moves if move.target in names and move.marks & marks([file])]

    def earlier_names(self, path: str, file: File | None) -> set[str]:
        return {name for move in self.moves_to(path, file) for name in move.sources}

    def other_sides(self, path: str, file: File | None) -> list[File | None]:
        """The base's versions of a file that the user has renamed. A later file of an old name is not among them."""
        sides = []
        for move in self.moves_to(path, file):
            for name in move.sources:
                newest_first = (tree.get(name) for tree in self.colleague.trees[self.status["base"] :: -1])
                versions = list(itertools.takewhile(bool, newest_first))
                if marks(versions) & move.marks:
                    sides.append(versions[0])
        return sides

    def remove_markers(self) -> None:
        disk = self.disk()
        self.write(disk, {path: File(file.mode, MARKER.sub(b"", file.content)) for path, file in disk.items()})
        if self.rng.random() < 0.7:
            self.command("resolve", *self.status["conflicts"])

    def colleague_lands(self) -> None:
        self.colleague.read_new_lands()
        old = new = self.colleague.trees[-1]
        for _ in range(self.rng.randint(1, 3)):
            new = self.colleague.author.edit(new)
        self.colleague.land(new, [])
        print("colleague lands", self.colleague.head, {path: new.get(path) for path in differing(old, new)})

    def switch_tasks(self) -> None:
        older_shelves = self.shelves
        self.command("shelve", f"step{self.counts['steps']}")
        if older_shelves:
            self.command("unshelve", self.rng.choice(older_shelves))

    def draw_command(self) -> list[str]:
        choice, name = self.rng.choice, f"step{self.counts['steps']}"
        path = choice(self.status["conflicts"] + [change["path"] for change in self.status["changes"]] + [choice(TOP_FOLDERS)])
        commit = choice([commit["change_id"] for commit in self.status["commits"]] or ["none"])
        in_conflict = 6 if self.status["conflicts"] else 0.3
        weights = {
            f"commit -m {name}": 8,
            f"commit -m {name} {path}": 4,
            "commit --amend": 3,
            f"commit --amend --into {commit}": 5,
            "drop": 3,
            f"revert {path}": 3,
            "revert --all": 1,
            "pull": 12,
            f"pull --to {self.colleague.revision(max(1, self.colleague.head - self.rng.randint(0, 4)))}": bool(
                self.colleague.head
            ),
            "pull --continue": in_conflict,
            "pull --abort": in_conflict,
            f"resolve {path}": in_conflict,
            "land": 3,
            f"land -m {name}": 3,
            f"land --pull -m {name}": 4,
            f"shelve {name}": 2,
            f"unshelve {choice(self.shelves or ['none'])}": 4 if self.shelves else 0.1,
            "undo": 4,
            f"undo --to {max(1, self.newest_operation - self.rng.randint(0, 6))}": 2,
            f"paths add {choice(TOP_FOLDERS)}": 2 * (self.kind != "mount"),
            f"paths remove {choice(TOP_FOLDERS)}": 1.5 * (self.kind != "mount"),
            f"draft save -m {name}": 1,
            "draft save": 1,
            f"track {choice(sorted(filter(may_be_ignored, self.disk())) or ['a'])}": self.has_rules,
        }
        return self.rng.choices(list(weights), list(weights.values()))[0].split()

    def waive_split_renames(self, words: tuple[str, ...], disk: Tree) -> None:
        """Whoever commits or reverts one half of a rename chooses to delete or copy the file, with the lines pulled into it."""
        base, paths = self.colleague.trees[self.status["base"]], []
        if words[0] in ("commit", "revert") and words[-1].split("/")[0] in TOP_FOLDERS:
            paths = list(disk)
        elif words == ("revert", "--all"):
            # Where a rename has met another file, this takes that file, and the committed deletion of the old name stays.
            paths = [path for path in self.status["conflicts"] if path in base and self.moves_to(path, disk.get(path))]
        for path in paths:
            self.colleague.waived |= marks([disk.get(path)]) - marks([base.get(path)])

    def command(self, *words: str) -> int:
        before, had_conflict = self.disk(), bool(self.status["conflicts"] or self.status.get("unfinished_pull"))
        self.waive_split_renames(words, before)
        started = time.monotonic()
        done = self.copy(*words, code=None)
        self.seconds[words[0]] = time.monotonic() - started
        print("$", *words, "->", done.code, done.said[:400])
        self.counts[f"{words[0]} exits {done.code}"] += 1
        expect(done.code in (0, 1, 2, CONFLICT, 4) and "internal" not in done.said, f"command breaks: {words} {done.said}")
        after = self.disk()
        self.note_operations(before, after)
        self.in_the_way = re.findall(r" - (\S+)", done.said) if IGNORED_IN_THE_WAY in done.said else []
        if IGNORED_IN_THE_WAY in done.said:
            counted = {change["path"] for change in self.status["changes"] if change["kind"] != "deleted"}
            wrong = [path for path in self.in_the_way if path not in before or path in counted or not self.has_rules]
            is_unchanged = had_conflict or before == after
            expect(self.in_the_way and not wrong and is_unchanged, f"a refusal for ignored files is wrong: {words} {wrong}")
        if words[0] == "revert" and done.code == 0:
            reverted = "" if words[1] == "--all" else f"{words[1]}/"
            self.undecided = {path: lines for path, lines in self.undecided.items() if not f"{path}/".startswith(reverted)}
        self.read_status()
        if "shelve" in words[0]:
            self.shelves = self.copy.json("shelve", "--list")["shelves"]
        if words[0] in KEEPS_LINES and "--abort" not in words and not self.status["conflicts"] and not had_conflict:
            lost = marks(before.values(), "u") - marks(after.values()) - self.colleague.landed
            expect(not lost, f"command drops the user's lines: {words} {lost}")
        return int(done.code)

    def note_operations(self, before: Tree, after: Tree) -> None:
        log = self.copy.json("op", "log")["operations"]
        new = sorted((entry["number"], entry["command"]) for entry in log if entry["number"] > self.newest_operation)
        print("   ", new, {path: after.get(path) for path in differing(before, after)})
        if not new:
            expect(before == after, f"files change without an operation: {differing(before, after)}")
            return
        self.newest_operation = new[-1][0]
        if any(command != "revert" for _, command in new):
            self.waive_undecided()
        removed = {file.content for file in before.values()} - {file.content for file in after.values()}
        self.moments.append(Moment(new[0][0], new[-1][0], new[0][1], before, removed, self.status))

    def read_status(self) -> None:
        self.status = status = self.copy.json("status")
        self.colleague.read_new_lands()
        disk, base = self.disk(), self.colleague.trees[status["base"]]
        changed = {change["path"] for change in status["changes"]}
        print("    base", status["base"], [commit["message"] for commit in status["commits"]], changed, status["conflicts"])
        self.waive_conflicts(status["conflicts"], disk)
        if not status["commits"] and not status["conflicts"] and not status.get("unfinished_pull"):
            held = TOP_FOLDERS if self.kind == "mount" else self.copy.json("paths")["paths"]
            base = {path: file for path, file in base.items() if any(f"{path}/".startswith(f"{top}/") for top in held)}
            wanted = set(differing(self.visible(base), self.visible(disk)))
            expect(wanted <= changed <= set(differing(base, disk)), f"status is wrong: it lists {changed}, not {wanted}")

    def waive_conflicts(self, paths: list[str], disk: Tree) -> None:
        """The user may keep their own side of a conflict, but has not chosen to lose the lines that markers show."""
        base = self.colleague.trees[self.status["base"]]
        for path in paths:
            self.colleague.kept |= marks([disk.get(path)]) - marks([base.get(path)])
            self.colleague.waived_modes |= marks([disk.get(path)])
            if path not in disk or not MARKER.search(disk[path].content):
                self.undecided[path] = self.undecided.get(path, set()) | marks([base.get(path)])
                self.colleague.waived |= marks(self.other_sides(path, disk.get(path)))

    def waive_undecided(self) -> None:
        """Any operation but `revert` may have settled a conflict for the user's side."""
        self.colleague.waived.update(*self.undecided.values())
        self.undecided = {}

    def kill_command(self) -> None:
        words = self.draw_command() if self.rng.random() < 0.6 else ["pull"]
        before = self.disk()
        self.waive_split_renames(tuple(words), before)
        kills_node_cache = self.rng.random() < 0.15
        node_cache = self.cluster.json("daemon", "status", code=None).get("pid") if kills_node_cache else None
        with self.killed_output.open("w") as output:
            process = self.copy.start(*words, output=output)
        time.sleep(self.rng.uniform(0.3, 1) * min(1, self.seconds.get(words[0], 0.03)))
        if node_cache and node_cache in family():
            os.kill(node_cache, signal.SIGKILL)
        process.kill()
        self.counts["kills"] += process.wait() < 0
        said = self.killed_output.read_text()
        print("$ killed", *words, "->", process.returncode, f"{kills_node_cache=}", said[:400])
        if node_cache:
            until(lambda: node_cache not in family(), "the node cache to end")
            if self.kind == "mount":
                self.cluster.cli("mount", self.copy.root)
        elif self.kind == "mount":
            self.wait_for_a_quiet_disk()
        interrupted = self.disk()
        for _ in range(self.rng.choice([0, 1, 3])):
            self.edit()
        edited = self.disk()
        typed = marks(edited.values(), "u") - marks(interrupted.values())
        self.recover(is_offline=process.returncode < 0 and not node_cache and self.rng.random() < 0.2)
        self.note_operations(before, interrupted)
        print("    finished", {path: self.disk().get(path) for path in differing(interrupted, self.disk())})
        self.read_status()
        # The edits have resolved each conflict without markers that the command had time to list.
        self.waive_conflicts("".join(CONFLICT_LIST.findall(said)).split(), interrupted)
        waiting = (self.status.get("unfinished_pull") or {}).get("set_aside", [])
        if (lost := typed - marks(self.disk().values())) and lost <= marks(edited.get(path) for path in waiting):
            # A later edit of a conflicted file waits outside the folder, and must return with the abort.
            self.command("pull", "--abort")
            lost -= marks(self.disk().values())
        elif lost and process.returncode < 0 and (paths := self.set_aside_behind_conflicts()):
            # Without a pull to abort, the edit must return to its own file when the command is taken back.
            self.command("undo")
            for path in paths:
                lost -= marks([edited.get(path)]) & marks([self.disk().get(path)])
        expect(not lost, f"finishing a killed command drops later edits: {words} {lost}")

    def set_aside_behind_conflicts(self) -> list[str]:
        """The files that `status` calls set aside, if it also lists a conflict at, above or beneath their paths."""
        conflicts = [f"{name}/" for path in self.status["conflicts"] for name in (path, ASIDE.sub("", path))]
        return [
            path
            for path in self.status["set_aside"]
            if any(f"{path}/".startswith(conflict) or conflict.startswith(f"{path}/") for conflict in conflicts)
        ]

    def recover(self, is_offline: bool) -> None:
        if is_offline:
            self.cluster.cli("down", "--dir", self.cluster.dir)
        done = self.copy("status", code=None)
        expect(done.code == 0, f"status fails after a kill: {is_offline=} {done.said}")
        if is_offline:
            self.counts["kills before an outage"] += 1
            self.cluster.up()

    def wait_for_a_quiet_disk(self) -> None:
        """A mount may still be carrying out the last request of a killed command."""
        previous = None
        while True:
            time.sleep(0.1)
            with contextlib.suppress(OSError):
                if previous == (previous := self.disk()):
                    return

    def there_and_back(self) -> None:
        """Runs a command and its inverse."""
        before, operation, had_conflict = self.disk(), self.newest_operation, self.status.get("unfinished_pull")
        words = self.draw_command()
        code = self.command(*words)
        if self.newest_operation == operation:
            return
        # A command that changes nothing only records the files that it found, and a plain `undo` skips that record.
        if self.moments[-1].command == "snapshot":
            self.expect_disk(before, f"a command that took only a snapshot changed files: {words}")
            return self.visit(self.moments[-1])
        # A `pull` may only take in earlier resolutions, and stop at a conflict before it has pulled.
        has_pulled = words == ["pull"] and self.moments[-1].command != "resolve"
        if has_pulled and code == CONFLICT and not had_conflict and self.newest_operation == operation + 1:
            inverse = ["pull", "--abort"]
        elif words[0] == "shelve" and code == 0 and self.newest_operation == operation + 1:
            inverse = ["unshelve", words[1]]
        elif words[0] not in ("land", "draft") and words != ["undo"] and self.newest_operation == operation + 1:
            inverse = ["undo"]
        else:
            return self.visit(self.moments[-1])
        if not self.moments[-1].status["land_unsettled"]:
            moment = self.moments[-1]
            self.command(*inverse)
            # Going back may leave a file ignored that had counted, and `undo` takes over no ignored file.
            if self.in_the_way and moment.command.startswith("undo --to"):
                return self.visit(moment)
            self.expect_disk(before, f"the inverse gives other files: {words} {inverse}")
            self.counts["inverses"] += 1

    def visit_a_moment(self) -> None:
        if self.moments:
            self.visit(self.rng.choice(self.moments[-30:]))

    def visit(self, moment: Moment) -> None:
        """Goes back to a moment, and returns to the present."""
        present = len(self.moments)
        self.go_back(moment)
        self.go_back(self.moments[present])

    def go_back(self, moment: Moment) -> None:
        code = self.command("undo", "--to", str(moment.operation))
        expect(code in (0, CONFLICT), f"undo --to is refused: {moment.operation}")
        self.expect_disk(moment.disk, f"undo --to gives other files: {moment.operation}")
        found, wanted = (
            [status["base"], *(commit["message"] for commit in status["commits"])] for status in (self.status, moment.status)
        )
        expect(found == wanted, f"undo --to gives another base or stack: {moment.operation} {found}, not {wanted}")
        lost = moment.removed - {file.content for file in self.disk().values()}
        # An ignored file enters the log only with the operation that changes it.
        for operation in range(moment.operation + 1, moment.last_operation + 1):
            if lost:
                self.command("undo", "--to", str(operation))
                lost -= {file.content for file in self.disk().values()}
        expect(not lost, f"undo --to lacks what the command removed: {moment.operation} {lost}")
        self.brought_back |= moment.removed
        self.counts["moments brought back"] += 1

    def finish(self) -> None:
        """Brings back each content that a command took off the disk, as far back as the log must reach."""
        for moment in list(self.moments):
            if moment.removed - self.brought_back and moment.operation > self.newest_operation - 490:
                self.go_back(moment)
