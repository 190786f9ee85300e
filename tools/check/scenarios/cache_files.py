"""Scenarios in which the files of a node cache or a regional cache are spoiled, cut short by a kill, or copied elsewhere."""

import contextlib
import random
import shutil
import signal
import time
from pathlib import Path

from harness import each, files_in, need, run
from operations import Operations
from rig import set_limits
from scenarios.actor import METHODS, Actor
from scenarios.node_cache import differences, kill_node_cache

DAMAGE = ("flip", "truncate", "zero", "swap", "shift", "delete", "empty", "append")
Files = dict[str, bytes]


def land_fresh_files(actor: Actor) -> Files:
    """Many files have one length, so that bytes from the wrong place could pass for them. Random bytes are stored as they are."""
    files = {f"d{n % 9}/text{n}": actor.rng.randbytes(40).hex().encode() * 30 for n in range(200)}
    files |= {f"d{n % 9}/random{n}": actor.rng.randbytes(2000) for n in range(200)}
    files |= {"medium": actor.rng.randbytes(300_000), "large": actor.rng.randbytes(1_500_000), "empty": b""}
    actor.put(files)
    return files


def spoil(folder: Path, how: str, rng: random.Random) -> int:
    """Changes the larger files in place, so that a process that has them open meets the damage. Returns how many."""
    contents = {}
    for path in folder.rglob("*"):
        with contextlib.suppress(OSError):
            if path.is_file() and not path.is_symlink() and 1000 < path.stat().st_size < 100 << 20 and path.name != "log":
                contents[path] = path.read_bytes()
    neighbours = [*contents.values()][1:] + [*contents.values()][:1]
    for (path, data), neighbour in zip(contents.items(), neighbours):
        spoiled, place = bytearray(data), rng.randrange(len(data))
        match how:
            case "flip":
                for _ in range(1 + len(data) // 20_000):
                    spoiled[rng.randrange(len(data))] ^= 1 << rng.randrange(8)
            case "truncate":
                del spoiled[place:]
            case "zero":
                spoiled[place : place + 65536] = bytes(len(data[place : place + 65536]))
            case "swap":
                spoiled[:] = neighbour
            case "shift":
                spoiled[:] = data[2000:] + data[:2000]
            case "append":
                spoiled += data[:place]
            case _:
                spoiled.clear()
        with contextlib.suppress(OSError), open(path, "r+b") as file:
            if how == "delete":
                path.unlink()
            else:
                file.write(spoiled)
                file.truncate()
    return len(contents)


def check_out(actor: Actor, files: Files, promise: str, rule: str, details: str, method: str = "plain") -> None:
    """The command runs once, because a spoiled cache must not fail a job."""
    root = actor.rig.tmp / actor.mark()
    event = actor.cli(*["mount", root] if method == "mount" else ["checkout", root, actor.folder, "--method", method])[0]
    try:
        wrong = differences({path: data for path, (_, data) in files_in(root / actor.folder).items()}, files)
    except OSError as error:
        wrong = [str(error)]
    actor.observe(
        promise, f"the exit code and the wrong files of {rule}", [event["code"], wrong], [0, []], (method, details, event)
    )
    actor.attempt("release", "--force", root)


def node_cache_files_are_spoiled(actor: Actor) -> None:
    folder = Path(actor.env["TRUNKLINE_CACHE_DIR"])
    files = land_fresh_files(actor)
    for is_running in False, True:
        for how in DAMAGE:
            actor.do("daemon", "stop")
            # The first checkout fills the folder. The second makes a new process use it once.
            check_out(actor, files, "P107", "a checkout", how)
            actor.do("daemon", "stop")
            if is_running:
                check_out(actor, files, "P107", "a checkout", how)
            need(spoil(folder, how, actor.rng), "the node cache's folder has no file to spoil")
            rule = f"a checkout from a node cache that was spoiled while it {'ran' if is_running else 'was stopped'}"
            check_out(actor, files, "P20 P107 P206", rule, how, actor.rng.choice(METHODS))


def jobs_share_a_small_spoiled_cache(actor: Actor) -> None:
    """The files do not fit, so the node cache evicts while four jobs read. Its folder is spoiled between the rounds."""
    actor.env |= {"TRUNKLINE_CACHE_BYTES": str(16 << 20), "TRUNKLINE_CACHE_MEMORY_BYTES": actor.rng.choice(["0", str(8 << 20)])}
    jobs = [Actor(actor.rig, f"{actor.name}{number}") for number in range(8)]
    work = [(job, land_fresh_files(job)) for job in jobs]

    def run_job(job_and_files: tuple[Actor, Files]) -> None:
        job, files = job_and_files
        job.env = actor.env
        check_out(job, files, "P20 P107 P111", "a checkout from a small, shared and spoiled node cache", how)

    for how in DAMAGE:
        each(run_job, work, 4)
        need(spoil(Path(actor.env["TRUNKLINE_CACHE_DIR"]), how, actor.rng), "the node cache's folder has no file to spoil")
    each(run_job, work, 4)


def node_cache_is_copied(actor: Actor) -> None:
    """A prewarmed folder is copied as into a machine's image. Prewarming is also killed at random moments."""
    files = land_fresh_files(actor)
    check_out(actor, files, "P107", "a checkout", "to make its files popular")
    for number in range(8):
        actor.do("daemon", "stop")
        actor.env["TRUNKLINE_CACHE_DIR"] = str(original := actor.rig.tmp / f"machine-{actor.mark()}")
        if number % 2:
            checkout = ["checkout", actor.rig.tmp / actor.mark(), actor.folder, "--method", "volatile"]
            command = actor.start(*actor.rng.choice([["prewarm"], checkout]))
            time.sleep(actor.rng.uniform(0, 0.6) ** 2)
            kill_node_cache(actor)
            command.wait()
        event, report = actor.cli("prewarm")
        actor.observe(
            "P207", "the exit code and the end of `prewarm`", [event["code"], report.get("end")], [0, "complete"], event
        )
        actor.do("daemon", "stop")
        actor.env["TRUNKLINE_CACHE_DIR"] = str(copy := actor.rig.tmp / f"machine-{actor.mark()}")
        run("cp", "-a", original, copy)
        shutil.rmtree(original)
        again = actor.do("prewarm")
        if report.get("held_bytes") == again["held_bytes"]:
            actor.observe(
                "P206", "the bytes that `prewarm` fetched into a copy of a warm cache", again["fetched_bytes"], 0, again
            )
        check_out(actor, files, "P107 P206", "a checkout from a copied node cache", str(report), actor.rng.choice(METHODS))


def check_out_on_a_new_machine(actor: Actor, files: Files, rule: str, details: str) -> None:
    actor.do("daemon", "stop")
    shutil.rmtree(actor.env["TRUNKLINE_CACHE_DIR"], ignore_errors=True)
    check_out(actor, files, "P20 P107 P209", rule, details)
    seq, paths = actor.newest(), [*actor.rng.sample(sorted(files), 8), "large"]
    for cache in actor.rig.caches:
        wrong = [path for path in paths if actor.call(f"/v1/file/{seq}/{actor.folder}/{path}", node=cache)[1] != files[path]]
        actor.observe("P17 P20", f"the wrong files over HTTP after {rule}", wrong, [], details)


def regional_disks_are_spoiled(actor: Actor) -> None:
    """The caches restart before each damage, so that they have nothing in memory."""
    rig = actor.rig
    for cache in rig.caches:
        set_limits(Path(cache["command"][-1]), {"memory_bytes": 64 << 20})
    files = land_fresh_files(actor)

    def spoil_all(how: str) -> None:
        need(sum(spoil(Path(cache["data_dir"]), how, actor.rng) for cache in rig.caches), "no cache has a file to spoil")

    for is_running in False, True:
        for how in DAMAGE:
            with rig.killed(*rig.caches):
                pass
            check_out_on_a_new_machine(actor, files, "a checkout that fills the caches' disks again", how)
            with rig.killed(*rig.caches, how=signal.SIGTERM):
                if not is_running:
                    spoil_all(how)
            need(rig.settle(), f"the caches did not return after the damage '{how}'")
            if is_running:
                spoil_all(how)
            rule = f"a checkout through caches that were spoiled while they {'ran' if is_running else 'were stopped'}"
            check_out_on_a_new_machine(actor, files, rule, how)
    rig.restart_crashed()


def regional_caches_die_while_they_write(actor: Actor) -> None:
    """Every other time, the two caches also exchange their disks."""
    rig = actor.rig
    for number in range(6):
        files = land_fresh_files(actor)
        job = actor.start("checkout", rig.tmp / actor.mark(), actor.folder, "--method", "plain")
        time.sleep(actor.rng.uniform(0, 0.5) ** 2)
        with rig.killed(*rig.caches):
            if number % 2:
                first, second = (Path(cache["data_dir"]) for cache in rig.caches)
                aside = first.rename(rig.tmp / actor.mark())
                second.rename(first)
                aside.rename(second)
        job.wait()
        need(rig.settle(), "the caches did not return")
        check_out_on_a_new_machine(actor, files, "a checkout through caches that were killed while they wrote", str(number))


def regional_disks_are_full(actor: Actor) -> None:
    """The caches also warm up, so they try to fetch what their disks cannot take."""
    rig = actor.rig
    if not rig.can_cut:
        return
    for cache in rig.caches:
        need("warm = true" in set_limits(Path(cache["command"][-1]), {"warm": "true"}), "a cache has no setting `warm`")
    with Operations(rig, actor, []).filled(*rig.caches):
        files = land_fresh_files(actor)
        check_out_on_a_new_machine(actor, files, "a checkout through caches with full disks", "")
    for how in signal.SIGTERM, signal.SIGKILL:
        check_out_on_a_new_machine(actor, files, "a checkout through caches whose disks were full", how.name)
        with rig.killed(*rig.caches, how=how):
            pass
    check_out_on_a_new_machine(actor, files, "a checkout through caches whose disks were full", "after two restarts")


ALONE = [
    node_cache_files_are_spoiled,
    jobs_share_a_small_spoiled_cache,
    node_cache_is_copied,
    regional_disks_are_spoiled,
    regional_caches_die_while_they_write,
    regional_disks_are_full,
]
