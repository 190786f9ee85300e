#!/usr/bin/env python3
"""A cluster is upgraded from 0.2.0 one node at a time, the Git gateway last. Just before that, a draft is saved and fetched.
"All gateways give the same commit ids for good", and "the upgrade changes no trunk number, changeset id or Git commit id".
With CONTROL=1 the draft is saved before the upgrade begins."""

from git_shell_lib import *
from mix_lib import restart_as
from servers_lib import old_cluster, wait_for_feature_level


def main(tmp):
    cluster = old_cluster(tmp, replicas=1, caches=1)
    wait_for_feature_level(cluster)
    cluster.land({"app/a": "0\n"})
    shell(cluster, "git clone -q $APP ada")

    def save():
        body = {"base": 1, "message": "A draft", "changes": [{"path": "app/a", "text": "1\n"}]}
        need(call(cluster, "PUT", "/v1/draft/experiment", body)[0] == 200, "the draft was not saved")

    def fetched_id():
        until(lambda: shell(cluster, "git -C ada fetch origin refs/drafts/d1", must=False)[0] == 0, "the fetch", 30)
        return shell(cluster, "git -C ada log -1 --format='%H <%ae>' FETCH_HEAD")[1]

    if CONTROL:
        save()
    for node in cluster.replicas + cluster.caches:
        restart_as(cluster, node, binary())
    wait_for_feature_level(cluster)
    time.sleep(3)  # The cache reports its new level to the replicas.
    if not CONTROL:
        save()
    before = fetched_id()
    restart_as(cluster, cluster.gateways[0], binary())
    after = fetched_id()
    expect(before == after, f"refs/drafts/d1 was {before}, and is now {after}")
    return "the draft's commit has kept its id"


case(main)
