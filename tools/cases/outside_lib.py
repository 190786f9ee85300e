"""What the cases about outside services share: faults of a bucket, a link that can be cut, and an OpenID Connect provider."""

import base64
from urllib.parse import urlencode

from bucket_lib import *

ALONE = ("--git-gateways", "0", "--search-nodes", "0")
# S3 sends its status before it has the whole answer, so a failure after that comes with status 200.
ERROR_WITH_200 = (200, "InternalError", "We encountered an internal error. Please try again.")


def small(tmp, name="cluster", *flags):
    return Cluster(tmp, name=name, replicas=1, caches=1, flags=(*ALONE, *flags))


def fail_listings(*folders):
    """A value for `Bucket.refuse`. Without folders, every listing fails."""
    return lambda request: request.action == "list" and request.key.startswith(folders or "") and ERROR_WITH_200


class BehindProxy(BucketHandler):
    """A refusal without a code comes from a proxy, and has no body."""

    def error(self, status, code, message):
        super().error(status, code, message) if code else self.answer(status)


class NoDeletes(BucketHandler):
    """The key may delete only in the `allowed` folders."""

    allowed = ()

    def s3_delete(self, bucket, key, query, body):
        super().s3_delete(bucket, key, query, body) if key.startswith(self.allowed) else self.error(
            403, "AccessDenied", "Access Denied"
        )

    def s3_delete_many(self, bucket, key, query, body):
        def delete(key):
            if not key.startswith(self.allowed):
                return f"<Error><Key>{key}</Key><Code>AccessDenied</Code><Message>Access Denied</Message></Error>"
            bucket.objects.pop(key, None)
            return f"<Deleted><Key>{key}</Key></Deleted>"

        self.answer(200, f"<DeleteResult>{''.join(map(delete, re.findall('<Key>(.*?)</Key>', body.decode())))}</DeleteResult>")


class SlowLink:
    """One direction of a connection. All connections take turns on one link of 16 Mbit/s."""

    BYTES_PER_SECOND, PIECE = 2_000_000, 8192
    lock, free_at, sent = threading.Lock(), 0, 0

    def __init__(self, stream):
        self.stream = stream

    def __getattr__(self, name):
        return getattr(self.stream, name)

    def carry(self, piece):
        with SlowLink.lock:
            turn = SlowLink.free_at = max(SlowLink.free_at, time.monotonic() - 0.05) + len(piece) / self.BYTES_PER_SECOND
            SlowLink.sent += len(piece)
        time.sleep(max(0, turn - time.monotonic()))
        return piece

    def write(self, data):
        for start in range(0, len(data), self.PIECE):
            self.stream.write(self.carry(data[start : start + self.PIECE]))

    def read(self, size):
        data = bytearray()
        while len(data) < size:
            if not (piece := self.stream.read(min(self.PIECE, size - len(data)))):
                raise ConnectionError
            data += self.carry(piece)
        return bytes(data)


class BehindSlowLink(BucketHandler):
    def setup(self):
        super().setup()
        self.rfile, self.wfile = SlowLink(self.rfile), SlowLink(self.wfile)


def purge(cluster, path, at):
    cluster.cli("purge", path, "--at", str(at), "--reason", "A leaked key")


def purge_is_done(cluster):
    return bool(re.search(r"\bdone\b", said(cluster, "purge", "status")[1]))


def land_file(cluster, path, content):
    """Lands a file of any size from a new working copy, and gives the number."""
    folder = Path(tempfile.mkdtemp()) / "work"
    cluster.cli("checkout", folder, "--method", "plain")
    (folder / path).write_bytes(content)
    cluster.cli("land", "-m", "A change", cwd=folder)
    return cluster.head()


def purge_a_large_file(cluster, before_purge=lambda: None):
    """Lands, deletes and purges a large file that ends in a secret. Gives the file without the secret."""
    cleaned = rng.randbytes(4 << 20)
    leak = land_file(cluster, "data.bin", cleaned + b"password=hunter2")
    cluster.land({"data.bin": None})
    before_purge()
    purge(cluster, "data.bin", leak)
    until(lambda: purge_is_done(cluster), "the purge to be done", 40)
    return cleaned


class Relay:
    """Passes connections on to a node, until it is cut."""

    def __init__(self, node):
        self.listener, self.links, self.is_cut = socket.create_server(("127.0.0.1", 0)), [], False
        self.url, self.port = f"http://127.0.0.1:{self.listener.getsockname()[1]}", urlsplit(node["url"]).port
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while near := self.listener.accept()[0]:
            with contextlib.suppress(OSError):
                if not self.is_cut:
                    self.links += [near, far := socket.create_connection(("127.0.0.1", self.port))]
                    for ends in ((near, far), (far, near)):
                        threading.Thread(target=self.pump, args=ends, daemon=True).start()
                    continue
            near.close()

    def pump(self, source, target):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                target.sendall(data)
            target.shutdown(socket.SHUT_WR)

    def cut(self):
        self.is_cut = True
        for link in self.links:
            with contextlib.suppress(OSError):
                link.shutdown(socket.SHUT_RDWR)


def base64url(data):
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


