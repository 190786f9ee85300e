"""Scenarios of identity tokens, of people who sign in, of offline tokens and of the access log."""

import hmac
import json
import sys
import time
from pathlib import Path

from harness import each, need
from operations import Operations
from record import now
from scenarios.actor import Actor
from scenarios.issuer import AUDIENCE, Issuer, Key, encoded
from scenarios.servers import note_fault
from scenarios.workload import Silent

PERSON_SECONDS = 12
TRUST_RULES: list[dict] = [
    {"subject": "pipeline:release", "name": "releaser", "role": "land", "paths": ["allowed"], "lifetime": "2h"},
    {"subject": "pipeline:*", "name": "job", "role": "read"},
    {"subject": "pipeline:shadowed", "name": "shadowed", "role": "land"},
]


def exchange(actor: Actor, identity_token: str, node: dict | None = None) -> tuple[str, dict]:
    """The new token is then known by its name."""
    actor.rig.tokens["nobody"] = ""
    node = node or actor.rng.choice(actor.rig.replicas + actor.rig.caches)
    answer, got = actor.call("/v1/token/exchange", {"token": identity_token}, node, who="nobody")
    if answer == "ok":
        actor.rig.tokens[got["name"]] = got["token"]
    return answer, got


def bad_identity_tokens(issuer: Issuer, stranger: Key) -> dict[str, str]:
    def signed(**others: object) -> str:
        return issuer.key.sign(issuer.claims(**{"sub": "pipeline:1"} | others))

    claims = issuer.claims(sub="pipeline:release")
    header, _, signature = signed().split(".")
    symmetric = encoded({"alg": "HS256", "kid": issuer.key.id}) + "." + encoded(claims)
    return {
        "expired": signed(exp=int(time.time()) - 90),
        "without an expiry": signed(exp=None),
        "not valid yet": signed(nbf=int(time.time()) + 3000),
        "another audience": signed(aud=AUDIENCE + "2"),
        "no audience": signed(aud=None),
        "an empty list of audiences": signed(aud=[]),
        "another subject": signed(sub="my-pipeline:1"),
        "no subject": signed(sub=None),
        "another issuer": signed(iss=issuer.url + "/other"),
        "unsigned": encoded({"alg": "none"}) + "." + encoded(claims) + ".",
        "another key": stranger.sign(claims),
        "another key under the right id": stranger.sign(claims, issuer.key.id),
        "changed claims": f"{header}.{encoded(claims)}.{signature}",
        "the public key as a secret": symmetric
        + "."
        + encoded(hmac.digest(issuer.key.public["n"].encode(), symmetric.encode(), "sha256")),
    }


