"""Scenarios of mounts: writes from beneath, two servers for one folder, killed pulls, and inode numbers."""

import contextlib
import mmap
import os
import subprocess
import time
from pathlib import Path

from harness import need, run, until
from scenarios.actor import Actor, numbered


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


UNDER_FAULTS = [pull_without_work_is_killed]
ALONE = [write_from_beneath, two_containers_share_a_folder, kernel_forgets_a_mounts_names]
