"""Scenarios of access and limits: delegated tokens, a cache that is cut off, TLS, secret files, sizes and quotas."""

import contextlib
import re
import socket
import ssl
import time
import tomllib
from pathlib import Path

from harness import Cluster, need
from scenarios.actor import Actor


def delegate(it):
    lead = it.person("lead", "--path", f"{it.folder}/team", "--expires-in", "1day", role="admin")

    def create(*flags):
        return it.attempt("token", "create", "--name", it.mark(), *flags, who=lead)[0]

    for flags in ["admin"], ["land", "--path", it.folder], ["land", "--path", f"{it.folder}/team2"]:
        it.observe(
            "P118",
            "the exit code when a limited administrator asks for more rights than it has",
            create("--role", *flags),
            1,
            flags,
        )
    olga = it.person("olga", "--path", f"{it.folder}/team", "--expires-in", "1year", creator=lead)
    listed = {token["name"]: token for token in it.do("token", "list")["tokens"]}
    it.observe("P119", "whether `token list` has two new tokens", lead in listed and olga in listed)
    it.observe("P118", "whether a token expires no later than its creator", listed[olga]["expires"] <= listed[lead]["expires"])
    it.observe(
        "P118",
        "the error of a limited administrator's `token revoke`",
        it.attempt("token", "revoke", olga, who=lead)[1].get("error"),
        "forbidden",
    )
    it.put({"team/gov/POLICY": f'owners = ["{olga}"]\n'})
    id, version = it.propose({"team/gov/file": "new\n"}, ada := it.person("ada"))
    it.approve(id, version, olga)
    it.observe(
        "P118",
        "the answer to a submit that a delegated token with an owner's name has approved",
        it.post(id, "submit", ada),
        "policy",
    )
    it.put({"team/free": "new\n"}, who=olga)
    it.do("token", "revoke", lead)
    it.observe(
        "P116 P118",
        "the answer to a land by a token whose creator was revoked",
        it.try_put({"team/free": "newer\n"}, olga)[0],
        "unauthenticated",
    )
    brief = it.person("brief", "--expires-in", "2s", role="read")
    time.sleep(3.5)
    it.observe("P114", "the answer to an expired token", it.call("/v1/head", who=brief)[0], "unauthenticated")
    it.observe(
        "P119",
        "whether `token list` has an expired token",
        brief in [token["name"] for token in it.do("token", "list")["tokens"]],
        False,
    )


def revoke_beside_a_dead_node(actor: Actor) -> None:
    rig, thief = actor.rig, actor.person("thief", role="read")
    path = f"/v1/file/{actor.put({'secret': 'text'})}/{actor.folder}/secret"
    nodes = rig.replicas + rig.caches
    for node in nodes:
        actor.must(path, node=node, who=thief)
    with rig.killed(dead := actor.rng.choice(nodes)):
        actor.revoke_beside(thief, dead)
    code = actor.attempt("token", "revoke", thief)[0]
    servers = [node["name"] for node in nodes if actor.ask(path, node=node, who=thief)[0]["answer"] == "ok"]
    actor.observe(
        "P160 P429",
        "the exit code of `token revoke` once a dead node is back, and the nodes that then serve the token",
        [code, servers],
        [0, []],
        dead["name"],
    )


def revoke_beside_a_cut_off_cache(it):
    if not (rig := it.rig).can_cut:
        return
    thief, cache = it.person("thief", role="read"), rig.caches[0]
    path = f"/v1/file/{it.put({'secret': 'text'})}/{it.folder}/secret"
    for node in rig.nodes:
        it.must(path, node=node, who=thief)
    with rig.cut([cache], rig.replicas + rig.caches):
        time.sleep(6)  # An answer still gets through on an open connection, until the cache gives that up.
        it.revoke_beside(thief, cache, "--url", rig.replicas[0]["url"])
        it.observe(
            "P114 P160",
            "whether a cache that is cut off served a token after `token revoke` had returned",
            it.ask(path, node=cache, who=thief)[0]["answer"] == "ok",
            False,
        )
    it.newest(), it.must("/v1/head?fresh=true", node=cache)
    time.sleep(5.5)
    for node in rig.nodes:
        it.observe(
            "P117",
            "whether a node served a revoked token 5 s after the cut had healed",
            it.ask(path, node=node, who=thief)[0]["answer"] == "ok",
            False,
            node["name"],
        )


