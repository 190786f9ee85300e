#!/usr/bin/env python3
"""What one job costs its machine, one job at a time. Prints one JSON line for each measurement.

  warm    The CPU of checkout + read + release on a warm machine, each job at a new number, against
          that of only reading a plain copy of the same files. The node cache's CPU counts.
  move    The time to move a checkout to the head after 100 lands.
  old     The time of a job on an empty machine at a number 2,000 lands old, against one at the head.
"""
import contextlib
import random
import resource
import time

from common import Bed, flags, percentiles, result
from systems import Trunkline, cpu_seconds, sh

FILES_IN_PROJECT = 400


class Machine:
    def __init__(self, bed, trunkline, rng):
        self.bed, self.trunkline, self.rng = bed, trunkline, rng
        self.where, self.lander = bed.clients / "job", trunkline.connection_lander(0)

    def land(self, count, projects):
        for _ in range(count):
            self.lander(self.bed.edit(self.rng, self.rng.choice(projects)))

    @contextlib.contextmanager
    def checked_out(self, projects, *flags):
        self.trunkline.cli("shared", "checkout", self.where, *flags, *projects)
        try:
            yield
        finally:
            self.trunkline.release(self.where)

    def cost(self, step):
        """The CPU of the processes that `step` runs, and its wall time."""
        def children():
            return sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
        cpu, began = children(), time.monotonic()
        step()
        return children() - cpu, time.monotonic() - began

    def job(self, projects, *flags):
        with self.checked_out(projects, *flags):
            self.bed.read(self.where)

    def warm(self, projects, repeats):
        plain = self.bed.clients / "plain"
        with self.checked_out(projects):
            sh("cp", "-r", self.where, plain)
        floor = sum(self.cost(lambda: self.bed.read(plain))[0] for _ in range(repeats)) / repeats
        sh("rm", "-r", plain)
        self.job(projects)
        daemon = [self.trunkline.cli("shared", "daemon", "status")["pid"]]
        daemon_before, costs = cpu_seconds(daemon), []
        for _ in range(repeats):
            self.land(1, projects)
            costs.append(self.cost(lambda: self.job(projects)))
        time.sleep(3)  # work that the node cache puts off counts too
        daemon_cpu = (cpu_seconds(daemon) - daemon_before) / repeats
        commands_cpu = sum(cpu for cpu, _ in costs) / repeats
        result(test="warm", files=len(projects) * FILES_IN_PROJECT, only_reading_cpu_ms=1e3 * floor,
               commands_cpu_ms=1e3 * commands_cpu, node_cache_cpu_ms=1e3 * daemon_cpu,
               ratio=(commands_cpu + daemon_cpu) / floor, **percentiles(wall for _, wall in costs))

    def move(self, projects, repeats):
        took = []
        with self.checked_out(projects):
            for _ in range(repeats):
                self.land(100, self.bed.projects)
                took.append(self.cost(lambda: self.trunkline.update(None, 0, self.where))[1])
            moved = self.bed.read(self.where)
        with self.checked_out(projects):
            assert self.bed.read(self.where) == moved, "a moved checkout differs from a fresh one"
        result(test="move", files=len(projects) * FILES_IN_PROJECT, **percentiles(took))

    def old(self, projects, repeats):
        numbers = {"old": self.trunkline.head()}
        self.land(2_000, self.bed.projects)
        numbers["head"], took = self.trunkline.head(), {"old": [], "head": []}
        for _ in range(repeats + 1):
            for name, number in numbers.items():
                self.trunkline.between_tests()
                took[name].append(self.cost(lambda: self.job(projects, "--at", number))[1])
        old, head = (percentiles(took[name][1:])["p50_ms"] for name in numbers)  # the first warms the region
        result(test="old", files=len(projects) * FILES_IN_PROJECT, old_p50_ms=old, head_p50_ms=head, ratio=old / head)


def main():
    parser = flags(__doc__)
    parser.add_argument("--job-files", type=int, nargs="+", default=[4_000, 60_000])
    parser.add_argument("--repeats", type=int, default=20)
    args = parser.parse_args()
    with contextlib.ExitStack() as stack:
        bed, rng = Bed(args, stack), random.Random(args.seed)
        trunkline = Trunkline(bed.source, bed.work, bed.programs, bed.clients)
        stack.callback(trunkline.stop)
        machine = Machine(bed, trunkline, rng)
        jobs = [rng.sample(bed.projects, files // FILES_IN_PROJECT) for files in args.job_files]
        for projects in jobs:
            trunkline.between_tests()
            machine.warm(projects, args.repeats)
            machine.move(projects, args.repeats)
        machine.old(jobs[0], args.repeats)


if __name__ == "__main__":
    main()
