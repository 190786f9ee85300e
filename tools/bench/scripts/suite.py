#!/usr/bin/env python3
"""Plays the one-machine workloads, several to an import. Prints one JSON line for each.

  compare    The import, `lands` and a small `burst`: with --baseline if it is given, then with this build.
  bursts     The standard burst and the hard bursts, scaled to one machine of 32 cores. Needs root and bubblewrap.
  load       `lands` at rising rates, with write-behind drained before each.
  ceiling    `ceiling` at each of --ceiling-rates.
  peak       `peak`, with its 23,000 writers split over two replayers.
  big        `lands` alone, then beside a change of 50,000 files, then beside a file of 1 GiB. Needs root.
  big_file   Only the last of those.
  apart      The file of 1 GiB again, with the jobs on half of the cores and all else on the other half.
  history    Bases 1 and 100,000 lands old by turns, after each of --histories more lands.
  huge       `huge`; give it --files 3000000.

Each starts a new cluster, unless --one-cluster is given. Latencies are [p50, p99, worst] in milliseconds.
"""

import contextlib
import json
import os
import re
import ssl
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path

from common import flags, result
from systems import sh

CORES = sorted(os.sched_getaffinity(0))
SETTLE_MS = 5000  # for write-behind, between the lands that make a history and those that are timed
# Ten CI machines of 2 cores leave 12 of 32 cores to the servers. The lands end soon after the last job is due.
TEN_MACHINES = "--scale 0.105 --writers 2300 --seconds 16"
BURSTS = {
    "burst": "--scale 0.0105 --writers 2300 --bursts 2 --spacing-s 11 --seconds 25",
    "unprivileged": "--scale 0.0105 --writers 2300 --bursts 1 --spacing-s 11 --seconds 14",
    "move": TEN_MACHINES,
    "asset": TEN_MACHINES,
    "crowded": "--scale 0.143 --writers 2300 --seconds 16",
    "real-size": TEN_MACHINES,
    "sweep": TEN_MACHINES,
    "surge": "--seconds 10",
}


def spread(latency):
    figures = (latency[key] for key in ("p50_ms", "p99_ms", "worst_ms"))
    return [round(it, 1) if isinstance(it, float) else it for it in figures]


def digest(report):
    """The figures of a report that the targets speak of."""
    lands, jobs, roles = report["lands"], report["jobs"], report["roles"]
    backlog = [int(second["write_behind_backlog"]) for second in report["timeline"]]
    elections = sum(count for name, count in roles["replica"]["counters"].items() if "elections_total" in name)
    line = {
        "wrong": report["wrong"],
        "failed": report["failed"],
        "writers": lands["writers_connected"],
        "accepted_per_s": lands["accepted_per_s"],
        "refused": lands["refused"],
        "land": spread(lands),
        "readable": spread(report["readable"][0]),
        "backlog_peak": max(backlog),
        "elections": int(elections),
        "small_land": spread(lands["small_by_region"][0]),
        "retries": lands["retries"],
        "peak_mib": {role: roles[role]["peak_bytes"] >> 20 for role in ("replica", "cache")},
    }
    if len(backlog) >= 30:
        line.update(backlog_each_10_s=backlog[9::10])
    if burst := report.get("burst"):
        line.update(burst_jobs=burst["count"], burst=spread(burst), machine_cpu_ms=report["cpu_ms_per_job"])
    if lands["huge"]["count"]:
        line.update(huge_land_ms=spread(lands["huge"])[2])
    if jobs["count"] > 1:  # a run of lands has one job, to check the head
        line.update(
            jobs=jobs["count"],
            job=spread(jobs),
            job_cpu_ms={role: roles[role]["cpu_ms_per_job"] for role in ("job", "node_cache", "cache")},
        )
    else:
        line.update(land_cpu_ms={role: roles[role]["cpu_ms_per_land"] for role in ("replica", "cache")})
    if examples := report["wrong_examples"] + report["failure_examples"]:
        line.update(example=str(examples[0])[:200])
    return line


