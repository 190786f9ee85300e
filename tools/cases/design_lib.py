"""What the cases about branches, restores and second stores share."""

import select
import threading

from draft_lib import *
from log_lib import blobs, eventually, metric, wait_until_stored

CONTROL = bool(os.environ.get("CONTROL"))
QUEUE_POLICY = 'queue = true\n\n[check.test]\nby = "ci"\n'


class Replicas(Cluster):
    """A cluster that has nothing but replicas."""

    def __init__(self, tmp, name="cluster", replicas=1, flags=()):
        super().__init__(tmp, name, replicas, 0, ("--git-gateways", "0", "--search-nodes", "0", *flags))

    def up(self, code=0):
        super().up(code)
        self.caches = self.replicas
        self.settled()

    def down(self):
        self.cli("down", "--dir", self.dir)


def land_on_branch(person, branch, files, **fields):
    """Gives (status, answer)."""
    base = person.must("GET", f"/v1/branch/{branch}")["head"]
    body = {"change_id": os.urandom(8).hex(), "branch": branch, "base": base, "message": "A fix", "changes": changes(files)}
    return person.ask("POST", "/v1/land", body | fields)


def store_file(tmp, cluster):
    """A file for `restore --store` that names this cluster's blob store."""
    (tmp / "store.toml").write_text(f'[store]\nfolder = "{cluster.dir / "blobs"}"\n')
    return tmp / "store.toml"


def staged(folder):
    return {path for path in folder.glob("staging/*/*") if len(path.name) == 64}


def damage(path):
    data = bytearray(path.read_bytes())
    data[len(data) // 2] ^= 0x55
    path.chmod(0o600), path.write_bytes(data)


def add_second_store(cluster, folder):
    """Restarts the cluster with a second blob store in this new folder."""
    cluster.down()
    (folder / "founders").mkdir(parents=True), folder.chmod(0o700)
    for path in [cluster.dir / "cluster.toml", *(cluster.dir / node["name"] / "node.toml" for node in cluster.replicas)]:
        path.write_text(path.read_text() + f'\n[second_store]\nfolder = "{folder}"\n')
    cluster.up()


def says_in_both(cluster):
    return "Every content is in both" in Person(cluster).cli("cluster", "status")[1]


def relay(node, before_each_request):
    """A slow link to a node. Gives its URL."""
    server = socket.create_server(("127.0.0.1", 0))

    def serve(near):
        with (
            near,
            socket.create_connection(("127.0.0.1", int(node["url"].rsplit(":", 1)[1]))) as far,
            contextlib.suppress(OSError),
        ):
            while data := (source := select.select([near, far], [], [])[0][0]).recv(1 << 16):
                if source is near:
                    before_each_request()
                (far if source is near else near).sendall(data)

    def accept():
        while True:
            threading.Thread(target=serve, args=(server.accept()[0],), daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return f"http://127.0.0.1:{server.getsockname()[1]}"
