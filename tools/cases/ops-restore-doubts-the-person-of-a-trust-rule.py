#!/usr/bin/env python3
"""Two names count as one person after a restore only if the backup lacks its audit events (reference/policy.md).

A trust rule's workload acts for Ada, who has never signed in. After a full restore, Olga's approval of its draft must count.
With CONTROL=1 Ada has a token of her own."""

from access_lib import *


def main(tmp):
    provider = Provider(tmp)
    flags = provider.describe()
    rule = f'issuer = "{provider.url}", audience = "ci", subject = "job", name = "job", role = "land", for = "ada"'
    flags[1].write_text(flags[1].read_text() + f"workloads = [{{ {rule} }}]\n")
    cluster = small(tmp, "cluster", *flags)
    if CONTROL:
        Person(cluster, "ada")
    job = Person(cluster, "olga")
    job.token = job.must("POST", "/v1/token/exchange", {"token": provider.id_token(aud="ci", sub="job")})["token"]
    cluster.land({"POLICY": 'owners = ["olga"]\n'})
    version = job.save("fix", {"a": "text"})
    cluster.cli("backup", tmp / "backup")
    cluster.cli("down", "--dir", cluster.dir)
    cluster.cli("restore", tmp / "backup", "--dir", tmp / "restored")
    restored = small(tmp, "restored", *flags)
    time.sleep(3)
    olga = Person(restored, "olga")
    olga.do("fix", "review", version=version, vote="approve")
    needs = [it["message"] for it in olga.draft("fix")["needs"]]
    expect(not needs, f"after the restore: {needs}")
    return "the approval counts"


case(main)
