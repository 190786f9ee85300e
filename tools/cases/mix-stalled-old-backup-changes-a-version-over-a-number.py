#!/usr/bin/env python3
"""A backup by 0.2.0 waits for its bucket until the cluster is upgraded. The lower draft of a new stack then lands, and is backed out.
After a restore, `3+d3/api` must be what it was, or the backup must fail. With CONTROL=1 the backup starts after the upgrade."""

from access_lib import *
from mix_lib import say
from servers_lib import old_cluster, upgrade, wait_for_feature_level


def main(tmp):
    cluster, bucket = old_cluster(tmp, replicas=1, caches=1, flags=ALONE), Bucket()
    backup, old = bucket.describe(tmp / "backup.toml"), cluster.program
    cluster.land({"api": "old", "main": "old"})
    # The job writes the list of voided votes after its only refusable call, and before it reads the head.
    version = Person(cluster, "pat").save("other", {"b": "1"})
    Person(cluster, "olga").do("other", "review", version=version, vote="approve")
    cluster.cli("token", "revoke", "olga")
    stalled, resumed = threading.Event(), threading.Event()

    def stall(request):
        if CONTROL or request.key.startswith("voided"):
            stalled.set(), resumed.wait()

    bucket.refuse = stall
    job = ThreadPoolExecutor().submit(say, cluster, "backup", backup, program=old)
    until(stalled.is_set, "the backup to stall")
    upgrade(cluster), wait_for_feature_level(cluster)
    time.sleep(5)
    ada = Person(cluster, "ada")
    lower = ada.save("lower", {"api": "backed out"})
    at = "3+" + ada.save("upper", {"main": "new"}, parent=lower, base=1)
    ada.do("lower", "submit")
    same(cluster.land({"api": "old"}), 3, "the backout")
    same(ada.file(at, "api"), "old", "the file before the restore")
    resumed.set()
    code, output = job.result()
    if code:
        return f"the backup is refused: {output}"
    cluster.cli("down", "--dir", cluster.dir)
    cluster.cli("restore", backup, "--dir", tmp / "restored")
    after = Person(small(tmp, "restored")).must("GET", f"/v1/file/{at}/api")
    expect(after == "old", f"{at}/api was 'old', and after the restore it is {after!r}")
    return "the address has the same bytes"


case(main)
