#!/usr/bin/env python3
"""P116: a revoked token stays revoked, even if a copy of the folder that `init` wrote is started with empty disks and an empty store.
The copy is from before the first cluster started."""

from servers_lib import *


def main(tmp):
    port = free_ports()
    (tmp / "cluster.toml").write_text(
        f"tls = false\nstore.folder = '{tmp}/blobs'\n"
        f"replicas = [{{ name = 'r', host = '127.0.0.1', port = {port}, peer_port = {port + 1} }}]\n"
    )
    env = {"HOME": str(tmp), "TRUNKLINE_CONFIG": str(tmp / "admin/client.toml")}
    cli = lambda *args, **options: run(binary(), *args, cwd=tmp, env=env, **options)
    cli("init", "cluster.toml", "--dir", "admin")

    for machine in "first", "second":
        shutil.copytree(tmp / "admin/r", tmp / machine)

    def deploy(machine):
        if cli("cluster", "bootstrap", "--config", f"{machine}/node.toml", code=None)[0] == 0:
            return subprocess.Popen(
                [binary(), "serve", "replica", "--config", tmp / machine / "node.toml"], stderr=subprocess.DEVNULL
            )

    need(first := deploy("first"), "the first bootstrap failed")
    first_token = cli("token", "print")[1].decode().strip()
    cli("token", "create", "--name", "successor", "--role", "admin")
    cli("token", "revoke", "admin")
    need(cli("head", code=None)[0] != 0, "the token that `init` wrote was not revoked")
    first.kill(), first.wait()
    shutil.rmtree(tmp / "blobs")
    expect(
        not deploy("second") or cli("head", "--token", first_token, code=None)[0] != 0,
        "a second history runs under the old trunk id, and accepts the token from `init`, which the first had revoked",
    )
    return "the token is refused"


case(main)
