#!/usr/bin/env python3
"""P404: "Two backups may overlap at one destination, which then holds the further of the two." P66: "An approval counts only
from an owner who is not an author."

Ada approves her own draft with a token named `king`. A backup by a read token waits for its bucket. Meanwhile `king` is bound
to her account, and a second backup succeeds. The first then ends too. After a restore, her approval must not count.
With CONTROL=1 the first backup ends before the name is bound."""

from access_lib import *
from mix_lib import say


def main(tmp):
    provider, bucket = Provider(tmp), Bucket()
    cluster = small(tmp, "cluster", *provider.describe())
    backup, token = bucket.describe(tmp / "backup.toml"), cluster.new_token("backup", "read")
    cluster.land({"POLICY": "approvals = 1\n"})
    cluster.cli("token", "bind", "ada", "--subject", provider.subject)
    laptop = Laptop(cluster)
    laptop.login()
    version = laptop.person().save("own", {"a": "1\n"})
    Person(cluster, "king").do("own", "review", version=version, vote="approve")
    cluster.cli("backup", backup)
    stalled, resumed = threading.Event(), threading.Event()

    def stall(request):
        if (request.action, request.key) == ("put", "backup.json") and not stalled.is_set():
            stalled.set(), resumed.wait()

    bucket.refuse = stall
    first = ThreadPoolExecutor().submit(say, cluster, "backup", backup, TRUNKLINE_TOKEN=token)
    until(stalled.is_set, "the first backup to stall")
    if CONTROL:
        resumed.set(), first.result()
    cluster.cli("token", "bind", "king", "--subject", provider.subject)
    need(Person(cluster).post("own", "submit")[0] != 200, "her approval counted before the restore")
    cluster.cli("backup", backup, TRUNKLINE_TOKEN=token)
    resumed.set()
    same(first.result()[0], 0, "the first backup's exit code")
    cluster.cli("down", "--dir", cluster.dir)
    cluster.cli("restore", backup, "--dir", tmp / "restored")
    status, _ = Person(small(tmp, "restored", *provider.describe())).post("own", "submit")
    expect(status != 200, "the draft landed with only its author's approval")
    return "her own approval does not count"


case(main, 180)
