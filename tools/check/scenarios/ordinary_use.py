"""Scenarios of what other programs rely on in a working copy: file times, moved folders, Git's attributes, and typed lists."""

import os
import time
from pathlib import Path

from harness import files_in, need, run
from scenarios.actor import METHODS, Actor, Copy, numbered

CLOCK_TICK_NS = 20_000_000  # The kernel stamps files by a coarse clock.


def pulled_file_is_newer_than_any_build(actor: Actor) -> None:
    """A build could have read the old source at any moment at which this scenario did."""
    for method in METHODS:
        actor.folder = actor.mark()
        actor.put({"source": "old\n", "unchanged": "old\n"})
        with actor.copy(method) as work:
            before = (work.top / "unchanged").stat().st_mtime_ns
            actor.put({"source": "new\n"} | {f"lib/{n % 50}/{n}": f"{n}\n" * 50 for n in range(3000)})
            pull, last_old = actor.start("pull", cwd=work.root), 0
            while pull.poll() is None:
                began = time.time_ns()
                last_old = began if (work.top / "source").read_text() == "old\n" else last_old
                time.sleep(0.005)
            need(pull.returncode == 0, f"the pull exited {pull.returncode}")
            early_ns = last_old - (work.top / "source").stat().st_mtime_ns
            actor.observe(
                "P151",
                "whether a pulled file is newer than the last read of its old text",
                early_ns < CLOCK_TICK_NS,
                True,
                f"{method}, {early_ns} ns older",
            )
            actor.observe(
                "P151",
                "the time of a file that a pull did not change",
                (work.top / "unchanged").stat().st_mtime_ns,
                before,
                method,
            )


def generated_file_stays_older(actor: Actor) -> None:
    """Nothing looks at the generated file before the pull, as in a mount nothing needs to."""
    for method in METHODS:
        for changed_by in "an edit", "the pull":
            actor.folder = actor.mark()
            actor.put({"gen/source": "old\n", "gen/generated": "old\n"})
            with actor.copy(method) as work:
                time.sleep(0.05)
                work.write({"gen/source": "new\n"} if changed_by == "an edit" else {})
                actor.put({"gen/source": "new\n"} if changed_by == "the pull" else {"notes": "unrelated\n"})
                work.do("pull")
                source, generated = ((work.top / "gen" / name).stat().st_mtime_ns for name in ("source", "generated"))
                actor.observe(
                    "P151",
                    "whether a changed source is newer than its unchanged output after a pull",
                    source > generated,
                    True,
                    f"{method}, {changed_by}",
                )


def move_a_folder_with_ignored_files(actor: Actor) -> None:
    rule = actor.rng.choice(["*.log", "logs/", "**/logs/*"])
    actor.put(
        {".gitignore": rule + "\n", "old/parser.c": numbered(), "old/logs/edited.log": numbered(), "old/logs/same.log": "same\n"}
    )
    with actor.copy() as work:
        work.write({"old/logs/edited.log": (edited := numbered(l3="edited")), "old/logs/untracked.log": "output\n"})
        (work.top / "old").rename(work.top / "new")
        # A file that has moved to an ignored name is deleted, unless the user tracks that name.
        work.do("track", work.top / "new/logs/edited.log")
        work.do("land", "-m", "Move")
    wanted = {".gitignore": rule + "\n", "new/parser.c": numbered(), "new/logs/edited.log": edited}
    landed = actor.trunk()
    wrong = sorted(path for path in landed | wanted if landed.get(path) != wanted.get(path))
    actor.observe(
        "P92 P152",
        "the files that are wrong on the trunk after a folder with ignored files moved",
        wrong,
        [],
        f"{work.method}, {rule}",
    )


ATTRIBUTES = {
    "text": b"a\r\nb\r\n",
    "text=auto": b"a\r\nb\r\n",
    "text eol=crlf": b"a\r\nb\r\n",
    "eol=lf": b"a\r\nb\r\n",
    "-text": b"a\r\nb\r\n",
    "ident": b"$Id: 0123456789012345678901234567890123456789 $\n",
    "working-tree-encoding=UTF-16": "text\n".encode("utf-16"),
    "filter=crypt": b"secret\n",
    "filter=lfs": b"large\n",
}


def attributes_agree_with_git(actor: Actor) -> None:
    """The rules lie above the file's folder, and may be saved with CRLF. No filter is set up, so a filtered file must be refused."""
    for attributes, data in ATTRIBUTES.items():
        actor.folder, rules = actor.mark(), f"*.x {attributes}" + actor.rng.choice(["\n", "\r\n"])
        actor.put({".gitattributes": rules, "sub/other": "text\n"})
        run("git", "init", "-q", oracle := actor.rig.tmp / actor.mark())
        (oracle / ".gitattributes").write_text(rules)
        stored_id = run("git", "hash-object", "-w", "--stdin", "--path", "sub/new.x", stdin=data, cwd=oracle, env=actor.env)[1]
        stored = None if "filter" in attributes else run("git", "cat-file", "blob", stored_id.strip(), cwd=oracle)[1]
        with actor.copy() as work:
            (work.top / "sub/new.x").write_bytes(data)
            code, said = work.attempt("land", "-m", "New")
        answer, landed = actor.call(f"/v1/file/head/{actor.folder}/sub/new.x")
        is_right = landed == stored if answer == "ok" else code == 1 and "new.x" in said["message"] and attributes != "-text"
        actor.observe(
            "P153",
            "whether a file landed as Git would store it, or was refused by name",
            is_right,
            True,
            f"{work.method}, {rules!r}: {landed} {said}",
        )


