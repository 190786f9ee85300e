"""P127: a client without a valid token cannot keep a node busy with checking signatures."""
from servers_lib import *


def main(tmp):
    cluster = bare_cluster(tmp)
    node, token = cluster.replicas[0], cluster.token
    forged = token[:-20] + ("A" if token[-20] != "A" else "B") + token[-19:]
    cpu_s = lambda: sum(map(int, family()[node["pid"]][11:13])) / os.sysconf("SC_CLK_TCK")
    before, end = cpu_s(), time.monotonic() + 5

    def flood(_):
        statuses = []
        while time.monotonic() < end:
            statuses.append(cluster.http(node, "/v1/head", token=forged).status)
        return statuses

    statuses, used = sum(each(flood, range(4)), []), cpu_s() - before
    need(len(statuses) > 200, f"only {len(statuses)} requests were sent")
    expect(set(statuses) != {401}, f"all {len(statuses)} forged requests from one address were checked, which took {used:.1f} s of CPU in 5 s")
    return f"the answers were {set(statuses)}"


case(main)
