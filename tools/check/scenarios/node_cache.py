"""Scenarios in which a node cache dies, loses its folder, fills its disk, is shared, has no cluster, or loses its power."""

import contextlib
import os
import shutil
import signal
import time
from pathlib import Path

from harness import files_in, need, run, until
from scenarios.actor import METHODS

FILES = {f"d{n % 9}/f{n}": f"file {n}\n" * (1 + n) for n in range(300)}


def kill_node_cache(it):
    with contextlib.suppress(KeyError, TypeError, ProcessLookupError):
        os.kill(it.attempt("daemon", "status")[1]["pid"], signal.SIGKILL)


def differences(got, wanted):
    return sorted(path for path in got | wanted if got.get(path) != wanted.get(path))[:5]


def checkouts_outlive_the_cache(it):
    it.put(FILES)
    with it.copy("overlay") as overlay, it.copy("plain") as plain, it.copy(it.rng.choice(["plain", "overlay"])) as other_job:
        for path in FILES:
            with open(other_job.top / path, "r+") as file:
                file.write("changed")
        kill_node_cache(it)
        shutil.rmtree(it.env["TRUNKLINE_CACHE_DIR"], ignore_errors=True)
        for work in overlay, plain:
            it.observe(
                "P108",
                "the files that differ after another job's writes and the loss of the node cache",
                differences(work.texts(), FILES),
                [],
                work.method,
            )


def checkout_is_interrupted(it):
    it.put(FILES)
    for how in ("the node cache dies", signal.SIGTERM, signal.SIGINT):
        root, method = it.rig.tmp / it.mark(), it.rng.choice(["plain", "overlay"])
        checkout = it.start("checkout", root, it.folder, "--method", method)
        time.sleep(it.rng.uniform(0, 0.4) ** 2)
        kill_node_cache(it) if isinstance(how, str) else checkout.send_signal(how)
        code = checkout.wait()
        found = {path: data.decode() for path, (_, data) in files_in(root / it.folder).items()}
        left = differences(found, FILES) if code == 0 else sorted(os.listdir(root)) if root.exists() else []
        it.observe(
            "P110",
            "what is wrong in a checkout that succeeded, or is left of one that failed",
            left,
            [],
            f"{method}, {how!r}, exit code {code}",
        )
        if isinstance(how, str):
            it.observe("P31 P110", "whether a checkout whose node cache died exited 0 or 75", code in (0, 75), True, code)
        it.attempt("release", "--force", root)


def mount_stops(it):
    it.put({"committed": "old\n", "edited": "old\n", "deleted": "old\n"})
    with it.copy("mount") as work:
        work.commit({"committed": "new\n"})
        work.write({"edited": "new\n", "added": "new\n", "deleted": None})
        for name in "edited", "added", ".":
            os.fsync(file := os.open(work.top / name, os.O_RDONLY))
            os.close(file)
        command = it.start(name := it.rng.choice(["status", "diff", "pull"]), cwd=work.root)
        kill_node_cache(it)
        it.observe(
            "P31 P112",
            "whether a command in a mount that stopped exited 0 or 75",
            command.wait() in (0, 75),
            True,
            f"{name} exited {command.returncode}",
        )
        it.do("mount", work.root)
        it.observe(
            "P93 P112",
            "the files, commits and edits of a mount that came back",
            [work.texts(), len(work.do("status")["commits"]), work.changed()],
            [dict.fromkeys(["committed", "edited", "added"], "new\n"), 1, ["added", "deleted", "edited"]],
        )


def cache_disk_is_full(it):
    if not it.rig.can_cut:
        return
    it.put(files := {f"f{n}": it.rng.randbytes(300_000) for n in range(20)})
    (disk := Path(it.env["TRUNKLINE_CACHE_DIR"])).mkdir()
    # An overlay needs a cache on a block device.
    run(
        "sh",
        "-ec",
        'truncate -s 64M "$0"; mkfs.ext4 -q -m 0 "$0"; mount -o loop "$0" "$1"; chmod 700 "$1"',
        it.rig.tmp / it.mark(),
        disk,
    )
    it.env["TRUNKLINE_CACHE_MEMORY_BYTES"] = "0"
    it.do("checkout", it.rig.tmp / it.mark(), f"{it.folder}/f0")
    run("sh", "-c", 'cat /dev/zero >"$0"', disk / "filler", code=None)
    for is_full in True, False:
        for method in "plain", "overlay", "volatile":
            code = it.cli("checkout", root := it.rig.tmp / it.mark(), it.folder, "--method", method)[0]["code"]
            is_right = {path: data for path, (_, data) in files_in(root / it.folder).items()} == files
            if is_full:
                it.observe(
                    "P111",
                    "whether a checkout on a full cache disk was right or failed",
                    is_right or code in (1, 75),
                    True,
                    f"{method}, exit code {code}",
                )
            else:
                it.observe(
                    "P111",
                    "whether a checkout was right once the cache's disk had room",
                    is_right,
                    True,
                    f"{method}, exit code {code}",
                )
            it.attempt("release", "--force", root)
        (disk / "filler").unlink(missing_ok=True)


