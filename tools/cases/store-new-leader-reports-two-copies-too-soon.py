#!/usr/bin/env python3
"""P216: `cluster status` says "Every content is in both" only once an added blob store is full, also after a change of leader."""

import signal
import threading

from harness import Cluster, case, expect, until

CONTENT_COUNT = 40_000


def main(tmp):
    cluster, second = Cluster(tmp, caches=1), tmp / "second"
    cluster.land({f"d{number % 100}/f{number}": f"content {number}\n" for number in range(CONTENT_COUNT)})

    def count_objects(store):
        return sum(1 for _ in store.glob("??/*"))

    until(lambda: count_objects(cluster.dir / "blobs") >= CONTENT_COUNT, "the first store to fill", 120)
    description = cluster.dir / "cluster.toml"

    def restart_with(text):
        cluster.cli("down", "--dir", cluster.dir)
        description.write_text(text)
        cluster.cli("init", description, "--dir", cluster.dir)
        cluster.up()

    def keeps_nothing(node):
        return b"\ntrunkline_retained_bytes 0\n" in cluster.http(node, "/metrics").body

    restart_with(description.read_text().replace("stored_keep_s = 600", "stored_keep_s = 0"))
    until(lambda: all(map(keeps_nothing, cluster.replicas)), "the replicas to drop their copies", 120)
    (second / "founders").mkdir(parents=True)
    restart_with(f'{description.read_text()}\n[second_store]\nfolder = "{second}"\n')

    def status():
        return cluster.cli("cluster", "status", "--dir", cluster.dir, code=None)[1].decode()

    until(lambda: "only one" in status(), "the report of single copies", 60)
    counts = []

    def watch_the_status():
        while not counts:
            if "Every content is in both" in (said := status()):
                counts.append(count_objects(second))
                print(said, flush=True)

    for _ in range(8):
        threading.Thread(target=watch_the_status, daemon=True).start()
    for _ in range(15):
        if not counts:
            cluster.signal(cluster.settled()[0], signal.SIGTERM)
            cluster.up()
    count = until(lambda: counts, "the report of two copies", 120)[0]
    expect(count >= CONTENT_COUNT, f"two copies were reported while the second store had {count} of {CONTENT_COUNT} contents")
    return "two copies are reported only once they exist"


case(main, 400)
