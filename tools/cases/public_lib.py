"""A mock identity provider, a receiver for hooks, and steps for the merge queue. All listen on loopback only."""

import base64
import threading
import urllib.parse
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from draft_lib import Person
from use_lib import said, within
from wc_lib import *

CONTROL = os.environ.get("CONTROL") == "1"


def lean_cluster(tmp, *flags, name="cluster"):
    return Cluster(tmp, name, replicas=1, caches=1, flags=("--git-gateways", "0", "--search-nodes", "0", *flags))


def serve(answer):
    """Serves answer(path, headers, body) -> (status, JSON, headers), and gives the URL."""

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            status, value, headers = answer(self.path, self.headers, self.rfile.read(int(self.headers.get("Content-Length", 0))))
            data = json.dumps(value).encode()
            self.send_response(status)
            for name, text in ({"Content-Type": "application/json", "Content-Length": len(data)} | headers).items():
                self.send_header(name, str(text))
            self.end_headers()
            self.wfile.write(data)

        do_POST = do_GET

        def log_message(self, *_):
            pass

    server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"


def receiver():
    """Gives a URL, and the list of (path, headers, event) that have been posted to it."""
    posts = []
    return serve(lambda path, headers, body: posts.append((path, headers, json.loads(body))) or (200, {}, {})), posts


def b64(data):
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


class Provider:
    """An OpenID Connect provider that signs in whoever `person` describes. Cases change its fields."""

    def __init__(self, tmp):
        self.tmp, self.pem = tmp, tmp / "provider.pem"
        run("openssl", "genrsa", "-out", self.pem, "2048")
        self.modulus = bytes.fromhex(run("openssl", "rsa", "-in", self.pem, "-noout", "-modulus")[1].decode().split("=")[1])
        self.key = {"kty": "RSA", "use": "sig", "alg": "RS256", "kid": "one", "n": b64(self.modulus), "e": "AQAB"}
        self.header = {"alg": "RS256", "typ": "JWT", "kid": "one"}
        self.person = {"sub": "u1", "email": "ada@example.com", "email_verified": True}
        self.token_fields, self.nonce = {"token_type": "Bearer", "access_token": "access", "expires_in": 3600}, None
        self.issuer = self.url = serve(self.answer)

    def identity_token(self, **claims):
        now = int(time.time())
        claims = {"iss": self.issuer, "aud": "trunkline", "iat": now, "exp": now + 600} | claims
        text = ".".join(b64(json.dumps(part).encode()) for part in (self.header, claims))
        return text + "." + b64(run("openssl", "dgst", "-sha256", "-sign", self.pem, stdin=text.encode())[1])

    def answer(self, path, headers, body):
        path, _, query = path.partition("?")
        if path == "/authorize":
            asked = dict(urllib.parse.parse_qsl(query))
            self.nonce = asked["nonce"]
            return (
                302,
                {},
                {"Location": asked["redirect_uri"] + "?" + urllib.parse.urlencode({"code": "code", "state": asked["state"]})},
            )
        if path == "/token":
            return 200, self.token_fields | {"id_token": self.identity_token(nonce=self.nonce, **self.person)}, {}
        endpoints = {
            "jwks_uri": "keys",
            "authorization_endpoint": "authorize",
            "token_endpoint": "token",
            "userinfo_endpoint": "userinfo",
        }
        discovery = {"issuer": self.issuer} | {name: f"{self.url}/{end}" for name, end in endpoints.items()}
        return 200, {"/keys": {"keys": [self.key]}, "/userinfo": self.person}.get(path, discovery), {}

    def settings(self, rule='role = "read"'):
        """The file for `up --sign-in`. People are named by their email addresses, and one trust rule ends in `rule`."""
        file = self.tmp / "sign-in.toml"
        file.write_text(
            f'[sign_in]\nissuer = "{self.issuer}"\nclient_id = "trunkline"\nname_claim = "email"\nrole = "land"\n\n'
            f'[[sign_in.workloads]]\nissuer = "{self.issuer}"\naudience = "trunkline"\nsubject = "pipeline:*"\nname = "job"\n{rule}\n'
        )
        return file

    def login(self, cluster):
        """Runs `login` in a new home folder. Gives the exit code, what it printed, and a function that runs commands as that person."""
        browser = self.tmp / "browser"
        browser.write_text(
            f"#!{sys.executable}\nimport sys, urllib.request as web\nweb.build_opener(web.ProxyHandler({{}})).open(sys.argv[1]).read()\n"
        )
        browser.chmod(0o755)
        env = {name: value for name, value in cluster.env.items() if name != "TRUNKLINE_TOKEN"}
        home = tempfile.mkdtemp(prefix="home")
        env |= {"HOME": home, "TRUNKLINE_CACHE_DIR": f"{home}/cache", "BROWSER": str(browser)}

        def command(*args):
            code, output = run(
                "sh", "-c", 'exec timeout 45 "$@" 2>&1', "sh", cluster.program, *args, code=None, cwd=home, env=env
            )
            return code, " ".join(output.decode(errors="replace").split())

        return *command("login"), command

    def exchange(self, cluster, **claims):
        return cluster.ask(
            cluster.caches[0], "/v1/token/exchange", {"token": self.identity_token(**{"sub": "pipeline:7"} | claims)}, token=None
        )


def lands_silently(cluster, files):
    """Whether an administrator's land of these files gets neither a refusal nor a warning."""
    admin = Copy(cluster, f"admin-{os.urandom(4).hex()}")
    admin.write(files)
    done = admin("land", "-m", "Set the policy", code=None)
    need(done.code != 75, done.said)
    return done.code == 0 and "warning" not in done.said.lower()


def lands_untested(cluster, changed, *flags):
    """A draft of `app` passes `test`, reported with `flags`. Then `changed` changes on the trunk.
    Says whether the queue lands the draft with no new run, although nobody was warned."""
    ada, ci = Person(cluster, "ada"), Person(cluster, "ci")
    version = ada.save("feature", {"app/main.c": "new\n"})
    code, text = ci.cli("check", "feature", "test", "--at", version, "--pass", *flags)
    need(code != 75 and (flags or code == 0), text)
    if code != 0 or "warning" in text.lower():
        need(not CONTROL, text)
        return False
    cluster.land({changed: "an incompatible change\n"})
    ada.cli("submit", "feature", "--wait", code=0)
    until(
        lambda: on_trunk(cluster, "app/main.c") == "new\n" or (ada.draft("feature").get("queue") or {}).get("candidate"),
        "a land or a candidate",
    )
    return on_trunk(cluster, "app/main.c") == "new\n"
