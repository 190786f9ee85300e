"""P127, P131: one token cannot add bytes to the blob store without limit."""
from servers_lib import *


def main(tmp):
    cluster, quota = bare_cluster(tmp), 1 << 20
    stop(cluster)
    with open(cluster.replicas[0]["command"][-1], "a") as config:
        config.write(f"\n[admission]\nupload_bytes_per_day = {quota}\n")
    start_again(cluster)
    token, size = cluster.new_token("filler"), 1 << 18
    for number in range(10 * quota // size):
        body = {"change_id": str(number), "base": 0, "changes": [{"path": str(number), "text": os.urandom(size // 2).hex()}]}
        if (status := cluster.http(cluster.replicas[0], "/v1/land", body, token=token).status) != 200:
            need(status in (413, 429), f"a land got {status}")
            return f"the token was refused after {number} lands"
    raise Bug("a token has landed ten times its daily quota in small lands, and nothing has slowed it")


case(main)
