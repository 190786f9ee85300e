"""A cluster that is set up as the guide to operations says: `init`, a copy of each node's folder on its own
"machine" (a folder and a loopback address), `cluster bootstrap` and `serve`."""

import re

from harness import *


def within(seconds, probe):
    """As `until`, but gives None when the time is up."""
    with contextlib.suppress(Stuck):
        return until(probe, "", seconds)


class Site:
    """`stores` names the folders of `[store]` and `[second_store]`. `extra` goes to the end of the description."""

    def __init__(self, tmp, replicas=3, caches=0, stores=("store",), extra="", name="site", program=None, start=True):
        self.root, self.program, self.port, self.processes = tmp / name, program or binary(), free_ports(), {}
        self.admin, self.description = self.root / "admin", self.root / "cluster.toml"
        self.env = {k: v for k, v in os.environ.items() if not k.startswith(("TRUNKLINE_", "XDG_", "AWS_"))}
        self.env.update(
            HOME=str(tmp), TRUNKLINE_CACHE_DIR=str(self.root / "client"), TRUNKLINE_CONFIG=str(self.admin / "client.toml")
        )
        self.replicas = [f"replica-{n + 1}" for n in range(replicas)]
        self.caches = [f"cache-{n + 1}" for n in range(caches)]
        text = "tls = false\n"
        for n, node in enumerate(self.replicas):
            text += f'[[replicas]]\nname = "{node}"\nhost = "127.0.0.1"\nport = {self.port + 2 * n}\npeer_port = {self.port + 2 * n + 1}\n'
        for n, node in enumerate(self.caches):
            text += f'[[caches]]\nname = "{node}"\nregion = "eu"\nhost = "127.0.0.1"\nport = {self.port + 14 + n}\n'
        for table, folder in zip(("store", "second_store"), stores):
            text += f'[{table}]\nfolder = "{self.root / folder}"\n'
        self.root.mkdir()
        self.description.write_text(text + extra)
        if start:
            self.set_up()

    def set_up(self):
        self.ok("init", self.description, "--dir", self.admin)
        for node in self.replicas + self.caches:
            self.copy(node)
        for node in self.replicas:
            self.ok("cluster", "bootstrap", "--config", self.machine(node) / "node.toml")
        for node in self.replicas + self.caches:
            self.start(node)
        self.wait(*self.replicas, *self.caches)
        level = lambda node: node["feature_level"] == node["supported_feature_level"]
        until(
            lambda: all(map(level, json.loads(self.ok("cluster", "status", "--dir", self.admin, "--json"))["nodes"])),
            "the feature level",
        )

    def say(self, *args, program=None, cwd=None, **env):
        """Gives a command's exit code, and all that it has printed."""
        with tempfile.TemporaryFile() as out:
            code = subprocess.run(
                [program or self.program, *map(str, args)],
                stdin=subprocess.DEVNULL,
                stdout=out,
                stderr=out,
                cwd=cwd or self.root,
                env=self.env | env,
            ).returncode
            out.seek(0)
            return code, out.read().decode(errors="replace").strip()

    def ok(self, *args, **options):
        code, said = self.say(*args, **options)
        need(code == 0, f"`{' '.join(map(str, args[:2]))}` exited {code}: {said[-300:]}")
        return said

    def machine(self, node):
        return self.root / "machines" / node

    def copy(self, node):
        shutil.copytree(self.admin / node, self.machine(node), dirs_exist_ok=True)

    def start(self, node, program=None):
        with open(self.root / f"{node}.log", "ab") as log:
            command = [program or self.program, "serve", node.split("-")[0], "--config", self.machine(node) / "node.toml"]
            self.processes[node] = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=self.env)

    def stop(self, node, number=signal.SIGTERM):
        process = self.processes.pop(node)
        process.send_signal(number)
        process.wait()

    def lose(self, node):
        """The node's machine is gone for good, with its disk."""
        self.stop(node, signal.SIGKILL)
        shutil.rmtree(self.machine(node))

    def roll(self, *nodes):
        """Copies each node's folder again, and restarts the node."""
        for node in nodes:
            self.stop(node), self.copy(node), self.start(node), self.wait(node)

    def address(self, node):
        return re.search(r'(?m)^listen = "(.*)"', (self.machine(node) / "node.toml").read_text())[1]

    def token(self):
        return re.search(r'token = "(.*)"', (self.admin / "client.toml").read_text())[1]

    def http(self, node, path, body=None, method=None, token=None, timeout=10):
        try:
            with contextlib.closing(http.client.HTTPConnection(self.address(node), timeout=timeout)) as link:
                link.request(
                    method or ("GET" if body is None else "POST"),
                    path,
                    body and json.dumps(body),
                    {"Authorization": f"Bearer {token or self.token()}", "Content-Type": "application/json"},
                )
                response = link.getresponse()
                return Reply(response.status, response.read(), response.headers)
        except (OSError, http.client.HTTPException):
            return Reply(0, b"", {})

    def is_healthy(self, node):
        return self.http(node, "/healthz", timeout=1).status == 200

    def wait(self, *nodes, seconds=30):
        for node in nodes:
            until(lambda: self.is_healthy(node), f"{node} to be healthy", seconds)

    def status(self, node):
        reply = self.http(node, "/v1/status", timeout=1)
        return json.loads(reply.body) if reply.status == 200 else {}

    def problem(self, node):
        nodes = json.loads(self.ok("cluster", "status", "--dir", self.admin, "--json"))["nodes"]
        return next(it["problem"] for it in nodes if it["name"] == node)

    def leader(self):
        return until(lambda: next((n for n in self.processes if self.status(n).get("role") == "leader"), None), "a leader")

    def metric(self, node, name):
        found = re.search(rb"(?m)^%s (\S+)" % re.escape(name).encode(), self.http(node, "/metrics", timeout=2).body)
        return float(found[1]) if found else None

    def try_land(self, node, files, change_id=None):
        """One attempt to land new files. Gives the land's number, or None."""
        changes = [{"path": path, "text": text} for path, text in files.items()]
        reply = self.http(
            node,
            "/v1/land",
            {"change_id": change_id or os.urandom(8).hex(), "base": 0, "message": "A change", "changes": changes},
        )
        self.last_reply = reply
        return json.loads(reply.body)["seq"] if reply.status == 200 else None

    def land(self, files, node=None, seconds=20):
        change_id = os.urandom(8).hex()
        return until(lambda: self.try_land(node or self.leader(), files, change_id), "a land", seconds)

    def wait_until_stored(self):
        time.sleep(0.3)
        until(
            lambda: self.metric(self.leader(), "trunkline_write_behind_backlog") == 0, "the blob store to hold every content", 30
        )
