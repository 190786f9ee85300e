"""Git, Subversion and Trunkline behind one small interface, each tuned as well as we know how.

Every system is loaded from the same generated Git repository, serves from the same disk with fsync
on, and is driven by its own command line client.
"""

import contextlib
import http.client
import json
import multiprocessing
import os
import shutil
import socket
import ssl
import subprocess
import time
import urllib.parse
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import ClassVar

os.environ.update(GIT_CONFIG_GLOBAL=os.devnull, GIT_CONFIG_NOSYSTEM="1", LC_ALL="C")
# Otherwise svn sleeps until the next whole second after each checkout and update.
os.environ["SVN_I_LOVE_CORRUPTED_WORKING_COPIES_SO_DISABLE_SLEEP_FOR_TIMESTAMPS"] = "yes"


def sh(*argv, **options):
    """Runs a command and returns what it printed."""
    done = subprocess.run([str(word) for word in argv], capture_output=True, check=False, **options)
    if done.returncode:
        raise RuntimeError(f"{argv[:6]} exited {done.returncode}: {(done.stdout + done.stderr).decode()[-500:]}")
    return done.stdout.decode()


def cpu_seconds(pids):
    """The CPU time of these processes and of the children that they have waited for."""
    stats = [Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids]
    return sum(int(ticks) for stat in stats for ticks in stat[11:15]) / os.sysconf("SC_CLK_TCK")


class Daemons:
    """Servers that are plain child processes, one for each port."""

    def serve(self, count, command):
        """Starts `command(port)` on `count` free ports."""
        with contextlib.ExitStack() as held:
            self.ports = [held.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname()[1] for _ in range(count)]
        self.servers = [subprocess.Popen(command(port), stderr=subprocess.DEVNULL) for port in self.ports]
        self.pids = [server.pid for server in self.servers]
        for port, server in zip(self.ports, self.servers):
            while socket.socket().connect_ex(("127.0.0.1", port)):
                assert server.poll() is None, f"{server.args[0]} did not start"
                time.sleep(0.05)

    def stop(self):
        for server in self.servers:
            server.terminate()
            server.wait()

    def release(self, where):
        sh("rm", "-rf", where)

    def warm(self, projects, scratch):
        """Fills whatever cache the server has, beyond the kernel's."""


class Git(Daemons):
    name, state_folder = "git", ".git"
    checkouts: ClassVar = ["blobless", "blobless-shallow"]
    landers: ClassVar = ["process"]
    DAEMONS = 16  # git daemon queues only five connections
    CLIENT: ClassVar = [
        "core.fsync=none",
        "gc.auto=0",
        "maintenance.auto=false",
        "checkout.workers=4",
        "index.sparse=true",
        "push.useBitmaps=false",
    ]
    SERVER: ClassVar = [
        "core.fsync=all",
        "gc.auto=0",
        "receive.autogc=false",
        "receive.denyNonFastForwards=true",
        "daemon.receivepack=true",
        "uploadpack.allowFilter=true",
        "uploadpack.allowAnySHA1InWant=true",
        "pack.writeBitmapLookupTable=true",
        "pack.threads=1",
    ]

    def __init__(self, source, work):
        self.repo = work / "served.git"
        sh("git", "clone", "-q", "--bare", source, self.repo)
        for setting in self.SERVER:
            sh("git", "-C", self.repo, "config", *setting.split("="))
        # The generated files share nothing, so a search for deltas would only take time.
        sh("git", "-C", self.repo, "repack", "-adbq", "--window=0")
        daemon = [
            sh("git", "--exec-path").strip() + "/git-daemon",
            "--listen=127.0.0.1",
            "--reuseaddr",
            "--export-all",
            "--max-connections=0",
            f"--base-path={work}",
        ]
        self.serve(self.DAEMONS, lambda port: daemon + [f"--port={port}"])

    def git(self, where, *argv, **options):
        return sh("git", "-C", where, *(word for it in self.CLIENT for word in ("-c", it)), *argv, **options)

    def url(self, client):
        return f"git://127.0.0.1:{self.ports[client % self.DAEMONS]}/served.git"

    def head(self):
        return int(self.git(self.repo, "rev-list", "--count", "main"))

    def between_tests(self):
        sh("git", "-C", self.repo, "repack", "-dq", "--geometric=2", "--write-midx", "--write-bitmap-index")
        sh("git", "-C", self.repo, "commit-graph", "write", "--reachable")

    def checkout(self, how, client, where, folders):
        depth = ["--depth=1"] if how == "blobless-shallow" else []
        self.git("/", "clone", "-qn", "--template=", "--filter=blob:none", *depth, self.url(client), where)
        self.git(where, "sparse-checkout", "set", "--cone", "--sparse-index", *folders)
        self.git(where, "checkout", "-q", "main")

    def update(self, how, client, where):
        self.git(where, "fetch", "-q", "--no-tags")
        self.git(where, "reset", "-q", "--hard", "origin/main")

    def commit(self, where, branch, edits):
        """Makes a commit of each edit, on top of main."""
        stream = ""
        for files in edits:
            parent = "" if stream else "from refs/heads/main^0\n"
            stream += f"commit refs/heads/{branch}\ncommitter W <w@example.com> now\ndata 0\n{parent}"
            stream += "".join(f"M 100644 inline {path}\ndata {len(text)}\n{text}\n" for path, text in files.items())
        self.git(where, "fast-import", "--quiet", "--force", "--date-format=now", input=stream.encode())

    def lander(self, how, client, where, folder):
        """In Git's favour, a writer borrows the server's objects and never looks for conflicts."""
        sh("git", "clone", "-q", "--bare", "--shared", self.repo, where)

        def land(files):
            self.git(where, "-c", "protocol.version=0", "fetch", "-q", "--no-tags", self.url(client), "main:main")
            self.commit(where, "mine", [files])
            try:
                self.git(where, "push", "-q", self.url(client), "mine:main")
            except RuntimeError as error:
                if "rejected" not in str(error):
                    raise
                return False
            return True

        return land


