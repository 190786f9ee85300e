#!/usr/bin/env python3
"""Ada splits a draft's commit into two that keep its author's date, and has both reviewed. The first lands. A colleague
edits a distant line of the second's file, and Ada pulls and pushes. The refusal `has landed with other changes` means that
"your commit now holds what was taken out or backed out", but it holds just what its newest version does. With CONTROL=1 the
colleague edits another file."""

from git_shell_lib import *


def main(tmp):
    cluster = Cluster(tmp, replicas=1, caches=1)
    cluster.land({"app/a": "".join(f"{line}\n" for line in range(1, 31))})
    review = "git push -q origin HEAD:refs/for/main"
    both = "sed -i s/^5$/five/ a; save b 1 $'Feature\\n\\nChange-Id: I0123456789'"
    split = "git tag whole; git reset -q HEAD^; git add b; git commit -q -C whole; git commit -q --amend -m Prepare"
    shell(cluster, f"git clone -q $APP ada; cd ada; {both}; {review}; {split}; git commit -qa -C whole; {review}")
    shell(cluster, "trunkline submit d2")
    edit = "save c 1" if CONTROL else "sed -i s/^28$/other/ a; git commit -qam Other"
    shell(cluster, f"git clone -q $APP ben; cd ben; {edit}; git push -q")
    code, said = shell(cluster, "cd ada; git pull -q --rebase; git push", must=False)
    expect(code == 0, f"the push is refused: {' '.join(said.split())[-400:]}")
    return "the push has landed"


case(main)
