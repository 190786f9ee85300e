#!/usr/bin/env python3
"""P51: machines upgrade in any order. A regional cache still runs an older program when the token of an approver is revoked.
A watch of drafts through that cache must go on reporting drafts."""
from draft_lib import *
from servers_lib import start_node, wait_for_feature_level


def is_reported(cluster, node, id):
    """Whether a watch from the first event on reaches this draft."""
    with contextlib.suppress(OSError, http.client.HTTPException), cluster.connect(node, "/v1/drafts/watch?from=1") as response:
        deadline = time.monotonic() + 20
        while time.monotonic() < deadline and (line := response.readline()):
            if line.startswith(b"data:") and json.loads(line[5:]).get("id") == id:
                return True
            if b'"error"' in line:
                print(line.decode().strip())
    return False


def main(tmp):
    older = os.environ.get("TRUNKLINE_A0F6F1E_BIN", "")
    need(os.access(older, os.X_OK), "set TRUNKLINE_A0F6F1E_BIN to what `scripts/build-oldest-supported a0f6f1e` prints")
    cluster = Cluster(tmp, replicas=1, caches=2)
    wait_for_feature_level(cluster)
    ada, olga, cache = Person(cluster, "ada"), Person(cluster, "olga"), cluster.caches[1]
    olga.do("first", "review", version=ada.save("first", {"a": "a\n"}), vote="approve")
    cluster.signal(cache, signal.SIGTERM)
    cache["command"][0] = older
    start_node(cluster, cache)
    until(lambda: is_reported(cluster, cache, "first"), "a watch through the older cache before the revocation", 30)

    step("revoke the approver's token")
    cluster.cli("token", "revoke", "olga")
    ada.save("second", {"b": "b\n"})
    need(is_reported(cluster, cluster.caches[0], "second"), "the upgraded cache does not report the new draft")
    expect(is_reported(cluster, cache, "second"), "a watch through the older cache does not report the new draft")
    return "the older cache reports the new draft"


case(main)