class Provider(ThreadingHTTPServer):
    """Signs `subject` in at once. `claims` go into the ID token, and `profile` into the answer of `userinfo`.
    Each refresh token works once. With a `secret`, the client must send that by Basic authentication."""

    daemon_threads = True

    def __init__(self, tmp, secret=None):
        super().__init__(("127.0.0.1", 0), ProviderHandler)
        self.tmp, self.secret, self.url = tmp, secret, f"http://127.0.0.1:{self.server_port}"
        self.subject, self.claims, self.profile = "00u1", {"preferred_username": "ada"}, {}
        self.nonces, self.refresh_tokens, self.renewal_seconds, self.seen, self.discovery = {}, set(), 0, [], {}
        run("openssl", "genrsa", "-out", tmp / "provider.key", "2048")
        self.modulus = bytes.fromhex(
            run("openssl", "rsa", "-in", tmp / "provider.key", "-noout", "-modulus")[1].decode().split("=")[1]
        )
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_):
        pass

    def describe(self, name_claim="preferred_username", lifetime="12h"):
        """Gives the flags for `up`."""
        text = f'[sign_in]\nissuer = "{self.url}"\nclient_id = "trunkline"\nname_claim = "{name_claim}"\nrole = "land"\nlifetime = "{lifetime}"\n'
        if self.secret:
            (self.tmp / "client-secret").write_text(self.secret)
            text += f'client_secret_file = "{self.tmp}/client-secret"\n'
        (self.tmp / "sign-in.toml").write_text(text)
        return "--sign-in", self.tmp / "sign-in.toml"

    def id_token(self, **claims):
        claims = {
            "iss": self.url,
            "sub": self.subject,
            "aud": "trunkline",
            "iat": int(time.time()),
            "exp": int(time.time()) + 3600,
        } | claims
        text = ".".join(base64url(json.dumps(part).encode()) for part in ({"alg": "RS256", "kid": "k"}, claims))
        return (
            f"{text}.{base64url(run('openssl', 'dgst', '-sha256', '-sign', self.tmp / 'provider.key', stdin=text.encode())[1])}"
        )


class ProviderHandler(BaseHTTPRequestHandler):
    def answer(self, status, body, *headers):
        self.server.seen.append((urlsplit(self.path).path, status))
        body = json.dumps(body).encode()
        self.send_response(status)
        for header in [*headers, ("Content-Type", "application/json"), ("Content-Length", len(body))]:
            self.send_header(*header)
        self.end_headers()
        self.wfile.write(body)

    def do_GET(self):
        provider, url = self.server, urlsplit(self.path)
        query = {name: values[0] for name, values in parse_qs(url.query).items()}
        if url.path == "/authorization":
            provider.nonces[code := os.urandom(8).hex()] = query["nonce"]
            self.answer(302, {}, ("Location", f"{query['redirect_uri']}?{urlencode({'code': code, 'state': query['state']})}"))
        elif url.path == "/keys":
            self.answer(200, {"keys": [{"kty": "RSA", "use": "sig", "kid": "k", "e": "AQAB", "n": base64url(provider.modulus)}]})
        elif url.path == "/userinfo":
            self.answer(200, {"sub": provider.subject} | provider.claims | provider.profile)
        else:
            methods = ["client_secret_basic" if provider.secret else "none"]
            self.answer(
                200,
                {"issuer": provider.url, "jwks_uri": f"{provider.url}/keys"}
                | {f"{name}_endpoint": f"{provider.url}/{name}" for name in ("authorization", "token", "userinfo", "revocation")}
                | {f"{name}_endpoint_auth_methods_supported": methods for name in ("token", "revocation")}
                | provider.discovery,
            )

    def do_POST(self):
        provider = self.server
        form = {
            name: values[0] for name, values in parse_qs(self.rfile.read(int(self.headers["Content-Length"])).decode()).items()
        }
        if (
            provider.secret
            and self.headers["Authorization"] != "Basic " + base64.b64encode(f"trunkline:{provider.secret}".encode()).decode()
        ):
            return self.answer(401, {"error": "invalid_client"}, ("WWW-Authenticate", "Basic"))
        if self.path == "/revocation":
            provider.refresh_tokens.discard(form["token"])
            return self.answer(200, {})
        tokens = {"access_token": "a", "token_type": "Bearer", "expires_in": 3600, "refresh_token": os.urandom(8).hex()}
        if form.get("code") in provider.nonces:
            tokens["id_token"] = provider.id_token(nonce=provider.nonces.pop(form["code"]), **provider.claims)
        elif form.get("refresh_token") in provider.refresh_tokens:
            provider.refresh_tokens.remove(form["refresh_token"])
            time.sleep(provider.renewal_seconds)
        else:
            return self.answer(400, {"error": "invalid_grant"})
        provider.refresh_tokens.add(tokens["refresh_token"])
        self.answer(200, tokens)

    def log_message(self, *_):
        pass


class Laptop:
    """A machine with no token. Its browser follows redirects."""

    def __init__(self, cluster, name="laptop"):
        self.cluster, self.home = cluster, cluster.dir.parent / name
        self.home.mkdir()
        browser = self.home / "browser"
        browser.write_text(f"#!{sys.executable}\nimport sys, urllib.request\nurllib.request.urlopen(sys.argv[1]).read()\n")
        browser.chmod(0o755)
        self.env = {name: value for name, value in cluster.env.items() if name != "TRUNKLINE_TOKEN"}
        self.env.update(HOME=str(self.home), BROWSER=str(browser), TRUNKLINE_CACHE_DIR=str(self.home / "cache"))

    def said(self, *args):
        code, output = run(
            "sh", "-c", 'exec "$@" 2>&1', "sh", self.cluster.program, *args, code=None, cwd=self.home, env=self.env
        )
        return code, output.decode(errors="replace").strip()

    def login(self):
        code, output = self.said("login")
        need(code == 0, f"`login` exited {code}: {output[-200:]}")
