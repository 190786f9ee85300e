#!/usr/bin/env python3
"""Eve saves a version over Ada's draft, unasked. Ada saves her own files again, and submits them. Eve must not be able to
cancel that submit. With CONTROL=1 Eve saves nothing."""

from access_lib import *


def main(tmp):
    cluster = small(tmp)
    ada, eve = Person(cluster, "ada"), Person(cluster, "eve")
    cluster.land({"POLICY": 'owners = ["olga"]\n'})
    version = ada.save("fix", {"a": "Ada's"})
    if not CONTROL:
        version = ada.save("fix", {"a": "Ada's"}, replaces=eve.save("fix", {"a": "Eve's"}, replaces=version))
    same(ada.post("fix", "submit", version=version, wait=True)[0], 202, "the waiting submit")
    expect(eve.post("fix", "cancel-submit")[0] == 403, "Eve cancelled a submit that holds none of her work")
    return "the promise holds"


case(main)
