"""Clients that do the harder things in a working copy: merges, aborted pulls, and drafts that are amended or replaced."""

import time

from client import UNDECIDED
from load import Author, Developer
from record import content_id, file_key, now

MERGED = [f"merge/f{n}" for n in range(5)]


def random_line(rng, name):
    """A line that sorts to any place in a file, so that two people's edits sometimes merge and sometimes conflict."""
    return f"{rng.randrange(10**16):016d} {name}"


def text_of(lines):
    return "".join(line + "\n" for line in sorted(lines)).encode()


class Merger(Developer):
    """Edits the same few files as its rivals, and pulls with commits and uncommitted edits. It resolves each conflict or
    aborts the pull. One of the rivals also renames the files."""

    PAUSE = 0.3

    def own_folders(self):
        return ["merge"]

    def texts(self):
        return {path: data.decode().splitlines() for path, (_, data) in self.snapshot("merge").items()}

    def edit_lines(self, edit, may_rename):
        """Changes one or two files, and adds what it did to `edit`. It removes only lines that have landed."""
        for path, lines in self.rng.sample(sorted(self.texts().items()), self.rng.choice([1, 1, 2])):
            landed, key = sorted(self.landed_lines & set(lines)), file_key(path)
            added, removed = [random_line(self.rng, self.name)], self.rng.sample(landed, len(landed) > 25)
            edit["added"].setdefault(key, []).extend(added)
            edit["removed"].setdefault(key, []).extend(removed)
            if may_rename and self.name == "merger-renamer" and self.chance(0.15):
                self.write(path, None)
                path = edit["names"][key] = f"{key}.{self.mark()}"
            self.write(path, ("file", text_of({*lines, *added} - {*removed})))
        return edit

    def new_edit(self, may_rename):
        return self.edit_lines({"message": self.mark(), "added": {}, "removed": {}, "names": {}}, may_rename)

    def commit(self, edit, *flags):
        return self.cli("commit", *flags, "-m", edit["message"], cwd=self.home)[0]["code"] == 0

    def work(self):
        if not self.run("pull"):
            return False
        self.landed_lines = {line for lines in self.texts().values() for line in lines}
        self.commits, self.uncommitted = [], []
        for _ in range(self.rng.choice([1, 2, 3])):
            self.commits.append(edit := self.new_edit(may_rename=True))
            if not self.commit(edit) or self.chance(0.2) and not self.commit(self.edit_lines(edit, False), "--amend"):
                return False
        self.uncommitted = [self.new_edit(may_rename=False)] if self.chance(0.5) else []
        time.sleep(self.rng.uniform(0, 2))  # Rivals land meanwhile.
        for may_abort in (self.chance(0.4), False):
            if not (status := self.pull(may_abort)):
                return False
        if not all(map(self.commit, self.uncommitted)):
            return False
        stack = self.expected_stack(status["base"], self.commits + self.uncommitted)
        return stack and self.land_stack(stack, status["base"])

    def state(self, status):
        files = {
            path: content_id(text_of(lines)) if lines == sorted(lines) else "unsorted" for path, lines in self.texts().items()
        }
        return {"base": status["base"], "commits": [it["message"] for it in status["commits"]], "files": files}

    def pull(self, may_abort):
        """Pulls to the end or aborts, records what the folder then holds, and returns the status."""
        if not (status := self.run("status")):
            return None
        t0, before, flags, pull_count = now(), self.state(status), [], 0
        for _ in range(60):
            pull_count += not flags
            code = self.cli("pull", *flags, cwd=self.home, kill=0.2, codes=(0, 3))[0]["code"]
            if code not in (0, 3, 75, "killed") or not (status := self.run("status")):
                return None
            if status["unfinished_pull"] and may_abort and ("--abort" in flags or self.chance(0.6)):
                flags = ["--abort"]
            elif status["unfinished_pull"] or status["conflicts"]:
                self.resolve()
                flags = ["--continue"] * bool(status["unfinished_pull"])
            elif flags or code == 0:
                break
        else:
            return None
        after, was_aborted = self.state(status), "--abort" in flags
        self.note(
            "merged",
            who=self.name,
            t0=t0,
            t1=now(),
            **after,
            edits=self.commits + self.uncommitted,
            was_aborted=was_aborted,
            commit_count=len(self.commits),
            had_conflict=bool(flags),
            saw=self.saw(status["base"]),
        )
        if was_aborted and pull_count == 1:  # A pull that was killed may have finished before the one that was aborted.
            self.compare("P96", after, before, f"{self.name} after `pull --abort`")
        self.landed_lines |= {line for lines in self.texts().values() for line in lines} - self.own_lines()
        return status

    def own_lines(self):
        return {line for edit in self.commits + self.uncommitted for lines in edit["added"].values() for line in lines}

    def resolve(self):
        """Keeps each side's new lines. A line that had landed before and is on one side only was removed by the other side."""
        for path, lines in self.texts().items():
            kept, sides = set(), None
            for line in lines:
                if line.startswith("<<<<<<<"):
                    sides = [set()]
                elif line.startswith("======="):
                    sides.append(set())
                elif line.startswith(">>>>>>>"):
                    kept, sides = kept | sides[0] & sides[1] | (sides[0] ^ sides[1]) - self.landed_lines, None
                else:
                    (sides[-1] if sides else kept).add(line)
            if any(line.startswith("<<<<<<<") for line in lines):
                self.write(path, ("file", text_of(kept)))

    def landed(self, what, base, path):
        for _ in range(100):
            answer, value = self.read(what, base, path, timeout=3)
            if answer not in UNDECIDED:
                return value
            time.sleep(0.2)

    def expected_stack(self, base, edits):
        """What each commit must hold, from the trunk's files and this client's edits alone."""
        names = {file_key(f"merge/{it[0]}"): f"merge/{it[0]}" for it in self.landed("files", base, "merge") or []}
        texts = {key: self.landed("file", base, path) for key, path in names.items()}
        if not texts or None in texts.values():
            return None
        stack = []
        for edit in edits:
            changes = {}
            for key, added in edit["added"].items():
                texts[key] = text_of({*texts[key].decode().splitlines(), *added} - {*edit["removed"][key]})
                changes[names[key]] = None
                names[key] = edit["names"].get(key, names[key])
                changes[names[key]] = ("file", texts[key])
            stack.append(self.change(changes, edit["message"])[0])
        return stack


