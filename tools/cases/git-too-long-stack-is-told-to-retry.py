#!/usr/bin/env python3
"""P130: a stack that changes a very large folder in too many commits can never land, so it must be refused for good.
First it checks what holds: the command gives up at once, asks for fewer commits, and lands nothing."""
from git_lib import *

COMMITS = 420


def main(tmp):
    cluster = Cluster(tmp, replicas=1, caches=1)
    head = cluster.land({f"big/{n:05}".ljust(259, "x"): "" for n in range(20_000)})
    token = cluster.new_token("ada")
    # The replica knows the folder's size once it has derived the tree.
    derived = lambda: b"\ntrunkline_derivation_lag_lands 0\n" in cluster.http(cluster.replicas[0], "/metrics").body
    until(derived, "the replica to derive the folder", 60)

    step("commit")
    copy = tmp / "copy"
    cli = lambda *args, **options: cluster.cli(*args, TRUNKLINE_TOKEN=token, **options)
    cli("checkout", copy, "big/edits")
    (copy / "big/edits").mkdir(parents=True, exist_ok=True)
    for number in range(COMMITS):
        (copy / "big/edits/file").write_text(str(number))
        cli("commit", "-m", f"Edit {number}", cwd=copy)

    step("land")
    done = subprocess.run([cluster.program, "land"], cwd=copy, env=cluster.env | {"TRUNKLINE_TOKEN": token}, capture_output=True, text=True)
    need("land fewer commits" in done.stderr, f"`land` exited {done.returncode}: {done.stderr[-200:]}")
    same(cluster.head(), head, "the head")
    expect(done.returncode != 75, "a stack that can never fit was refused with exit code 75, which asks for a retry")
    return "the refusal was final"


case(main, 300)
