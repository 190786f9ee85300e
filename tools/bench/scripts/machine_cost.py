#!/usr/bin/env python3
"""Measures what a job costs its machine, by each checkout method, on two cores.

    cargo build --release && sudo tools/bench/scripts/machine_cost.py /tmp/machine

It brings up a cluster with TLS in that folder, on the other cores, and imports the standard burst's
repository. The jobs are that burst's. CPU is that of `checkout`, the reader, `release` and the node
cache; the floor is the reader alone, on plain files in the page cache. Figures are means for one job.
"""

import argparse
import json
import os
import resource
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SCENARIOS = {
    "warm": "the same 4,000 files again and again",
    "warm-large": "the same 60,000 files again and again",
    "steady": "about a job a second, with a cache of 10% of the head",
    "scattered": "the same, with only the jobs that name 4,000 single files",
    "empty": "the first job on a machine",
    "pile-up": "four jobs at once on an empty machine",
}

# The reader's allocator would clear a huge page for the few kilobytes that it needs.
os.environ["MIMALLOC_ALLOW_THP"] = "0"


def run(*command, **options):
    command = [str(word) for word in command]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, **options).stdout


def children_cpu_s():
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


class Machine:
    """A node cache, and the bill of the jobs that use it."""

    def __init__(self, folder, method, cache_bytes):
        self.folder = folder
        self.env = os.environ | {
            "TRUNKLINE_CACHE_DIR": str(folder / "cache"),
            "TRUNKLINE_CACHE_BYTES": str(cache_bytes),
            "TRUNKLINE_CHECKOUT_METHOD": method,
        }
        folder.mkdir()

    def trunkline(self, *words, **options):
        return json.loads(run("trunkline", "--json", *words, env=self.env, **options))

    def checkout(self, name, paths, head):
        listed = "\n".join(paths).encode()
        return self.trunkline("checkout", self.folder / name, f"--at={head}", "--paths-from=-", input=listed)

    def job(self, name, paths, head, pause_s=0):
        time.sleep(pause_s)
        started = time.monotonic()
        fetched_bytes = self.checkout(name, paths, head)["fetched_bytes"]
        run("trunkline-bench", "read", self.folder / name)
        took_s = time.monotonic() - started
        self.trunkline("release", "--force", self.folder / name)
        return took_s, fetched_bytes

    def daemon_cpu_s(self):
        """Waits until it has finished clearing up."""
        pid, last = self.trunkline("daemon", "status").get("pid"), None
        while pid:
            # The id of another process's CPU clock, as clock_getcpuclockid(3) makes it.
            used_s = time.clock_gettime((~pid << 3) | 2)
            if last and used_s - last < 0.001:
                return used_s
            last = used_s
            time.sleep(0.5)
        return 0

    def bill(self, jobs, head, at_once=1, pause_s=0):
        daemon_s, children_s = self.daemon_cpu_s(), children_cpu_s()
        with ThreadPoolExecutor(at_once) as pool:
            done = list(pool.map(lambda job: self.job(f"job{job[0]}", job[1], head, pause_s), enumerate(jobs)))
        children_s, daemon_s = children_cpu_s() - children_s, self.daemon_cpu_s() - daemon_s
        return [(took_s, fetched, children_s / len(jobs), daemon_s / len(jobs)) for took_s, fetched in done]

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for job in self.folder.glob("job*"):
            self.trunkline("release", "--force", job)
        self.trunkline("daemon", "stop")
        shutil.rmtree(self.folder)


def floor_s(folder, paths, head):
    with Machine(folder, "plain", 0) as machine:
        machine.checkout("job", paths, head)
        run("trunkline-bench", "read", folder / "job")
        before_s = children_cpu_s()
        for _ in range(5):
            run("trunkline-bench", "read", folder / "job")
        return (children_cpu_s() - before_s) / 5


def measure(scenario, folder, method, jobs, head, cache_bytes):
    """Gives each job's bill, and the floor if the jobs are all alike."""
    if scenario.startswith("warm"):
        projects = sorted({path for job in jobs for path in job if path.endswith("/")})
        paths, count = (projects[:10], 20) if scenario == "warm" else (projects[:150], 5)
        with Machine(folder, method, 1 << 32) as machine:
            machine.job("job", paths, head)
            bills = machine.bill([paths] * count, head)
        return bills, floor_s(folder, paths, head)
    if scenario in ("steady", "scattered"):
        timed = jobs[10:35] if scenario == "steady" else [job for job in jobs if len(job) > 1000][:12]
        with Machine(folder, method, cache_bytes) as machine:
            machine.bill(jobs[:10], head)
            return machine.bill(timed, head, pause_s=0.8), None
    bills, at_once = [], 1 if scenario == "empty" else 4
    for first in range(0, 8 * at_once, at_once):
        with Machine(folder, method, cache_bytes) as machine:
            bills += machine.bill(jobs[first : first + at_once], head, at_once)
    return bills, None


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--bin", type=Path, default=Path(__file__).resolve().parents[3] / "target/release")
    parser.add_argument("--methods", nargs="+", default=["plain", "overlay"])
    parser.add_argument(
        "--scenarios",
        nargs="+",
        choices=SCENARIOS,
        default=list(SCENARIOS),
        metavar="NAME",
        help="\n".join(f"{n}: {s}" for n, s in SCENARIOS.items()).replace("%", "%%"),
    )
    parser.add_argument("--keep", action="store_true", help="leave the cluster up, for the next run")
    options = parser.parse_args()
    folder, cores = options.folder.resolve(), sorted(os.sched_getaffinity(0))
    workload, cluster = folder / "workload", folder / "cluster"
    os.environ["PATH"] = f"{options.bin.resolve()}:{os.environ['PATH']}"
    os.environ |= {"TRUNKLINE_CONFIG": str(cluster / "client.toml"), "TRUNKLINE_CACHE_DIR": str(folder / "cache")}

    os.sched_setaffinity(0, cores[:-2] or cores)
    if not workload.exists():
        run("trunkline-bench", "generate", "burst", "--seed=1", "--scale=0.01", "--out", workload)
    run("trunkline", "up", "--detach", "--tls", "--port=0", "--dir", cluster)
    try:
        head = json.loads(run("trunkline", "--json", "import", "git", workload / "repo.git"))["head"]
        run("trunkline-bench", "warm", "--cluster", cluster / "cluster.json")
        os.sync()
        events = map(json.loads, (workload / "trace.jsonl").read_text().splitlines())
        # The lands are not played, so the files that they bring are left out.
        jobs = [event["paths"][: -1 if event["after"] else None] for event in events if event["op"] == "checkout"]
        cache_bytes = json.loads((workload / "workload.json").read_text())["node_cache_bytes"]

        os.sched_setaffinity(0, cores[-2:])
        print("scenario   method   CPU ms (daemon) x floor  until read ms  fetched MB")
        for scenario in options.scenarios:
            for method in options.methods:
                bills, floor = measure(scenario, folder / "machine", method, jobs, head, cache_bytes)
                took_s, fetched, children_s, daemon_s = (sum(column) / len(bills) for column in zip(*bills))
                ratio = f"{(children_s + daemon_s) / floor:.2f}" if floor else "-"
                print(
                    f"{scenario:10} {method:8} {(children_s + daemon_s) * 1e3:6.1f} {daemon_s * 1e3:8.1f} "
                    f"{ratio:>7} {took_s * 1e3:14.1f} {fetched / 1e6:11.2f}",
                    flush=True,
                )
    finally:
        if not options.keep:
            run("trunkline", "down", "--dir", cluster)


main()