class Amender(Developer, Author):
    """Saves a commit as a draft, after which the commit is amended or a colleague replaces the draft's files.
    What lands must be what the review shows, and no committed line may vanish."""

    PAUSE = 0.5

    def own_folders(self):
        return [f"amend/{self.name}"]

    def work(self):
        """Returns False, so that each round starts in a new working copy."""
        if self.commit_and_save():
            self.rng.choice([self.land_amended, self.submit_amended, self.submit_the_older_version, self.be_replaced])()
        return False

    def write_lines(self):
        for name in "ab":
            path = f"{self.folders[0]}/{name}"
            self.written[path] = ("file", self.edited() if path not in self.written else self.written[path][1] + self.line())
            self.write(path, self.written[path])
        return self.change(self.written)[0]

    def commit(self, *flags):
        """Commits new lines in both files, and returns the change."""
        change = self.write_lines()
        return change if self.cli("commit", *flags, "-m", change["message"], cwd=self.home)[0]["code"] == 0 else None

    def commit_and_save(self):
        self.written = {}
        if not (change := self.commit()) or not (status := self.run("status")):
            return False
        self.base, self.ids = status["base"], [status["commits"][0]["change_id"]]
        return self.send_drafts(["draft", "save"], self.ids, [change], self.base) == "ok"

    def land_amended(self):
        if change := self.commit("--amend"):
            # `land` may first save the amended commit as a version.
            self.note(
                "draft",
                who=self.name,
                t0=now(),
                t1=now(),
                answer="lost",
                action="save",
                id=self.ids[0],
                ids=self.ids,
                change=change,
                version=None,
                body={"message": change["message"], "base": self.base},
            )
            self.land_stack([change], self.base)

    def submit_amended(self):
        change = self.commit("--amend")
        has_landed = change and all(
            self.send_drafts(args, self.ids, [change], self.base) == "ok" for args in (["draft", "save"], ["submit"])
        )
        if has_landed and self.run("pull", kill=0.2) and (status := self.run("status")):
            self.compare("P97", [status["commits"], status["changes"]], [[], []], "the stack after its draft has landed")

    def submit_the_older_version(self):
        if self.commit("--amend") and (draft := self.look(self.ids[0])):
            self.land_as_colleague(draft["versions"][-1]["version"])

    def be_replaced(self):
        self.files = {self.ids[0]: {path: ("file", self.edited()) for path in list(self.written)[: self.rng.choice([1, 2])]}}
        if saved := self.save_over(self.ids[0], "bob", self.base):
            answer = self.send_drafts(["submit"], self.ids, [], self.base)
            self.compare("P98", answer == "ok", False, f"whether `submit` landed the colleague's {saved['version']}")
            self.land_as_colleague(saved["version"])

    def land_as_colleague(self, version):
        if self.act("submit", self.ids[0], "bob", {"version": version}):
            self.run("pull", kill=0.2, codes=(0, 3))
            if self.run("status"):
                self.compare(
                    "P94 P97", self.vanished_lines(), [], f"the committed lines that are gone after {version} has landed"
                )

    def vanished_lines(self):
        """The newest line of each file, unless it is in the folder or among the displaced copies."""
        places = [*self.home.glob(f"{self.folders[0]}/*"), *self.home.glob(".trunkline/displaced/**/*")]
        kept = b"".join(it.read_bytes() for it in places if it.is_file())
        return [line.decode() for _, data in self.written.values() if (line := data.splitlines()[-1]) not in kept]