def peak_mib(pid):
    """The most memory that a process has held, or 0 once it has ended."""
    with contextlib.suppress(OSError, TypeError):
        return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) >> 10
    return 0


def scratch(parent, is_kept):
    if is_kept:
        return contextlib.nullcontext(tempfile.mkdtemp(prefix="bench-", dir=parent))
    return tempfile.TemporaryDirectory(prefix="bench-", dir=parent)


class Cluster:
    """A running cluster of one build."""

    def __init__(self, suite, program, dir):
        self.suite, self.program, self.dir, self.file = suite, program, dir, dir / "cluster.json"
        self.address, self.played = json.loads(self.file.read_text()), 0
        self.flags = ["--cluster", self.file, "--trunkline", program, "--work-dir", suite.args.clients or dir]

    def take_in(self, repo):
        began, importer_mib = time.monotonic(), 0
        settings = {f"TRUNKLINE_{name.upper()}": self.address[name] for name in ("url", "token", "ca")}
        settings["TRUNKLINE_CACHE_DIR"] = str(self.dir / "importer")
        command = ["env", *map("=".join, settings.items()), self.program, "--json", "import", "git", repo]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as importer:
            while importer.poll() is None:
                importer_mib = max(importer_mib, peak_mib(importer.pid))
                time.sleep(0.05)
            assert importer.returncode == 0, "the import failed"
            self.imported_head = json.load(importer.stdout)["head"]
        seconds = time.monotonic() - began
        self.imported = {
            "seconds": seconds,
            "until_stored_s": seconds + self.drain(),
            "importer_mib": importer_mib,
            "server_mib": max(peak_mib(node["pid"]) for node in self.address["nodes"]),
        }

    def backlog(self, node):
        request = urllib.request.Request(node["url"] + "/metrics")
        request.add_header("Authorization", f"Bearer {self.address['token']}")
        with urllib.request.urlopen(request, context=ssl.create_default_context(cafile=self.address["ca"])) as answer:
            return sum(map(float, re.findall(r"^trunkline_write_behind_backlog (\S+)", answer.read().decode(), re.MULTILINE)))

    def drain(self):
        """Waits until the blob store has everything, and returns the seconds that took."""
        began = time.monotonic()
        while any(self.backlog(node) for node in self.address["nodes"] if node["role"] == "replica"):
            assert time.monotonic() - began < 300, "write-behind did not drain in five minutes"
            time.sleep(0.2)
        return time.monotonic() - began

    def trace(self, workload):
        self.played += 1  # a seed's change ids land only once
        self.suite.generate(*workload, "--seed", self.suite.seed + self.played, "--trace-only", "--out", self.dir)
        return ["--trace", self.dir / "trace.jsonl"]

    def checked(self, *command):
        """The report, which is written before a wrong answer makes the command fail."""
        file = self.dir / f"report{self.played}.json"
        try:
            sh(self.suite.bench, *command, "--repo", self.suite.repo, "--report", file)
        except RuntimeError:
            if not file.exists():
                raise
        return json.loads(file.read_text())

    def replay(self, *workload):
        trace = self.trace(workload)
        warm_up_ms = json.loads((self.dir / "workload.json").read_text())["warm_up_ms"]
        containers = ["--containers"] if workload[0] == "unprivileged" else []
        return self.checked("replay", *trace, *self.flags, *containers, "--warm-up-ms", warm_up_ms)

    def replay_in_slices(self, workload, lead_s, *parts):
        """Each part is a replayer's cores and flags."""
        trace, start_at = self.trace(workload), time.time() + lead_s
        records, slices = [self.dir / f"record{number}" for number in range(len(parts))], []
        for record, (cores, *own) in zip(records, parts):
            command = [
                "taskset",
                "-c",
                ",".join(map(str, cores)),
                self.suite.bench,
                "slice",
                *trace,
                *self.flags,
                "--start-at",
                start_at,
                "--linger-s",
                1,
                "--record",
                record,
                *own,
            ]
            command += [] if slices else ["--audit", self.imported_head]
            slices.append(subprocess.Popen(map(str, command), stdout=subprocess.DEVNULL))
        assert not any(it.wait() for it in slices), "a replayer failed"
        return self.checked("merge", *trace, *records)

    def replay_after(self, filling, *workload):
        """Plays two workloads as one trace, since no base may be older than its run. The first is not scored."""
        first = self.trace(filling)[1].read_text().splitlines()
        first = [line for line in first if '"op":"land"' in line]
        pause_ms = json.loads(first[-1])["at_ms"] + 1
        file = self.trace(workload)[1]
        second = [json.loads(line) for line in file.read_text().splitlines()]
        second = [json.dumps(event | {"at_ms": event["at_ms"] + pause_ms + SETTLE_MS}) for event in second]
        file.write_text("\n".join(first + second))
        (self.dir / "workload.json").unlink()
        return self.checked("replay", "--trace", file, *self.flags, "--warm-up-ms", pause_ms)


