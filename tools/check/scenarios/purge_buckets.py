"""Purges with a bucket as the blob store, which refuses to delete, answers late, or is Garage with a dead node."""

import os
import re
import signal
import tomllib

from harness import each, need, run, until
from scenarios.actor import Actor
from scenarios.purge_load import await_done
from scenarios.purge_steps import Leak
from scenarios.servers import note_fault


def a_bucket_resists_a_purge(actor: Actor) -> None:
    bucket = actor.rig.bucket
    for hardship in bucket.refusing_deletes, bucket.paused:
        leak = Leak(actor)
        until(lambda: bucket.holders([leak.sample]), "a copy in the bucket", 60)
        with hardship():
            note_fault(actor, "purge_beside_a_failing_bucket")
            # If the bucket is paused, the put of this secret arrives only after its purge.
            leaks = [leak, Leak(actor)]
            # Without the bucket, a purge takes effect but asks to be repeated.
            each(lambda leak: actor.cli("purge", leak.path, "--at", leak.seq, "--reason", "Leaked"), leaks)
            is_done = await_done(actor, leaks[0].path, 15)
            actor.observe("P282", "whether a purge was done while the bucket could not delete", is_done, False, hardship.__name__)
        for leak in leaks:
            leak.purge()
            ending = [await_done(actor, leak.path, 180), leak.holders(), leak.servers()]
            actor.observe(
                "P281 P282", "a purge's end, holders and servers on a bucket", ending, [True, [], []], hardship.__name__
            )


def holders_in_garage(actor: Actor, sample: bytes) -> list[str]:
    """The objects that have the sample, at any endpoint. What Garage leaves on its own disks is outside the promise."""
    store = tomllib.loads((actor.rig.garage / "store.toml").read_text())["store"]["s3"]
    user = f"{store['access_key_id']}:{(actor.rig.garage / 'secret-key').read_text().strip()}"

    def get(url: str) -> bytes:
        signing = "--aws-sigv4", f"aws:amz:{store['region']}:s3", "--user", user, "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD"
        return run("curl", "--silent", "--noproxy", "*", *signing, url)[1]

    found = []
    for bucket in (f"{endpoint}/{store['bucket']}" for endpoint in store["endpoints"]):
        listing = get(bucket).decode()
        need("<IsTruncated>false" in listing, f"Garage's listing is not complete: {listing:.200}")
        found += [f"{bucket}/{key}" for key in re.findall("<Key>(.*?)</Key>", listing) if sample in get(f"{bucket}/{key}")]
    return found


def garage_loses_a_node_during_a_purge(actor: Actor) -> None:
    leak = Leak(actor)
    until(lambda: holders_in_garage(actor, leak.sample), "a copy in Garage", 60)
    os.kill(int((actor.rig.garage / f"node-{actor.rng.randint(1, 3)}/pid").read_text()), signal.SIGKILL)
    note_fault(actor, "kill_garage_node")
    leak.purge()
    is_done = await_done(actor, leak.path, 120)
    actor.rig.start_garage()
    ending = [is_done, holders_in_garage(actor, leak.sample) + leak.holders(), leak.servers()]
    actor.observe("P281 P282", "a purge's end, holders and servers on Garage", ending, [True, [], []])


ALONE = [a_bucket_resists_a_purge, garage_loses_a_node_during_a_purge]
