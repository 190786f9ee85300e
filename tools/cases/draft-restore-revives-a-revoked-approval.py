"""An approval that a revocation has voided stays void in a cluster that is restored from a later backup."""
from servers_lib import *


def main(tmp):
    cluster = bare_cluster(tmp)
    wait_for_feature_level(cluster)
    base = cluster.land({"POLICY": "owners = ['olga']\napprovals = 1\n"})
    draft = {"base": base, "message": "Harm", "changes": [{"path": "file", "text": "harm"}]}
    version = draft_request(cluster, "PUT", "harm", draft, cluster.new_token("ada"))[1]["version"]
    same(draft_request(cluster, "POST", "harm/review", {"version": version, "vote": "approve"}, cluster.new_token("olga"))[0], 200, "the vote")
    cluster.cli("token", "revoke", "olga")
    cluster.cli("backup", tmp / "backup")
    stop(cluster)
    cluster.cli("restore", tmp / "backup", "--dir", tmp / "restored")
    restored = Cluster(tmp, "restored", replicas=1, caches=0, flags=cluster.flags)
    status, answer = draft_request(restored, "POST", "harm/submit", {"version": version}, restored.new_token("ada"))
    expect(status != 200, "after a restore, the draft landed on the approval of a token that had been revoked")
    return f"the submit got {answer['error']}"


case(main)