class Suite:
    """One generated repository, and the tests that use it."""

    def __init__(self, args, work):
        self.args, self.work, self.seed, self.repo = args, work, args.seed, work / "repo.git"
        self.bench, self.program = (args.programs.resolve() / name for name in ("trunkline-bench", "trunkline"))
        self.shared = None
        self.generate("lands", "--seed", self.seed, "--out", work)

    def generate(self, *workload):
        sh(
            self.bench,
            "generate",
            *workload,
            "--files",
            self.args.files,
            "--repo-seed",
            self.seed,
            *["--small-files"] * self.args.small_files,
        )

    def seconds(self, usual):
        return "--seconds", self.args.seconds or usual

    @contextlib.contextmanager
    def cluster(self, program=None):
        if self.shared:
            self.shared.drain()
            sh("sync")
            yield self.shared
            return
        program = program or self.args.servers or self.program
        with scratch(self.work, self.args.keep) as dir:
            sh("sync")
            sh(program, "up", "--detach", "--tls", "--port", 0, "--dir", dir + "/cluster")
            try:
                if self.args.cache_disk_bytes:
                    sh(program, "down", "--dir", dir + "/cluster")
                    setting = f"disk_bytes = {self.args.cache_disk_bytes}"
                    for file in Path(dir).glob("cluster/cache-*/node.toml"):
                        file.write_text(re.sub(r"disk_bytes = \d+", setting, file.read_text()))
                    sh(program, "up", "--detach", "--dir", dir + "/cluster")
                cluster = Cluster(self, program, Path(dir) / "cluster")
                cluster.take_in(self.repo)
                result(test="import", **cluster.imported)
                sh("sync")
                yield cluster
            finally:
                sh(program, "down", "--dir", dir + "/cluster")

    def compare(self):
        builds = {"baseline": self.args.baseline.resolve()} if self.args.baseline else {}
        for build, program in (builds | {"new": self.program}).items():
            with self.cluster(program) as cluster:
                result(test="lands", build=build, **digest(cluster.replay("lands", *self.seconds(15))))
                sh(self.bench, "warm", *cluster.flags)
                burst = cluster.replay("burst", "--scale", 0.015, "--bursts", 1, "--spacing-s", 4)
                result(test="burst", build=build, **digest(burst))

    def bursts(self) -> None:
        with self.cluster() as cluster:
            sh(self.bench, "warm", *cluster.flags)
            for name in self.args.bursts:
                cluster.drain()
                began = time.monotonic()
                try:
                    figures = digest(cluster.replay(name, *BURSTS[name].split()))
                except RuntimeError as error:  # the other bursts can still use the import
                    figures = {"error": str(error)}
                result(test=name, seconds=time.monotonic() - began, **figures)

    def load(self):
        with self.cluster() as cluster:
            for rate in self.args.load_rates:
                report = cluster.replay("lands", "--rate", rate, *self.seconds(10))
                result(test="load", offered_per_s=rate, **digest(report))
                cluster.drain()

    def ceiling(self):
        with self.cluster() as cluster:
            for rate in self.args.ceiling_rates:
                cluster.drain()
                report = cluster.replay("ceiling", "--rate", rate, *self.seconds(10))
                result(test="ceiling", offered_per_s=rate, **digest(report))

    def peak(self):
        with self.cluster() as cluster:
            # One process may not open enough files for all.
            parts = [CORES, "--writers", "0/2", "--machines", "0/1"], [CORES, "--writers", "1/2"]
            result(test="peak", **digest(cluster.replay_in_slices(["peak", *self.seconds(60)], 10, *parts)))

    def big_file(self):
        self.big([("big-file", 20)])

    def big(self, steps=(("lands", 15), ("big-change", 12), ("big-file", 20))):
        # Jobs share the large file through a mount. A hundred copies of it would measure the disk.
        os.environ["TRUNKLINE_CHECKOUT_METHOD"] = "overlay"
        with self.cluster() as cluster:
            for name, seconds in steps:
                cluster.drain()
                result(test=name, **digest(cluster.replay(name, *self.seconds(seconds))))

    def apart(self):
        os.environ["TRUNKLINE_CHECKOUT_METHOD"] = "overlay"
        ours, theirs = CORES[: len(CORES) // 2], CORES[len(CORES) // 2 :]
        with self.cluster() as cluster:
            for node in cluster.address["nodes"]:
                sh("taskset", "--all-tasks", "--cpu-list", "--pid", ",".join(map(str, ours)), node["pid"])
            parts = [ours, "--writers", "0/1"], [theirs, "--machines", "0/1"]
            result(test="apart", **digest(cluster.replay_in_slices(["big-file", *self.seconds(20)], 2, *parts)))

    def history(self):
        with self.cluster() as cluster:
            for count in self.args.histories:
                cluster.drain()
                filling = ["old-bases", "--rate", self.args.fill_rate, "--seconds", count / self.args.fill_rate]
                report = cluster.replay_after(filling, "old-bases", "--rate", 500, *self.seconds(10))
                by_age = {age: spread(it) for age, it in report["lands"]["by_base_age"].items() if it["count"] > 100}
                result(test="history", after=count, by_base_age=by_age, **digest(report))

    def huge(self):
        with self.cluster() as cluster:
            result(test="huge", **digest(cluster.replay("huge", *self.seconds(30))))


def main():
    parser = flags(__doc__)
    tests = ["compare", "bursts", "load", "ceiling", "peak", "big", "big_file", "apart", "history", "huge"]
    parser.add_argument("tests", nargs="+", choices=tests)
    parser.add_argument("--bursts", nargs="+", choices=BURSTS, default=BURSTS, help="play only these bursts")
    parser.add_argument("--baseline", type=Path, help="an older trunkline program")
    parser.add_argument("--servers", type=Path, help="the trunkline program to measure, if not this build's")
    parser.add_argument("--cache-disk-bytes", type=int, help="for each regional cache, where the disk is short")
    parser.add_argument("--one-cluster", action="store_true", help="import once for all the tests")
    parser.add_argument("--keep", action="store_true", help="leave all data behind; deleting it can take minutes")
    parser.add_argument("--small-files", action="store_true", help="see `trunkline-bench generate --help`")
    parser.add_argument("--histories", type=int, nargs="+", default=[110_000, 1_000_000])
    parser.add_argument("--fill-rate", type=int, default=10_000, help="lands a second that make those histories")
    parser.add_argument("--seconds", type=float, help="of lands, in place of each test's own")
    parser.add_argument("--load-rates", type=int, nargs="+", default=[80, 500, 1_000, 2_000, 4_000, 8_000])
    parser.add_argument("--ceiling-rates", type=int, nargs="+", default=[10_000])
    args = parser.parse_args()
    with scratch(args.work, args.keep) as work, contextlib.ExitStack() as stack:
        suite = Suite(args, Path(work).resolve())
        result(seed=args.seed, files=args.files)
        if args.one_cluster:
            suite.shared = stack.enter_context(suite.cluster())
        for test in args.tests:
            getattr(suite, test)()


if __name__ == "__main__":
    main()
