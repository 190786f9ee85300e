#!/usr/bin/env python3
"""Trunkline against Git and Subversion, in one run, on the same machine, files and disks.

Prints one JSON line for each measurement, and last the ratios that the targets speak of. It needs git,
subversion, a release build, about 12 GB in --work and 15 GB in --clients. Node caches lie in --work,
since an overlay cannot be mounted out of tmpfs.

  checkout  100 jobs at once each get ten projects (4,000 files) with nothing cached on their side. A job
            ends when another process has read every byte; `unread_p99_ms` leaves that out.
  update    After 100 lands, those working copies all move to the head. Reading is not timed.
  land      Writers land three files at a time, as fast as they can, each in a project of its own.

Every system gets the same jobs, and the same files change before its updates. Every working copy, and a
checkout of what the writers landed, is compared with a plain folder. Any difference ends the run.
"""

import contextlib
import math
import multiprocessing
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from common import Bed, flags, percentiles, result
from systems import Baseline, Git, Subversion, Trunkline, cpu_seconds, sh

PROJECTS_IN_JOB = 10
LANDS_BEFORE_UPDATE = 100
# Long enough for every client to learn when to start.
LEAD_S = 0.5


def in_parallel(step, items):
    with ThreadPoolExecutor() as pool:
        return list(pool.map(step, items))


def together(system, count, client):
    """Runs `client(number, start)` in `count` processes. `start()` returns at a moment that they all
    share, and gives it. Returns their answers and the CPU that the servers used from then on."""
    context = multiprocessing.get_context("fork")
    barrier, answers, started = context.Barrier(count + 1), context.SimpleQueue(), context.Value("d", lock=False)

    def start():
        barrier.wait()
        barrier.wait()
        time.sleep(max(0, started.value - time.monotonic()))
        return started.value

    def answer(number):
        try:
            answers.put((number, client(number, start)))
        except Exception as error:  # noqa: BLE001
            barrier.abort()
            answers.put((number, RuntimeError(repr(error))))

    clients = [context.Process(target=answer, args=(number,), daemon=True) for number in range(count)]
    for process in clients:
        process.start()
    with contextlib.suppress(threading.BrokenBarrierError):
        barrier.wait()
        started.value = time.monotonic() + LEAD_S
        barrier.wait()
        time.sleep(max(0, started.value - 0.01 - time.monotonic()))
        cpu_before = cpu_seconds(system.pids)
    gathered = dict(answers.get() for _ in clients)
    for process in clients:
        process.join()
    errors = [it for it in gathered.values() if isinstance(it, Exception)]
    if errors:
        raise max(errors, key=lambda error: "Barrier" not in str(error))
    time.sleep(0.2)  # a daemon's children count once it has waited for them
    return [gathered[number] for number in range(count)], cpu_seconds(system.pids) - cpu_before


