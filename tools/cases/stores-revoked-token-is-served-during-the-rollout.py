#!/usr/bin/env python3
"""A revoked token is refused within 60 s. Here a cut-off cache does not know of the second store yet."""

from stores_lib import *


def main(tmp):
    cluster = two_stores(tmp)
    token, cache, (*majority, follower) = cluster.new_token("bob"), cluster.caches[0], cluster.settled()
    cluster.signal(cache, signal.SIGTERM)
    file = cluster.dir / "cache-1/node.toml"
    text = re.sub(r"\[second_store\]\nfolder.*\n", "", file.read_text())
    file.write_text(re.sub(r"(?m)^replicas = .*", f'replicas = ["{follower["url"]}"]', text))
    start(cluster, cache)
    cluster.get(cache, "/v1/file/1/first", token=token)
    cluster.signal(follower, signal.SIGKILL)

    shell(cluster, "mv blobs away")
    cluster.cli("token", "revoke", "bob", "--url", majority[0]["url"])
    for replica in majority:
        cluster.signal(replica, signal.SIGSTOP)
    shell(cluster, "mv away blobs")
    time.sleep(62)
    expect(cluster.http(cache, "/v1/file/1/first", token=token).status != 200, "the revoked token is served after 62 s")
    return "the token is refused"


case(main, 240)
