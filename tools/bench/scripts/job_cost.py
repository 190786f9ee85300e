#!/usr/bin/env python3
"""What a job costs its machine, which has two cores. Prints one JSON line for each measurement.

warm       The CPU of checkout + read + release on a warm machine, each job at a new number, against that of
           only reading a plain copy of such files. The node cache's CPU counts. The jobs are all the `same`,
           or `mixed` from the projects that the machine holds, or name `scattered` files of those.
move       The time to move a checkout to the head after 100 lands.
scattered  What a job of scattered files fetches, against the compressed bytes of the contents that it lacks.
pile-up    The time until read of four jobs that start within 0.3 s, with a cache of 10% of the head.
old        The time of a job on an empty machine at a number 2,000 lands old, against one at the head.
"""

import contextlib
import os
import random
import re
import resource
import statistics
import time
from concurrent.futures import ThreadPoolExecutor

from common import Bed, flags, percentiles, result
from systems import Trunkline, cpu_seconds, sh

FILES_IN_PROJECT = 400
MEAN_FILE_BYTES = 9_800
# What an object costs on the wire beside its compressed form.
FRAMING_BYTES = 35


def children_cpu_s():
    return sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])


class Machine:
    def __init__(self, bed, trunkline, rng, repeats):
        self.bed, self.trunkline, self.rng, self.repeats = bed, trunkline, rng, repeats
        self.where, self.lander = bed.clients / "job", trunkline.connection_lander(0)

    def land(self, count, projects):
        for _ in range(count):
            self.lander(self.bed.edit(self.rng, self.rng.choice(projects)))

    def daemon(self):
        return self.trunkline.cli("shared", "daemon", "status")

    @contextlib.contextmanager
    def checked_out(self, paths, *flags, where=None):
        try:
            yield self.trunkline.cli("shared", "checkout", where or self.where, *flags, *paths)
        finally:
            self.trunkline.release(where or self.where)

    def cost(self, step):
        """The CPU of the processes that `step` runs, and its wall time."""
        cpu, began = children_cpu_s(), time.monotonic()
        step()
        return children_cpu_s() - cpu, time.monotonic() - began

    def job(self, paths, *flags, where=None):
        """Gives the moment when all was read."""
        with self.checked_out(paths, *flags, where=where):
            self.bed.read(where or self.where)
            return time.monotonic()

    def scatter(self, projects, files):
        return self.rng.sample([path for project in projects for path in self.bed.paths[project]], files)

    def warm(self, kind, files):
        count = files // FILES_IN_PROJECT
        held = self.rng.sample(self.bed.projects, count if kind == "same" else max(2 * count, 50))
        draw = (lambda: self.scatter(held, files)) if kind == "scattered" else (lambda: self.rng.sample(held, count))
        with self.checked_out(draw(), "--method=plain"):
            os.sync()
            self.bed.read(self.where)
            floor = statistics.mean(self.cost(lambda: self.bed.read(self.where))[0] for _ in range(5))
        self.job(held)
        time.sleep(2)
        daemon = [self.daemon()["pid"]]
        daemon_before, costs = cpu_seconds(daemon), []
        for paths in [draw() for _ in range(self.repeats)]:
            self.land(1, held)
            costs.append(self.cost(lambda: self.job(paths))[0])
        time.sleep(2)  # work that the node cache puts off counts too
        daemon_cpu, commands_cpu = (cpu_seconds(daemon) - daemon_before) / self.repeats, statistics.mean(costs)
        result(
            test="warm",
            jobs=kind,
            files=files,
            reading_ms=1e3 * floor,
            commands_ms=1e3 * commands_cpu,
            daemon_ms=1e3 * daemon_cpu,
            ratio=(commands_cpu + daemon_cpu) / floor,
        )

    def move(self, files):
        projects, took = self.rng.sample(self.bed.projects, files // FILES_IN_PROJECT), []
        with self.checked_out(projects):
            os.sync()
            for _ in range(self.repeats):
                self.land(100, self.bed.projects)
                took.append(self.cost(lambda: self.trunkline.update(None, 0, self.where))[1])
            moved = self.bed.read(self.where)
        with self.checked_out(projects):
            assert self.bed.read(self.where) == moved, "a moved checkout differs from a fresh one"
        result(test="move", files=files, **percentiles(took))

    def scattered(self, files):
        """Comes before any land, since Git says which contents are distinct."""

        def fetched():
            metrics = self.daemon()["metrics"]
            return [
                int(re.search(rf"^trunkline_cache_upstream_{it}_total\S* (\d+)", metrics, re.MULTILINE)[1])
                for it in ("objects", "bytes")
            ]

        listing = sh("git", "-C", self.bed.source, "ls-tree", "-r", "HEAD").splitlines()
        blobs = {path: blob for _, _, blob, path in map(str.split, listing)}
        paths = self.scatter(self.bed.projects, files)
        held, lacked = paths[: files // 2], paths[files // 2 :]
        self.job(held)
        before = fetched()
        with self.checked_out(paths) as answer:
            objects, wire_bytes = (after - it for after, it in zip(fetched(), before))
        lacked_objects = len({blobs[path] for path in lacked} - {blobs[path] for path in held})
        result(
            test="scattered",
            files=files,
            objects_ratio=objects / lacked_objects,
            bytes_ratio=answer["fetched_bytes"] / (wire_bytes - FRAMING_BYTES * objects),
        )

    def pile_up(self, files):
        """Projects are Zipf-popular, and one job in twenty names scattered files."""
        projects = self.bed.projects
        weights = [1 / rank for rank in range(1, len(projects) + 1)]
        options = f"--at={self.trunkline.head()}", f"--cache-bytes={len(projects) * FILES_IN_PROJECT * MEAN_FILE_BYTES // 10}"

        def draw(number):
            chosen = set()
            while len(chosen) < files // FILES_IN_PROJECT:
                chosen.update(self.rng.choices(projects, weights))
            return self.scatter(projects, files) if number % 20 == 10 else chosen

        def job(slot, paths, due):
            time.sleep(max(0, due - time.monotonic()))
            return self.job(paths, *options, where=self.bed.clients / f"job{slot}") - due

        for number in range(6):
            self.job(draw(number), *options)
        daemon, took = [self.daemon()["pid"]], []
        time.sleep(1)
        cpu_before = cpu_seconds(daemon) + children_cpu_s()
        with ThreadPoolExecutor(4) as pool:
            for first in range(0, 8 * self.repeats, 4):
                jobs = [draw(first + slot) for slot in range(4)]
                took += pool.map(job, range(4), jobs, [time.monotonic() + 0.3 * self.rng.random() for _ in jobs])
                time.sleep(0.3)
        time.sleep(1)
        cpu = (cpu_seconds(daemon) + children_cpu_s() - cpu_before) / len(took)
        result(test="pile-up", cpu_ms=1e3 * cpu, mean_ms=1e3 * statistics.mean(took), **percentiles(took))

    def old(self, files):
        projects = self.rng.sample(self.bed.projects, files // FILES_IN_PROJECT)
        numbers = {"old": self.trunkline.head()}
        self.land(2_000, self.bed.projects)
        numbers["head"], took = self.trunkline.head(), {"old": [], "head": []}
        for _ in range(self.repeats + 1):
            for name, number in numbers.items():
                self.trunkline.between_tests()
                began = time.monotonic()
                took[name].append(self.job(projects, "--at", number) - began)
        old, head = (percentiles(took[name][1:])["p50_ms"] for name in numbers)  # the first warms the region
        result(test="old", files=files, old_p50_ms=old, head_p50_ms=head, ratio=old / head)


def main():
    parser = flags(__doc__)
    parser.add_argument("--job-files", type=int, nargs="+", default=[4_000, 60_000])
    parser.add_argument("--repeats", type=int, default=20)
    parser.add_argument(
        "--methods", nargs="+", default=["volatile"], help="of checking out; each gets every test but `scattered`"
    )
    parser.add_argument("--tests", nargs="+", help="only these")
    args = parser.parse_args()
    with contextlib.ExitStack() as stack:
        bed, cores = Bed(args, stack), sorted(os.sched_getaffinity(0))
        os.sched_setaffinity(0, cores[:-2] or cores)
        trunkline = Trunkline(bed.source, bed.work, bed.programs, bed.clients)
        stack.callback(trunkline.stop)
        os.sched_setaffinity(0, cores[-2:])
        machine, usual = Machine(bed, trunkline, random.Random(args.seed), args.repeats), args.job_files[0]
        tests = [(machine.scattered, usual), (machine.pile_up, usual), (machine.warm, "scattered", usual)]
        for files in args.job_files:
            tests += [(machine.warm, "same", files), (machine.warm, "mixed", files), (machine.move, files)]
        for method in args.methods:
            os.environ["TRUNKLINE_CHECKOUT_METHOD"] = method
            result(method=method)
            for test, *arguments in tests + [(machine.old, usual)]:
                is_too_late = test == machine.scattered and method != args.methods[0]
                if not is_too_late and (not args.tests or test.__name__.replace("_", "-") in args.tests):
                    trunkline.between_tests()
                    test(*arguments)


if __name__ == "__main__":
    main()
