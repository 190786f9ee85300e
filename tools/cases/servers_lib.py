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


def git_as_ada(repo, *args):
    return git(repo, "-c", "user.name=Ada", "-c", "user.email=ada@example.com", *args)


def git_url(cluster, address):
    return address.replace("://", f"://git:{cluster.token}@") + "/trunk.git"
