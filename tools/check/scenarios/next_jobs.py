"""Scenarios in which a job inherits a folder or a tree in memory from a job that has changed it in every way."""

import contextlib
import mmap
import os
import random
from pathlib import Path

from harness import files_in, need
from scenarios.actor import Actor
from scenarios.node_cache import FILES, differences

Files = dict[str, tuple[str, str]]


def random_files(rng: random.Random) -> Files:
    """Few texts and names, so that revisions share contents, swap modes, and turn files into folders."""
    files = {}
    for number in rng.sample(range(60), 50):
        path = f"d{number % 3}/e{number % 4}/n{number}" + "/inner" * (rng.random() < 0.1)
        mode, text = rng.choices(["file", "exec", "symlink"], [8, 1, 1])[0], rng.choices("ab", [5, 1])[0]
        files[path] = (mode, text if mode == "symlink" else f"{text}{number % 20:02}\n" * (1 + number % 2 * 5000))
    return files


def make_a_mess(top: Path, rng: random.Random) -> None:
    """An edit keeps the file's length and its time."""
    files = [path for path in top.rglob("*") if path.is_file() and not path.is_symlink() and path.stat().st_size]
    for number, path in enumerate(rng.sample(files, min(len(files), 14))):
        before = path.stat()
        match number % 7:
            case 0:
                path.write_bytes(b"x" * before.st_size)
                os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))
            case 1:
                with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapped:
                    mapped[:1] = b"x"
            case 2:
                path.chmod(before.st_mode ^ 0o100)
            case 3:
                path.rename(path.with_name(f"moved{number}"))
            case 4:
                os.link(path, path.with_name(f"linked{number}"))
            case 5:
                path.unlink()
                path.symlink_to("elsewhere")
            case _:
                path.unlink()
                (path / "empty").mkdir(parents=True)
    others = [path for path in top.rglob("*") if not path.is_symlink()]
    for number, path in enumerate(rng.sample(others, min(len(others), 9))):
        match number % 3:
            case 0:
                os.chown(path, 1234, 1234)
            case 1:
                path.chmod(path.stat().st_mode | 0o2002)
            case _:
                with contextlib.suppress(OSError):  # An older tmpfs has no extended attributes.
                    os.setxattr(path, "user.job", b"earlier")


def traces(top: Path) -> list[str]:
    """The paths with an owner, a mode, a link or an attribute that no new checkout has."""
    return [
        f"{path}: {found.st_uid} {found.st_mode:o} {found.st_nlink}"
        for path, found in ((path, path.lstat()) for path in top.rglob("*") if not path.is_symlink())
        if found.st_uid != os.getuid()
        or found.st_mode & 0o2002
        or (path.is_file() and found.st_nlink > 1)
        or "user.job" in os.listxattr(path)
    ][:5]


def jobs_follow_each_other(actor: Actor) -> None:
    rng, revisions = actor.rng, []
    newest: Files = {}
    (ballast := Actor(actor.rig, "ballast")).put(FILES)  # A volatile overlay needs 256 files.
    for _ in range(4):
        if newest:
            actor.put(dict.fromkeys(newest))
        revisions.append((actor.put(newest := random_files(rng)), newest))
    for method in "overlay", "volatile", "plain":
        root = actor.rig.tmp / actor.mark()
        with contextlib.ExitStack() as leftovers:
            held = []
            for _ in range(16):
                (seq, files), folder = rng.choice(revisions), rng.choice(["", "", "d0", "d1"])
                (built := actor.rig.tmp / "built").touch()
                paths = [f"{actor.folder}/{folder}".rstrip("/"), *[ballast.folder] * (method == "volatile")]
                used = actor.do("checkout", root, *paths, "--at", seq, "--method", method, "--reuse")["method"]
                need(used == method, f"a checkout used {used}, and not {method}")
                wanted = {path: (mode, text.encode()) for path, (mode, text) in files.items() if path.startswith(folder)}
                top = root / actor.folder
                empty = [str(path) for path in top.rglob("*") if path.is_dir() and not any(path.iterdir())]
                found = [differences(files_in(top), wanted), empty, actor.do("status", cwd=root)["changes"]]
                actor.observe("P107 P204", "the wrong files, empty folders and changes after `--reuse`", found, [[]] * 3, method)
                actor.observe("P202 P204 P293", "the paths that keep a trace of an earlier job", traces(top), [], method)
                if method != "plain":
                    older = [str(path) for path in top.rglob("*") if path.lstat().st_mtime_ns < built.stat().st_mtime_ns]
                    actor.observe("P204 P293", "the paths that look older to `make` than an earlier build", older[:5], [], method)
                if method != "plain" and rng.random() < 0.3:
                    path = rng.choice([path for path, (mode, _) in wanted.items() if mode != "symlink"])
                    held.append((leftovers.enter_context(open(top / path, "rb")), wanted[path][1]))
                    continue
                make_a_mess(top, rng)
            if held:
                changed = [file.name for file, data in held if file.read() != data]
                actor.observe("P108 P202", "the open files of released overlays that later jobs changed", changed, [])
        actor.attempt("release", "--force", root)


ALONE = [jobs_follow_each_other]
