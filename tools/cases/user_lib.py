"""Shared steps for the cases about a team's daily work."""

from use_lib import *
from wc_lib import Copy, lines, on_trunk, small_cluster

CONTROL = os.environ.get("CONTROL") == "1"


def git_in(cluster, folder, *args, code=0):
    """Runs Git with the cluster's home folder, and gives its exit code and all that it printed."""
    who = {
        f"GIT_{role}_{key}": value
        for role in ("AUTHOR", "COMMITTER")
        for key, value in (("NAME", "Dana"), ("EMAIL", "dana@example.com"))
    }
    got, output = run("sh", "-c", 'exec git "$@" 2>&1', "sh", *args, code=code, cwd=folder, env=cluster.env | who)
    return got, output.decode(errors="replace").strip()


def new_repo(cluster, folder):
    folder.mkdir()
    git_in(cluster, folder, "init", "-q", "-b", "main")
    return folder


def git_commit(cluster, repo, name, text, message):
    (repo / name).write_text(text)
    git_in(cluster, repo, "add", name)
    git_in(cluster, repo, "commit", "-qm", message)
    return git_in(cluster, repo, "rev-parse", "HEAD")[1]


def restored(old, backup):
    """Stops the cluster, and starts one from the backup."""
    tmp = old.dir.parent
    old.cli("daemon", "stop", code=None)
    old.cli("down", "--dir", old.dir)
    old.cli("restore", backup, "--dir", tmp / "restored")
    new = Cluster(tmp, "restored", replicas=1, caches=1, flags=("--git-gateways", "0"))
    new.env["TRUNKLINE_CACHE_DIR"] = old.env["TRUNKLINE_CACHE_DIR"]
    return new
