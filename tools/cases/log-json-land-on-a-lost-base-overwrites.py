"""P7: a land never overwrites a land that its sender has not seen, even if `accept-data-loss` has used its base again."""
from servers_lib import *


def main(tmp):
    cluster = bare_cluster(tmp, replicas=3)
    *lost, survivor = cluster.settled()
    cluster.signal(survivor, signal.SIGTERM)
    base = json.loads(try_land(cluster, lost[0], "file", "lost\n").body)["seq"]
    step("lose that land")
    for node in lost:
        cluster.signal(node, signal.SIGKILL)
    start_node(cluster, survivor)
    until(lambda: cluster.cli("cluster", "accept-data-loss", "--yes", "--url", survivor["url"], code=None)[0] == 0, "the override", 30)
    same(json.loads(try_land(cluster, survivor, "file", "a colleague's\n").body), {"seq": base}, "the colleague's land")
    reply = try_land(cluster, survivor, "file", "lost\nand edited\n", base)
    expect(reply.status != 200, f"a land that was written on the lost land {base} has overwritten the new land {base}")
    return "the land was refused"


case(main)
