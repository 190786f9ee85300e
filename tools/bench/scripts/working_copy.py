#!/usr/bin/env python3
"""What a day in a working copy costs, in a repository of 3 million files. Needs FUSE and root.

  mount    On an empty node cache, whose process has yet to start; then reading one deep file.
  status   With 10 edits.
  pull     Of a mount over 1,000 lands, and of a checkout of 4,000 files over 100.
  history  `log PATH` and `blame` of a file with 1,000 revisions.
  idle     The node cache's memory for each of 100 mounts.
  read     4,000 files in a mount, the first, second and third time, against a plain folder.
  write    What a build does in an ignored folder, with and without `bypass`, against a plain folder.
  move     Renaming a folder of 4,000 files that has not been read, and the `status` after it.
  build    The Rust project in --project, imported, built and tested, against a plain folder.

For the project, `cargo info ripgrep@14.1.1` unpacks one under ~/.cargo/registry/src; `cargo fetch` there brings the rest.
Every time is that of a whole process. Prints one JSON line for each measurement.
"""

import contextlib
import os
import random
import re
import shutil
import tempfile
import time
from pathlib import Path

from common import flags, percentiles, result
from systems import Trunkline, sh

PROJECTS = [f"area00/proj{number:03}" for number in range(10)]  # 4,000 files of the usual sizes
SOURCE = Path(__file__).resolve().parents[3]


def timed(step, *argv, **options):
    started = time.perf_counter()
    step(*argv, **options)
    return time.perf_counter() - started


class Day:
    def __init__(self, args, work, trunkline):
        self.args, self.work, self.trunkline, self.rng = args, work, trunkline, random.Random(args.seed)
        self.lander = trunkline.connection_lander(0)
        listing = sh("git", "-C", work / "repo.git", "ls-tree", "-r", "--name-only", "HEAD")
        self.paths = listing.splitlines()

    def cli(self, *argv, **options):
        return self.trunkline.cli("shared", *argv, **options)

    @contextlib.contextmanager
    def copy(self, name, *command):
        self.cli(command[0], self.work / name, *command[1:])
        try:
            yield self.work / name
        finally:
            self.trunkline.release(self.work / name)

    def land(self, count):
        for _ in range(count):
            self.lander({path: f"{self.rng.getrandbits(512):x}\n" for path in self.rng.sample(self.paths, 5)})

    def edit_ten(self, root):
        for path in self.rng.sample(self.paths, 10):
            with open(root / path, "a") as file:
                file.write("an edit\n")

    def mount(self):
        self.land(150)  # so that the view has changes on top of its checkpoint
        mounts, reads, fetched, then_fetched = [], [], [], []
        for _ in range(20):
            self.trunkline.between_tests()
            where = self.work / "mount"
            mounts.append(timed(lambda: fetched.append(self.cli("mount", where)["fetched_bytes"])))
            reads.append(timed(sh, "cat", where / self.rng.choice(self.paths)))
            counters = re.findall(
                r"^trunkline_cache_upstream_bytes_total.* (\d+)$", self.cli("daemon", "status")["metrics"], re.MULTILINE
            )
            then_fetched.append(sum(map(int, counters)))
            self.trunkline.release(where)
        result(test="mount", runs=20, **percentiles(mounts), most_fetched_bytes=max(fetched))
        result(test="first file", runs=20, **percentiles(reads), most_object_bytes=max(then_fetched))

    def status(self):
        with self.copy("mount", "mount") as root:
            self.edit_ten(root)
            assert len(self.cli("status", cwd=root)["changes"]) == 10
            result(test="status", runs=100, **percentiles([timed(self.cli, "status", cwd=root) for _ in range(100)]))

    def pull(self):
        for name, lands, runs, command in ("mount", 1000, 5, ["mount"]), ("checkout", 100, 20, ["checkout", *PROJECTS]):
            with self.copy(name, *command) as root:
                sh("grep", "-rc", "x", *PROJECTS, cwd=root)
                seconds, everywhere = [], self.paths
                (root / PROJECTS[0] / "mine").write_text("not committed\n")
                # A fiftieth of the changes fall within the 4,000 files, as in a repository of 200,000.
                self.paths = everywhere[:4000] + self.rng.sample(everywhere[4000:], 196_000)
                for _ in range(runs):
                    self.land(lands)
                    seconds.append(timed(self.cli, "pull", cwd=root))
                self.paths = everywhere
                result(test=f"pull {name}", lands=lands, runs=runs, **percentiles(seconds))

    def history(self):
        first, again, logs = [], [], []
        for _ in range(3):
            path, lines = (
                f"history/file{self.rng.getrandbits(32)}.rs",
                [f"let name_{at} = {self.rng.getrandbits(96)};\n" for at in range(1000)],
            )
            for _ in range(1000):
                for at in self.rng.sample(range(1, 1000), 2):
                    lines[at] = f"let name_{at} = {self.rng.getrandbits(96)};\n"
                self.lander({path: "".join(lines)})
            one_cache = ("--url", self.trunkline.cluster["url"].split(",")[0])
            first.append(timed(self.cli, "blame", path, *one_cache))
            again += [timed(self.cli, "blame", path, *one_cache) for _ in range(10)]
            logs += [timed(self.cli, "log", path) for _ in range(10)]
            assert len(self.cli("log", path)["lands"]) == 1000
        for name, seconds in ("log", logs), ("blame, first", first), ("blame, again", again):
            result(test=name, runs=len(seconds), **percentiles(seconds))

    def idle(self):
        def resident_bytes():
            status = Path(f"/proc/{self.cli('daemon', 'status')['pid']}/status").read_text()
            return 1024 * int(re.search(r"VmRSS:\s+(\d+)", status)[1])

        self.trunkline.between_tests()
        with contextlib.ExitStack() as stack:
            for number in range(100):
                root = stack.enter_context(self.copy(f"mount{number}", "mount"))
                sh("cat", root / self.rng.choice(self.paths))
                self.cli("status", cwd=root)
            result(test="idle", mounts=100, whole_process_mb_each=resident_bytes() / 100e6)

    def read(self):
        def read_all(root):
            return timed(sh, "grep", "-rc", "x", *PROJECTS, cwd=root)

        rounds = {name: [] for name in ("plain", "first", "second", "third")}
        with self.copy("plain", "checkout", *PROJECTS) as plain:
            for _ in range(10):
                self.trunkline.between_tests()
                with self.copy("mount", "mount") as root:
                    for name, seconds in rounds.items():
                        seconds.append(read_all(plain if name == "plain" else root))
        medians = {f"{name}_ms": percentiles(seconds)["p50_ms"] for name, seconds in rounds.items()}
        result(test="read", runs=10, **medians, second_to_plain=medians["second_ms"] / medians["plain_ms"])

    def write(self):
        steps = {
            "make 4,000 files": f"cp -r {self.work}/plain/area00 copy",
            "write 500 MB": "dd if=/dev/zero of=large bs=1M count=500",
            "remove them": "rm -r copy large",
        }
        with self.copy("plain", "checkout", *PROJECTS) as plain, self.copy("mount", "mount") as root:
            folders = {"plain": plain / "target", "mount": root / "target", "bypassed": root / "out"}
            (root / ".gitignore").write_text("/target\n/out\n")
            for folder in folders.values():
                folder.mkdir()
            self.cli("bypass", "out", cwd=root)
            seconds = {(where, name): [] for where in folders for name in steps}
            for where, name in list(seconds) * 5:
                seconds[where, name].append(timed(sh, *steps[name].split(), cwd=folders[where]))
            for name in steps:
                result(test=name, runs=5, **{f"{where}_ms": percentiles(seconds[where, name])["p50_ms"] for where in folders})

    def move(self):
        moves, statuses = [], []
        for _ in range(5):
            self.trunkline.between_tests()
            with self.copy("mount", "mount") as root:
                (root / "moved").mkdir()
                moves.append(timed(sh, "mv", *PROJECTS, "moved", cwd=root))
                statuses.append(timed(self.cli, "status", cwd=root))
        result(test="move 4,000 files", runs=5, **percentiles(moves))
        result(test="status after that", runs=5, **percentiles(statuses))


