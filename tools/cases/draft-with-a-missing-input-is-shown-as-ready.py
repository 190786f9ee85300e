#!/usr/bin/env python3
"""A draft adds a policy with an input that names nothing, so it cannot land. `draft show` must not say that a submit lands it."""

from draft_lib import *


def main(tmp):
    cluster = Cluster(tmp, replicas=1, caches=1)
    cluster.land({"POLICY": "# The first policy\n", "lib/file": "1\n"})
    ada = Person(cluster, "ada")
    if ada.try_save("policy", {"app/POLICY": "inputs = ['libs']\n"})[0] != 200:
        return "the save was refused"
    shown = ada.cli("draft", "show", "policy", code=0)[1]
    code, said = ada.cli("submit", "policy")
    need(code == 1 and "libs" in said, f"the submit exited {code}: {said}")
    expect("needs nothing more" not in shown, f"`draft show` said: {shown.splitlines()[-1]}")
    return "`draft show` named the need"


case(main)
