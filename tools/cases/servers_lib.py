"""What the cases about servers, tokens and Git gateways share."""

from harness import *


def bare_cluster(tmp, replicas=1, caches=0, gateways=0):
    """Without caches, `Cluster.land` goes straight to a replica."""
    cluster = Cluster(tmp, replicas=replicas, caches=caches, flags=("--git-gateways", str(gateways)))
    cluster.caches = cluster.caches or cluster.replicas
    return cluster


def stop(cluster):
    cluster.cli("down", "--dir", cluster.dir)


def start_again(cluster):
    cluster.up()
    cluster.caches = cluster.caches or cluster.replicas


def start_node(cluster, node):
    node["pid"] = int(run("sh", "-c", '"$@" >/dev/null 2>&1 & echo $!', "sh", *node["command"], env=cluster.env)[1])


def replace_folder(folder, source):
    shutil.rmtree(folder)
    run("cp", "-a", source, folder)


def wait_for_feature_level(cluster):
    is_raised = lambda node: node.get("feature_level") == node.get("supported_feature_level")
    until(lambda: all(map(is_raised, cluster.json("cluster", "status", "--dir", cluster.dir)["nodes"])), "the feature level")


def try_land(cluster, node, path, text, base=0, **options):
    body = {"change_id": os.urandom(8).hex(), "base": base, "message": "A change", "changes": [{"path": path, "text": text}]}
    return cluster.ask(node, "/v1/land", body, **options)


def draft_request(cluster, method, path, body, token):
    """The status and the JSON of the first answer that is not retryable."""

    def answer():
        url = f"{cluster.replicas[0]['url']}/v1/draft/{path}"
        text, _, status = run(
            "curl",
            "-s",
            "--noproxy",
            "*",
            "-X",
            method,
            "--oauth2-bearer",
            token,
            "--json",
            json.dumps(body),
            "-w",
            "\n%{http_code}",
            url,
            code=None,
        )[1].rpartition(b"\n")
        return int(status) not in (0, 429, 503) and (int(status), json.loads(text))

    return until(answer, f"an answer to {method} {path}")


def old_cluster(tmp, **size):
    """A cluster that runs the oldest supported program, until `upgrade`."""
    old, new = os.environ.get("TRUNKLINE_OLD_BIN", ""), binary()
    need(os.access(old, os.X_OK), "set TRUNKLINE_OLD_BIN to what scripts/build-oldest-supported prints")
    os.environ["TRUNKLINE_BIN"] = old
    cluster = Cluster(tmp, **size)
    os.environ["TRUNKLINE_BIN"] = new
    return cluster


def upgrade(cluster):
    stop(cluster)
    cluster.program = binary()
    cluster.up()


def git_as_ada(repo, *args):
    return git(repo, "-c", "user.name=Ada", "-c", "user.email=ada@example.com", *args)


def git_url(cluster, address):
    return address.replace("://", f"://git:{cluster.token}@") + "/trunk.git"
