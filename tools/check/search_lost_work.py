#!/usr/bin/env python3
"""Searches working copies for lost work with random commands, edits and kills. See lost_work/README.md."""

import argparse
import json
import os
import subprocess
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "cases"))

import harness
from lost_work.session import Session


def play(folder: Path, steps: int) -> str:
    session = Session(folder, harness.SEED)
    try:
        for _ in range(steps):
            session.step()
        session.finish()
    finally:
        print("counts", json.dumps(session.counts), flush=True)
    return "nothing was lost"


def play_in_a_process(seed: int, steps: int, keep: Path) -> Counter[str]:
    command = [sys.executable, __file__, "--session", "--steps", str(steps)]
    environment = os.environ | {"SEED": str(seed)}
    done = subprocess.run(command, env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False)
    lines = done.stdout.splitlines()
    counts = Counter({"sessions": 1, "failed sessions": int(done.returncode != 0)})
    for line in lines:
        if line.startswith("counts "):
            counts.update(json.loads(line.removeprefix("counts ")))
    print(f"seed {seed}, {counts['steps']} steps: {lines[-1]:.300}", flush=True)
    if done.returncode:
        keep.mkdir(parents=True, exist_ok=True)
        (keep / f"{seed}.txt").write_text(done.stdout)
    return counts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, nargs="+", default=[0], help="the first seed of each series of sessions")
    parser.add_argument("--sessions", type=int, default=24, help="the sessions of each series")
    parser.add_argument("--steps", type=int, default=250, help="the steps of each session")
    parser.add_argument("--processes", type=int, default=6, help="how many sessions run at once")
    parser.add_argument("--keep", type=Path, default=Path("target/lost-work"), help="where the transcripts of failures go")
    parser.add_argument("--session", action="store_true", help="play only the session of $SEED, and print its transcript")
    options = parser.parse_args()
    if options.session:
        harness.case(lambda folder: play(folder, options.steps), seconds=300 + 4 * options.steps)
    seeds = [first + offset for first in options.seed for offset in range(options.sessions)]
    with ThreadPoolExecutor(options.processes) as pool:
        total = sum(pool.map(lambda seed: play_in_a_process(seed, options.steps, options.keep), seeds), Counter[str]())
    print(", ".join(f"{name}: {count}" for name, count in sorted(total.items())))
    if total["failed sessions"]:
        sys.exit(f"The transcripts of the failed sessions are in {options.keep}.")


if __name__ == "__main__":
    main()
