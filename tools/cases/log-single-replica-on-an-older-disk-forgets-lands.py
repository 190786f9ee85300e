"""P43: a replica that restarts on an outdated disk loses no acknowledged land unnoticed, even if it is the only one."""
from servers_lib import *


def main(tmp):
    cluster = bare_cluster(tmp)
    data = cluster.replicas[0]["data_dir"]
    cluster.land({"file": "1"})
    stop(cluster)
    run("cp", "-a", data, tmp / "older")
    start_again(cluster)
    acknowledged = cluster.land({"file": "2"})
    stop(cluster)
    replace_folder(data, tmp / "older")
    start_node(cluster, cluster.replicas[0])
    head = cluster.head()
    expect(head >= acknowledged, f"the replica gives the fresh head {head}, although it has acknowledged {acknowledged}")
    return "the land is there"


case(main)
