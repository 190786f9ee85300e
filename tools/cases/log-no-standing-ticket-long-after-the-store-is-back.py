"""One replica of three is dead, and the blob store refuses writes for a minute. 25 s after the store is well again, a second
replica crashes and restarts. The promises say that such a crash stops lands only "within about 10 s of the last failure or
restart, or while a blob store is down" (P35)."""

from bucket_lib import Bucket
from core_lib import *


def main(tmp):
    bucket = Bucket()
    cluster = small_cluster(tmp, flags=(*NO_SEARCH, "--store", bucket.describe(tmp / "store.toml")))
    leader, second, dead = cluster.settled()
    lands = lambda: try_land(cluster, leader, {os.urandom(4).hex(): "x"}, timeout=3).status == 200
    until(lands, "a land")
    bucket.refuse = lambda it: not CONTROL and it.action not in ("get", "list") and (403, "QuotaExceeded", "Over the quota")
    cluster.signal(dead, signal.SIGKILL)
    time.sleep(55)
    bucket.refuse = lambda it: None
    time.sleep(25)
    until(lands, "a land")
    cluster.signal(second, signal.SIGKILL), start(cluster, second)
    expect(eventually(lands, 25), "a crash 25 s after the blob store was well again has stopped lands")
    return "the crashed replica rejoined"


case(main, 180)
