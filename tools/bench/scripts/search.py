#!/usr/bin/env python3
"""Compares `trunkline grep` with ripgrep. Prints one JSON line for each measurement.

  exact GIT_DIR   Imports a Git repository, and compares the output of 200 random searches byte for byte: at the
                  head, at an old number, with local edits, in a draft, and straight after a land.
  speed           Builds the index, and times searches for rare identifiers through the command, the HTTP API
                  and the web page. With --ripgrep, it also times ripgrep in a full checkout.
  text DIR...     Describes the trigrams of the files in each folder, to compare generated text with real source.

`exact` and `speed` use `trunkline` and `rg` from the PATH, and the cluster of `trunkline up` in --cluster.
For `exact`, that cluster must be empty.
"""

import argparse
import collections
import http.client
import json
import os
import random
import re
import ssl
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.parse
from collections.abc import Callable
from pathlib import Path
from typing import Any

from common import percentiles, result

RIPGREP = ["rg", "--no-config", "--no-ignore", "--hidden"]
SKIP_STATE = ["-g", "!.trunkline"]
IDENTIFIER = re.compile(r"\b[A-Za-z_][A-Za-z0-9_]{7,}\b")
# An identifier is rare if at most this many files have it.
RARE_FILES_MAX = 20
TEXT_SAMPLE_BYTES = 40 << 20


def run(*command: str | Path, cwd: Path | None = None) -> bytes:
    """The output of a command. The exit code 1 without a message is a search that has found nothing."""
    done = subprocess.run(command, cwd=cwd, stdin=subprocess.DEVNULL, capture_output=True, check=False)
    if done.returncode and (done.stderr or done.returncode != 1):
        raise RuntimeError(f"{command}: {done.stderr.decode(errors='replace')}")
    return done.stdout


class Node:
    """One HTTP connection to a node."""

    def __init__(self, cluster: dict[str, Any], url: str) -> None:
        address, self.token = urllib.parse.urlsplit(url).netloc, cluster["token"]
        self.connection = http.client.HTTPConnection(address)
        if cluster["ca"]:
            trust = ssl.create_default_context(cafile=cluster["ca"])
            self.connection = http.client.HTTPSConnection(address, context=trust)

    def get(self, path: str) -> bytes:
        self.connection.request("GET", path, headers={"Authorization": f"Bearer {self.token}"})
        answer = self.connection.getresponse()
        if answer.status != 200:
            raise RuntimeError(f"{path}: {answer.status} {answer.read()!r}")
        return answer.read()

    def metric(self, name: str) -> float:
        self.connection.close()
        found = re.search(rf"^{name} (\S+)$", self.get("/metrics").decode(), re.MULTILINE)
        return float(found[1]) if found else 0.0


def wait_until_indexed(search_node: Node) -> int:
    head: int = json.loads(run("trunkline", "head", "--json"))["seq"]
    search_node.connection.close()
    search_node.get("/v1/grep/0?pattern=start")
    while search_node.metric("trunkline_search_indexed") < head:
        time.sleep(0.1)
    return head


def files_in(folder: Path) -> list[Path]:
    listed = run(*RIPGREP, *SKIP_STATE, "--files", "--null", cwd=folder).split(b"\0")[:-1]
    return [folder / os.fsdecode(name) for name in sorted(listed)]


def random_search(files: list[Path], rng: random.Random) -> list[str]:
    """The arguments of a search for something that a random file has."""
    while True:
        file = rng.choice(files)
        text = file.read_bytes().decode(errors="replace")
        if "\0" not in text and (words := IDENTIFIER.findall(text)):
            break
    word, other = rng.choice(words), rng.choice(words)
    line = rng.choice([line for line in text.split("\n") if word in line])
    foreign = rng.choice(re.findall(r"[^\x00-\x7f]{1,4}", text) or ["é"])
    return rng.choice(
        [
            [word],
            ["-w", word],
            ["-i", word.swapcase()],
            ["-i", "-F", foreign],
            ["-l", word[:4]],
            ["-C", "2", word],
            ["-g", f"*{file.suffix}", word[:6]],
            ["-F", "--", line[-30:]],
            [f"{word}|{other}"],
            [rf"{word[:4]}\w*{word[-3:]}"],
            [rf"^\s*\w+ .*{word[:5]}.*[;:,)]$"],
            [f"({word[:3]}|{other[:3]}){word[3:6]}?[a-f_]"],
            [rf"\b[A-Z]{{{rng.randint(2, 9)}}}\d{{{rng.randint(2, 4)}}}\b"],
        ]
    )


