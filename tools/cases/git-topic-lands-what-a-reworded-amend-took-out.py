#!/usr/bin/env python3
"""Ada asks for review without a change id. On a second branch she amends a file out, changes the subject, and lands that
draft. She pulls and pushes a topic on the first commit. The file must not land. With CONTROL=1 the subject stays."""

from git_shell_lib import *


def main(tmp):
    cluster = Cluster(tmp, replicas=1, caches=1)
    cluster.land({"app/a": "".join(f"{line}\n" for line in range(1, 31))})
    shell(cluster, "git clone -q $APP ada")

    def ada(script, must=True):
        return shell(cluster, f"cd ada; review() {{ git push -q origin HEAD:refs/for/main; }}; {script}", must)

    ada("echo 1 > stray; save feature 1; review; git switch -qc less; git rm -q stray")
    ada(f"git commit -q --amend {'--no-edit' if CONTROL else '-m Better'}; review; trunkline submit d2")
    ada("git switch -q main; save next 1; git pull -q --rebase")
    code, said = ada("git push", must=False)
    expect(code != 0, "the push has landed the file that was taken out")
    need("other changes" in said, said)
    return "the file has stayed off the trunk"


case(main)
