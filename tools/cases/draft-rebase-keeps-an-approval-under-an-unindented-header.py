#!/usr/bin/env python3
"""Olga approves a draft that removes the login from the help section of an INI file. The trunk then makes the end of that section an
admin section, and leaves the lines around the login as they are. The draft must not land on that approval."""
from draft_lib import *

HELP = "[help]\ngreet = yes\nopen = yes\nlogin = yes\nshow = yes\n"


def main(tmp):
    cluster = Cluster(tmp, replicas=1, caches=1)
    admin, ada, olga = Person(cluster), Person(cluster, "ada"), Person(cluster, "olga")
    admin.save("start", {"POLICY": "owners = ['olga']\n", "pages": HELP})
    admin.do("start", "submit")
    olga.do("work", "review", version=ada.save("work", {"pages": HELP.replace("login = yes\n", "")}), vote="approve")
    split = ada.save("split", {"pages": HELP.replace("open = yes\n", "[admin]\nopen = yes\n")})
    olga.do("split", "review", version=split, vote="approve")
    ada.do("split", "submit")
    ada.post("work", "rebase")
    ada.post("work", "submit")
    text = ada.file(cluster.head(), "pages")
    expect("login" in text, f"the admin section has lost its login on the old approval: {text!r}")
    return "the draft needs a new approval"


case(main)
