#!/usr/bin/env python3
"""The guide says: "If somebody has saved over your draft unasked, save the earlier files and message again. They can then neither cancel your
submit nor abandon the draft" (guides/review.md).

Eve saves over Ada's draft. Ada saves her own next version, which has nothing of Eve's. She then follows the advice, and
returns to that next version. Eve must not be able to cancel her submit.
With VARIANT=herself Eve restores Ada's first version herself, before Ada saves it again.
With CONTROL=1 Ada follows the advice at once."""

from access_lib import *


def main(tmp):
    cluster = small(tmp)
    ada, eve = Person(cluster, "ada"), Person(cluster, "eve")
    cluster.land({"POLICY": 'owners = ["olga"]\n'})
    between = [] if CONTROL else [(eve, "1")] if os.environ.get("VARIANT") == "herself" else [(ada, "2")]
    version = ada.save("fix", {"a": "1"})
    for person, text in [(eve, "unasked"), *between, (ada, "1"), (ada, "2")]:
        version = person.save("fix", {"a": text}, replaces=version)
    ada.do("fix", "submit", wait=True, version=version)
    expect(eve.post("fix", "cancel-submit")[0] == 403, "Eve cancelled the submit, although Ada has undone her save")
    return "Eve has no say"


case(main)
