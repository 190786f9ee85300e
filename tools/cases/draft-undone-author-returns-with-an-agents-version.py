#!/usr/bin/env python3
"""The guide says: "If somebody has saved over your draft unasked, save the earlier files and message again. They can then
neither cancel your submit nor abandon the draft" (guides/review.md).

Eve saves over Ada's draft. Ada's agent saves its next version, which has nothing of Eve's. Ada follows the advice, and
returns to that next version. Eve must not be able to cancel her submit.
With VARIANT=herself Ada has no agent, and Eve restores the first version before Ada saves it again.
With CONTROL=1 Ada saves the next version herself."""

from access_lib import *


def main(tmp):
    cluster = small(tmp)
    ada, eve, agent = Person(cluster, "ada"), Person(cluster, "eve"), Person(cluster, "bot", "--for", "ada")
    cluster.land({"POLICY": 'owners = ["olga"]\n'})
    between = [(ada, "2"), (eve, "1")] if os.environ.get("VARIANT") == "herself" else [(agent, "2")]
    version = ada.save("fix", {"a": "1"})
    for person, text in [(eve, "unasked"), *([(ada, "2")] if CONTROL else between), (ada, "1"), (ada, "2")]:
        version = person.save("fix", {"a": text}, replaces=version)
    ada.do("fix", "submit", wait=True, version=version)
    expect(eve.post("fix", "cancel-submit")[0] == 403, "Eve cancelled the submit, although Ada has undone her save")
    return "Eve has no say"


case(main)
