"""What the cases about sign-in and purges share: a search of disks, an OpenID Connect provider, and a machine that signs in."""

import base64
from urllib.parse import urlencode

from bucket_lib import *

ALONE = ("--git-gateways", "0", "--search-nodes", "0")


def small(tmp, name="cluster", *flags):
    return Cluster(tmp, name=name, replicas=1, caches=1, flags=(*ALONE, *flags))


def purge_is_done(cluster):
    return all(purge["done"] for purge in cluster.json("purge", "status")["purges"])


def purge(cluster, path, at):
    """Purges a version, and waits until the status is `done`."""
    answer = cluster.json("purge", path, "--at", str(at), "--reason", "A leaked key")
    until(lambda: purge_is_done(cluster), "the purge to be done", 60)
    return answer


def new_secret():
    """Too short and too random to be compressed, so that a search of a disk finds it."""
    return base64.b64encode(rng.randbytes(24), b"xy").decode()


def holders(folder, secret):
    """The files beneath a folder that hold these bytes."""
    secret, found = secret.encode() if isinstance(secret, str) else secret, []
    for path in (Path(parent, name) for parent, _, names in os.walk(folder) for name in names):
        with contextlib.suppress(OSError):
            if path.is_file() and secret in path.read_bytes():
                found.append(str(path.relative_to(folder)))
    return found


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

    def person(self):
        """The holder of the token that this machine has now."""
        code, token = self.said("token", "print")
        need(code == 0, f"`token print` exited {code}: {token[-200:]}")
        person = Person(self.cluster)
        person.token = token
        return person
