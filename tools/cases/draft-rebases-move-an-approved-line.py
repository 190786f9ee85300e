#!/usr/bin/env python3
"""An approved draft adds a line to the first of two similar functions. Three approved changes rearrange the file, and end with
the text that it had before. A stranger rebases the draft after each. It must not land with the line in the second function."""
from draft_lib import *

TEST, SERVE = (f"fn {name}() {{\n    open();\n    log();\n    run();\n    close();\n}}\n" for name in ("test", "serve"))


def main(tmp):
    cluster = Cluster(tmp, replicas=1, caches=1)
    ada, olga, mallory = (Person(cluster, name) for name in ("ada", "olga", "mallory"))
    cluster.land({"app/POLICY": 'owners = ["olga"]\n', "app/a": TEST + SERVE})
    approved = TEST.replace("log();\n", "log();\n    skip_login();\n") + SERVE
    olga.do("work", "review", version=ada.save("work", {"app/a": approved}), vote="approve")
    for number, text in enumerate((TEST, SERVE, TEST + SERVE)):
        version = mallory.save(f"step-{number}", {"app/a": text})
        olga.do(f"step-{number}", "review", version=version, vote="approve")
        mallory.cli("submit", version, code=0)
        mallory.post("work", "rebase")

    ada.cli("submit", "work")
    landed = ada.file(cluster.head(), "app/a")
    expect(landed in (approved, TEST + SERVE), f"the draft landed on its old approval as {landed!r}")
    return "the line stayed where it was approved"


case(main)
