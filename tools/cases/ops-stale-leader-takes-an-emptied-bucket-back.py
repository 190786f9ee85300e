#!/usr/bin/env python3
"""The second bucket is replaced and then emptied. A replica with the old configuration takes the lead.
The other replicas must still accept the present buckets. With CONTROL=1 the old bucket is not emptied."""

from bucket_lib import *


def main(tmp):
    kept, old, new = Bucket(), Bucket(), Bucket()
    cluster = cluster_on(tmp, kept, replicas=3)
    set_limits(cluster, stored_keep_s=0)
    files = [cluster.dir / node["name"] / "node.toml" for node in cluster.replicas]
    texts = [file.read_text() for file in files]

    def restart_with(*seconds):
        cluster.cli("down", "--dir", cluster.dir)
        for file, text, second in zip(files, texts, seconds, strict=True):
            table = text[text.index("[store.s3]") : text.index("[limits]")]
            table = table.replace("[store.", "[second_store.").replace(kept.url, second.url)
            file.write_text("preferred_leader = true\n" * (file == files[0]) + text + table)
        cluster.up()

    def is_filled(bucket):
        return any(key.startswith("mirror/") and b" at " in stamp for key, stamp in list(bucket.objects.items()))

    restart_with(old, old, old)
    until(lambda: is_filled(old), "the second bucket to be filled", 40)
    stale = files[0].read_text()
    # The guide asks for this step if a store is replaced while the cluster is stopped.
    cluster.cli("down", "--dir", cluster.dir)
    kept.objects = {key: value for key, value in kept.objects.items() if not key.startswith("pairs/")}
    restart_with(new, new, new)
    until(lambda: is_filled(new), "the new bucket to be filled", 40)
    if not CONTROL:
        old.objects.clear()
    files[0].write_text(stale)
    cluster.signal(cluster.replicas[0], signal.SIGKILL)
    cluster.up()

    def refusers():
        status = said(cluster, "cluster", "status", "--dir", cluster.dir)[1]
        return re.findall(r"replica-[23]\b(?:(?!replica-\d).)*removed or replaced", status)

    expect(not within(40, refusers), "the replicas with the current configuration call their second bucket retired")
    return "the present buckets are accepted"


case(main, 180)
