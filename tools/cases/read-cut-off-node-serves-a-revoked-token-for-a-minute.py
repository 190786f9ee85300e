"""P114: a revoked token reads nothing, even from a cache that reaches neither a replica nor the blob store."""
from servers_lib import *


def main(tmp):
    cluster = bare_cluster(tmp, caches=1)
    replica, cache, token = cluster.replicas[0], cluster.caches[0], cluster.new_token("thief", "read")
    path = f"/v1/file/{cluster.land({'secret': 'text'})}/secret"
    cluster.get(cache, path, token=token)
    step("move the replica and the blob store to places that the cache does not know")
    cluster.signal(replica, signal.SIGTERM)
    config, old, new = Path(replica["command"][-1]), replica["url"].split("/")[2], f"127.0.0.1:{cluster.port + 20}"
    (cluster.dir / "blobs").rename(cluster.dir / "blobs-moved")
    config.write_text(config.read_text().replace(old, new).replace("blobs", "blobs-moved"))
    start_node(cluster, replica)
    cluster.cli("token", "revoke", "thief", "--url", f"http://{new}")
    time.sleep(10)
    expect(cluster.http(cache, path, token=token).status != 200, "the cache still serves the token 10 s after its revocation")
    return "the cache refuses the token"


case(main)
