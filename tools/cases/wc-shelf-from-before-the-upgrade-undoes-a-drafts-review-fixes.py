#!/usr/bin/env python3
"""With release 0.2.0, Ada saves a draft and shelves it with an unrelated edit. After the upgrade she takes the draft, answers its review, and submits it.
When she unshelves, what has landed must leave the stack, so landing the unrelated edit must leave the review's fix on the trunk.
With CONTROL=1 the current release makes the shelf."""

from mix_lib import old_binary
from public_lib import *


def main(tmp):
    cluster = lean_cluster(tmp)
    cluster.land({"app/main.py": lines(20), "app/other.py": "x\n"})
    ada, program = Copy(cluster, "ada", None), cluster.program if CONTROL else old_binary()
    earlier = lambda *args, cwd=ada.root: run(program, *args, cwd=cwd, env=cluster.env)[1]
    earlier("checkout", ada.root, "app", "--method", "plain", cwd=tmp)
    ada.write({"app/main.py": lines(20, l3="the feature")})
    first = json.loads(earlier("draft", "save", "-m", "A feature", "--json"))["drafts"][-1]["version"]
    ada.write({"app/other.py": "the next task\n"})
    earlier("shelve")
    earlier("daemon", "stop")

    ada("draft", "take", first)
    fixed = lines(20, l3="the feature", l18="the check that the reviewer asked for")
    ada.write({"app/main.py": fixed})
    ada.save()
    ada("submit")
    ada("pull")
    back = ada("unshelve", code=None)
    if back.code in (1, 3):
        return f"`unshelve` stopped: {back.said:.100}"
    ada("land", "-m", "The next task")
    expect(
        on_trunk(cluster, "app/main.py") == fixed,
        f"`unshelve` said {back.said!r}, and the next land took the review's fix off the trunk",
    )
    return "the review's fix is still on the trunk"


case(main)
