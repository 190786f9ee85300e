"""Runs the scripts and commands of the documents, for the cases about them."""

from harness import *


def repo_file(path):
    """A file of the repository. Run the case in the repository's root, or set TRUNKLINE_REPO."""
    found = Path(os.environ.get("TRUNKLINE_REPO", "."), path).resolve()
    need(found.exists(), f"no {path}: run this in the repository's root, or set TRUNKLINE_REPO")
    return found


def said(cluster, *args, cwd=None, **env):
    """Runs `trunkline`, and gives its exit code and all that it printed."""
    code, output = run(
        "sh",
        "-c",
        'exec "$@" 2>&1',
        "sh",
        cluster.program,
        *args,
        code=None,
        cwd=cwd or cluster.dir.parent,
        env=cluster.env | env,
    )
    return code, output.decode(errors="replace").strip()


def within(seconds, probe):
    """As `until`, but gives False when the time is up."""
    try:
        return until(probe, "", seconds)
    except Stuck:
        return False


def draft(cluster, id):
    return json.loads(cluster.get(cluster.caches[-1], f"/v1/draft/{id}"))
