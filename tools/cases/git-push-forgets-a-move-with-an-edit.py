"""P26: the log of a file follows it through a pushed commit that moves and edits it."""
from servers_lib import *


def main(tmp):
    cluster, clone = bare_cluster(tmp, caches=1, gateways=1), tmp / "clone"
    text = "".join(f"line {number}\n" for number in range(100))
    cluster.land({"old": text}, message="The beginning")
    run("git", "clone", "-q", git_url(cluster, cluster.gateways[0]["url"]), clone)
    git(clone, "mv", "old", "new")
    (clone / "new").write_text(text + "one more\n")
    git_as_ada(clone, "commit", "-qam", "Move and edit")
    git(clone, "push", "-q", "origin", "HEAD:main")
    cluster.tell_client(2)
    expect(b"The beginning" in cluster.cli("log", "new")[1], "`log new` ends at the pushed commit that moved and edited the file")
    return "the log follows the move"


case(main)
