#!/usr/bin/env python3
"""Measures the Git gateway with the real `git` program. Prints one JSON line for each measurement.

  clone      Clones projects as views, twice each, and compares every clone with a native checkout.
  fetch      While writers land 80 changes a second, the time from a land's acknowledgement until
             `git fetch` has brought it into a view, or into a partial clone of the whole trunk.
  push       Accepted pushes a second, through the gateway and to `git daemon`. On both sides each writer
             fetches, commits three files of its own project and pushes, as fast as it can.
  neighbour  The latency of native lands and checkouts, while --git-clients clients commit, push, pull
             and clone. Compare a run with none and a run with 200.

The cores are divided as separate machines would divide them: three eighths for the replicas and caches
(or for `git daemon`, which also gets the gateway's), an eighth for the gateway, an eighth for native
clients, and three eighths for Git clients. With --cluster, only `clone` runs, and nothing is landed.
"""

import contextlib
import itertools
import json
import os
import random
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from common import Bed, flags, percentiles, result
from peers import together
from systems import Git, Trunkline, sh

TESTS = ["clone", "fetch", "push", "neighbour"]
LANDS_PER_S, NATIVE_WRITERS = 80, 20
CHECKOUT_JOBS = 3
# A clone runs one `git fetch` at a time, so more fetches would measure the client's own queue.
LANDS_PER_FETCH = 4
# With 200 clients, this pause between rounds gives about as many pushes as native lands.
GIT_PAUSE_S = 2
ROUNDS_BETWEEN_CLONES = 10

CORES = sorted(os.sched_getaffinity(0))


def eighths(first, last):
    return CORES[len(CORES) * first // 8 : len(CORES) * last // 8] or CORES


SERVER_CORES, GATEWAY_CORES, NATIVE_CORES, GIT_CORES = eighths(0, 3), eighths(3, 4), eighths(4, 5), eighths(5, 8)


def pin(pid, cores):
    for thread in os.listdir(f"/proc/{pid}/task"):
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread), cores)


def timed(step, *arguments):
    began = time.monotonic()
    step(*arguments)
    return time.monotonic() - began


class Gateway(Git):
    """The Git client of systems.py, pointed at a cluster's gateway."""

    name = "gateway"

    def __init__(self, trunkline):
        self.trunkline, self.pids = trunkline, trunkline.pids
        self.node = next(node for node in trunkline.cluster["nodes"] if node["role"] == "git")
        if trunkline.cluster.get("ca"):
            os.environ["GIT_SSL_CAINFO"] = trunkline.cluster["ca"]
        for role in ("AUTHOR", "COMMITTER"):
            os.environ.update({f"GIT_{role}_NAME": "W", f"GIT_{role}_EMAIL": "w@example.com"})

    def view(self, folder, token=None):
        start = self.node["url"].replace("://", f"://git:{token or self.trunkline.cluster['token']}@")
        return f"{start}/trunk.git" + (f":/{folder}.git" if folder else "")

    def new_token(self, client):
        return self.trunkline.cli("shared", "token", "create", "--name", f"git-{client}", "--role", "land")["token"]

    def lander(self, how, client, where, folder):
        url = self.view(folder, self.new_token(client))
        sh("git", "clone", "-q", "--bare", url, where)

        def land(files):
            self.git(where, "fetch", "-q", "--no-tags", url, "main:main")
            self.commit(where, "mine", [{path.removeprefix(folder + "/"): text for path, text in files.items()}])
            self.git(where, "push", "-q", url, "mine:main")
            return True

        return land


class RunningCluster(Trunkline):
    """A cluster that somebody else has started and filled."""

    def __init__(self, description, programs, clients):
        self.program, self.caches = programs / "trunkline", clients / "caches"
        self.cluster, self.pids = json.loads(description.read_text()), []


