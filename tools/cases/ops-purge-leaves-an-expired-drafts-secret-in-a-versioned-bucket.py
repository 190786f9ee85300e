#!/usr/bin/env python3
"""A secret lands through a draft, and is purged after that draft's week of staging has been deleted. The blob store
and the backup are buckets with versioning. The bytes must leave "both blob stores with their staging areas, unfinished
uploads and old object versions" "before the status is `done`", and a backup "at its next run".
With CONTROL=1 the purge comes before the week expires."""

from versioned_bucket_lib import *


def main(tmp):
    store, backup, secret = VersionedBucket(), VersionedBucket(), new_secret()
    cluster, place = small(tmp, "cluster", "--store", store.describe(tmp / "store.toml")), backup.describe(tmp / "backup.toml")
    if not CONTROL:
        set_limits(cluster, week_s=3)
    is_staged = lambda bucket: any(key.startswith("staging/") for key in list(bucket.objects))
    ada = Person(cluster, "ada")
    version = ada.save("leak", {"prod.env": secret})
    until(lambda: is_staged(store), "the draft's content to reach the blob store")
    cluster.cli("backup", place)
    leak = ada.do("leak", "submit", version=version)["seq"]
    cluster.land({"prod.env": None})
    if not CONTROL:
        until(lambda: not is_staged(store), "the draft's week to be deleted", 90)
    cluster.cli("backup", place)

    purge(cluster, "prod.env", leak)
    cluster.cli("backup", place)
    left = {"the blob store": store.holders(secret), "the backup": backup.holders(secret)}
    expect(not any(left.values()), f"the purge is done, but old versions hold the secret: {left}")
    return "no version of any object has the secret"


case(main, 180)