def shared_node_cache(it):
    it.put(FILES)
    job, thief, socket = it.person("job", role="read"), it.person("thief", role="read"), it.rig.tmp / "socket"
    daemon = it.start("daemon", "run", "--shared", socket)
    until(socket.exists, "the shared node cache", 30)

    def check_out(who):
        root = it.rig.tmp / it.mark()
        code = it.attempt("checkout", root, it.folder, "--daemon", socket, "--method", "volatile", who=who)[0]
        return code, root / it.folder

    need((first := check_out(thief))[0] == 0, "a checkout through the shared node cache failed")
    for path in FILES:
        with open(first[1] / path, "r+") as file:
            file.write("changed")
    it.do("token", "revoke", thief)
    code, top = check_out(thief)
    it.observe(
        "P113 P117",
        "the exit code and the files of a revoked token's checkout through a shared node cache",
        [code, len(files_in(top))],
        [1, 0],
    )
    found = {path: data.decode() for path, (_, data) in files_in(check_out(job)[1]).items()}
    it.observe(
        "P113", "the files that differ after another job's writes through a shared node cache", differences(found, FILES), []
    )
    daemon.terminate()


def work_offline(it):
    it.put({"cached/file": "old\n", "unread/file": "unread\n", "deleted/file": "unread too\n"})
    with it.copy("mount") as work:
        work.write({"cached/file": (work.top / "cached/file").read_text() + "new\n"})
        os.listdir(work.top / "unread")
        work.changed()
        with it.rig.paused(*it.rig.nodes):
            for args in ["status"], ["diff"], ["commit", "-m", "Offline"]:
                event = it.cli(*args, cwd=work.root, limit=10)[0]
                it.observe("P104", "the exit code of a local command within 10 s, without the cluster", event["code"], 0, args)
            event = it.command("cat", work.top / "unread/file", limit=40)[0]
            it.observe("P104", "the exit code of a read of a file that is not cached, within 40 s", event["code"], 1)


POWER_CUT = r"""
folder=$1 method=$2
truncate -s 128M before; mkfs.ext4 -q before; mkdir disk; mount -o loop before disk
if [ $method = mount ]; then "$0" mount disk/work; else "$0" checkout disk/work $folder --method $method; fi
(cd disk/work/$folder; echo committed > d1/f1; rm d2/f2; "$0" commit -m Committed; echo synced > d3/f3; sync d3/f3 d3)
pid=$("$0" daemon status --json | python3 -c 'import json; print(json.load(open(0))["pid"])')
# This request shuts ext4 down, and drops all that has not been synced.
python3 -c 'import fcntl, os; fcntl.ioctl(os.open("disk", os.O_RDONLY), 0x8004587d, (2).to_bytes(4, "little"))'
kill -KILL $pid; umount -l disk; cp before after; mount -o loop after disk
cat /proc/sys/kernel/random/uuid > boot; mount --bind boot /proc/sys/kernel/random/boot_id
echo "The power is back."; set +e
case $method in mount) "$0" mount disk/work;; overlay) "$0" checkout disk/work --resume;; esac
# A plain checkout cannot tell an edit from damage, so it asks. The user vouches only for the file that they edited.
(cd disk/work; "$0" status; "$0" resolve $folder/d3/f3; "$0" land -m Synced)
"$0" daemon stop
"""


def cut_the_power(it):
    if not it.rig.can_cut:
        return
    for method in METHODS:
        it.folder = it.mark()
        it.put(FILES)
        (machine := it.rig.tmp / it.mark()).mkdir()
        it.env["TRUNKLINE_CACHE_DIR"] = str(machine / "disk/cache")
        event, output = it.command("unshare", "--mount", "bash", "-ec", POWER_CUT, it.rig.program, it.folder, method, cwd=machine)
        need(b"The power is back." in output, f"there was no power cut: {event['said']}")
        it.note("fault", name="power_cut", t0=event["t0"], t1=event["t1"])
        wanted = {path: text for path, text in (FILES | {"d1/f1": "committed\n", "d3/f3": "synced\n"}).items() if path != "d2/f2"}
        it.observe(
            "P100",
            "the files that are wrong on the trunk after a power cut and `land`",
            differences(it.trunk(), wanted),
            [],
            f"{method}: {event['said']}",
        )


UNDER_FAULTS = [checkouts_outlive_the_cache, checkout_is_interrupted, mount_stops]
ALONE = [work_offline, cache_disk_is_full, shared_node_cache, cut_the_power]
