#!/usr/bin/env python3
"""An operator keeps `ca.key` and `ca.pem` offline, and forgets to put them back before renewing the certificates. `init` issues them "from the same
authority" with no restart (P221), so it must refuse, or leave the running cluster usable by its clients. With CONTROL=1 the files are put back."""

from harness import *
from mix_lib import say


def main(tmp):
    cluster = Cluster(tmp, caches=1, flags=("--tls", "--git-gateways", "0", "--search-nodes", "0"))
    for name in ("ca.key", "ca.pem"):
        (shutil.copy if os.environ.get("CONTROL") else shutil.move)(cluster.dir / "keys" / name, tmp / name)
    cluster.env["TRUNKLINE_CA"] = str(tmp / "ca.pem")
    cluster.cli("head")
    renewal = say(cluster, "init", cluster.dir / "cluster.toml", "--dir", cluster.dir)[0]
    time.sleep(4)
    code, output = say(cluster, "head")
    expect(code == 0, f"`init` exited {renewal}, and every client now fails: {output[:160]!r}")
    return "clients still reach the cluster"


case(main)