def attributes_forbid_a_merge(actor: Actor) -> None:
    attribute = actor.rng.choice(["-merge", "binary", "merge=binary"])
    actor.put({".gitattributes": f"lock {attribute}\n", "lock": numbered()})
    with actor.copy() as work:
        work.commit({"lock": numbered(l2="mine")})
        draft = actor.propose({"lock": numbered(l2="mine")})[0]
        actor.put({"lock": numbered(l25="theirs")})
        actor.observe(
            "P153",
            "the exit code of a pull that must not merge a file's lines",
            work.attempt("pull")[0],
            3,
            f"{work.method}, {attribute}",
        )
    actor.observe(
        "P75 P153",
        "the answer to a rebase that must not merge a file's lines",
        actor.post(draft, "rebase"),
        "conflict",
        attribute,
    )


def revert_keeps_new_files(actor: Actor) -> None:
    actor.put({"folder/old": "old\n"})
    with actor.copy() as work:
        work.write(edits := {"folder/old": "edited\n", "folder/deep/new": actor.mark() + "\n"})
        target = actor.rng.choice([work.top / "folder", work.top / "folder/deep/new", "--all"])
        said = work.attempt("revert", target)[1]
        if work.texts() != edits:
            work.do("undo")
        actor.observe("P154", "the files after `revert` and `undo`", work.texts(), edits, f"{work.method}, {target}: {said}")


def list_paths_as_people_save_them(actor: Actor) -> None:
    actor.put(dict.fromkeys(["a/file", "b/file", "c/file"], "text\n"))
    for start, end in ("", "\r\n"), ("\ufeff", "\n"), ("", " \n"), ("", "\t\r\n\r\n"):
        paths, root = actor.rig.tmp / actor.mark(), actor.rig.tmp / actor.mark()
        paths.write_bytes((start + "".join(f"{actor.folder}/{name}{end}" for name in "ab")).encode())
        code = actor.attempt("checkout", root, "--paths-from", paths)[0]
        found = sorted(files_in(root / actor.folder))
        is_right = found == ["a/file", "b/file"] if code == 0 else not os.path.exists(root / actor.folder)
        actor.observe(
            "P158",
            "whether an untidy list of paths gave the listed folders or failed",
            is_right,
            True,
            f"{start + end!r}: {found}",
        )
        actor.attempt("release", "--force", root)


GIT_COMMANDS = ("status", "rev-parse HEAD", "log", "add -A", "commit -m Git", "stash --all", "reset --hard", "clean -fdx", "init")


def git_runs_in_a_working_copy(actor: Actor) -> None:
    """The working copy lies in a Git repository, and has a commit, an edit and a new file."""
    actor.put({"committed": "old\n", "edited": "old\n"})

    def succeeds(folder: Path, words: str) -> bool:
        command = ["git", "-c", "user.name=Ada", "-c", "user.email=ada@example.com", *words.split()]
        return run(*command, cwd=folder, env=actor.env, code=None)[0] == 0

    (outer := actor.rig.tmp / actor.mark()).mkdir()
    need(succeeds(outer, "init") and succeeds(outer, "commit --allow-empty -m Outer"), "Git made no repository")
    with Copy(actor, actor.rng.choice(METHODS), outer) as work:
        work.commit({"committed": "mine\n"})
        work.write({"edited": "mine\n", "added": "mine\n"})
        accepted = [words for words in GIT_COMMANDS if succeeds(work.root, words)]
        actor.observe("P426", "the Git commands that succeeded in a working copy", accepted, [], work.method)
        actor.observe("P426", "whether `git ls-remote` works in a working copy", succeeds(work.root, f"ls-remote {outer}"))
        need(succeeds(outer, "clean -fdx"), "`git clean` failed around a working copy")
        ending = [work.attempt("land", "-m", actor.mark())[0], actor.trunk()]
        wanted = [0, dict.fromkeys(["added", "committed", "edited"], "mine\n")]
        actor.observe("P426", "the exit code of `land` and the trunk after Git's commands", ending, wanted, work.method)


UNDER_FAULTS = [
    git_runs_in_a_working_copy,
    move_a_folder_with_ignored_files,
    attributes_forbid_a_merge,
    revert_keeps_new_files,
    list_paths_as_people_save_them,
]
ALONE = [pulled_file_is_newer_than_any_build, generated_file_stays_older, attributes_agree_with_git]
