"""What the cases about checkouts and cache tiers share."""

from job_lib import *

CONTROL = bool(os.environ.get("CONTROL"))
GIT_MODES = {"file": b"100644", "exec": b"100755", "symlink": b"120000"}


def import_files(tmp, cluster, files, submodules=()):
    """Makes trunk 1 from {path: (mode, bytes)} and these submodules, which only Git can bring."""
    stream = b"commit refs/heads/main\ncommitter A <a@example.com> 1700000000 +0000\ndata 5\nStart\n"
    for path, (mode, data) in files.items():
        stream += b"M %s inline %s\ndata %d\n%s\n" % (GIT_MODES[mode], path.encode(), len(data), data)
    for path in submodules:
        stream += b"M 160000 %s %s\n" % (b"1234567890" * 4, path.encode())
    cluster.cli("import", "git", git_repo(tmp / "source.git", stream))
    return cluster.tell_client(1)


def two_revisions(cluster, count=400):
    """Lands two revisions with enough files for an overlay. Returns {number: files}."""
    first = {f"src/d{n % 10}/{n}.c": ("file", f"one {n}\n".encode()) for n in range(count)}
    changed = {path: ("file", b"two" + first[path][1]) for path in list(first)[::7]}
    return {land_bytes(cluster, first): first, land_bytes(cluster, changed): first | changed}


def command(cluster, *args, cwd=None, **env):
    """Runs the command, and returns its exit code and all that it printed."""
    return run(
        "sh",
        "-c",
        'exec "$@" 2>&1',
        "sh",
        cluster.program,
        *map(str, args),
        code=None,
        cwd=cwd or cluster.dir.parent,
        env=cluster.env | env,
    )
