#!/usr/bin/env python3
"""An author whose name is not bound to them cannot sign in under a new name, and approve their own draft."""

import json
import subprocess
from pathlib import Path

from draft_lib import Person
from harness import Cluster, case, expect, free_ports, need, run

SCRIPTS = Path(__file__).resolve().parents[2] / "crates/cli/tests/e2e/sign_in"


def main(tmp):
    packages, port = sorted(Path.home().glob(".cache/trunkline/tools/oidc-provider-*")), free_ports()
    need(packages, "the identity provider is missing: run scripts/tools")
    (tmp / "people.json").write_text(json.dumps({"ada": {"preferred_username": "alias"}}))
    provider = subprocess.Popen(["node", SCRIPTS / "provider.mjs", packages[-1], str(port)], cwd=tmp, stdout=subprocess.PIPE)
    need(provider.stdout.readline(), "the identity provider did not start")
    settings = f"issuer = 'http://127.0.0.1:{port}'\nclient_id = 'trunkline'\nname_claim = 'preferred_username'\nrole = 'land'"
    (tmp / "sign-in.toml").write_text(f"[sign_in]\n{settings}")
    cluster = Cluster(tmp, replicas=1, caches=1, flags=["--sign-in", tmp / "sign-in.toml"])
    cluster.land({"POLICY": "approvals = 1"})
    ada = Person(cluster, "ada")
    version = ada.save("one", {"a": "a"})

    env = cluster.env | {"SUBJECT": "ada", "BROWSER": str(SCRIPTS / "browser.sh")}
    del env["TRUNKLINE_TOKEN"]
    if run(cluster.program, "login", cwd=tmp, env=env, code=None)[0] != 0:
        return "the second name is refused"
    ada.token = run(cluster.program, "token", "print", env=env)[1].decode().strip()
    ada.post("one", "review", version=version, vote="approve")
    expect(ada.post("one", "submit", version=version)[0] != 200, "the draft landed with only its author's approval")
    return "the author's approval does not count"


case(main)