class Subversion(Daemons):
    name, state_folder = "svn", ".svn"
    checkouts: ClassVar = ["export", "sparse"]
    landers: ClassVar = ["process"]
    CLIENT: ClassVar = ["-q", "--non-interactive", "--config-option=config:working-copy:exclusive-locking=true"]

    def __init__(self, source, work, scratch):
        """It is loaded in `scratch`, which takes seconds in tmpfs and minutes on a disk, and served from `work`."""
        self.repo = scratch / "loading.svn"
        sh("svnadmin", "create", self.repo)
        (self.repo / "conf/svnserve.conf").write_text("[general]\nanon-access = write\n")
        tops = sh("git", "-C", source, "ls-tree", "--name-only", "HEAD").split()
        with multiprocessing.get_context("spawn").Pool() as pool:
            pool.starmap(self.load, [(source, top) for top in tops], chunksize=1)
        self.repo = Path(shutil.move(self.repo, work / "served.svn"))
        self.serve(
            1,
            lambda port: [
                "svnserve",
                "-d",
                "--foreground",
                "--listen-host=127.0.0.1",
                f"--listen-port={port}",
                "-r",
                self.repo,
                "--threads",
                "--min-threads=128",
                "--memory-cache-size=4096",
                "--compression=1",
                "--cache-txdeltas=yes",
                "--cache-fulltexts=yes",
                "--cache-revprops=yes",
                "--client-speed=10000",
            ],
        )
        self.url = f"svn://127.0.0.1:{self.ports[0]}"

    def load(self, source, top):
        command = ["svnadmin", "load", "-q", "-M", "256", "--no-flush-to-disk", self.repo]
        with subprocess.Popen(command, stdin=subprocess.PIPE) as loader:
            loader.stdin.writelines(self.dump(source, top))
        assert loader.returncode == 0

    @staticmethod
    def dump(source, top):
        """One top folder of a Git repository's head as a dump file, with a revision for each project."""

        def section(headers, properties=b"", text=None):
            properties += b"PROPS-END\n"
            headers += b"Prop-content-length: %d\n" % len(properties)
            headers += b"" if text is None else b"Text-content-length: %d\n" % len(text)
            body = properties + (text or b"")
            return b"%sContent-length: %d\n\n%s\n" % (headers, len(body), body)

        yield b"SVN-fs-dump-format-version: 2\n\n"
        revision, pipes = 0, {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        with subprocess.Popen(["git", "-C", source, "cat-file", "--batch"], **pipes) as blobs:
            for line in sh("git", "-C", source, "ls-tree", "-rt", "HEAD", top).encode().splitlines():
                mode, kind, blob, path = line.split()
                if revision == 0 or (kind == b"tree" and path.count(b"/") == 1):
                    revision += 1
                    yield section(b"Revision-number: %d\n" % revision)
                node = b"Node-path: %s\nNode-kind: %s\nNode-action: add\n"
                if kind == b"tree":
                    yield section(node % (path, b"dir"))
                    continue
                blobs.stdin.write(blob + b"\n")
                blobs.stdin.flush()
                text = blobs.stdout.read(int(blobs.stdout.readline().split()[2]) + 1)[:-1]
                executable = b"K 14\nsvn:executable\nV 1\n*\n" if mode == b"100755" else b""
                yield section(node % (path, b"file"), executable, text)

    def head(self):
        return int(sh("svnlook", "youngest", self.repo))

    def between_tests(self):
        sh("svnadmin", "pack", "-q", self.repo)

    def warm(self, projects, scratch):
        def export(project):
            self.checkout("export", 0, scratch, [project])
            self.release(scratch / project)

        with ThreadPoolExecutor() as pool:
            list(pool.map(export, projects))

    def checkout(self, how, client, where, folders):
        if how == "export":
            for folder in folders:
                sh("svn", "export", *self.CLIENT, f"{self.url}/{folder}", where / folder)
        else:
            sh("svn", "checkout", *self.CLIENT, "--depth=empty", self.url, where)
            sh("svn", "update", *self.CLIENT, "--parents", "--set-depth=infinity", *(where / it for it in folders))

    def update(self, how, client, where):
        sh("svn", "update", *self.CLIENT, where)

    def lander(self, how, client, where, folder):
        where.mkdir()
        base = self.head()

        def land(files):
            nonlocal base
            puts = []
            for number, (path, text) in enumerate(files.items()):
                (where / str(number)).write_text(text)
                puts += ["put", where / str(number), path]
            answer = sh("svnmucc", "--non-interactive", "-m", "Edit", "-r", base, "-U", self.url, *puts)
            base = int(answer.split()[0].lstrip("r"))
            return True

        return land


class Trunkline:
    """Three replicas and two regional caches, with TLS and a token, which neither peer pays for."""

    name, state_folder = "trunkline", ".trunkline"
    checkouts: ClassVar = [
        "one-node-cache",
        "one-node-cache-plain",
        "one-node-cache-overlay",
        "node-cache-each",
    ]
    landers: ClassVar = ["connection", "process"]

    def __init__(self, source, work, programs, clients, program=None):
        self.program, self.bench = program or programs / "trunkline", programs / "trunkline-bench"
        self.dir, self.caches = work / "cluster", clients / "caches"
        sh(self.program, "up", "--detach", "--tls", "--dir", self.dir, "--port", 0)
        self.cluster = json.loads((self.dir / "cluster.json").read_text())
        self.pids = [node["pid"] for node in self.cluster["nodes"]]
        try:
            self.cli("shared", "import", "git", source)
            sh(self.bench, "warm", "--cluster", self.dir / "cluster.json", "--trunkline", self.program, "--work-dir", work)
        except BaseException:
            self.stop()
            raise

    def cli(self, cache, *argv, **options):
        settings = {
            "TRUNKLINE_URL": self.cluster["url"],
            "TRUNKLINE_TOKEN": self.cluster["token"],
            "TRUNKLINE_CA": self.cluster["ca"],
            "TRUNKLINE_CACHE_DIR": str(self.caches / str(cache)),
        }
        return json.loads(sh(self.program, "--json", *argv, env=os.environ | settings, **options))

    @staticmethod
    def cache_of(how, client):
        return client if how == "node-cache-each" else "shared"

    def stop(self):
        self.between_tests()
        sh(self.program, "down", "--dir", self.dir)

    def drain(self) -> None:
        sh(self.bench, "warm", "--drain-only", "--cluster", self.dir / "cluster.json")

    def head(self):
        return self.cli("shared", "head")["seq"]

    def between_tests(self):
        """Every test starts with no node cache, on disk or running."""

        def remove(cache):
            self.cli(cache.name, "daemon", "stop")
            sh("rm", "-rf", cache)

        with ThreadPoolExecutor() as pool:
            list(pool.map(remove, list(self.caches.glob("*"))))

    def warm(self, projects, scratch):
        """The regional caches were filled after the import."""

    def checkout(self, how, client, where, folders):
        method = next((name for name in ("plain", "overlay") if how.endswith(name)), "volatile")
        return self.cli(self.cache_of(how, client), "checkout", f"--method={method}", where, *folders)["method"]

    def update(self, how, client, where):
        self.cli(self.cache_of(how, client), "pull", cwd=where)

    def release(self, where):
        if (where / self.state_folder).exists():
            self.cli("shared", "release", "--force", where)

    def lander(self, how, client, where, folder):
        return self.process_lander(where, folder) if how == "process" else self.connection_lander(client)

    def process_lander(self, where, folder):
        self.cli("shared", "checkout", where, folder)

        def land(files):
            for path, text in files.items():
                (where / path).write_text(text)
            return bool(self.cli("shared", "land", "-m", "Edit", cwd=where))

        return land

    def connection_lander(self, client):
        urls = self.cluster["url"].split(",")
        trust = ssl.create_default_context(cafile=self.cluster["ca"])
        link = http.client.HTTPSConnection(urllib.parse.urlsplit(urls[client % len(urls)]).netloc, context=trust)
        headers = {"Authorization": f"Bearer {self.cluster['token']}", "Content-Type": "application/json"}
        base = self.head()

        def land(files):
            nonlocal base
            changes = [{"path": path, "text": text} for path, text in files.items()]
            request = {"change_id": uuid.uuid4().hex, "base": base, "message": "Edit", "changes": changes}
            while True:
                link.request("POST", "/v1/land", json.dumps(request).encode(), headers)
                response = link.getresponse()
                answer = json.load(response)
                if response.status not in (429, 503):
                    break
                time.sleep(0.05)
            assert "error" not in answer, answer
            base = answer["seq"]
            return True

        return land


class Baseline(Trunkline):
    """An older Trunkline."""

    name = "baseline"
    checkouts: ClassVar = ["one-node-cache", "node-cache-each"]
