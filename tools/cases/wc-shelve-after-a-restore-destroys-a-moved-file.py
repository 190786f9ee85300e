#!/usr/bin/env python3
"""The user moves a file, without committing, and edits another. A restore loses the land that brought the moved file, so the checkout has the only copy.
`pull --reattach` carries every edit over (P157), and `shelve` and `unshelve` lose no work (P231, P227). CONTROL=1 commits before the restore."""

from user_lib import *
from wc_lib import keeps


def main(tmp):
    cluster = small_cluster(tmp)
    cluster.land({"app/main.py": lines(20)})
    cluster.cli("backup", tmp / "backup")
    cluster.land({"app/parser.py": "a week of work\n"})
    work = Copy(cluster, "work", "plain")
    (work.root / "app/parser.py").rename(work.root / "app/syntax.py")
    work.write({"app/main.py": lines(20, l3="my own edit")})
    if CONTROL:
        work("commit", "-m", "Rename the parser")
    work.cluster = restored(cluster, tmp / "backup")
    work("pull", "--reattach")
    same(work.read("app/syntax.py"), "a week of work\n", "the moved file after the reattach")
    if os.environ.get("LAND"):
        landed = work("land", "-m", "Rename the parser", code=None)
        expect(landed.code == 0, f"`land` exits {landed.code}: {landed.said}")
        return "it landed"
    work("shelve")
    back = work("unshelve", code=None)
    undone = work("undo", code=None) if back.code else back
    lost = [text for text in ("a week of work", "my own edit") if not keeps(work, text)]
    expect(not lost, f"`unshelve` exits {back.code} ({back.said!r}), `undo` exits {undone.code}, and no file has {lost}")
    return "the shelf came back whole"


case(main)
