#!/usr/bin/env python3
"""Ada saves a draft, and shelves it with an unrelated edit. Later she answers the review with `draft take`, an edit, `draft save` and `submit`.
When she unshelves, what has landed must leave the stack (P309, P97), so landing the unrelated edit must leave the review's fix on the trunk.
CONTROL=1 answers the review in another working copy."""

from user_lib import *


def main(tmp):
    cluster = small_cluster(tmp)
    cluster.land({"app/main.py": lines(20), "app/other.py": "x\n"})
    ada = Copy(cluster, "ada", "plain", "app")
    ada.write({"app/main.py": lines(20, l3="the feature")})
    first = ada.save("-m", "A feature")
    ada.write({"app/other.py": "the next task\n"})
    ada("shelve")

    place = Copy(cluster, "other", "plain", "app") if CONTROL else ada
    place("draft", "take", first)
    fixed = lines(20, l3="the feature", l18="the check that the reviewer asked for")
    place.write({"app/main.py": fixed})
    place.save()
    place("submit")
    ada("pull")

    back = ada("unshelve")
    landed = ada("land", "-m", "The next task")
    expect(
        on_trunk(cluster, "app/main.py") == fixed,
        f"`unshelve` said {back.said!r}, `land` said {landed.said!r}, and the review's fix has left the trunk",
    )
    return "the review's fix is still on the trunk"


case(main)