class Contest:
    """The tests, and what each system must hold: the generated files, and its own lands over them."""

    def __init__(self, bed, args):
        self.bed, self.args, self.results, self.landed = bed, args, [], {}
        self.rng = random.Random(args.seed)
        self.original = bed.clients / "original"
        self.original.mkdir()
        unpack = 'git -C "$0" archive HEAD "$1" | tar -xC "$2"'
        in_parallel(
            lambda top: sh("sh", "-c", unpack, bed.source, top, self.original),
            {project.split("/")[0] for project in bed.projects},
        )

    def expected(self, system, projects):
        where = self.bed.clients / f"expected{threading.get_ident()}"
        where.mkdir()
        sh("cp", "-al", "--parents", *projects, where, cwd=self.original)
        for path, text in self.landed.get(system, {}).items():
            if (where / path).exists():
                (where / path).unlink()
                (where / path).write_text(text)
        fingerprint = self.bed.read(where)
        sh("rm", "-r", where)
        return fingerprint

    def check(self, system, jobs, fingerprints):
        assert fingerprints == in_parallel(lambda job: self.expected(system, job), jobs), f"{system.name} is wrong"

    def note(self, test, system, how, **figures):
        self.results.append(dict(test=test, system=system.name, how=how, **figures))
        result(**self.results[-1])

    @contextlib.contextmanager
    def folders(self, system, count):
        """Names for the clients' folders, which are released afterwards."""
        system.between_tests()
        sh("sync")
        names = [self.bed.clients / f"client{number}" for number in range(count)]
        try:
            yield names
        finally:
            in_parallel(system.release, names)

    def land_before_update(self, system):
        rng, where = random.Random(self.args.seed), self.bed.clients / "writer"
        edits = [self.bed.edit(rng, rng.choice(self.bed.projects)) for _ in range(LANDS_BEFORE_UPDATE)]
        edits = [{path: f"{text}// {time.time_ns()}\n" for path, text in files.items()} for files in edits]
        if system.name == "git":  # as a hundred pushes would take half a minute
            system.commit(system.repo, "main", edits)
        else:
            assert all(map(system.lander(system.landers[0], 0, where, None), edits))
            sh("rm", "-rf", where)
        for files in edits:
            self.landed.setdefault(system, {}).update(files)

    def checkouts(self, system, how):
        """One cold burst and one burst of updates."""
        count = len(self.jobs)

        def read(where):
            return self.bed.read(where, system.state_folder)

        def checkout(job, start):
            started = start()
            method = system.checkout(how, job, copies[job], self.jobs[job])
            return method, time.monotonic() - started, read(copies[job]), time.monotonic() - started

        def update(job, start):
            started = start()
            system.update(how, job, copies[job])
            return time.monotonic() - started

        with self.folders(system, count) as copies:
            answers, cpu = together(system, count, checkout)
            methods, unread, fingerprints, took = map(list, zip(*answers))
            self.check(system, self.jobs, fingerprints)
            self.note(
                "checkout",
                system,
                how,
                **percentiles(took),
                unread_p99_ms=percentiles(unread)["p99_ms"],
                server_cpu_ms=1e3 * cpu / count,
                overlays=methods.count("overlay"),
            )
            if how != "export":
                self.land_before_update(system)
                sh("sync")
                took, cpu = together(system, count, update)
                self.check(system, self.jobs, in_parallel(read, copies))
                self.note("update", system, how, **percentiles(took), server_cpu_ms=1e3 * cpu / count)

    def lands(self, system, how, writers):
        projects, seconds = self.bed.projects[:writers], self.args.seconds

        def writer(number, start):
            rng, took, mine = random.Random(), [], {}
            land = system.lander(how, number, copies[number], projects[number])
            end = start() + seconds
            while (began := time.monotonic()) < end:
                files = self.bed.edit(rng, projects[number])
                while not (landed := land(files)) and (left := end - time.monotonic()) > 0:
                    time.sleep(min(left, rng.uniform(0, 0.1 * writers)))  # only Git turns a writer away
                if landed:
                    took.append((time.monotonic() - began, time.monotonic() <= end))
                    mine.update(files)
            return took, mine

        with self.folders(system, writers + 1) as copies:
            head = system.head()
            answers, cpu = together(system, writers, writer)
            landed = [one for took, _ in answers for one in took]
            assert system.head() - head == len(landed)
            for _, mine in answers:
                self.landed.setdefault(system, {}).update(mine)
            system.checkout(system.checkouts[0], 0, copies[-1], projects)
            self.check(system, [projects], [self.bed.read(copies[-1], system.state_folder)])
        self.note(
            "land",
            system,
            how,
            writers=writers,
            per_s=sum(in_time for _, in_time in landed) / seconds,
            **percentiles(took for took, _ in landed),
            starved_writers=sum(not took for took, _ in answers),
            server_cpu_ms=1e3 * cpu / len(landed),
        )

    def play_round(self, systems: list) -> None:
        self.results.clear()
        self.jobs = [self.rng.sample(self.bed.projects, PROJECTS_IN_JOB) for _ in range(self.args.jobs)]
        for system in systems:
            system.between_tests()
            system.warm(self.bed.projects, self.bed.clients / "warm")
            for how in system.checkouts:
                if how not in self.args.skip:
                    self.checkouts(system, how)
        for system in systems:
            for how in system.landers:
                for writers in self.args.connections if how == "connection" else self.args.writers:
                    self.lands(system, how, writers)
            if isinstance(system, Trunkline):
                system.drain()  # so that its write-behind slows nobody else
        self.ratios()

    def ratios(self):
        """How many times better Trunkline did than the peers in their best way."""
        results = [line for line in self.results if line["system"] != Baseline.name]

        def best(pick, figure, test, *names):
            return pick(
                (it[figure] for it in results if it["test"] == test and (it["system"] in names or it["how"] in names)),
                default=math.nan,
            )

        def less(figure, test, *peers):
            return best(min, figure, test, *peers) / best(min, figure, test, "one-node-cache")

        result(
            test="ratios",
            lands=best(max, "per_s", "land", "connection") / best(max, "per_s", "land", "svn"),
            cold_p99=less("p99_ms", "checkout", "git", "svn"),
            server_cpu=less("server_cpu_ms", "checkout", "git"),
            update_p99=less("p99_ms", "update", "svn"),
        )


def main():
    parser = flags(__doc__)
    parser.add_argument("--jobs", type=int, default=100)
    parser.add_argument("--writers", type=int, nargs="*", default=[16, 64], help="that start a process for each land")
    parser.add_argument("--connections", type=int, nargs="*", default=[64, 256], help="writers that keep theirs")
    parser.add_argument("--seconds", type=float, default=10, help="of each test of lands")
    parser.add_argument("--peers", nargs="*", choices=["git", "svn"], default=["git", "svn"])
    parser.add_argument("--baseline", type=Path, help="an older trunkline program, which competes as a further system")
    parser.add_argument("--rounds", type=int, default=1, help="repeat all tests, with new jobs, without loading again")
    parser.add_argument("--skip", nargs="*", default=[], help="ways to check out, as the field `how` names them")
    parser.add_argument("--keep", action="store_true", help="leave the servers' data, which is slow to remove")
    args = parser.parse_args()
    with contextlib.ExitStack() as stack:
        bed = Bed(args, stack, args.keep)
        with ThreadPoolExecutor() as pool:
            peers = {"git": (Git, bed.source, bed.work), "svn": (Subversion, bed.source, bed.work, bed.clients)}
            loading = [pool.submit(*peers[name]) for name in args.peers]
            if args.baseline:
                (folder := bed.work / "baseline").mkdir()
                loading.append(pool.submit(Baseline, bed.source, folder, bed.programs, folder, args.baseline.resolve()))
            loading.append(pool.submit(Trunkline, bed.source, bed.work, bed.programs, bed.work))
            preparing = pool.submit(Contest, bed, args)
        for loaded in loading:
            if not loaded.exception():
                stack.callback(loaded.result().stop)
        systems, contest = [loaded.result() for loaded in loading], preparing.result()
        for _ in range(args.rounds):
            contest.play_round(systems)


if __name__ == "__main__":
    main()