def workloads_exchange_tokens(actor: Actor) -> None:
    rig, issuer = actor.rig, Issuer(actor.rig.tmp)
    rules = [{"issuer": issuer.url, "audience": AUDIENCE, **rule} for rule in TRUST_RULES]
    tables = (
        "\n[[sign_in.workloads]]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in rule.items()) for rule in rules
    )
    actor.describe((r"\Z", "".join(tables)))
    bad, faults = bad_identity_tokens(issuer, Key(rig.tmp)), Operations(rig, Silent(rig, "prober"), [])

    def rights(subject: str) -> list:
        answer, got = exchange(actor, issuer.key.sign(issuer.claims(sub=subject, aud=["other", AUDIENCE])))
        if answer != "ok":
            return [answer, got]
        bodies = [
            {
                "change_id": actor.mark(),
                "base": 0,
                "message": "A job",
                "changes": [{"path": f"{folder}/{actor.mark()}", "text": ""}],
            }
            for folder in ("allowed", "allowed2")
        ]
        hours = round((got["expires"] - time.time()) / 3600)
        return [got["name"], hours, *(actor.call("/v1/land", body, who=got["name"])[0] for body in bodies)]

    def try_all(fault: str) -> None:
        wanted = [["releaser", 2, "ok", "forbidden"], *[["job", 1, "forbidden", "forbidden"]] * 2]
        got = [rights(f"pipeline:{name}") for name in ("release", "release2", "shadowed")]
        actor.observe("P273", "the name, hours and rights that each subject gets", got, wanted, fault)
        answers = dict(zip(bad, each(lambda token: exchange(actor, token)[0], bad.values()), strict=True))
        unclear = {kind: answer for kind, answer in answers.items() if answer not in ("unauthenticated", "forbidden")}
        actor.observe("P273", "the bad identity tokens that were not clearly refused", unclear, {}, fault)

    for fault in filter(faults.is_possible, ["kill_leader", "empty_disk", "cut_leader", "kill_everything"]):
        each(lambda work: work(fault), [faults.inject, try_all])

    withdrawn, issuer.key = issuer.key.sign(issuer.claims(sub="pipeline:1")), Key(rig.tmp)
    rotated, valid = now(), issuer.key.sign(issuer.claims(sub="pipeline:1"))
    answers = {exchange(actor, valid, node)[0] for node in rig.replicas + rig.caches}
    actor.observe("P274", "the answers to an identity token under a new key", sorted(answers), ["ok"])
    while (
        accepting := [node["name"] for node in rig.replicas if exchange(actor, withdrawn, node)[0] == "ok"]
    ) and now() < rotated + 45:
        time.sleep(1)
    actor.observe("P273 P274", "the replicas that trust a withdrawn key after 45 s", accepting, [])

    issued = exchange(actor, valid)[1]
    issuer.is_down = True
    faults.inject("kill_everything")
    answers = {actor.call("/v1/tree/1/", node=node, who="job")[0] for node in rig.nodes}
    actor.observe("P274", "the answers to an issued token after a restart without its issuer", sorted(answers), ["ok"])
    actor.do("token", "revoke", "job")
    answers = {actor.call("/v1/head", node=node, who="job")[0] for node in rig.replicas + rig.caches}
    actor.observe("P272", "the answers to an exchanged token whose name is revoked", sorted(answers), ["unauthenticated"])

    time.sleep(2)
    for node in rig.nodes:
        log = Path(node["data_dir"], "access.log").read_text()
        callers = [
            [line["name"], line["serial"]]
            for line in map(json.loads, filter(lambda line: "/v1/tree/1/" in line, log.splitlines()))
        ]
        actor.observe(
            "P279", "whether the access log names a request's token", ["job", issued["serial"]] in callers, True, node["name"]
        )
        logs = log + node["log"].read_text(errors="replace")
        leaked = [token[:12] for token in (valid, issued["token"], rig.tokens["admin"]) if token[-30:] in logs]
        actor.observe("P122 P279", "the tokens in a node's logs", leaked, [], node["name"])