def clone(gateway, projects, scratch):
    first, second, counts = [], [], []
    for project in projects:
        for seconds, name in ((first, "first"), (second, "second")):
            seconds.append(timed(sh, "git", "clone", "-q", gateway.view(project), scratch / name))
        gateway.trunkline.checkout("plain", 0, scratch / "native", [project])
        for name in ("first", "second"):
            sh("diff", "-r", "-x", ".git", scratch / name, scratch / "native" / project)
        counts.append(len(gateway.git(scratch / "first", "ls-files").splitlines()))
        gateway.trunkline.release(scratch / "native")
        sh("rm", "-r", scratch / "first", scratch / "second")
    for use, seconds in (("first", first), ("second", second)):
        result(
            test="clone",
            use=use,
            clones=len(seconds),
            files_min=min(counts),
            files_max=max(counts),
            p50_ms=percentiles(seconds)["p50_ms"],
            max_ms=1e3 * max(seconds),
        )


def paced_lands(bed, trunkline, writer, start, seconds, after_land=lambda files, at: None):
    """One writer's share of the native lands. Each is timed from when it was due."""
    os.sched_setaffinity(0, NATIVE_CORES)
    rng, land, latencies = random.Random(), trunkline.connection_lander(writer), []
    began = start()
    for turn in range(seconds * LANDS_PER_S // NATIVE_WRITERS):
        due = began + (turn * NATIVE_WRITERS + writer) / LANDS_PER_S
        files = bed.edit(rng, bed.projects[-1 - writer])
        time.sleep(max(0, due - time.monotonic()))
        land(files)
        latencies.append(time.monotonic() - due)
        after_land(files, time.monotonic())
    return latencies


def fetch(bed, gateway, seconds):
    """Each writer fetches some of its own lands. One writer in five fetches the whole trunk."""

    def writer(number, start):
        os.sched_setaffinity(0, GIT_CORES)
        folder = bed.projects[-1 - number] if number % 5 else ""
        where, delays = bed.clients / f"fetcher{number}", []
        sh("git", "clone", "-q", "--bare", *([] if folder else ["--depth=1", "--filter=blob:none"]), gateway.view(folder), where)

        def fetch_land(files, acknowledged):
            os.sched_setaffinity(0, GIT_CORES)
            gateway.git(where, "fetch", "-q", "origin", "main:main")
            delays.append(time.monotonic() - acknowledged)
            path, text = next(iter(files.items()))
            blob = sh("git", "hash-object", "--stdin", input=text.encode()).strip()
            # The writer's later lands may have changed the file again, so the whole history is searched.
            changed = gateway.git(
                where, "log", "--raw", "--no-abbrev", "--no-renames", "main", "--", path.removeprefix(folder + "/")
            )
            assert blob in changed, "the fetch lacks the land"

        with ThreadPoolExecutor(1) as fetcher:
            fetches, turns = [], itertools.count(number)

            def after_land(*land):
                if next(turns) % LANDS_PER_FETCH == 0:
                    fetches.append(fetcher.submit(fetch_land, *land))

            paced_lands(bed, gateway.trunkline, number, start, seconds, after_land)
        [done.result() for done in fetches]
        return "view" if folder else "trunk", delays

    answers, _ = together(gateway, NATIVE_WRITERS, writer)
    for kind in ("view", "trunk"):
        delays = [delay for own, some in answers if own == kind for delay in some]
        result(test="fetch", of=kind, fetches=len(delays), **percentiles(delays), max_ms=1e3 * max(delays))


def push(bed, system, trunk, count, seconds):
    def writer(number, start):
        os.sched_setaffinity(0, NATIVE_CORES + GIT_CORES)
        rng, project = random.Random(), bed.projects[number]
        land = system.lander("process", number, bed.clients / f"pusher{number}", project)
        end, verdicts = start() + seconds, []
        while time.monotonic() < end:
            verdicts.append(land(bed.edit(rng, project)))
        return verdicts, time.monotonic() - end

    before = trunk.head()
    answers, cpu_s = together(system, count, writer)
    verdicts = [verdict for own, _ in answers for verdict in own]
    assert trunk.head() - before == sum(verdicts), "the history does not have one commit for each accepted push"
    result(
        test="push",
        server=system.name,
        writers=count,
        accepted=sum(verdicts),
        rejected=verdicts.count(False),
        accepted_per_s=sum(verdicts) / (seconds + max(late for _, late in answers)),
        server_cpu_s=cpu_s,
    )
    sh("rm", "-rf", *bed.clients.glob("pusher*"))


def neighbour(bed, gateway, git_clients, seconds):
    trunkline = gateway.trunkline

    def job(number, start):
        """Each checkout has a new node cache, so that all its files come from the servers."""
        os.sched_setaffinity(0, NATIVE_CORES)
        rng, cache, where, latencies = random.Random(), f"job{number}", bed.clients / f"job{number}", []
        end = start() + seconds
        while time.monotonic() < end:
            latencies.append(timed(trunkline.cli, cache, "checkout", "--method=plain", where, *rng.sample(bed.projects, 2)))
            trunkline.cli(cache, "daemon", "stop")
            sh("rm", "-rf", where, trunkline.caches / cache)
        return "checkout", latencies

    def git_client(number, start):
        os.sched_setaffinity(0, GIT_CORES)
        rng, project, where = random.Random(), bed.projects[number], bed.clients / f"clone{number}"
        url, latencies = gateway.view(project, gateway.new_token(number)), []
        sh("git", "clone", "-q", url, where)
        end = start() + seconds
        while time.sleep(rng.uniform(0, 2 * GIT_PAUSE_S)) or time.monotonic() < end:
            if rng.randrange(ROUNDS_BETWEEN_CLONES) == 0:
                sh("rm", "-r", where)
                sh("git", "clone", "-q", url, where)
            for path, text in bed.edit(rng, project).items():
                (where / path.removeprefix(project + "/")).write_text(text)
            gateway.git(where, "commit", "-qam", "Edit")
            latencies.append(timed(gateway.git, where, "push", "-q"))
            gateway.git(where, "pull", "-q", "--rebase")
        sh("rm", "-r", where)
        return "git push", latencies

    def writer(number, start):
        return "land", paced_lands(bed, trunkline, number, start, seconds)

    kinds = [(writer, NATIVE_WRITERS), (job, CHECKOUT_JOBS), (git_client, git_clients)]
    clients = [(kind, number) for kind, count in kinds for number in range(count)]
    answers, _ = together(gateway, len(clients), lambda index, start: clients[index][0](clients[index][1], start))
    for kind in dict(answers):
        latencies = [latency for own, some in answers if own == kind for latency in some]
        result(test="neighbour", git_clients=git_clients, of=kind, count=len(latencies), **percentiles(latencies))


def main():
    parser = flags(__doc__)
    parser.add_argument("--tests", nargs="+", choices=TESTS, default=TESTS)
    parser.add_argument("--seconds", type=int, default=30, help="the length of `fetch` and `neighbour`")
    parser.add_argument("--push-seconds", type=int, default=10)
    parser.add_argument("--writers", type=int, nargs="+", default=[1, 200], help="for `push`")
    parser.add_argument("--git-clients", type=int, default=200)
    parser.add_argument("--cluster", type=Path, help="the cluster.json of a running cluster")
    parser.add_argument("--projects", nargs="+", help="the folders to clone from that cluster")
    args = parser.parse_args()
    with contextlib.ExitStack() as stack:
        if args.cluster:
            scratch = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=args.clients)))
            trunkline = RunningCluster(args.cluster, args.programs, scratch)
            stack.callback(trunkline.between_tests)
            return clone(Gateway(trunkline), args.projects, scratch)

        bed = Bed(args, stack)
        assert len(bed.projects) >= max(args.git_clients, *args.writers) + NATIVE_WRITERS, "too few --files"
        trunkline = Trunkline(bed.source, bed.work, bed.programs, bed.clients)
        stack.callback(trunkline.stop)
        gateway = Gateway(trunkline)
        for pid in trunkline.pids:
            pin(pid, GATEWAY_CORES if pid == gateway.node["pid"] else SERVER_CORES)
        sh("sync")
        if "clone" in args.tests:
            clone(gateway, random.sample(bed.projects, 20), bed.clients)
        if "neighbour" in args.tests:
            neighbour(bed, gateway, args.git_clients, args.seconds)
        if "fetch" in args.tests:
            fetch(bed, gateway, args.seconds)
        if "push" in args.tests:
            git = Git(bed.source, bed.work)
            stack.callback(git.stop)
            for pid in git.pids:
                pin(pid, SERVER_CORES + GATEWAY_CORES)
            for count in args.writers:
                push(bed, git, git, count, args.push_seconds)
                push(bed, gateway, trunkline, count, args.push_seconds)


if __name__ == "__main__":
    main()
