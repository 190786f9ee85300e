"""Shell steps against a cluster, with Git's identity set and `save FILE TEXT [MESSAGE]`."""

from git_lib import *

CONTROL = os.environ.get("CONTROL") == "1"
SAVE = 'set -e; save() { mkdir -p "$(dirname $1)"; echo "$2" > $1; git add -A; git commit -qm "${3:-Edit $1}"; }\n'


def shell(cluster, script, must=True, **env):
    """Returns the exit code and all that was printed. $APP and $TRUNK are URLs."""
    urls = {"APP": git_url(cluster, "app"), "TRUNK": git_url(cluster), "GIT_EDITOR": "true"}
    with tempfile.TemporaryFile() as out:
        code = subprocess.run(
            ["bash", "-c", SAVE + script],
            stdin=subprocess.DEVNULL,
            stdout=out,
            stderr=out,
            cwd=cluster.dir.parent,
            env=cluster.env | GIT_ENV | urls | env,
        ).returncode
        out.seek(0)
        said = out.read().decode(errors="replace").strip()
    need(code == 0 or not must, f"`{script[:50]}` exited {code}: {said[-500:]}")
    return code, said


def purge_elsewhere(cluster):
    """Purges a file of the folder `other`."""
    leak = cluster.land({"other/key": "secret\n"})
    cluster.land({"other/key": "none\n"})
    cluster.cli("purge", "other/key", "--at", str(leak), "--reason", "Leak")
    until(lambda: "done" in try_cli(cluster, "purge", "status")[1], "the purge", 60)
