"""One replica of three is paused or cut off. Later the blob store begins to refuse writes (it is full, or over its quota), and
lands go on. Much later the fault moves: the follower is paused, and the first replica is back. Two replicas run, reach each
other and never restarted, so lands must go on (P35). Journal 316 says that the pledge of a standing ticket stops them only
if the store and the peers are lost "within a few seconds"."""

from bucket_lib import Bucket
from core_lib import *


def main(tmp):
    bucket = Bucket()
    cluster = small_cluster(tmp, flags=(*NO_SEARCH, "--store", bucket.describe(tmp / "store.toml")))
    leader, second, third = cluster.settled()
    lands = lambda *nodes: any(try_land(cluster, it, {os.urandom(4).hex(): "x"}, timeout=3).status == 200 for it in nodes)
    cluster.land({"a": "1"})
    cluster.signal(third, signal.SIGSTOP)
    time.sleep(14)
    # The control takes the store away altogether, which is the greater fault.
    bucket.refuse = lambda it: (CONTROL or it.action not in ("get", "list")) and (507, "XMinioStorageFull", "The storage is full")
    time.sleep(20)
    until(lambda: lands(leader), "a land without the store")
    cluster.signal(second, signal.SIGSTOP), cluster.signal(third, signal.SIGCONT)
    went_on = eventually(lambda: lands(leader, third), 30)
    bucket.refuse = lambda it: None
    until(lambda: lands(leader, third), "a land once the store takes writes", 30)
    expect(went_on, "two running replicas took no land for 30 s, until the blob store took writes again")
    return "lands went on"


case(main, 180)
