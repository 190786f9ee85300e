#!/usr/bin/env python3
"""An owner edits a draft through its parent, which makes her an author who cannot approve it. The program of commit a0f6f1e
then backs the upgraded cluster up. It must fail, or the restored draft must still have that author."""
from draft_lib import *


def text(*edited):
    return "".join(f"line {n}{' edited' * (n in edited)}\n" for n in range(10))


def main(tmp):
    older = os.environ.get("TRUNKLINE_A0F6F1E_BIN", "")
    need(os.access(older, os.X_OK), "set TRUNKLINE_A0F6F1E_BIN to a program that was built from commit a0f6f1e")
    cluster = Cluster(tmp, replicas=1, caches=1)
    cluster.land({"app/POLICY": 'owners = ["olga", "pat"]\n', "app/a": text()})
    ada, olga = Person(cluster, "ada"), Person(cluster, "olga")
    ada.save("work", {"app/a": text(1, 7)}, parent=ada.save("parent", {}))
    for files in ({"app/a": text(1)}, {}):
        olga.save("parent", files)
        olga.do("work", "rebase")
    before = olga.do("work", "review", version=ada.draft("work")["versions"][-1]["version"], vote="approve")
    need("olga" in before["authors"], "the rebase did not make the owner an author")
    if run(older, "backup", tmp / "backup", code=None, env=cluster.env)[0] != 0:
        return "the backup failed"

    cluster.cli("down", "--dir", cluster.dir)
    shutil.rmtree(cluster.dir)
    cluster.cli("restore", tmp / "backup", "--dir", cluster.dir)
    cluster.up()
    after = Person(cluster).draft("work")
    expect(after["authors"] == before["authors"],
           f"the authors went from {before['authors']} to {after['authors']}, and the needs from {len(before['needs'])} to {len(after['needs'])}")
    return "the draft kept its authors"


case(main)
