"""P131: a token uploads at most `upload_bytes_per_day`, even if a replica restarts."""
import base64
from servers_lib import *


def main(tmp):
    cluster = bare_cluster(tmp)
    stop(cluster)
    with open(cluster.replicas[0]["command"][-1], "a") as config:
        config.write(f"\n[admission]\nupload_bytes_per_day = {3 << 20}\n")
    start_again(cluster)
    token = cluster.new_token("filler")

    def land():
        name = os.urandom(4).hex()
        change = {"path": name, "base64": base64.b64encode(os.urandom(2 << 20)).decode()}
        return cluster.http(cluster.replicas[0], "/v1/land", {"change_id": name, "base": 0, "changes": [change]}, token=token).status

    same([land(), land()], [200, 429], "two lands that exceed the quota together")
    stop(cluster)
    start_again(cluster)
    expect(land() != 200, "after a restart of the replica, the token has its whole quota again")
    return "the quota is still used up"


case(main)
