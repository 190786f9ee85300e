"""What the scripts in this folder share: their flags, the generated repository, and result lines."""

import argparse
import contextlib
import json
import math
import os
import random
import signal
import tempfile
from pathlib import Path

from systems import sh

# The reader's allocator would clear a huge page for the few kilobytes that it needs.
READER_ENV = os.environ | {"MIMALLOC_ALLOW_THP": "0"}


def flags(description):
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    release = Path(__file__).resolve().parents[3] / "target/release"
    parser.add_argument("--programs", type=Path, default=release, help="holds trunkline and trunkline-bench")
    parser.add_argument("--work", help="where the servers' data goes (default: the temporary folder)")
    parser.add_argument("--clients", help="where checkouts and node caches go (default: as --work)")
    parser.add_argument("--files", type=int, default=200_000, help="files in the repository")
    parser.add_argument("--seed", type=int, default=random.randrange(10**9))
    return parser


class Bed:
    """Scratch folders and a generated repository."""

    def __init__(self, args, stack: contextlib.ExitStack, keep=False):
        def scratch(parent, keep=False):
            folder = Path(tempfile.mkdtemp(prefix="bench-", dir=parent)).resolve()
            if not keep:
                stack.callback(sh, "rm", "-rf", folder)
            return folder

        signal.signal(signal.SIGTERM, signal.default_int_handler)  # so that the servers are stopped
        self.work, self.clients = scratch(args.work, keep), scratch(args.clients or args.work)
        self.programs, self.source = args.programs.resolve(), self.work / "repo.git"
        self.bench = self.programs / "trunkline-bench"
        sh(self.bench, "generate", "cold", "--files", args.files, "--seed", args.seed, "--out", self.work)
        self.paths = {}  # of the files that are not executable, by project
        for line in sh("git", "-C", self.source, "ls-tree", "-r", "HEAD").splitlines():
            mode, _, _, path = line.split()
            if mode == "100644":
                self.paths.setdefault("/".join(path.split("/")[:2]), []).append(path)
        self.projects = sorted(self.paths)
        self.texts = [sh("git", "-C", self.source, "show", f"HEAD:{path}") for path in self.paths[self.projects[0]]]
        commit = None
        with contextlib.suppress(RuntimeError):  # the sources may have come without their history
            commit = sh("git", "-C", Path(__file__).parent, "describe", "--always", "--dirty", "--exclude=*").strip()
        result(commit=commit, seed=args.seed, files=args.files, cores=len(os.sched_getaffinity(0)))

    def edit(self, rng, project):
        """New contents, of the repository's own sizes, for three files of one project."""
        paths = rng.sample(self.paths[project], 3)
        return {path: f"{rng.choice(self.texts)}// {rng.getrandbits(64):x}\n" for path in paths}

    def read(self, where, state_folder=".trunkline"):
        """Reads every byte in a separate process, and returns their fingerprint."""
        return sh(self.bench, "read", where, "--skip", state_folder, env=READER_ENV)


def percentiles(seconds):
    ranked = sorted(seconds)
    return {f"p{rank}_ms": 1e3 * ranked[math.ceil(len(ranked) * rank / 100) - 1] for rank in (50, 99)}


def result(**fields):
    fields["load"] = os.getloadavg()[0]
    print(json.dumps({key: round(it, 2) if isinstance(it, float) else it for key, it in fields.items()}), flush=True)
