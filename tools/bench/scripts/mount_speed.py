#!/usr/bin/env python3
"""Compares a mount with a plain checkout of the same generated files. Needs FUSE, `make` and `cc`.

It starts a cluster of its own with the given binary, which may be of release 0.1.0 or later.
The last line holds the medians in milliseconds, and the ratio of the mount's to the checkout's.
"""

import argparse
import contextlib
import json
import os
import random
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

FILES_PER_FOLDER = 20
SOURCES = 100
HEADERS = 60
EDITS = 10
REPEATS = 5


class Bench:
    def __init__(self, program: Path, top: Path) -> None:
        self.program, self.top = program, top
        self.env = {name: value for name, value in os.environ.items() if not name.startswith("TRUNKLINE_")}
        self.env["TRUNKLINE_CACHE_DIR"] = str(top / "cache")
        self.results: dict[str, float] = {}

    def run(self, folder: Path, *argv: str | Path) -> bytes:
        return subprocess.run(argv, cwd=folder, env=self.env, check=True, stdout=subprocess.PIPE).stdout

    def cli(self, folder: Path, *argv: str | Path) -> bytes:
        done = subprocess.run([self.program, *argv], cwd=folder, env=self.env, capture_output=True, check=False)
        assert done.returncode == 0, done.stderr.decode()
        return done.stdout

    def measure(self, name: str, step: Callable[[], object], repeats: int = 1) -> None:
        times_ms = []
        for _ in range(repeats):
            started = time.perf_counter()
            step()
            times_ms.append(1e3 * (time.perf_counter() - started))
        self.results[name] = round(statistics.median(times_ms), 1)
        print(name, self.results[name], "ms", flush=True)


def write_files(folder: Path, count: int, rng: random.Random) -> list[str]:
    paths = [f"{number // FILES_PER_FOLDER**2}/{number // FILES_PER_FOLDER}/{number}.txt" for number in range(count)]
    for path in paths:
        (folder / path).parent.mkdir(parents=True, exist_ok=True)
        (folder / path).write_text(rng.randbytes(rng.randrange(200, 3000)).hex("\n", 30) + "\n")
    return paths


def write_project(folder: Path) -> None:
    (folder / "include").mkdir(parents=True)
    for number in range(HEADERS):
        (folder / f"include/h{number}.h").write_text("".join(f"int f{number}_{n}(int);\n" for n in range(50)))
    includes = "".join(f'#include "h{number}.h"\n' for number in range(HEADERS))
    for number in range(SOURCES):
        body = "".join(f"int g{number}_{n}(int x) {{ return f1_{n}(x) * {n}; }}\n" for n in range(20))
        (folder / f"s{number}.c").write_text(includes + body)
    (folder / ".gitignore").write_text("*.o\n")
    (folder / "Makefile").write_text(
        "CFLAGS = -O1 -Iinclude\nobjects = $(patsubst %.c,%.o,$(wildcard *.c))\n"
        "all: $(objects)\n$(objects): $(wildcard include/*.h)\n"
    )


def work_in(bench: Bench, kind: str, paths: list[str], new_files: int, rng: random.Random) -> None:
    root, author = bench.top / kind, bench.top / "author"
    bench.cli(bench.top, *(["mount"] if kind == "mount" else ["checkout", "--method", "plain"]), root)

    def read() -> None:
        counts = bench.run(root, "grep", "-r", "-c", ".", "data").splitlines()
        assert len(counts) == len(paths) and not any(line.endswith(b":0") for line in counts)

    def status(expected: int) -> None:
        assert len(json.loads(bench.cli(root, "status", "--json"))["changes"]) == expected

    def edit(folder: Path, chosen: list[str]) -> None:
        for path in chosen:
            with open(folder / "data" / path, "a") as file:
                file.write(f"{rng.random()}\n")

    bench.measure(f"{kind}_first_read", read)
    bench.measure(f"{kind}_second_read", read)
    bench.measure(f"{kind}_cached_read", read, REPEATS)
    bench.measure(f"{kind}_make", lambda: bench.run(root / "project", "make", "-s", "-j4"))
    bench.measure(f"{kind}_idle_make", lambda: bench.run(root / "project", "make", "-q"), REPEATS)
    chosen = rng.sample(paths, EDITS + 100)
    edit(root, chosen[:EDITS])
    bench.cli(root, "status")
    bench.measure(f"{kind}_status", lambda: status(EDITS), REPEATS)
    bench.measure(f"{kind}_diff", lambda: bench.cli(root, "diff"), REPEATS)
    bench.measure(f"{kind}_commit", lambda: bench.cli(root, "commit", "-m", "Edits"))
    bench.cli(author, "pull")
    edit(author, chosen[EDITS:])
    bench.cli(author, "land", "-m", "Theirs")
    bench.measure(f"{kind}_pull", lambda: bench.cli(root, "pull"))
    assert (root / "data" / chosen[-1]).read_text() == (author / "data" / chosen[-1]).read_text()
    if new_files:
        bench.measure(f"{kind}_write_new", lambda: write_files(root / f"new-{kind}", new_files, rng))
        bench.measure(f"{kind}_status_new", lambda: status(new_files))
        bench.measure(f"{kind}_land_new", lambda: bench.cli(root, "land", "-m", "New files"))
    bench.cli(bench.top, "release", "--force", root)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    release = Path(__file__).resolve().parents[3] / "target/release/trunkline"
    parser.add_argument("program", type=Path, nargs="?", default=release)
    parser.add_argument("--files", type=int, default=20_000, help="files in the repository")
    parser.add_argument("--new-files", type=int, default=0, help="also add and land this many files")
    args, rng = parser.parse_args(), random.Random()
    with tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as stack:
        bench = Bench(args.program.resolve(), Path(name))
        top, cluster = bench.top, bench.top / "cluster"
        bench.cli(top, "up", "--detach", "--dir", cluster, "--port", "0", "--caches", "1", "--git-gateways", "0")
        stack.callback(bench.cli, top, "down", "--dir", cluster)
        stack.callback(bench.cli, top, "daemon", "stop")
        settings = json.loads((cluster / "cluster.json").read_text())
        bench.env |= {f"TRUNKLINE_{key.upper()}": settings[key] for key in ("url", "token", "ca") if settings.get(key)}
        bench.cli(top, "checkout", "--method", "plain", "author")
        paths = write_files(top / "author/data", args.files, rng)
        write_project(top / "author/project")
        bench.cli(top / "author", "land", "-m", "Start")
        for kind in ("plain", "mount"):
            work_in(bench, kind, paths, args.new_files, rng)
    results = bench.results
    ratios = {f"{step}_ratio": round(results[f"mount_{step}"] / results[f"plain_{step}"], 2) for step in ("make", "cached_read")}
    print(json.dumps(results | ratios))


if __name__ == "__main__":
    main()