def stays_open(port, folder):
    """Whether the peer port keeps a connection that shows the certificate in this folder, or none."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    if folder:
        context.load_cert_chain(folder / "node.pem", folder / "node.key")
    with contextlib.suppress(OSError), context.wrap_socket(socket.create_connection(("127.0.0.1", port), timeout=10)) as link:
        link.settimeout(1.5)
        try:
            return bool(link.recv(1))
        except TimeoutError:
            return True
    return False


def use_tls(it):
    """The nodes of this second cluster log at the most detailed level."""
    secure, stranger = (
        Cluster(it.rig.tmp, name, replicas=3 if name == "secure" else 1, caches=1, flags=("--tls",))
        for name in ("secure", "stranger")
    )
    secure.cli("down", "--dir", secure.dir)
    secure.env |= {"TRUNKLINE_LOG": "trace", "TRUNKLINE_CA": str(secure.dir / "keys/ca.pem")}
    secure.up()
    secure.cli("checkout", work := it.rig.tmp / "work")
    (work / "file").write_text("text")
    secure.cli("land", "-m", "Over TLS", cwd=work)
    secure.cli("backup", it.rig.tmp / "backup")
    token = secure.new_token("ada")
    for node in secure.nodes + secure.gateways:
        it.observe(
            "P121",
            "whether a port with TLS served plain HTTP",
            secure.http(node, "/v1/status").status == 200,
            False,
            node["name"],
        )
    port = int(tomllib.loads((secure.dir / "replica-1/node.toml").read_text())["peer_listen"].rpartition(":")[2])
    need(stays_open(port, secure.dir / "replica-2"), "the peer port closed a replica's connection, so a refusal cannot be told")
    for folder in None, secure.dir / "cache-1", secure.dir / "git-1", stranger.dir / "replica-1":
        it.observe(
            "P121",
            "whether the peer port kept a connection without a replica's certificate",
            stays_open(port, folder),
            False,
            folder,
        )
    code = secure.cli(
        "head", code=None, TRUNKLINE_CA=str(stranger.dir / "keys/ca.pem"), TRUNKLINE_CACHE_DIR=str(it.rig.tmp / "other")
    )[0]
    it.observe("P121", "whether a client trusted another authority's certificate", code == 0, False)
    for cluster in secure, stranger:
        cluster.cli("down", "--dir", cluster.dir)

    secrets = [
        path
        for pattern in ("*/signing.key", "*/node.key", "keys/ca.key", "*/token", "client.toml", "cluster.json")
        for path in secure.dir.glob(pattern)
    ]
    private = [*secure.dir.glob("*/data"), secure.dir / "blobs", it.rig.tmp / "backup"]
    it.observe(
        "P123",
        "the secret files whose mode is not 0600",
        [str(path) for path in secrets if path.stat().st_mode & 0o777 != 0o600],
        [],
    )
    readable = [
        path
        for path in secure.cache.rglob("*")
        if path.is_file()
        and path.stat().st_mode & 0o004
        and all(above.stat().st_mode & 0o001 for above in path.parents if above.is_relative_to(secure.cache))
    ]
    it.observe(
        "P123",
        "the data folders and cached files that others can read",
        [str(path) for path in private if path.stat().st_mode & 0o077] + list(map(str, readable)),
        [],
    )
    words = [
        token,
        secure.token,
        *(max(path.read_text(errors="replace").split(), key=len) for path in secrets if path.suffix != ".json"),
    ]
    for log in [*secure.dir.glob("*/node.log"), secure.cache / "node/log"]:
        text = log.read_text(errors="replace")
        it.observe(
            "P122",
            "whether a log at the level `trace` holds a token or a key",
            any(word.strip('"') in text for word in words),
            False,
            log,
        )


def refuse_plain_http_beyond_loopback(it):
    if not (rig := it.rig).can_cut:  # Only in the run's own network namespace is there no risk of listening on a real address.
        return
    for node in rig.replicas[0], rig.caches[0], rig.gateways[0]:
        rig.kill(node)
        config = Path(node["command"][-1])
        config.write_text(re.sub(r'(?m)^listen = "127.0.0.1', 'listen = "0.0.0.0', config.read_text()))
        it.observe(
            "P121",
            "the exit code of a node that is to listen on every address without TLS",
            it.command(*node["command"], limit=10)[0]["code"],
            1,
            node["name"],
        )
    it.observe(
        "P121",
        "the exit code of a command that is to send its token over plain HTTP",
        it.cli("head", "--url", "http://192.0.2.1:7400")[0]["code"] in (1, 2),
    )


def send_the_largest_requests(it):
    def path_of(length):
        rest = length - len(it.folder) - 1
        return "".join("/" if n % 200 == 199 and n < rest - 1 else "p" for n in range(rest))

    id, version = it.propose({"draft": "text"})
    sizes = {
        "a message": (1 << 20, lambda n: it.try_put({it.mark(): ""}, message="m" * n)[0]),
        "a change id": (128, lambda n: it.try_put({it.mark(): ""}, change_id="i" * n)[0]),
        "an element": (255, lambda n: it.try_put({"e" * n: ""})[0]),
        "a path": (4095, lambda n: it.try_put({path_of(n): ""})[0]),
        "a symlink": (4095, lambda n: it.try_put({it.mark(): ("symlink", "t" * n)})[0]),
        "`unchanged`": (1000, lambda n: it.try_put({it.mark(): ""}, unchanged=[f"u{at}" for at in range(n)])[0]),
        "a POLICY file": (256 << 10, lambda n: it.try_put({f"{it.mark()}/POLICY": "#" * n})[0]),
        "a draft's message": (64 << 10, lambda n: it.try_save(it.mark(), {"draft": "text"}, message="m" * n)[0]),
        "a comment": (64 << 10, lambda n: it.post(id, "review", version=version, message="c" * n)),
        "the comments of a review": (200, lambda n: it.post(id, "review", version=version, comments=[{"text": "c"}] * n)),
    }
    for name, (most, send) in sizes.items():
        it.observe("P130", "the answer to a request of the largest documented size", send(most), "ok", name)
        before = [it.newest(), it.must(f"/v1/draft/{id}")["events"]]
        is_refused = (answer := send(most + 1)) in ("too_large", "invalid")
        it.observe(
            "P130",
            "whether a larger request was refused and changed nothing",
            is_refused and before == [it.newest(), it.must(f"/v1/draft/{id}")["events"]],
            True,
            f"{name}: {answer}",
        )


def use_up_the_upload_quota(it):
    rig, quota, size, ada, accepted = it.rig, 10 << 20, 1 << 20, it.person("ada"), []
    for node in rig.replicas:
        with open(node["command"][-1], "a") as config:
            config.write(f"\n[admission]\nupload_bytes_per_day = {quota}\n")
    for _ in range(2):
        with rig.killed(*rig.replicas):
            pass
        need(rig.settle(), "the replicas did not come back")
        for node in rig.replicas * 8:
            event = it.ask(f"/v1/draft/{it.mark()}", it.request({"large": it.rng.randbytes(size)}), node, who=ada, method="PUT")[
                0
            ]
            accepted += [node["name"]] * (event["answer"] == "ok")
        need(accepted, "no save was accepted")
        it.observe(
            "P131",
            "whether one token's saves, at any replica and over a restart, kept to its quota",
            len(accepted) * size <= quota,
            True,
            f"{len(accepted)} MiB of 10 MiB",
        )


UNDER_FAULTS = [delegate]
ALONE = [
    revoke_beside_a_dead_node,
    revoke_beside_a_cut_off_cache,
    use_tls,
    refuse_plain_http_beyond_loopback,
    send_the_largest_requests,
    use_up_the_upload_quota,
]
