"""What these cases share: lands on the trunk or on a branch over HTTP."""

from log_lib import *

CONTROL = os.environ.get("CONTROL") == "1"  # Leaves out the trigger, so that a case should hold.
NO_SEARCH = ("--search-nodes", "0")


def send_land(cluster, node, change_id, base, changes, **fields):
    """Waits out retryable errors, and returns (status, the decoded answer)."""
    reply = cluster.ask(
        node, "/v1/land", {"change_id": change_id, "base": base, "message": "A change", "changes": changes} | fields, timeout=60
    )
    return reply.status, json.loads(reply.body)


def own_mounts():
    """Gives this process and its children a table of mounts of their own, so that nobody else meets a volume that hangs."""
    need(os.geteuid() == 0 and os.path.exists("/dev/fuse"), "this needs root and /dev/fuse")
    need(ctypes.CDLL(None).unshare(0x20000) == 0, "this needs a mount namespace")
    run("mount", "--make-rprivate", "/")


@contextlib.contextmanager
def hanging(folder):
    """Every call on `folder` blocks meanwhile, as on a hard NFS mount whose server is down. It is a FUSE mount that never answers."""
    libc, device = ctypes.CDLL(None), os.open("/dev/fuse", os.O_RDWR)
    options = f"fd={device},rootmode=40000,user_id=0,group_id=0".encode()
    need(libc.mount(b"hanging", bytes(folder), b"fuse", 0, options) == 0, "cannot mount")
    try:
        yield
    finally:
        os.close(device)
        libc.umount2(bytes(folder), 2)


@contextlib.contextmanager
def unmounted(folder):
    """`folder` is a bare mount point meanwhile."""
    run("mount", "-t", "tmpfs", "bare", folder)
    try:
        yield
    finally:
        run("umount", "-l", folder)


def thread_count(node):
    return len(os.listdir(f"/proc/{node['pid']}/task"))


def reconfigure(cluster, edit):
    """Stops the cluster, passes its description through `edit`, and starts it again."""
    cluster.cli("down", "--dir", cluster.dir)
    description = cluster.dir / "cluster.toml"
    description.write_text(edit(description.read_text()))
    cluster.cli("init", description, "--dir", cluster.dir)
    cluster.up()
    cluster.caches = cluster.caches or cluster.replicas


def cluster_status(cluster):
    return cluster.cli("cluster", "status", "--dir", cluster.dir, code=None)[1].decode()


def add_second_folder(cluster, keep_s=1):
    second = cluster.dir.parent / "second"
    (second / "founders").mkdir(parents=True)
    reconfigure(
        cluster,
        lambda text: (
            text.replace("stored_keep_s = 600", f"stored_keep_s = {keep_s}") + f'\n[second_store]\nfolder = "{second}"\n'
        ),
    )
    until(lambda: "Every content is in both" in cluster_status(cluster), "the second store to be filled", 30)
    return second


def objects_in(store):
    return {path.relative_to(store) for path in store.glob("[0-9a-f][0-9a-f]/*")}


def wait_until_dropped(cluster, seconds=30):
    """Waits until only the blob stores hold the landed contents."""
    wait_until_stored(cluster)
    until(
        lambda: all(metric(cluster, it, "trunkline_retained_bytes") == 0 for it in cluster.replicas),
        "the replicas to drop their copies",
        seconds,
    )


def own_network():
    """Gives this process and its children a loopback network of their own, in which `dropping_connections_to` works."""
    need(os.geteuid() == 0 and shutil.which("ip"), "this needs root and iproute2")
    need(ctypes.CDLL(None).unshare(0x40000000) == 0, "this needs a network namespace")
    for words in ("link set lo up", "rule add pref 100 lookup local", "rule del pref 0"):
        run("ip", *words.split())


@contextlib.contextmanager
def dropping_connections_to(*ports):
    """No packet reaches these ports meanwhile. The connections that their owner opens go on working."""
    for port in ports:
        run("ip", *f"rule add pref 10 ipproto tcp dport {port} blackhole".split())
    try:
        yield
    finally:
        for port in ports:
            run("ip", "rule", "del", "pref", "10")


def ports_of(cluster, replica):
    """A replica's port for clients, and its port for peers."""
    settings = (cluster.dir / replica["name"] / "node.toml").read_text()
    return [int(re.search(rf'(?m)^{name} = ".*:(\d+)"', settings)[1]) for name in ("listen", "peer_listen")]


def cluster_on_two_buckets(tmp, first, second, **limits):
    cluster = small_cluster(tmp, flags=(*NO_SEARCH, "--store", first.describe(tmp / "first.toml")))
    table = (
        second.describe(tmp / "second.toml")
        .read_text()
        .replace("[store.", "[second_store.")
        .replace('"secret"', f'"{tmp}/secret"')
    )

    def edit(text):
        for name, value in limits.items():
            text = re.sub(rf"(?m)^{name} = .*", f"{name} = {value}", text)
        return f"{text}\n{table}"

    reconfigure(cluster, edit)
    until(lambda: "Every content is in both" in cluster_status(cluster), "the stores to be compared", 30)
    return cluster


def log_of(cluster, node):
    return (cluster.dir / node["name"] / "node.log").read_text(errors="replace")


def last_wait(cluster, replica):
    return re.findall(r'"waiting_for":"([^"]*)', log_of(cluster, replica))[-1]
