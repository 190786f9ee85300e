#!/usr/bin/env python3
"""`cluster accept-data-loss` goes through a regional cache while the blob store fails. Its error must give its advice once."""
from log_lib import *


def main(tmp):
    cluster = small_cluster(tmp, replicas=1, caches=1)
    cluster.land({"a": "0"})
    (cluster.dir / "blobs").rename(cluster.dir / "unmounted")
    (cluster.dir / "blobs").write_text("")

    def error_about_the_store():
        said = cluster.cli("cluster", "accept-data-loss", "--yes", "--json", "--url", cluster.caches[0]["url"], code=None)[1]
        return b"blob store" in said and said

    count = until(error_about_the_store, "the override to fail for the blob store", 60).count(b"before you run the command again")
    expect(count == 1, f"the error gives its advice {count} times")
    return "the error gives its advice once"


case(main)
