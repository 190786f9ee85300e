"""What the cases about two blob stores share."""

from log_lib import *

COMPLETE = "Every content is in both"
SECOND_TABLE = '[second_store]\nfolder = "second"\n'


def two_stores(tmp, replicas=3):
    """A cluster with the stores `blobs` and `second`, whose replicas drop each content as soon as they may."""
    cluster = small_cluster(tmp, replicas=replicas, caches=1)
    cluster.cli("down", "--dir", cluster.dir)
    (cluster.dir / "second/founders").mkdir(parents=True)
    redescribe(cluster, "stored_keep_s = 600", "stored_keep_s = 0")
    redescribe(cluster, "[store]", SECOND_TABLE + "\n[store]")
    cluster.up()
    cluster.land({"first": "text"})
    until(lambda: status_says(cluster, COMPLETE), "both stores to be filled")
    return cluster


def redescribe(cluster, old, new):
    file = cluster.dir / "cluster.toml"
    text = file.read_text().replace(f"{cluster.dir}/", "")
    need(old in text, f"cluster.toml lacks {old}")
    file.write_text(text.replace(old, new))
    cluster.cli("init", file, "--dir", cluster.dir)


def status_says(cluster, text):
    return text.encode() in cluster.cli("cluster", "status")[1]


def shell(cluster, script):
    run("sh", "-ec", script, cwd=cluster.dir)


def contents(cluster, store):
    return {path.name for path in (cluster.dir / store).glob("??/*")}
