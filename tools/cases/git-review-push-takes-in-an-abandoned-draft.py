#!/usr/bin/env python3
"""Bob saves a stack of two drafts, and abandons the lower one. Ada fetches the upper one, amends it, and pushes it for review with `-o replace`.
That push is refused while the lower draft is open. What a user has abandoned does not land, so the upper draft must not take in its change now either."""

from links_lib import *


def main(tmp):
    cluster = small_cluster(tmp)
    cluster.land({"app/main.py": "old\n", "app/settings": "safe\n"})
    ada, bob = Person(cluster, "ada"), Person(cluster, "bob")
    own = clone(cluster, tmp / "bob", "app", bob.token)
    commit(own, {"settings": "risky\n"}, "An experiment"), commit(own, {"main.py": "nwe\n"}, "A fix")
    (lower, _), (_, upper) = re.findall(r"draft (\w+) as version (d\d+)", git_ok(own, "push", "origin", "HEAD:refs/for/main"))
    if not CONTROL:
        bob.do(lower, "abandon")

    repo = clone(cluster, tmp / "ada", "app", ada.token)
    git_ok(repo, "fetch", "origin", f"refs/drafts/{upper}")
    git_ok(repo, "checkout", "-q", "FETCH_HEAD")
    commit(repo, {"main.py": "new\n"}, "A fix", "--amend")
    code, said = try_git(repo, "push", "origin", "HEAD:refs/for/main", "-o", f"replace={upper}")
    if code != 0:
        need("beneath" in said or "abandon" in said, said)
        return "the push was refused"
    ada.cli("submit", re.search(r"as version (d\d+)", said)[1], code=0)
    expect(
        ada.file("head", "app/settings") == "safe\n", f"the lower draft is {bob.draft(lower)['state']}, but its change has landed"
    )
    return "the abandoned change has not landed"


case(main)
