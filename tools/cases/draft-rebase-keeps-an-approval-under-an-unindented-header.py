#!/usr/bin/env python3
"""Olga approves a draft that removes the login for the host `help` from an SSH configuration. The trunk then begins the host `admin`
above that line, and leaves the lines around the login as they are. The draft must not land on that approval. In each file, the
header looks like any other statement, or it is hidden by misleading indentation, a comment or quotes."""
from draft_lib import *

# The file's name, its text, and what the trunk replaces in it.
PAGES = [
    ("new-host", "Host help\nPort 22\nCompression yes\nUser login\nForwardAgent yes\n", "Compression", "Host admin\nCompression"),
    ("renamed-host", "Host help\nPort 22\nUser login\nForwardAgent yes\n", "help", "admin"),
    ("stage", "FROM help\n\nWORKDIR /app\nUSER login\nRUN serve\n", "help", "admin"),
    ("here-document", "def help\n  text = <<END\nOne\n\nTwo\nEND\n  open\n  login\n  show\nend\n", "help", "admin"),
    ("indented-section", "name = site\n\n  [help]\ngreet = yes\n\nopen = yes\nlogin = yes\nshow = yes\n", "help", "admin"),
    ("decorator-arguments", "@route(\n'/help',\n\nmethods=GET,\n)\ndef page():\n  open()\n  login()\n  show()\n", "help", "admin"),
    ("comment-without-a-space", "switch (page) {\n  case help:// A page.\n  greet();\n\n  open();\n  login();\n}\n", "help", "admin"),
    ("stray-quotes", "quotes = '\"\"\"'\n\ndef help():\n  text = \"\"\"\nOne\n\nTwo\n\"\"\"\n  open()\n  login()\n", "help", "admin"),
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
