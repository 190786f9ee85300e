"""P130: a land's message may have 1 MiB. The author's name must not count against that size."""
from servers_lib import *


def main(tmp):
    cluster = bare_cluster(tmp)
    body = {"change_id": "largest", "base": 0, "message": "m" * (1 << 20), "changes": [{"path": "file", "text": "text"}]}
    reply = cluster.ask(cluster.replicas[0], "/v1/land", body)
    expect(reply.status == 200, f"a message of exactly 1 MiB got {reply.status}: {reply.body[:200]}")
    return "the land was accepted"


case(main)
