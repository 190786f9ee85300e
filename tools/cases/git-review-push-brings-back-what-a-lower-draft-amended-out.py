#!/usr/bin/env python3
"""Bob saves a stack of two drafts, amends a change out of the lower one, and lands it. Ada then continues the upper one in Git, as the gateway's refusal advises.
What a user has amended out does not land, so the upper draft must not take in the old version of the lower one."""

from links_lib import *


def main(tmp):
    cluster = small_cluster(tmp)
    cluster.land({"app/main.py": "old\n", "app/settings": "safe\n"})
    ada, bob = Person(cluster, "ada"), Person(cluster, "bob")
    own, message = clone(cluster, tmp / "bob", "app", bob.token), "A library\n\nChange-Id: I1"
    (
        commit(own, {"settings": "safe\n" if CONTROL else "risky\n", "lib": "1\n"}, message),
        commit(own, {"main.py": "nwe\n"}, "A fix"),
    )
    git_ok(own, "push", "origin", "HEAD:refs/for/main")  # d1 and d2
    git_ok(own, "checkout", "HEAD~")
    commit(own, {"settings": "safe\n"}, "Only: " + message, "--amend")
    git_ok(own, "push", "origin", "HEAD:refs/for/main")
    bob.cli("submit", "d3", code=0)

    repo = clone(cluster, tmp / "ada", "app", ada.token)
    git_ok(repo, "fetch", "origin", "refs/drafts/d2")
    git_ok(repo, "checkout", "-q", "FETCH_HEAD")
    commit(repo, {"main.py": "new\n"}, "A fix", "--amend")
    code, said = try_git(repo, "push", "origin", "HEAD:refs/for/main", "-o", "replace=d2")
    if code != 0:
        need(not CONTROL, said)
        return "the push was refused"
    ada.cli("draft", "rebase", "d4", code=0)
    ada.cli("submit", "d5", code=0)
    expect(ada.file("head", "app/settings") == "safe\n", "the change that Bob had amended out has landed with the upper draft")
    return "only the fix has landed"


case(main)
