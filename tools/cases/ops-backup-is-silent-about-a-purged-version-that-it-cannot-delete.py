#!/usr/bin/env python3
"""A backup's bucket keeps versions and refuses to delete them, as with Object Lock or without
`s3:DeleteObjectVersion`. "If a purged content cannot be deleted from the destination, `backup` still saves everything,
and then exits 1." With CONTROL=1 the bucket deletes versions."""

from versioned_bucket_lib import *


def main(tmp):
    cluster, backup, secret = small(tmp), VersionedBucket(), new_secret()
    place = backup.describe(tmp / "backup.toml")
    if not CONTROL:
        backup.refuse = lambda request: (403, "AccessDenied", "Access Denied") if request.action == "versionId" else None
    leak = cluster.land({"prod.env": secret})
    cluster.land({"prod.env": None})
    cluster.cli("backup", place)
    need(backup.holders(secret), "the backup lacks the secret")
    purge(cluster, "prod.env", leak)
    code, output = Person(cluster).cli("backup", place)
    left = backup.holders(secret)
    expect(code == 1 or not left, f"`backup` exits {code} with {output!r}, but an old version of {left} holds the secret")
    return "the backup has erased the secret, or has said that it could not"


case(main)
