#!/usr/bin/env python3
"""Trunkline against Git and Subversion, in one run, on the same machine, files and disks.

Prints one JSON line for each measurement. It needs git, subversion, a release build, and about 6 GB
for the servers and 10 GB for the clients.

  checkout  100 jobs at once each get ten projects (4,000 files) with nothing cached, and read them.
  update    After the same 100 lands in every system, those working copies all move to the head.
  land      Writers land three files at a time, as fast as they can, each in a project of its own.

One working copy in ten is compared with `git archive` of the same folders, and any difference ends the run.
"""
import contextlib
import multiprocessing
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from common import Bed, flags, percentiles, result
from systems import Git, Subversion, Trunkline, cpu_seconds, sh

PROJECTS_IN_JOB = 10
LANDS_BEFORE_UPDATE = 100


def together(system, count, client):
    """Runs `client(number, start)` in `count` processes. `start()` returns, once all have called it,
    the moment that they share. Returns their answers and the CPU that the servers used from then on."""
    context = multiprocessing.get_context("fork")
    barrier, answers, started = context.Barrier(count + 1), context.SimpleQueue(), context.Value("d", lock=False)

    def start():
        barrier.wait()
        barrier.wait()
        return started.value

    def answer(number):
        try:
            answers.put((number, client(number, start)))
        except Exception as error:
            barrier.abort()
            answers.put((number, RuntimeError(repr(error))))

    clients = [context.Process(target=answer, args=(number,), daemon=True) for number in range(count)]
    for process in clients:
        process.start()
    with contextlib.suppress(threading.BrokenBarrierError):
        barrier.wait()
        cpu_before, started.value = cpu_seconds(system.pids), time.monotonic()
        barrier.wait()
    gathered = dict(answers.get() for _ in clients)
    for process in clients:
        process.join()
    errors = [it for it in gathered.values() if isinstance(it, Exception)]
    if errors:
        raise max(errors, key=lambda error: "Barrier" not in str(error))
    time.sleep(0.3)  # a daemon's children count once it has waited for them
    return [gathered[number] for number in range(count)], cpu_seconds(system.pids) - cpu_before


@contextlib.contextmanager
def folders(bed, system, count):
    """Names for the clients' folders, which are released afterwards."""
    system.between_tests()
    sh("sync")
    names = [bed.clients / f"client{number}" for number in range(count)]
    try:
        yield names
    finally:
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(system.release, names))


def land_everywhere(bed, systems, rng):
    edits = [bed.edit(rng, rng.choice(bed.projects)) for _ in range(LANDS_BEFORE_UPDATE)]

    def land_all(system):
        if system.name == "git":  # as a hundred pushes would take half a minute
            return system.commit(system.repo, "main", edits)
        where = bed.work / f"writer-{system.name}"
        land = system.lander(system.landers[0], 0, where, None)
        assert all(land(files) for files in edits)
        sh("rm", "-rf", where)

    with ThreadPoolExecutor(len(systems)) as pool:
        list(pool.map(land_all, systems))


def checkouts(bed, systems, system, how, args, rng):
    """One cold burst and one burst of updates. Each is checked against Git's own tree."""
    jobs = [rng.sample(bed.projects, PROJECTS_IN_JOB) for _ in range(args.jobs)]

    def report(test, answers, cpu):
        result(test=test, system=system.name, how=how, jobs=args.jobs, **percentiles(answers),
               server_cpu_ms=1e3 * cpu / args.jobs)
        for job in range(0, args.jobs, 10):
            assert bed.read(copies[job], system.state_folder) == expected(bed, systems[0], jobs[job]), copies[job]

    def checkout(job, start):
        started = start()
        system.checkout(how, job, copies[job], jobs[job])
        bed.read(copies[job], system.state_folder)
        return time.monotonic() - started

    def update(job, start):
        started = start()
        system.update(how, job, copies[job])
        return time.monotonic() - started

    with folders(bed, system, args.jobs) as copies:
        report("checkout", *together(system, args.jobs, checkout))
        if how != "export":
            land_everywhere(bed, systems, rng)
            report("update", *together(system, args.jobs, update))


def expected(bed, git, projects):
    where = bed.clients / "expected"
    where.mkdir()
    sh("git", "-C", git.repo, "archive", "-o", bed.clients / "expected.tar", "main", *projects)
    sh("tar", "-xf", bed.clients / "expected.tar", "-C", where)
    fingerprint = bed.read(where)
    sh("rm", "-r", where, bed.clients / "expected.tar")
    return fingerprint


def lands(bed, system, how, writers, seconds):
    def writer(number, start):
        rng, project, took = random.Random(), bed.projects[number], []
        land = system.lander(how, number, copies[number], project)
        end = start() + seconds
        while (began := time.monotonic()) < end:
            files = bed.edit(rng, project)
            while not (landed := land(files)) and time.monotonic() < end:
                time.sleep(rng.uniform(0, 0.1 * writers))  # only Git turns a writer away
            if landed:
                took.append((time.monotonic() - began, time.monotonic() <= end))
        return took

    with folders(bed, system, writers) as copies:
        head = system.head()
        answers, cpu = together(system, writers, writer)
    landed = [one for mine in answers for one in mine]
    assert system.head() - head == len(landed)
    result(test="land", system=system.name, how=how, writers=writers,
           per_s=sum(in_time for _, in_time in landed) / seconds, **percentiles(took for took, _ in landed),
           starved_writers=answers.count([]), server_cpu_ms=1e3 * cpu / len(landed))


def main():
    parser = flags(__doc__)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--jobs", type=int, default=100)
    parser.add_argument("--writers", type=int, nargs="*", default=[16, 64])
    parser.add_argument("--seconds", type=float, default=10, help="of each test of lands")
    args = parser.parse_args()
    with contextlib.ExitStack() as stack:
        bed, rng = Bed(args, stack), random.Random(args.seed)
        with ThreadPoolExecutor() as pool:
            loading = [pool.submit(Git, bed.source, bed.work), pool.submit(Subversion, bed.source, bed.work),
                       pool.submit(Trunkline, bed.source, bed.work, bed.programs, bed.clients)]
        for loaded in loading:
            if not loaded.exception():
                stack.callback(loaded.result().stop)
        systems = [loaded.result() for loaded in loading]

        # The tests of lands come last, since each system ends them with other files.
        for system in systems * args.runs:
            for how in system.checkouts if args.jobs else []:
                checkouts(bed, systems, system, how, args, rng)
        for system in systems * args.runs:
            for how in system.landers:
                for writers in args.writers:
                    lands(bed, system, how, writers, args.seconds)


if __name__ == "__main__":
    main()
