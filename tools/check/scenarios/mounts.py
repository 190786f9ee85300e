"""Scenarios of mounts: writes from beneath, two servers for one folder, killed pulls, inode numbers, and memory maps."""

import contextlib
import mmap
import os
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

from harness import need, run, until
from scenarios.actor import Actor, Copy, numbered


def write_from_beneath(actor: Actor) -> None:
    """A program that was in the folder before the mount writes there. Root cannot be refused, but must change nothing."""
    actor.put({"unchanged": "old\n", "edited": "old\n"})
    (root := actor.rig.tmp / actor.mark()).mkdir()
    beneath, top = Path(f"/proc/self/fd/{os.open(root, os.O_RDONLY)}", actor.folder), root / actor.folder
    actor.do("mount", root)
    (top / "edited").write_text("own\n")
    wanted = {"unchanged": "old\n", "edited": "own\n"}
    with contextlib.ExitStack() as held:
        files = {name: held.enter_context(open(top / name, "rb", buffering=0)) for name in wanted}
        maps = {name: held.enter_context(mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)) for name, file in files.items()}
        for name in *wanted, "added":
            with contextlib.suppress(OSError):
                beneath.mkdir(exist_ok=True)
                (beneath / name).write_text("new\n")
        shown = [{name: maps[name][:].decode() for name in wanted}, {path.name: path.read_text() for path in top.iterdir()}]
    actor.observe("P150", "what a mount's memory maps and files show after writes from beneath", shown, [wanted, wanted])
    code = actor.attempt("land", "-m", "Own edit", cwd=root)[0]
    actor.observe(
        "P92 P150", "the exit code of `land` and the trunk after writes from beneath", [code, actor.trunk()], [0, wanted]
    )
    actor.attempt("release", "--force", root)


FIRST_CONTAINER = """
volume=$PWD; "$0" mount work && cd work || exit
touch "$volume/ready"; until [ -e "$volume/go" ]; do sleep 0.1; done
sed -i 's/^line 20$/mine/' "$1/file"; "$0" land -m Mine; "$0" daemon stop
"""


def two_containers_share_a_folder(actor: Actor) -> None:
    """Each container has its own mounts and its own node cache. The second may be refused."""
    if not actor.rig.can_cut:
        return
    for second in 'cd work && "$0" pull', '"$0" mount work && cd work && "$0" pull', '"$0" release --force work; "$0" mount work':
        actor.folder = actor.mark()
        actor.put({"file": numbered()})
        (volume := actor.rig.tmp / actor.mark()).mkdir()

        def start_container(name: str, script: str, volume: Path = volume) -> subprocess.Popen:
            command = ["unshare", "--mount", "sh", "-c", f"exec >{name}.log 2>&1; {script}", actor.rig.program, actor.folder]
            return subprocess.Popen(command, cwd=volume, env=actor.env | {"TRUNKLINE_CACHE_DIR": str(volume / name)})

        first = start_container("first", FIRST_CONTAINER)
        until((volume / "ready").exists, "the first container's mount", 60)
        actor.put({"file": numbered(l5="theirs")})
        start_container("second", second).wait(120)
        (volume / "go").touch()
        first.wait(120)
        actor.attempt("daemon", "stop", "--cache-dir", volume / "second")
        said = (volume / "second.log").read_text()
        actor.observe(
            "P149",
            "whether a colleague's line stayed after two containers used one mount",
            "theirs" in actor.trunk()["file"],
            True,
            f"{second}: {said}",
        )


def pull_without_work_is_killed(actor: Actor) -> None:
    actor.put(files := {f"d{n % 9}/f{n}": "0\n" for n in range(200)})
    with actor.copy("mount") as work:
        for version in range(1, 6):
            work.texts()
            actor.put(changed := dict.fromkeys(actor.rng.sample(sorted(files), 100), f"{version}\n"))
            files |= changed
            pull = actor.start("pull", cwd=work.root)
            time.sleep(actor.rng.uniform(0, 0.35) ** 2)
            pull.kill()
            pull.wait()
            if actor.chance(0.5):
                code = work.attempt("pull")[0]
                found = [code, work.do("status")["conflicts"], work.changed(), work.texts() == files]
                actor.observe(
                    "P107 P156",
                    "the exit code, conflicts, changes and rightness of a mount after a killed pull",
                    found,
                    [0, [], [], True],
                )


def kernel_forgets_a_mounts_names(actor: Actor) -> None:
    if not actor.rig.can_cut:
        return
    actor.put({"folder/untouched": "old\n"})
    with actor.copy("mount") as work:
        work.write({"new/file": "new\n"})
        paths = [work.top / name for name in ("folder", "folder/untouched", "new", "new/file")]
        before = [path.stat().st_ino for path in paths]
        need(
            run("mount", "-i", "-o", "remount", work.root, code=None)[0] == 0, "the kernel could not be made to forget the names"
        )
        time.sleep(0.5)
        actor.observe(
            "P159",
            "the inode numbers in a mount after the kernel forgot its names",
            [path.stat().st_ino for path in paths],
            before,
        )


# A page fault stops every thread of a Python process, and a failed one kills it. So the map is another process's.
MAPPER = """
import mmap, sys
with open(sys.argv[1], "r+b") as file, mmap.mmap(file.fileno(), 0) as pages:
    pages[:4] = b"mine"
    print("written", flush=True)
    sys.stdin.read()
"""


@contextlib.contextmanager
def unsynced_mapped_write(work: Copy) -> Iterator[bool]:
    """Yields whether the write was made, which needs the file's first page. The map ends with the block."""
    command = [sys.executable, "-c", MAPPER, str(work.top / "large")]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as mapper:
        assert mapper.stdout
        yield bool(mapper.stdout.readline())


def land_the_mapped_write(actor: Actor, work: Copy, original: bytes, when: str) -> None:
    code = work.attempt("land", "-m", actor.mark())[0]
    landed = actor.must(f"/v1/file/{actor.newest()}/{actor.folder}/large")
    found = [code, landed == b"mine" + original[4:]]
    actor.observe("P92 P427", "the exit code of `land`, and whether a mapped write landed exactly", found, [0, True], when)


def mapped_write_lands(actor: Actor) -> None:
    actor.put({"large": (original := actor.rng.randbytes(3_000_000))})
    with actor.copy("mount") as work:
        with unsynced_mapped_write(work) as is_written:
            time.sleep(actor.rng.uniform(0, 3))
        if is_written:
            land_the_mapped_write(actor, work, original, "under random faults")


def mapped_write_meets_an_outage_and_a_stop(actor: Actor) -> None:
    """A mount has fetched only the start of the file when the kernel hands it the changed page."""
    for when in "in an outage", "over `daemon stop`":
        actor.put({"large": (original := actor.rng.randbytes(8_000_000))})
        with actor.copy("mount") as work:
            with contextlib.ExitStack() as outage, unsynced_mapped_write(work) as is_written:
                need(is_written, "a mapped write failed on a healthy cluster")
                if when == "in an outage":
                    outage.enter_context(actor.rig.killed(*actor.rig.replicas, *actor.rig.caches))
                else:
                    actor.do("daemon", "stop")
            need(actor.rig.settle(), "the nodes did not return")
            if when != "in an outage":
                actor.do("mount", work.root)
            land_the_mapped_write(actor, work, original, when)


UNDER_FAULTS = [pull_without_work_is_killed, mapped_write_lands]
ALONE = [
    write_from_beneath,
    two_containers_share_a_folder,
    kernel_forgets_a_mounts_names,
    mapped_write_meets_an_outage_and_a_stop,
]