def people_sign_in(actor: Actor) -> None:
    rig, issuer = actor.rig, Issuer(actor.rig.tmp)
    table = f'issuer = "{issuer.url}"\nclient_id = "{AUDIENCE}"\nname_claim = "nickname"\nrole = "land"\nlifetime = "{PERSON_SECONDS}s"'
    actor.describe((r"\Z", f"\n[sign_in]\n{table}\n"))
    (browser := rig.tmp / "browser").write_text(
        f"#!{sys.executable}\nimport sys, urllib.request as web\nweb.build_opener(web.ProxyHandler({{}})).open(sys.argv[1])\n"
    )
    browser.chmod(0o755)

    def sign_in(subject: str, name: str) -> tuple[Actor, str | None]:
        issuer.person, person = {"sub": subject, "nickname": name}, Actor(rig, f"laptop{next(actor.serial)}")
        person.home.mkdir()
        person.env |= {"HOME": str(person.home), "BROWSER": str(browser)}
        del person.env["TRUNKLINE_TOKEN"]
        return person, person.attempt("login")[1].get("name")

    olga, name = sign_in("first", "olga")
    need(name == "olga", "the first sign-in failed")
    rig.cluster.new_token("robot")
    Operations(rig, Silent(rig, "prober"), []).inject("kill_everything")
    attempts = [("second", "olga"), ("second", "OLGA"), ("second", "Robot"), ("second", "admin"), ("first", "renamed")]
    names = [sign_in(*attempt)[1] for attempt in attempts]
    actor.observe("P276", "the names of people who ask for a taken name, or a second one", names, [None] * 4 + ["olga"])

    actor.do("token", "bind", "olga", "--subject", "first")
    actor.put({"POLICY": 'owners = ["olga"]\n[check.test]\nby = "admin"\n'})
    id, version = actor.propose({"file": "text\n"}, actor.person("author"))
    late_id, late_version = actor.propose({"late": "text\n"}, actor.person("late-author"))
    for waiting_id, approved in ((id, version), (late_id, late_version)):
        olga.do("review", approved, "--approve")
        olga.do("submit", waiting_id, "--wait")
    time.sleep(PERSON_SECONDS + 1)
    actor.post(id, "check", name=f"{actor.folder}:test", at=version, passed=True)
    actor.eventually(
        "P275",
        lambda: actor.must(f"/v1/draft/{id}")["state"],
        "landed",
        "a draft whose approver's and submitter's token has expired",
    )
    actor.observe("P275", "the exit code of a command whose token must be renewed", olga.attempt("head")[0], 0)
    issuer.disabled.add("first")
    time.sleep(PERSON_SECONDS + 1)
    actor.observe(
        "P275", "the error of a person whom the provider has disabled", olga.attempt("head")[1].get("error"), "unauthenticated"
    )
    actor.post(late_id, "check", name=f"{actor.folder}:test", at=late_version, passed=True)
    late = f"/v1/draft/{late_id}"
    actor.eventually("P275", lambda: bool(actor.must(late).get("waiting")), False, "whether a disabled person's submit waits")
    draft = actor.must(late)
    actor.observe("P275", "the state and the needs of that draft", [draft["state"], draft["needs"]], ["open", []])

    bob = sign_in("third", "bob")[0]
    event = [event for event in actor.json_lines("audit")[1] if event["kind"] == "signed_in"][-1]
    actor.observe("P277", "the audit event of a sign-in", [event["by"], event["subject"]], ["bob", "third"])
    actor.do("token", "revoke", "--serial", event["serial"])
    time.sleep(PERSON_SECONDS + 1)
    actor.observe(
        "P272 P275", "the error of a revoked sign-in at its renewal", bob.attempt("head")[1].get("error"), "unauthenticated"
    )


def a_cut_off_region_serves_offline_tokens(actor: Actor) -> None:
    if not (rig := actor.rig).can_cut:
        return
    offline, revoked = (actor.person(name, "--offline", "--expires-in", "1h", role="read") for name in ("offline", "revoked"))
    tokens = [offline, revoked, actor.person("ordinary", role="read"), "admin"]
    seq, root = actor.put({"file": "text\n"}), rig.tmp / actor.mark()
    route = f"/v1/file/{seq}/{actor.folder}/file"
    for cache in rig.caches:
        actor.must(route, node=cache)
    actor.do("token", "revoke", revoked)
    store = rig.cluster.dir / "blobs"
    with rig.cut(rig.caches, rig.replicas):
        store.rename(store.with_suffix(".hidden"))
        note_fault(actor, "cut_off_a_region")
        time.sleep(66)
        for cache in rig.caches:
            answers = [actor.ask(route, node=cache, who=who) for who in tokens]
            served = [event["who"] for event, data in answers if data == b"text\n"]
            actor.observe("P219", "the tokens that a cache serves 66 s after it was cut off", served, [offline], answers[0])
        code, got = actor.attempt("checkout", root, "--at", seq, who=offline)
        actor.observe("P219", "the exit code of a checkout with an offline token in a cut-off region", code, 0, got)


ALONE = [workloads_exchange_tokens, people_sign_in, a_cut_off_region_serves_offline_tokens]
