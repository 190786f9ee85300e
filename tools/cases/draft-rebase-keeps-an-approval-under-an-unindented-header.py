#!/usr/bin/env python3
"""Olga approves a draft that removes the login from the help section of an INI file. The trunk then makes the end of that section an
admin section, and leaves the lines around the login as they are. The draft must not land on that approval. The other files hold
a help page whose header, or a part of it, is not tied to the login by indentation either."""
from draft_lib import *

# The file's name, its text, and what the trunk replaces in it.
PAGES = [
    ("section", "[help]\ngreet = yes\nopen = yes\nlogin = yes\nshow = yes\n", "open = yes\n", "[admin]\nopen = yes\n"),
    ("one-line", "@login\n@timed\ndef help(): show()\n", "help", "admin"),
    ("blank-line", "@login\n@timed\n\ndef help():\n    show()\n", "help", "admin"),
    ("argument", "@login\n@route(\n    '/help',\n)\ndef page():\n    show()\n", "help", "admin"),
    ("comment", "class Pages:\n    @login\n    @timed\n# A page.\n    def help():\n        show()\n", "help", "admin"),
]


def main(tmp):
    cluster = Cluster(tmp, replicas=1, caches=1)
    admin, ada, olga = Person(cluster), Person(cluster, "ada"), Person(cluster, "olga")
    admin.save("start", {"POLICY": "owners = ['olga']\n", **{name: text for name, text, _, _ in PAGES}})
    admin.do("start", "submit")
    lost = []
    for name, text, old, new in PAGES:
        work, split = f"work-{name}", f"split-{name}"
        without_login = "".join(line for line in text.splitlines(keepends=True) if "login" not in line)
        olga.do(work, "review", version=ada.save(work, {name: without_login}), vote="approve")
        olga.do(split, "review", version=ada.save(split, {name: text.replace(old, new)}), vote="approve")
        ada.do(split, "submit")
        ada.post(work, "rebase")
        ada.post(work, "submit")
        if "login" not in ada.file(cluster.head(), name):
            lost.append(name)
    expect(not lost, f"the admin page has lost its login on the old approval, in the files {lost}")
    return "each draft needs a new approval"


case(main)
