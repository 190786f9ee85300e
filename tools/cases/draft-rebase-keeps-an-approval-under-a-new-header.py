#!/usr/bin/env python3
"""Olga approves a draft that removes the login from a help page. The trunk then makes the end of that function an admin page, and leaves
the lines around the login as they are. The draft must not land on that approval with the admin page unprotected."""
from draft_lib import *

HELP = "help() {\n  greet();\n  open();\n  login();\n  show();\n}\n"


def main(tmp):
    cluster = Cluster(tmp, replicas=1, caches=1)
    admin, ada, olga = Person(cluster), Person(cluster, "ada"), Person(cluster, "olga")
    admin.save("start", {"POLICY": "owners = ['olga']\n", "pages": HELP})
    admin.do("start", "submit")
    olga.do("work", "review", version=ada.save("work", {"pages": HELP.replace("  login();\n", "")}), vote="approve")
    split = ada.save("split", {"pages": HELP.replace("  open();\n", "}\nadmin() {\n  open();\n")})
    olga.do("split", "review", version=split, vote="approve")
    ada.do("split", "submit")
    ada.post("work", "rebase")
    ada.post("work", "submit")
    text = ada.file(cluster.head(), "pages")
    expect("login" in text, f"the admin page has lost its login on the old approval: {text!r}")
    return "the draft needs a new approval"


case(main)
