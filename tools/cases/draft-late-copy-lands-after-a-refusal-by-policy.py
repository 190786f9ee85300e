#!/usr/bin/env python3
"""One copy of a land waits at a paused node, while the policy refuses a second copy elsewhere. Then the policy is relaxed, and the node resumes.
The refused land must not appear on the trunk. A busy node may drop the late copy by chance, so the case tries several times."""
from draft_lib import *


def refused_land_appears(cluster, ada, stalled, folder):
    admin = Person(cluster)

    def set_approvals(count):
        policy = {f"{folder}/POLICY": f'owners = ["olga"]\napprovals = {count}\n'}
        body = {"change_id": f"{folder}-policy-{count}", "base": fresh_head(), "message": "A policy", "changes": changes(policy)}
        return admin.must("POST", "/v1/land", body)["seq"]

    def fresh_head():
        return admin.must("GET", "/v1/head?fresh=true")["seq"]

    base = set_approvals(1)
    land = {"change_id": folder, "base": base, "message": "A change", "changes": changes({f"{folder}/file": "text"})}
    ada.must("GET", f"/v1/head?min={base}", node=stalled)

    cluster.signal(stalled, signal.SIGSTOP)
    until(lambda: family()[stalled["pid"]][0] == b"T", f"{stalled['name']} to pause")
    with contextlib.closing(http.client.HTTPConnection(stalled["url"].split("/")[2], timeout=20)) as late_copy:
        late_copy.request("POST", "/v1/land", json.dumps(land), {"Authorization": f"Bearer {ada.token}", "Content-Type": "application/json"})
        status, answer = ada.ask("POST", "/v1/land", land)
        need(status != 200 and answer["error"] == "policy", f"the second copy got {status} {str(answer):.200}")
        set_approvals(0)
        cluster.signal(stalled, signal.SIGCONT)
        with contextlib.suppress(OSError, http.client.HTTPException):
            late_copy.getresponse()
    return ada.file(fresh_head(), f"{folder}/file") is not None


def main(tmp):
    cluster = Cluster(tmp)
    ada = Person(cluster, "ada")
    for attempt in range(6):
        stalled = cluster.caches[1] if attempt % 2 else cluster.settled()[-1]
        expect(not refused_land_appears(cluster, ada, stalled, f"team{attempt}"),
               f"a land was refused as `policy`, and then its earlier copy landed when {stalled['name']} resumed")
    return "no refused land appeared"


case(main)
