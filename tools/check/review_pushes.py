"""A client that asks for review with the real `git`."""

import re
import shutil

from load import Author, GitUser
from record import now


class ReviewPusher(GitUser, Author):
    """Pushes unrelated commits to `refs/for/main`, amends them, and pushes them again. Half are first pushed without their
    `Change-Id:` line. Like a script, it sometimes gives the commits one subject, one date and one file. Sometimes a colleague
    saves a version in between."""

    PAUSE = 1

    def step(self):
        self.clone = self.home
        try:
            if not self.clone.exists():
                self.git("clone", self.url("review"), self.clone)
            subject, is_script = self.mark(), self.chance(0.5)
            self.env["GIT_AUTHOR_DATE"] = "2026-01-01T00:00:00Z"
            for path in "aa" if is_script else self.rng.sample("abcd", 2):
                self.git("reset", "--hard", "origin/main")
                self.propose_and_amend(subject if is_script else self.mark(), path)
        except ChildProcessError:
            shutil.rmtree(self.home, ignore_errors=True)

    def propose_and_amend(self, subject, path):
        lacks_id, colleagues_version = self.chance(0.5), None
        commit = f"I{self.rng.randbytes(20).hex()}"
        for round in range(self.rng.choice([1, 2, 3])):
            self.write(path, file := ("file", self.edited()))
            self.git("add", "-A")
            if lacks_id:
                change = self.change({f"review/{path}": file}, f"{subject}\n\n{self.mark()}")[0]
                self.git("commit", *["--amend"] * bool(round), "-m", change["message"])
                self.push_for_review(None, change, None)
            change = self.change({f"review/{path}": file}, f"{subject}\n\n{self.mark()}\n\nChange-Id: {commit}")[0]
            self.git("commit", *["--amend"] * bool(round or lacks_id), "-m", change["message"])
            if not (id := self.push_for_review(commit, change, colleagues_version)):
                return
            self.ids, self.files = [id], {id: {f"review/{path}": ("file", self.edited())}}
            if self.chance(0.3):
                if not (saved := self.save_over(id, "bob", self.rig.high.value)):
                    return
                colleagues_version = saved["version"]

    def push_for_review(self, commit, change, colleagues_version):
        """Returns the id of the draft that Git showed."""
        for _ in range(10):
            event, output = self.git("push", "--porcelain", self.url("review"), "HEAD:refs/for/main", kill=0.15)
            id = "".join(re.findall(r"Saved the draft ([\w:-]*\w)", event["said"])) if event["code"] == 0 else None
            self.note(
                "draft",
                who=self.name,
                t0=event["t0"],
                t1=now(),
                answer="ok" if event["code"] == 0 else "lost",
                action="save",
                via="git",
                id=id or None,
                ids=[id],
                change=change,
                version=None,
                body={"message": change["message"]},
                commit=commit,
                colleagues_version=colleagues_version,
                said=event["said"] + output,
            )
            if event["code"] == 0 or colleagues_version or not commit:
                return id
