#!/usr/bin/env python3
"""`auto` picks an overlay by itself, so what works in a plain checkout must work there too. This case needs root."""

import mmap
import os

from harness import case, expect, need
from wc_lib import small_cluster

DEEP = "/".join(["a-long-package-name"] * 14)


def rename_a_deep_folder(root):
    os.rename(root / DEEP / "util", root / "util")


def see_a_write_through_a_shared_map(root):
    with open(root / "table", "rb") as reader, mmap.mmap(reader.fileno(), 0, prot=mmap.PROT_READ) as view:
        with open(root / "table", "r+b") as writer:
            writer.write(b"new")
        if view[:3] != b"new":
            raise OSError(0, "the map has the old bytes")


def main(tmp):
    need(os.geteuid() == 0, "this case needs root")
    cluster, failures = small_cluster(tmp), []
    cluster.land({f"{DEEP}/util/a": "a\n", "table": "old" * 7000})
    for method in "plain", "overlay":
        cluster.cli("checkout", tmp / method, "--method", method)
        for action in rename_a_deep_folder, see_a_write_through_a_shared_map:
            try:
                action(tmp / method)
            except OSError as error:
                need(method == "overlay", f"a plain checkout failed too: {error}")
                failures.append(f"{action.__name__.replace('_', ' ')} ({error.strerror})")
    expect(not failures, f"only in an overlay, a program cannot {', or '.join(failures)}")
    return "the overlay behaved like the plain checkout"


case(main)