def build(args, work):
    source = work / "source"
    shutil.copytree(args.project, source, ignore=shutil.ignore_patterns(".git", "target"))
    with open(source / ".gitignore", "a") as rules:
        rules.write("\n/target\n")
    for command in "init", "add --force .", "-c user.name=Bench -c user.email=bench@example.com commit -m Import":
        sh("git", *command.split(), cwd=source)
    trunkline, test = Trunkline(source, work, args.programs, work), ["cargo", "test", "--offline"]
    try:
        for where in ["plain", "mount", "bypassed"] * args.runs:
            root = work / where
            trunkline.between_tests()
            trunkline.cli("shared", "checkout" if where == "plain" else "mount", root)
            try:
                if where == "bypassed":
                    trunkline.cli("shared", "bypass", "target", cwd=root)
                built, again = (timed(sh, *test, "--no-run", cwd=root) for _ in range(2))
                result(test="build", where=where, build_s=built, again_s=again, test_s=timed(sh, *test, cwd=root))
            finally:
                trunkline.release(root)
    finally:
        trunkline.stop()


def main():
    tests = ["mount", "status", "pull", "history", "idle", "read", "write", "move", "build"]
    parser = flags(__doc__)
    parser.add_argument("tests", nargs="*", default=tests, help="which to run (default: all)")
    parser.add_argument("--project", type=Path, default=SOURCE, help="the Rust project to build (default: this one)")
    parser.add_argument("--runs", type=int, default=3, help="how often to run each, on one cluster")
    parser.set_defaults(files=3_000_000)
    args = parser.parse_args()
    os.environ["TRUNKLINE_CHECKOUT_METHOD"] = "plain"
    args.programs = args.programs.resolve()
    is_clone = (SOURCE / ".git").exists()
    commit = sh("git", "-C", SOURCE, "describe", "--always", "--dirty", "--exclude=*").strip() if is_clone else None
    result(commit=commit, seed=args.seed, files=args.files, cores=len(os.sched_getaffinity(0)))
    with tempfile.TemporaryDirectory(prefix="bench-", dir=args.work) as scratch:
        work = Path(scratch).resolve()
        if "build" in args.tests:
            (work / "build").mkdir()
            build(args, work / "build")
        if days := [name for name in args.tests if name != "build"]:
            sh(
                args.programs / "trunkline-bench",
                "generate",
                "cold",
                "--small-files",
                "--files",
                args.files,
                "--seed",
                args.seed,
                "--out",
                work,
            )
            trunkline = Trunkline(work / "repo.git", work, args.programs, work)
            try:
                day = Day(args, work, trunkline)
                for name in days * args.runs:
                    getattr(day, name)()
            finally:
                trunkline.stop()


if __name__ == "__main__":
    main()