def exact(search_node: Node, git_dir: str, count: int, work: Path, rng: random.Random) -> bool:
    run("trunkline", "import", "git", git_dir)
    copy, old_copy = work / "head", work / "old"
    run("trunkline", "checkout", copy, "--method", "plain")
    files = files_in(copy)
    searches = [["-n", *random_search(files, rng)] for _ in range(count)]
    failures = []

    def compare(case: str, folder: Path, flags: list[str], before_each: Callable[[list[str]], object] = len) -> None:
        lines = 0
        for search in searches:
            before_each(search)
            actual = run("trunkline", "grep", *flags, *search, cwd=folder)
            # Of several globs the last one counts.
            end = search.index("--") if "--" in search else len(search)
            expected = run(*RIPGREP, "--sort", "path", *search[:end], *SKIP_STATE, *search[end:], cwd=folder)
            lines += expected.count(b"\n")
            if actual != expected:
                failures.append(search)
                differing = set(actual.splitlines()) ^ set(expected.splitlines())
                result(case=case, differs=search, lines=[repr(line[:200]) for line in sorted(differing)[:3]])
        result(case=case, searches=count, lines=lines, failures_so_far=len(failures))

    def edit_files(search: list[str]) -> None:
        """Moves a file that matches the search to a new place, and changes it."""
        for name in run(*RIPGREP, "--null", "-l", *search, cwd=copy).split(b"\0")[:-1]:
            if not name.startswith(b".trunkline/"):
                found = copy / os.fsdecode(name)
                moved = copy / f"moved-{rng.getrandbits(32):x}{found.suffix}"
                moved.write_bytes(b"new\n" + found.read_bytes().replace(b"\r", b""))
                found.unlink()
                return

    def land(search: list[str]) -> None:
        edit_files(search)
        (copy / "counter").write_text(str(rng.random()))
        run("trunkline", "land", "-m", "Edit", cwd=copy)

    compare("head", copy, ["--at", "head"])
    old = str(wait_until_indexed(search_node) // 2)
    run("trunkline", "checkout", old_copy, "--method", "plain", "--at", old)
    compare("old number", old_copy, ["--at", old])
    for position, search in enumerate(searches):
        edit_files(search)
        if position == count // 2:
            run("trunkline", "commit", "-m", "Local", cwd=copy)
    compare("local commit and edits", copy, [])
    run("trunkline", "commit", "--amend", "-m", "Draft", cwd=copy)
    run("trunkline", "draft", "save", cwd=copy)
    compare("draft", copy, ["--at", "d1"])
    compare("straight after a land", copy, ["--at", "head"], land)
    return not failures


def rare_identifier(node: Node, head: int, paths: list[bytes], rng: random.Random) -> str:
    while True:
        text = node.get(f"/v1/file/{head}/{urllib.parse.quote(rng.choice(paths))}").decode(errors="replace")
        if "\0" not in text and (words := sorted(set(IDENTIFIER.findall(text)))):
            word: str = rng.choice(words)
            address, after, found = f"/v1/grep/{head}?pattern={word}&files_only=true&limit={RARE_FILES_MAX + 1}", "", 0
            while after is not None and found <= RARE_FILES_MAX:
                page = json.loads(node.get(f"{address}&after={after}"))
                after, found = page["next"], found + len(page["hits"])
            if found <= RARE_FILES_MAX:
                return word


def speed(cluster: dict[str, Any], search_node: Node, count: int, checkout: Path | None, rng: random.Random) -> None:
    began = time.monotonic()
    head = wait_until_indexed(search_node)
    folder = Path(cluster["search_nodes"][0]["data_dir"])
    sizes = {f"{kind}_mb": sum(file.stat().st_size for file in folder.rglob(f"*.{kind}")) / 1e6 for kind in ("index", "contents")}
    result(
        build_s=time.monotonic() - began,
        cpu_s=search_node.metric("process_cpu_seconds_total"),
        memory_mb=search_node.metric("process_resident_memory_bytes") / 1e6,
        text_mb=search_node.metric("trunkline_search_text_bytes") / 1e6,
        **sizes,
    )
    paths = run("trunkline", "ls", "-R").splitlines()
    node = Node(cluster, cluster["url"].split(",")[0])
    words = [rare_identifier(node, head, paths, rng) for _ in range(count)]

    def measure(way: str, search: Callable[[str], object], chosen: list[str]) -> None:
        counters = ["process_cpu_seconds_total", "trunkline_search_read_files_total", "trunkline_search_read_bytes_total"]
        before, seconds = [search_node.metric(name) for name in counters], []
        node.connection.close()
        for word in chosen:
            began = time.monotonic()
            search(word)
            seconds.append(time.monotonic() - began)
        cpu_s, files, size = ((search_node.metric(name) - old) / len(chosen) for name, old in zip(counters, before, strict=True))
        result(way=way, **percentiles(seconds), node_cpu_ms=1e3 * cpu_s, files_read=files, mb_read=size / 1e6)

    def all_pages(word: str) -> None:
        after = ""
        while after is not None:
            after = json.loads(node.get(f"/v1/grep/head?pattern={word}&after={after}"))["next"]

    for _ in range(3):
        measure("command", lambda word: run("trunkline", "grep", word), words)
        measure("http", all_pages, words)
        measure("page", lambda word: node.get(f"/search/{head}?pattern={word}"), words)
    measure("command -i", lambda word: run("trunkline", "grep", "-i", word), words)
    if checkout:
        run("trunkline", "checkout", checkout, "--method", "plain")
        for word in words[:3]:
            expected = run(*RIPGREP, *SKIP_STATE, word, cwd=checkout)
            assert sorted(expected.splitlines()) == sorted(run("trunkline", "grep", word).splitlines()), word
        measure("ripgrep", lambda word: run(*RIPGREP, *SKIP_STATE, word, cwd=checkout), words[:9])


def describe_text(folder: Path, rng: random.Random) -> None:
    """`pass_share` is the chance that another file has all trigrams of an identifier, and not the identifier."""
    files, texts, size = files_in(folder), [], 0
    rng.shuffle(files)
    while files and size < TEXT_SAMPLE_BYTES:
        if b"\0" not in (text := files.pop().read_bytes().lower()):
            texts.append(text)
            size += len(text)

    def trigrams(text: bytes) -> set[bytes]:
        return {text[start : start + 3] for start in range(len(text) - 2)}

    holders = collections.defaultdict(set)
    for number, text in enumerate(texts):
        for trigram in trigrams(text):
            holders[trigram].add(number)
    shares: list[float] = []
    while len(shares) < 2000:
        if words := sorted(set(IDENTIFIER.findall(rng.choice(texts).decode("latin-1")))):
            word = rng.choice(words).encode()
            passing = set.intersection(*(holders[trigram] for trigram in trigrams(word)))
            if sum(word in texts[number] for number in passing) == 1:
                shares.append((len(passing) - 1) / len(texts))
    result(
        folder=str(folder),
        files=len(texts),
        mb=size / 1e6,
        distinct_trigrams=len(holders),
        trigrams_per_kb=1e3 * sum(map(len, holders.values())) / size,
        pass_share_per_million=1e6 * statistics.mean(shares),
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("test", choices=["exact", "speed", "text"])
    parser.add_argument("folders", nargs="*")
    scratch = os.environ.get("TRUNKLINE_BENCH_SCRATCH", ".")
    parser.add_argument("--cluster", type=Path, default=Path(scratch, "cluster"), help="the cluster's folder")
    parser.add_argument("--searches", type=int, default=200)
    parser.add_argument("--ripgrep", action="store_true", help="the checkout goes to the temporary folder")
    parser.add_argument("--seed", type=int, default=random.randrange(10**9))
    args = parser.parse_args()
    rng = random.Random(args.seed)
    result(seed=args.seed, cores=len(os.sched_getaffinity(0)), ripgrep=run("rg", "-V").decode().strip())
    if args.test == "text":
        for folder in args.folders:
            describe_text(Path(folder), rng)
        return
    cluster = json.loads((args.cluster / "cluster.json").read_text())
    search_node = Node(cluster, cluster["search_nodes"][0]["url"])
    with tempfile.TemporaryDirectory() as work:
        os.environ.update({f"TRUNKLINE_{key.upper()}": cluster[key] or "" for key in ("url", "token", "ca")})
        os.environ["TRUNKLINE_CACHE_DIR"] = f"{work}/node-cache"
        try:
            if args.test == "speed":
                speed(cluster, search_node, args.searches, Path(work, "all") if args.ripgrep else None, rng)
            elif not exact(search_node, args.folders[0], args.searches, Path(work), rng):
                sys.exit("Some searches differ from ripgrep.")
        finally:
            run("trunkline", "daemon", "stop")


if __name__ == "__main__":
    main()
