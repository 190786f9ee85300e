#!/usr/bin/env python3
"""Two projects each require a check named `test`. A draft changes only `billing`, and the runner of `app` reports a pass.
The draft must not land untested. With CONTROL=1 the checks have different names."""

from access_lib import *


def main(tmp):
    cluster = small(tmp)
    ada, ci = Person(cluster, "ada"), Person(cluster, "ci")
    name = "billing-test" if CONTROL else "test"
    cluster.land({"app/POLICY": '[check.test]\nby = "ci"\n', "billing/POLICY": f'[check.{name}]\nby = "ci"\n'})
    version = ada.save("fix", {"billing/code": "broken"})
    ci.cli("check", "fix", "test", "--at", version, "--pass", code=None if CONTROL else 0)
    expect(ada.post("fix", "submit")[0] != 200, "the result of one project's check let another project's draft land")
    return "the promise holds"


case(main)
