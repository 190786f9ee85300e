#!/usr/bin/env python3
"""The status is right about the copies. Here an older copy replaces the second store."""

from stores_lib import *


def main(tmp):
    cluster = two_stores(tmp)
    time.sleep(3)
    shell(cluster, "cp -a second old")
    cluster.land({"later": "more text"})
    time.sleep(5)
    shell(cluster, "cp second/founders/seal* old/founders; mv second lost; mv old second")
    is_filled = eventually(lambda: contents(cluster, "second") == contents(cluster, "blobs"), 35)
    expect(is_filled or not status_says(cluster, COMPLETE), "a store that lacks a content is called complete")
    return "the older copy was noticed"


case(main)
