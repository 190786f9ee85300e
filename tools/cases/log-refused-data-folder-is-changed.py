"""P52: a replica leaves a data folder that is too new for it unchanged. Needs the program of commit a0f6f1e."""
from servers_lib import *


def main(tmp):
    old = os.environ.get("TRUNKLINE_A0F6F1E_BIN", "")
    need(os.access(old, os.X_OK), "set TRUNKLINE_A0F6F1E_BIN to a build of commit a0f6f1e")
    cluster = bare_cluster(tmp)
    replica = cluster.replicas[0]
    for _ in range(2):
        wait_for_feature_level(cluster)
        cluster.land({"file": os.urandom(4).hex()})
        stop(cluster)
        before = files_in(replica["data_dir"])
        run("timeout", "20", old, *replica["command"][1:], code=1)
        after = files_in(replica["data_dir"])
        changed = {path: "changed" if path in after else "deleted" for path in before | after if before.get(path) != after.get(path)}
        expect(not changed, f"the older program refused the folder, and left it with {changed}")
        start_again(cluster)
    return "the folder is unchanged"


case(main)
