"""What the cases about Git, hooks and history share."""

import re

from draft_lib import Person
from git_lib import *

CONTROL = bool(os.environ.get("CONTROL"))


def small_cluster(tmp, *flags):
    return Cluster(tmp, replicas=1, caches=1, flags=flags)


def new_repo(path):
    git_ok(path.parent, "init", "-q", "-b", "main", path)
    return path


def remote_refs(cluster, folder=None):
    """{name: id} as the gateway lists them."""
    listing = git_ok(cluster.dir.parent, "ls-remote", git_url(cluster, folder))
    return {name: id for id, name in map(str.split, listing.splitlines())}


def hook_receiver(cluster, kinds, *flags):
    """Adds a hook, and returns the list to which its events are appended."""
    events = []

    class Receiver(BaseHTTPRequestHandler):
        def do_POST(self):
            events.append(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
            self.send_response(200)
            self.send_header("Content-Length", "0")
            self.end_headers()

        def log_message(self, *_):
            pass

    server = ThreadingHTTPServer(("127.0.0.1", 0), Receiver)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    cluster.cli("hook", "add", f"http://127.0.0.1:{server.server_port}/", "--on", kinds, *flags)
    return events
