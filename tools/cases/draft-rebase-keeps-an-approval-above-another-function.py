#!/usr/bin/env python3
"""Olga approves a draft that removes the decorator `@login` from the help page. The trunk then gives those decorators to a new admin
page, and leaves the lines around `@login` as they are. The draft must not land on that approval."""
from draft_lib import *

HELP = "@cached\n@login\n@timed\ndef help():\n  greet\n"


def main(tmp):
    cluster = Cluster(tmp, replicas=1, caches=1)
    admin, ada, olga = Person(cluster), Person(cluster, "ada"), Person(cluster, "olga")

    def approved(id, text):
        olga.do(id, "review", version=ada.save(id, {"pages": text}), vote="approve")

    admin.save("start", {"POLICY": "owners = ['olga']\n", "pages": HELP})
    admin.do("start", "submit")
    approved("work", HELP.replace("@login\n", ""))
    approved("more", HELP.replace("def help", "def admin():\n  erase\n\ndef help"))
    ada.do("more", "submit")
    for action in "rebase", "submit":
        ada.post("work", action)
    text = ada.file(cluster.head(), "pages")
    expect("@login" in text, f"the admin page has lost its login on the old approval: {text!r}")
    return "the draft needs a new approval"


case(main)
