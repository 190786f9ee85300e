#!/usr/bin/env python3
"""Ada asks for review. Her amend takes a file out and makes the fix in another file. She has it reviewed too, and pushes it
straight to `main`. She pulls and pushes a topic on the first commit. A commit of a draft "may only repeat the edits that
landed, even if you pushed the amend straight to `main`". With CONTROL=1 the amend is not reviewed."""

from git_shell_lib import *


def main(tmp):
    cluster = Cluster(tmp, replicas=1, caches=1)
    cluster.land({"app/a": "".join(f"{line}\n" for line in range(1, 31))})
    shell(cluster, "git clone -q $APP ada; cd ada; echo 1 > stray; sed -i s/^5$/five/ a; git add -A; git commit -qm Feature")
    shell(cluster, "cd ada; git push -q origin HEAD:refs/for/main; git switch -qc less; git rm -q stray")
    review = "true" if CONTROL else "git push -q origin HEAD:refs/for/main"
    shell(cluster, "cd ada; git checkout -q HEAD^ a; echo five > b; git add b; git commit -q --amend --no-edit")
    shell(cluster, f"cd ada; {review}; git push -q origin HEAD:main")
    shell(cluster, "cd ada; git switch -q main; save next 1; git pull -q --rebase")
    code, said = shell(cluster, "git -C ada push", must=False)
    expect(code != 0, "the push has landed the file that was taken out")
    need("other changes" in said, said)
    return "the file has stayed off the trunk"


case(main)
