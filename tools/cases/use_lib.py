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


def start_example(cluster, name, *args, **env):
    """Starts a script of docs/examples in a process group of its own. Gives the process and its log."""
    log = Path(tempfile.mkstemp(prefix=name)[1])
    with log.open("w") as out:
        return subprocess.Popen(
            [repo_file(f"docs/examples/{name}"), *args],
            stdin=subprocess.DEVNULL,
            stdout=out,
            stderr=out,
            env=cluster.env | env,
            start_new_session=True,
        ), log


def stop_example(process):
    with contextlib.suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGKILL)
    process.wait()


def within(seconds, probe):
    """As `until`, but gives False when the time is up."""
    try:
        return until(probe, "", seconds)
    except Stuck:
        return False


def save_draft(cluster, id, files):
    """Saves {path: text} as a draft on the head, and gives the version."""
    body = {"base": cluster.head(), "message": f"Draft {id}", "changes": [{"path": p, "text": t} for p, t in files.items()]}

    def answer():
        link = http.client.HTTPConnection(cluster.caches[-1]["url"].split("/")[2], timeout=20)
        link.request("PUT", f"/v1/draft/{id}", json.dumps(body), {"Authorization": f"Bearer {cluster.token}"})
        response = link.getresponse()
        return response.status not in (429, 503) and (response.status, response.read())

    status, text = until(answer, "a save")
    need(status == 200, f"saving {id} got {status} {text[:200]!r}")
    return json.loads(text)["version"]


def draft(cluster, id):
    return json.loads(cluster.get(cluster.caches[-1], f"/v1/draft/{id}"))
